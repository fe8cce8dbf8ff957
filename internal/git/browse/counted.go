package browse

// This file keeps what all the visible references reach. It reads them all once, and from then on follows the log of their moves.
// So a client that names a commit of its own as a have costs a lookup, and not a look at half a million references.

import (
	"maps"
	"sync"
	"sync/atomic"

	"quorate/internal/base/jobs"
	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// RefLog tells how a repository's references came to be those of a Repo.
type RefLog interface {
	// State names the Repo's references.
	State() RefState
	// Moves calls each for the moves that lead to them from another state, which may be a later one.
	// If it does not know them it reports false, and what it has told each counts for nothing.
	Moves(from RefState, each func(ref string, was, now []byte) error) (known bool, _ error)
}

// RefState names the values of all of a repository's references.
type RefState struct {
	Position uint64
	EntryID  string
	Digest   protocol.Digest
}

// reached is what some references reach, apart from the contents of trees. It does not change once it is shared.
type reached struct {
	state   RefState
	commits graph.Set
	others  map[git.ID]other
}

// other is a tag, or a tree or a blob that a reference or a tag names.
type other struct {
	kind git.Kind
	// count is how many references and reached tags name it.
	count int32
	// tagged is kept, as a prune may have removed a tag by the time that its deletion is followed.
	tagged git.ID
}

const otherBytes = 128

// counter follows the references that one kind of caller sees.
type counter struct {
	hiddenBy string
	// latest is nil until they have been counted. It changes together with counts, under mu, which is never held during a read.
	latest      atomic.Pointer[reached]
	mu          sync.Mutex
	counts      *graph.Counts
	memoryBytes atomic.Int64
	// listing lets one request read all the references while the others wait for it.
	listing jobs.Mutex
}

// counters has one counter for the callers who see every reference, and one for the others.
type counters [2]atomic.Pointer[counter]

func (all *counters) of(repo *Repo) *counter {
	slot := &all[min(len(repo.HiddenBy), 1)]
	for {
		kept := slot.Load()
		if kept != nil && kept.hiddenBy == repo.HiddenBy {
			return kept
		}
		slot.CompareAndSwap(kept, &counter{hiddenBy: repo.HiddenBy})
	}
}

func (all *counters) memoryBytes() (bytes int64) {
	for i := range all {
		if c := all[i].Load(); c != nil {
			bytes += c.memoryBytes.Load()
		}
	}
	return bytes
}

// isCounted reports whether allReached is likely to cost only what has changed.
func (r *reader) isCounted() bool {
	return r.repo.Log != nil && r.history().counters.of(r.repo).latest.Load() != nil
}

// allReached returns what the visible references and Repo.Pushed reach.
func (r *reader) allReached() (*reached, error) {
	byRefs, err := r.reachedByRefs()
	if err != nil || len(r.repo.Pushed) == 0 {
		return byRefs, err
	}
	m := r.newMoves(byRefs)
	for _, id := range r.repo.Pushed {
		if err := m.add(id, 1); err != nil {
			return nil, err
		}
	}
	all := &reached{commits: append(graph.Set(nil), byRefs.commits...), others: m.others}
	for _, tip := range m.added {
		r.history().Spread(&all.commits, tip, 0)
	}
	return all, nil
}

func (r *reader) reachedByRefs() (*reached, error) {
	if r.repo.Log == nil {
		return r.recount(&counter{}, RefState{})
	}
	c, state := r.history().counters.of(r.repo), r.repo.Log.State()
	for {
		from := c.latest.Load()
		if from != nil && from.state == state {
			return from, nil
		}
		m, err := r.movesSince(from)
		if err != nil {
			return nil, err
		}
		if m == nil && !r.small {
			c.listing.Lock(r.ctx)
			if c.latest.Load() != from {
				c.listing.Unlock()
				continue
			}
			defer c.listing.Unlock()
		}
		if m == nil {
			return r.recount(c, state)
		}
		if now := c.apply(from, m, state); now != nil {
			return now, nil
		}
	}
}

// recount reads all the visible references.
func (r *reader) recount(c *counter, state RefState) (*reached, error) {
	m := r.newMoves(&reached{})
	err := r.eachRef("", "", func(ref *pb.Ref) (bool, error) { return true, m.add(git.IDOf(ref.Id), 1) })
	if err != nil {
		return nil, err
	}
	return c.apply(nil, m, state), nil
}

// movesSince returns nil if the log does not tell.
func (r *reader) movesSince(from *reached) (*moves, error) {
	if from == nil {
		return nil, nil
	}
	gained := map[git.ID]int{} // A value that came and went may have been pruned, so only the sums are followed.
	known, err := r.repo.Log.Moves(from.state, func(ref string, was, now []byte) error {
		if !r.hidden(ref) {
			gained[git.IDOf(was)]--
			gained[git.IDOf(now)]++
		}
		return r.step()
	})
	if !known || err != nil {
		return nil, err
	}
	delete(gained, git.ID{})
	m := r.newMoves(from)
	for _, sign := range []int{1, -1} { // A tag that stays is not dropped and read again.
		for id, times := range gained {
			for ; times*sign > 0 && err == nil; times -= sign {
				err = m.add(id, int32(sign))
			}
		}
	}
	return m, err
}

// apply returns nil if the counts have moved on from the state for which m was made. With no such state it starts afresh.
func (c *counter) apply(from *reached, m *moves, state RefState) *reached {
	loop.Lock(&c.mu)
	defer c.mu.Unlock()
	if from == nil {
		c.counts = m.r.history().NewCounts()
	} else if c.latest.Load() != from {
		return nil
	}
	for _, tip := range m.added {
		c.counts.Add(tip)
	}
	for _, tip := range m.removed {
		c.counts.Remove(tip)
	}
	now := &reached{state, c.counts.Reached(), m.others}
	c.latest.Store(now)
	c.memoryBytes.Store(c.counts.MemoryBytes() + int64(8*len(now.commits)+otherBytes*len(now.others)))
	return now
}

// moves is a change to the references, for which all the reading has been done.
type moves struct {
	r              *reader
	added, removed []graph.Commit
	// others is the earlier state's own until copied is set.
	others map[git.ID]other
	copied bool
}

func (r *reader) newMoves(from *reached) *moves { return &moves{r: r, others: from.others} }

// add notes that one more or one fewer names an object.
func (m *moves) add(id git.ID, by int32) error {
	for {
		if c, found := m.r.history().Find(id); found && by > 0 {
			m.added = append(m.added, c)
			return nil
		} else if found {
			m.removed = append(m.removed, c)
			return nil
		}
		o, known := m.others[id]
		if !known {
			var err error
			if o, err = m.read(id); err != nil {
				return err
			} else if o.kind == git.Commit {
				continue
			}
		}
		if !m.copied {
			others := make(map[git.ID]other, len(m.others))
			maps.Copy(others, m.others)
			m.others, m.copied = others, true
		}
		if o.count += by; o.count == 0 {
			delete(m.others, id)
		} else {
			m.others[id] = o
		}
		if o.kind != git.Tag || known && o.count > 0 {
			return nil
		}
		id = o.tagged
	}
}

// read gives a commit its number.
func (m *moves) read(id git.ID) (other, error) {
	o, err := m.r.confirmed(id, true)
	var tag git.TagHeader
	switch {
	case err != nil:
	case o.kind == git.Commit:
		_, err = m.r.number(id)
	case o.kind == git.Tag:
		tag, err = git.ReadTag(m.r, id)
	}
	return other{kind: o.kind, tagged: tag.Target}, err
}
