package store

// A repository keeps the commits that were deleted or forced away for as long as its history, so that a writer can bring
// them back. A reader who may not write gets them only for a short grace. This file serves such a reader's fetch by id.

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/store/db"
)

// confine returns a request that asks for nothing past the grace, or else a want that is past it.
func (v *View) confine(request *pb.Fetch, budget fetch.Budget, unreached reachTest) (_ *pb.Fetch, unknown []byte, _ error) {
	ids, err := v.unproven(request, unreached)
	if err == nil && len(ids) > 0 && budget == fetch.Small {
		err = git.ErrLarge // A busy repository has many entries within the grace.
	}
	if err == nil {
		ids, err = v.pastGrace(ids, unreached)
	}
	if err != nil || len(ids) == 0 {
		return request, nil, err
	}
	gone := git.SetOf(rawIDs(ids))
	if i := slices.IndexFunc(request.Wants, gone.Has); i >= 0 {
		return nil, request.Wants[i], nil
	}
	// The reader stays shallow at those commits, so a have that leads to one no longer says what the reader has.
	request = request.CloneVT()
	request.Haves, request.Shallows = nil, slices.DeleteFunc(request.Shallows, gone.Has)
	return request, nil, nil
}

// unproven returns, in order, the commits and tags that a confined request asks for and that no reference reaches.
// It leaves out files and folders: a partial clone asks for those by id all the time, and they cost too much to trace.
func (v *View) unproven(request *pb.Fetch, unreached reachTest) ([]git.ID, error) {
	if !request.Confined {
		return nil, nil
	}
	asked := git.SetOf(slices.Concat(request.Wants, fetch.Unshallowed(request)))
	// On a busy branch the listed tip has often just been replaced, and this spares a look at every reference.
	for _, logged := range v.state.newest {
		v.eachJustReplaced(logged.Entry, func(id git.ID) { delete(asked, id) })
	}
	var ids []git.ID
	source := v.state.source()
	for id := range asked {
		if len(id.Bytes()) != source.Format().Size() {
			continue
		}
		kind, err := source.Kind(id)
		if err != nil {
			return nil, err
		}
		if kind == git.Commit || kind == git.Tag {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	return unreached(v.browsable(true), ids)
}

// pastGrace returns those of some unproven ids that no value reaches which was replaced within the grace.
func (v *View) pastGrace(ids []git.ID, unreached reachTest) ([]git.ID, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	var failure error
	since := time.Now().Add(-protocol.ReadersGrace).UnixMilli()
	after := sort.Search(int(v.state.row.State.Position), func(i int) bool {
		stored, err := v.entry(uint64(i) + 1)
		failure = cmp.Or(failure, err)
		return stored.GetEntry().GetTimeMs() >= since
	})
	var replaced [][]byte
	err := v.kept(uint64(after), func(stored *db.StoredEntry) bool {
		v.eachJustReplaced(stored.Entry, func(id git.ID) { replaced = append(replaced, id.Append(nil)) })
		return true
	})
	if err == nil {
		replaced, err = sift(v.state.source(), replaced, true)
	}
	if err := cmp.Or(failure, err); err != nil || len(replaced) == 0 {
		return ids, err
	}
	repo := v.browsable(true)
	repo.Pushed = parseIDs(replaced)
	return unreached(repo, ids)
}

// eachJustReplaced calls each for the values that an entry replaced, if it is within the grace and no prune has followed.
// An entry from a clock that is far ahead gets no grace, and not a longer one.
func (v *View) eachJustReplaced(entry *pb.Entry, each func(git.ID)) {
	if time.Since(time.UnixMilli(entry.TimeMs)).Abs() > protocol.ReadersGrace || entry.TimeMs <= v.state.meta().GetPurgedMs() {
		return
	}
	for _, voted := range entry.Pushes {
		for _, u := range protocol.AppliedUpdates(voted) {
			if len(u.Old) > 0 {
				each(git.IDOf(u.Old))
			}
		}
	}
}
