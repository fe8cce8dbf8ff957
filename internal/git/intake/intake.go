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
	"quorate/internal/git/signing"
	"quorate/internal/protocol/pb"
)

// Repo is a repository that takes in pushes.
type Repo struct {
	Name string
	// Source holds the published objects.
	Source *pack.Source
	Graph  *graph.Cache
	// Index may be nil. Landings then read all that Graph lacks.
	Index Index
	// Only, unless nil, is graph.Repo's for the objects of a source.
	Only func(source *pack.Source, tip, other git.ID) ([]git.ID, error)
	// MayDefer is land.Landing's.
	MayDefer bool
	// Signing has the keys that landings name.
	Signing *signing.Ring
	// Ahead, unless nil, may have checked the packs that Check is given.
	Ahead *Ahead
	// Offered says that no majority has taken the pack that Stage is given, so this replica may refuse it as too costly.
	Offered bool
	// Foreign is set if the pusher may not learn of all that is stored. Stage always asks it.
	// Check and CheckStaged do so only before a refusal, and otherwise their caller must ask Lacking.
	Foreign Foreign

	mask *mask
	// span is set if the pushes need no judging.
	span *Span
}

// Check takes in a push with its inline pack, which may be empty and is kept.
// Earlier is the accepted push before this one in the run, or nil.
func (r Repo) Check(push *pb.Push, data []byte, earlier *Checked) (*Checked, error) {
	if c := r.Ahead.take(push, data, earlier); c != nil {
		return c, nil
	}
	return r.orMaskedRefusal(func(r Repo) (*Checked, error) { return r.checkInTurn(push, data, earlier) })
}

func (r Repo) checkInTurn(push *pb.Push, data []byte, earlier *Checked) (_ *Checked, err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	c, err := r.begin(push, earlier)
	if err != nil || len(data) == 0 {
		return c, err
	}
	c.bytes = len(data)
	j := newJob(context.Background(), &c.before)
	defer j.free()
	j.into, j.span = c, r.span
	if err := j.start(push.GetRules(), data); err != nil {
		return nil, err
	}
	c.objects = make([]object, 0, j.items.Len-1)
	err = j.runMasked(r.mask, data)
	if err == nil && r.span != nil && r.span.presumesNew {
		err = j.confirmNew()
	}
	if err == nil {
		err = j.finish(&c.all)
	}
	if err == nil {
		err = c.checkEdgeOf(j)
	}
	if err == nil {
		err = j.checkDepth(&c.all)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// start scans a pack. It reads no object of the repository.
func (j *job) start(rules *pb.Rules, data []byte) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	j.limits, err = limitsOf(rules, len(data))
	if err != nil {
		return err
	}
	if j.span != nil {
		j.limits.lenient, j.limits.guardsReaders = true, false
	}
	j.format = j.source.ObjectFormat
	return j.scan(data)
}

// run resolves the pack that start has scanned.
func (j *job) run(data []byte) (err error) {
	defer pack.Guard(debug.SetPanicOnFault(true), &err)
	for err == nil {
		if err := j.resolve(); err != nil || !j.ownsBorrowed() {
			return err
		}
		if j.into != nil {
			j.into.forget()
		}
		err = j.scan(data)
	}
	return err
}
