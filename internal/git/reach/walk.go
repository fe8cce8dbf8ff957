package reach

import (
	"cmp"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// Walk collects what some objects reach. It reads only the commits that have no record, and their new trees.
//
// It takes a commit after its parents. So between two commits, all that a marked object reaches is marked.
type Walk struct {
	Objects *pack.MultiIndex
	Marks   pack.Marks
	// Deepest is the last of commits, trees and blobs to which the walk goes. A root is marked whatever its kind.
	Deepest git.Kind
	// Shallow has the commits whose parents are left out.
	Shallow pack.Marks
	// Blobs has those of the marked objects that a tree names as blobs.
	Blobs pack.Marks

	records *records
}

// NewWalk returns a walk that has marked nothing, and leaves nothing out.
func NewWalk(source *pack.Source, indexes Indexes) (*Walk, error) {
	objects, err := pack.NewMultiIndex(source, nil)
	if err != nil {
		return nil, err
	}
	records, err := loadRecords(objects, indexes)
	return &Walk{Objects: objects, Deepest: git.Blob, records: records}, err
}

// Add marks a stored object, and all that it reaches.
func (w *Walk) Add(root git.ID) error {
	source := w.Objects.Source
	n, err := w.Objects.Number(root)
	if err != nil || w.Marks.Has(n) {
		return err
	}
	if _, found := w.records.find(n); found {
		return source.Explain(w.addCommit(n))
	}
	kind, err := source.Kind(root)
	if err == nil {
		root, kind, err = git.Peel(source, root, kind, func(tag git.ID) error {
			_, err := w.meet(tag, git.Tag)
			return err
		})
	}
	if err == nil {
		err = w.addPeeled(root, kind)
	}
	return source.Explain(err)
}

// AddAll is Add for many roots, which it looks up together. It reorders them.
func (w *Walk) AddAll(roots []git.ID) error {
	var numbers []pack.Number
	err := w.Objects.EachNumber(roots, func(_ git.ID, n pack.Number) { numbers = append(numbers, n) })
	for i := 0; i < len(numbers) && err == nil; i++ {
		var id git.ID
		if _, found := w.records.find(numbers[i]); found {
			err = w.Objects.Source.Explain(w.addCommit(numbers[i]))
		} else if id, err = w.Objects.ID(numbers[i]); err == nil {
			err = w.Add(id)
		}
	}
	return err
}

func (w *Walk) addPeeled(root git.ID, kind git.Kind) error {
	n, err := w.Objects.Number(root)
	switch {
	case err != nil:
		return err
	case kind == git.Commit:
		return w.addCommit(n)
	case kind == git.Tree && w.Deepest != git.Commit:
		return w.addTree(change{tree: root})
	}
	w.Marks.Add(n)
	return nil
}

func (w *Walk) mark(n pack.Number, kind git.Kind) (isNew bool) {
	if kind == git.Blob {
		w.Blobs.Add(n)
	}
	return w.Marks.Add(n)
}

func (w *Walk) meet(id git.ID, kind git.Kind) (isNew bool, _ error) {
	n, err := w.Objects.Number(id)
	return err == nil && w.mark(n, kind), err
}

func (w *Walk) addCommit(tip pack.Number) error {
	type step struct {
		commit      pack.Number
		parentsDone bool
	}
	pending := []step{{commit: tip}}
	push := func(parent pack.Number) {
		if !w.Marks.Has(parent) {
			pending = append(pending, step{commit: parent})
		}
	}
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		var err error
		if next.parentsDone {
			err = w.addContents(next.commit)
		} else if w.Marks.Add(next.commit) { // No ancestor can meet it, so it is done before another commit does.
			pending = append(pending, step{next.commit, true})
			err = w.eachParent(next.commit, push)
		}
		if meter := w.Objects.Source.Meter; meter != nil {
			err = cmp.Or(err, meter(0))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Walk) eachParent(commit pack.Number, each func(pack.Number)) error {
	if w.Shallow.Has(commit) {
		return nil
	}
	if record, found := w.records.find(commit); found {
		return w.eachMember(record, git.Commit, git.Commit, func(m member) { each(m.number) })
	}
	header, err := readCommit(w.Objects, commit)
	if err != nil {
		return err
	}
	for id := range header.Parents() {
		parent, err := w.Objects.Number(id)
		if err != nil {
			return err
		}
		each(parent)
	}
	return nil
}

// addContents marks the trees and blobs of a commit whose parents are done.
func (w *Walk) addContents(commit pack.Number) error {
	if w.Deepest == git.Commit {
		return nil
	}
	shallow := w.Shallow.Has(commit)
	if record, found := w.records.find(commit); found && !shallow {
		return w.eachMember(record, git.Tree, w.Deepest, func(m member) { w.mark(m.number, m.kind) })
	}
	header, err := readCommit(w.Objects, commit)
	root := change{tree: header.Tree}
	if err == nil && !shallow {
		root, err = rootChange(w.Objects.Source, header)
	}
	if err != nil {
		return err
	}
	return w.addTree(root)
}

// addTree marks what a tree adds to its former versions. It looks up the blobs together, as a shallow commit may add a million.
func (w *Walk) addTree(root change) error {
	const maxGathered = 1 << 18
	var blobs []git.ID
	markBlobs := func() error {
		gathered := blobs
		blobs = blobs[:0]
		return w.Objects.EachNumber(gathered, func(_ git.ID, n pack.Number) { w.mark(n, git.Blob) })
	}
	err := eachAdded(w.Objects.Source, root, func(id git.ID, kind git.Kind) (isNew bool, _ error) {
		if kind != git.Blob {
			return w.meet(id, kind)
		}
		if w.Deepest == git.Blob {
			blobs = append(blobs, id)
		}
		if len(blobs) < maxGathered {
			return false, nil
		}
		return false, markBlobs()
	})
	if err != nil {
		return err
	}
	return markBlobs()
}

func (w *Walk) eachMember(of record, first, last git.Kind, each func(member)) error {
	return w.records.each(of, first, last, func(m member) (err error) {
		if !m.id.IsZero() {
			m.number, err = w.Objects.Number(m.id)
		}
		if err == nil {
			each(m)
		}
		return err
	})
}

func readCommit(objects *pack.MultiIndex, commit pack.Number) (git.CommitHeader, error) {
	id, err := objects.ID(commit)
	if err != nil {
		return git.CommitHeader{}, err
	}
	return git.ReadCommit(objects.Source, id)
}
