package coordinator

import (
	"encoding/binary"
	"time"

	"quorate/internal/consensus/idle"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A resting repository is settled. It keeps its fence, the length of its chains, its count against a quota and its state.
// One that is forgotten must be settled again.

// repo returns a repository of the group, and counts that as a use.
func (t *term) repo(name string) *repo {
	r, recent := t.repos[name], t.coordinator.recent
	if r == nil {
		if t.repos == nil {
			t.repos = map[string]*repo{}
		}
		r = &repo{coordinator: t.coordinator, env: t.env, term: t, name: name, pending: map[string]*push{}}
		r.place = recent.Add(r)
		t.repos[name] = r
		if resting, found := recent.Take(&t.resting, name); found {
			r.wake(resting.Kept)
		}
	}
	recent.Use(r.place)
	r.usedAt = t.env.Now()
	return r
}

// LastUsed implements idle.Repo.
func (r *repo) LastUsed() time.Time { return r.usedAt }

// Forget implements idle.Repo.
func (r *repo) Forget() bool {
	if r.phase == settling || r.proposal != nil || len(r.pending) > 0 {
		return false
	}
	r.coordinator.recent.Remove(r.place)
	if delete(r.term.repos, r.name); len(r.term.repos) == 0 {
		r.term.repos = nil // An idle group costs no memory.
	}
	return true
}

// Rest implements idle.Repo.
func (r *repo) Rest() bool {
	if r.phase != settled || len(r.waiters)+len(r.accepted) > 0 || r.term.owesReset(r.state) {
		return false
	}
	state, err := r.state.MarshalVT()
	if err != nil || !r.Forget() {
		return false
	}
	var counted usage
	if r.usage != nil {
		counted = *r.usage
	}
	kept := make([]byte, 0, 16+len(state))
	for _, n := range []uint64{r.fence, uint64(r.chainLength), counted.accepted, uint64(len(counted.marks))} {
		kept = binary.AppendUvarint(kept, n)
	}
	for _, m := range counted.marks {
		kept = binary.AppendUvarint(binary.AppendUvarint(kept, m.position), m.bytes)
	}
	r.coordinator.recent.Put(&r.term.resting, r.name, idle.Resting{UsedAt: r.usedAt, Kept: append(kept, state...)})
	return true
}

// wake takes in what Rest has kept.
func (r *repo) wake(kept []byte) {
	next := func() uint64 {
		n, width := binary.Uvarint(kept)
		kept = kept[width:]
		return n
	}
	r.fence, r.chainLength = next(), int(next())
	if accepted, marks := next(), next(); marks > 0 {
		r.usage = &usage{accepted: accepted}
		for range marks {
			r.usage.marks = append(r.usage.marks, mark{next(), next()})
		}
	}
	r.phase, r.state = settled, &pb.State{}
	protocol.Assert(r.state.UnmarshalVT(kept) == nil, "a resting repository has a state")
}
