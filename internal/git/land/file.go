package land

import (
	"bytes"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/diff"
	"quorate/internal/git/fsck"
	"quorate/internal/git/pack"
)

// file returns the entry of a file that both sides changed, or notes a conflict.
func (m *merger) file(name []byte, was, now, present git.Entry) ([]byte, error) {
	if bytes.Equal(now.Raw, present.Raw) {
		return present.Raw, nil
	}
	if m.rule == byContent || !isFile(was) || !isFile(now) || !isFile(present) {
		return present.Raw, m.conflictAt(name)
	}
	mode := modeOf(now)
	if mode == modeOf(was) {
		mode = modeOf(present)
	}
	id := present.ID()
	if id == was.ID() {
		id = now.ID()
	} else if now.ID() != was.ID() && now.ID() != id {
		merged, obstacle, err := m.lines(name, was, now, present)
		if err != nil {
			return nil, err
		}
		if obstacle != "" {
			return present.Raw, m.addConflict(m.quote(name) + " (" + obstacle + ")")
		}
		id = merged
	}
	return id.Append(slices.Concat([]byte(mode+" "), name, []byte{0})), nil
}

func isFile(e git.Entry) bool {
	mode := modeOf(e)
	return mode == "100644" || mode == "100755"
}

// lines merges three versions of a file and returns the new blob, or says why it cannot.
func (m *merger) lines(name []byte, was, now, present git.Entry) (id git.ID, obstacle string, err error) {
	allowed, err := m.attributesAllowMerge(name)
	if err != nil || !allowed {
		return git.ID{}, "its merge attribute", err
	}
	texts, err := m.readFiles(was, present, now)
	if err != nil || texts == nil {
		return git.ID{}, "too large to merge", err
	}
	if slices.ContainsFunc(texts, diff.IsBinary) {
		return git.ID{}, "binary", nil
	}
	merged, why := diff.Merge(texts[0], texts[1], texts[2])
	if why == nil {
		why = m.checkSpecial(present, merged)
	}
	if why != nil {
		return git.ID{}, why.Error(), nil //nolint:nilerr // It is a fault of the texts, and not of the replica.
	}
	if m.makesNoPointer && len(merged) <= git.MaxLFSPointerBytes {
		if _, is := git.ParseLFSPointer(merged); is {
			return git.ID{}, "a pointer of Git LFS", nil
		}
	}
	id, err = m.made.Add(Made{Object: git.Object{Kind: git.Blob, Data: merged}, Base: present.ID(), Delta: pack.Diff(texts[1], merged, len(merged)/2)})
	return id, "", err
}

// checkSpecial checks a merged .gitmodules as a pushed one is checked. Two harmless halves can make a harmful whole.
func (m *merger) checkSpecial(entry git.Entry, content []byte) error {
	var role fsck.Role
	err := fsck.Object(m.objects.Format(), git.Object{Kind: git.Tree, Data: entry.Raw}, nil, func(link fsck.Link) { role = link.Role })
	if err != nil || role == 0 {
		return err
	}
	return fsck.Blob(role, content)
}
