package replica

import (
	"bytes"
	"errors"
	"fmt"

	"quorate/internal/git"
	"quorate/internal/protocol"
)

const (
	// maxReads bounds the reads being served.
	maxReads = 1024
	// A listing or a page of entries beyond these does not go in a message.
	maxListedRefs   = 8192
	maxDeltaEntries = 4096
	maxPageBytes    = 4 << 20
)

// probe says how far the replica has published and recorded. Without a rider it
// answers from memory, so a stale replica and one with a stalled or full disk can too.
func (p *repo) probe(req request, probe *protocol.Probe) {
	answer := func(reading *protocol.Reading) {
		if probe.MapVersion < p.group.promised.GetVersion() {
			p.refuse(req, protocol.Why_OUTDATED)
			return
		}
		p.answer(req, &protocol.Message_Standing{Standing: &protocol.Standing{
			Position: p.published(), Recorded: p.row.Recorded != nil, Stale: p.stale(), Reading: reading,
		}})
	}
	switch {
	case probe.Min > 0:
		p.await(waiter{position: probe.Min, done: func(bool) { answer(nil) }})
	case probe.Rider == nil || p.published() == 0 || p.row.Recorded != nil || p.stale():
		answer(nil)
	default:
		p.serve(probe.Rider, func(reading *protocol.Reading, _ protocol.Why) {
			if p.place == nil { // The node has left the group meanwhile, and row says nothing.
				p.abstain(req)
			} else {
				answer(reading)
			}
		})
	}
}

func (p *repo) read(req request, read *protocol.Read) {
	answer := func(reading *protocol.Reading, why protocol.Why) {
		if reading == nil {
			p.refuse(req, why)
		} else {
			p.answer(req, &protocol.Message_Reading{Reading: reading})
		}
	}
	if read.GetInspect() != nil {
		answer(&protocol.Reading{State: p.row.State, Stale: p.stale()}, protocol.Why_WHY_NONE)
		return
	}
	p.awaitFor(req, read.Min, func() { p.serve(read, answer) })
}

// serve gives done a sound replica's answer to read, or why there is none.
func (p *repo) serve(read *protocol.Read, done func(*protocol.Reading, protocol.Why)) {
	unchanged := read.GetRefs() != nil && p.row.State.Exists() && read.GetRefs().Have == p.published()
	switch {
	case read.What == nil || unchanged:
		done(&protocol.Reading{State: p.row.State, Delta: unchanged}, protocol.Why_WHY_NONE)
		return
	case p.reads >= maxReads:
		done(nil, protocol.Why_BUSY)
		return
	}
	p.reads++
	look(p, func(v View) (*protocol.Reading, error) { return serveFrom(v, read) }, func(reading *protocol.Reading, err error) {
		switch p.reads--; {
		case errors.Is(err, ErrTrimmed):
			done(nil, protocol.Why_TRIMMED)
		case err != nil || p.row.Wrong:
			p.trialFailed(err)
			done(nil, protocol.Why_ABSTAIN)
		default:
			done(reading, protocol.Why_WHY_NONE)
		}
	})
}

// serveFrom answers a read from one snapshot.
func serveFrom(v View, read *protocol.Read) (*protocol.Reading, error) {
	r := &protocol.Reading{State: v.Row().State}
	if v.Row().Wrong || r.State.GetPosition() < read.Min {
		return nil, errWrong
	}
	var err error
	switch what := read.What.(type) {
	case *protocol.Read_Refs:
		if r.Refs, r.Delta = changesSince(v, what.Refs.Have); !r.Delta {
			r.Refs, r.Large, err = listing(v)
		}
	case *protocol.Read_Entries:
		r.Entries, err = page(v, what.Entries.After, int(what.Entries.Limit))
	case *protocol.Read_Find:
		r.Found, err = find(v, what.Find)
	case *protocol.Read_Ancestors:
		r.Ancestors, err = v.Ancestors(what.Ancestors.Branch)
	case *protocol.Read_Fetch:
		if r.State.Exists() {
			if r.Fetched, err = v.Fetch(what.Fetch); errors.Is(err, git.ErrLarge) {
				r.Large, err = true, nil
			}
		}
	}
	return r, err
}

// changesSince returns the references set after a position, if that is cheaper than listing all.
func changesSince(v View, have uint64) (refs []*protocol.Ref, ok bool) {
	state := v.Row().State
	if !state.Exists() || have < state.Born || have > state.Position || state.Position-have > maxDeltaEntries {
		return nil, false
	}
	if have == state.Position {
		return nil, true
	}
	err := v.Entries(have, func(e *protocol.Entry) bool {
		for ref := range e.Refs() {
			refs = append(refs, ref)
		}
		return len(refs) <= maxListedRefs
	})
	return refs, err == nil && len(refs) <= maxListedRefs
}

func listing(v View) (refs []*protocol.Ref, large bool, err error) {
	if !v.Row().State.Exists() {
		return nil, false, nil
	}
	err = v.Refs("", func(ref *protocol.Ref) bool {
		refs = append(refs, ref)
		return len(refs) <= maxListedRefs
	})
	switch {
	case len(refs) > maxListedRefs:
		return nil, true, err
	case err == nil && !v.Row().State.Holds(refs):
		return nil, false, errDigest
	}
	return refs, false, err
}

var errDigest = fmt.Errorf("%w: the references do not match their digest", git.ErrDamaged)

func page(v View, after uint64, limit int) (entries []*protocol.Entry, err error) {
	if after >= v.Row().State.GetPosition() {
		return nil, nil
	}
	size := 0
	err = v.Entries(after, func(e *protocol.Entry) bool {
		entries, size = append(entries, e), size+e.SizeVT()
		return len(entries) < limit && size < maxPageBytes
	})
	return entries, err
}

func find(v View, asked *protocol.FindPush) (found *protocol.Result, err error) {
	if asked.Since >= v.Row().State.GetPosition() {
		return nil, nil
	}
	err = v.Entries(asked.Since, func(e *protocol.Entry) bool {
		for _, voted := range e.Pushes {
			if bytes.Equal(voted.Push.Id, asked.Id) {
				found = &protocol.Result{Outcome: voted.Outcome, Position: e.Position}
			}
		}
		return found == nil
	})
	return found, err
}
