// Package intake checks the objects that a push brings. One implementation
// serves packs of every size, so the verdict depends only on the pack, the
// push's rules and which objects are stored.
//
// Every stored object has all that it refers to stored too. So a pack is
// complete if the objects at its edge are stored, and no history is walked.
package intake

import (
	"context"
	"runtime/debug"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
)

// Repo is a repository that takes in pushes.
type Repo struct {
	Name string
	// Source holds the published objects.
	Source *pack.Source
	Graph  *graph.Cache
}

// Check takes in a push with its inline pack, which may be empty and is kept.
// Earlier is the accepted push before this one in the run, or nil.
func (r Repo) Check(push *protocol.Push, data []byte, earlier *Checked) (*Checked, error) {
	c, err := r.begin(push, earlier)
	if err != nil || len(data) == 0 {
		return c, err
	}
	c.bytes = len(data)
	j := &job{ctx: context.Background(), source: &c.before}
	j.keep = func(i int32, object, from *base) error { return c.keepEntry(j, i, object, from) }
	defer j.free()
	if err := j.run(push.GetRules(), data, c.forget); err != nil {
		return nil, err
	}
	if err := j.finish(&c.all); err != nil {
		return nil, err
	}
	return c.checkEdge(j.edge())
}

// run scans and resolves a pack. If it must start over, it calls forget first.
func (j *job) run(rules *protocol.Rules, data []byte, forget func()) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	if j.limits, err = limitsOf(rules, len(data)); err != nil {
		return err
	}
	for j.format = j.source.ObjectFormat; ; forget() {
		j.free()
		j.items, j.nestings, j.table = array[item]{}, array[nesting]{}, table{scratch: j.source.Scratch}
		if err := j.scan(data); err != nil {
			return err
		}
		if err := j.resolve(); err != nil || !j.ownsBorrowed() {
			return err
		}
	}
}

// sameAsStored reports whether source has an object already. If its content
// there is another than what load gives, the push is refused.
func sameAsStored(source *pack.Source, id git.ID, load func() (pack.Loaded, error)) (bool, error) {
	theirs, err := source.Load(id)
	if theirs.Kind == git.None {
		return false, err
	}
	defer theirs.Free()
	ours, err := load()
	if err != nil {
		return false, err
	}
	defer ours.Free()
	if same, _ := git.Common(ours.Data, theirs.Data); ours.Kind != theirs.Kind || same != max(len(ours.Data), len(theirs.Data)) {
		return false, git.Invalid("object %s differs from the stored object of that id", id)
	}
	return true, nil
}
