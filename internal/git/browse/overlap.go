package browse

// A branch that is 10,000 commits behind differs from its base's successor in most folders, but has changed few of them itself.
// Git takes a folder that only one side has changed as it is, unless it must look there for a file that was renamed. It must only if
// one side has deleted or replaced what the other has changed. So mostly the node, too, need look only where both sides have changed.

import (
	"quorate/internal/git"
)

// overlap is what both sides of a merge have changed.
type overlap struct {
	r *reader
	// folders has their paths, each of which but the root's ends with a slash.
	folders map[string]bool
	changes int
}

// overlapOf returns those folders, and has unlessMisled check what Git reads in them. It returns nil if Git may look elsewhere too.
func (r *reader) overlapOf(base, ours, theirs git.ID) (map[string]bool, error) {
	o := &overlap{r: r, folders: map[string]bool{}}
	if plain, err := o.visit(base, ours, theirs, ""); !plain {
		return nil, err
	}
	return o.folders, nil
}

// visit reports whether all that both sides have changed are files and folders which both have kept.
func (o *overlap) visit(base, ours, theirs git.ID, prefix string) (plain bool, _ error) {
	o.folders[prefix] = true
	o.r.compared.add(base, ours, theirs)
	var sides [2]map[string]edit
	for i, side := range []git.ID{ours, theirs} {
		var err error
		if sides[i], err = o.edits(base, side); sides[i] == nil {
			return false, err
		}
	}
	for name, our := range sides[0] {
		their, both := sides[1][name]
		switch {
		case !both:
		case our.was.isFile() && our.now.isFile() && their.now.isFile():
			o.r.compared.add(our.was.id, our.now.id, their.now.id)
			o.r.sized.addFiles(our.was, our.now, their.now)
		case our.was.kind != git.Tree || our.now.kind != git.Tree || their.now.kind != git.Tree || len(prefix)+len(name) > MaxPathBytes:
			return false, nil
		default:
			if plain, err := o.visit(our.was.id, our.now.id, their.now.id, prefix+name+"/"); !plain {
				return false, err
			}
		}
	}
	return true, nil
}

// edit is what a side has done to one name. It is zero if that has had two entries, as when a folder has replaced a file.
type edit struct{ was, now version }

// edits returns nil if there have been too many.
func (o *overlap) edits(base, side git.ID) (map[string]edit, error) {
	const maxEdits = 50_000 // They take some megabytes.
	before, after, err := o.r.keepTrees(base, side)
	defer o.r.drop(len(before) + len(after))
	if err != nil {
		return nil, err
	}
	edits := map[string]edit{}
	for was, now := range o.r.Format().Changes(before, after) {
		named := now
		if !named.Exists() {
			named = was
		}
		if o.changes++; o.changes > maxEdits || len(named.Name()) > MaxNameBytes {
			return nil, nil
		}
		e := edit{versionOf(was), versionOf(now)}
		if _, twice := edits[string(named.Name())]; twice {
			e = edit{}
		}
		edits[string(named.Name())] = e
	}
	return edits, nil
}
