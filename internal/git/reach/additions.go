package reach

import (
	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// EachAdded visits at least those trees and blobs that a tree reaches and its former versions do not, such as those of a commit's parents.
// It visits nothing that the tree does not reach, and stops when visit returns an error.
func EachAdded(source git.Source, tree git.ID, former []git.ID, visit func(git.ID) error) error {
	trees := git.IDSet{}
	return eachAdded(source, change{tree, former[:min(len(former), maxComparedParents)]}, func(id git.ID, kind git.Kind) (bool, error) {
		if kind == git.Tree {
			if _, met := trees[id]; met {
				return false, nil
			}
			trees[id] = struct{}{}
		}
		return true, visit(id)
	})
}

// EachRecorded tells, from the indexes alone, what commits add to their parents. Ids take much memory and are slow to read one by one,
// so the caller gives them short names. Pick is asked about each commit that has a record. Once the indexes have been checked,
// visit is given each that was picked, with the names of its trees and blobs, which it must not keep.
func EachRecorded[Commit, Name any](w *Walk, pick func(git.ID) (Commit, bool), name func(git.ID) Name, visit func(Commit, []Name) error) error {
	if len(w.records.byRank) == 0 {
		return nil
	}
	type picked struct {
		commit Commit
		record record
	}
	var commits []picked
	names := make([]Name, w.Objects.Packed())
	err := w.Objects.EachPacked(func(id git.ID, n pack.Number) {
		if record, found := w.records.find(n); !found {
			names[n] = name(id)
		} else if c, wanted := pick(id); wanted {
			commits = append(commits, picked{c, record})
		}
	})
	if err == nil {
		err = w.Objects.Verify()
	}
	var added []Name
	for i := 0; i < len(commits) && err == nil; i++ {
		added = added[:0]
		err = w.records.each(commits[i].record, git.Tree, git.Blob, func(m member) error {
			if m.id.IsZero() {
				added = append(added, names[m.number])
			} else {
				added = append(added, name(m.id))
			}
			return nil
		})
		if err == nil {
			err = visit(commits[i].commit, added)
		}
	}
	return w.Objects.Source.Explain(err)
}
