package policy

import (
	"slices"
	"strings"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// CheckClashes refuses to leave both a and a/b. One may replace the other in a single push.
func CheckClashes(refs Refs, push *pb.Push) (*pb.Outcome, error) {
	if !slices.ContainsFunc(push.Updates, creates) {
		return nil, nil
	}
	c := clashes{refs: refs, exists: make(map[string]bool, len(push.Updates)), inside: map[string]string{}}
	var folders []string
	for _, u := range push.Updates {
		c.exists[u.Ref] = len(u.New) > 0
		if creates(u) {
			folders = append(folders, u.Ref+"/")
		}
	}
	if err := c.findContents(folders); err != nil {
		return nil, err
	}
	for _, u := range push.Updates {
		if !creates(u) {
			continue
		}
		if other, err := c.obstacle(u.Ref); err != nil {
			return nil, err
		} else if other != "" {
			return reject(pb.Verdict_NAME_CLASH, u.Ref, "'%s' exists; cannot create '%s'", other, u.Ref), nil
		}
	}
	return nil, nil
}

func creates(u *pb.Update) bool { return len(u.Old) == 0 && len(u.New) > 0 }

// clashes checks the references that one push creates. There may be hundreds of thousands, so it reads nothing twice.
type clashes struct {
	refs Refs
	// exists says whether a reference exists after the push. It has those of the push, and those that have been looked up.
	exists map[string]bool
	// inside has, for a new reference that is a folder so far, the first reference in it that stays.
	inside map[string]string
}

// findContents fills in inside for some folders, whose names end in a slash.
func (c *clashes) findContents(folders []string) error {
	deleted := func(ref string) bool {
		exists, inPush := c.exists[ref]
		return inPush && !exists
	}
	return seekEach(c.refs, folders, deleted, func(folder string, ref *pb.Ref) {
		c.inside[strings.TrimSuffix(folder, "/")] = ref.Name
	})
}

func (c *clashes) obstacle(ref string) (other string, _ error) {
	for folder := range protocol.Folders(ref) {
		exists, known := c.exists[folder]
		if !known {
			value, err := c.refs.Ref(folder)
			if err != nil {
				return "", err
			}
			exists, c.exists[folder] = value != nil, value != nil
		}
		if exists {
			return folder, nil
		}
	}
	return c.inside[ref], nil
}
