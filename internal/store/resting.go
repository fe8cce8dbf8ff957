package store

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/idle"
	"quorate/internal/protocol"
	"quorate/internal/store/db"
)

// A state's row, ancestors and newest entries are dozens of objects, all of which each collection must visit (see package idle).
// So in a repository that is not in use, the row and the ancestors rest as one string, and the entries are left to the database.
// Only the last entry is kept, still encoded, as a gateway that is one push behind asks for it.

// maxRestingUpdates bounds that entry.
const maxRestingUpdates = 32

// stateCell holds a repository's state, in either form.
type stateCell struct{ atomic.Pointer[repoState] }

// Load returns the state, which it wakes if it rests.
func (c *stateCell) Load() *repoState {
	for {
		st := c.Pointer.Load()
		if awake := st.decoded(); awake == st || c.CompareAndSwap(st, awake) {
			return awake
		}
	}
}

// peek returns the state of a repository that is in memory, or else nil. One that rests goes on resting.
func (s *Store) peek(name string) *repoState {
	if r, found := s.repos.Peek(name); found {
		return r.state.Pointer.Load().decoded()
	}
	return nil
}

// resting returns the state in its resting form. The database must have all of its entries.
func (st repoState) resting() *repoState {
	rowBytes := st.row.SizeVT()
	b := make([]byte, 4+rowBytes+st.ancestors.SizeVT())
	binary.LittleEndian.PutUint32(b, uint32(rowBytes))
	_, rowErr := st.row.MarshalToSizedBufferVT(b[4:][:rowBytes])
	_, err := st.ancestors.MarshalToSizedBufferVT(b[4+rowBytes:])
	protocol.Assert(rowErr == nil && err == nil, "what was stored can be encoded again")
	if n := len(st.newest); n > 0 && st.newest[n-1].updates <= maxRestingUpdates {
		st.restedEntry, _ = st.newest[n-1].MarshalVT() // Without it, readers ask the database.
	}
	st.objects.Rest()
	st.row, st.ancestors, st.newest, st.updates, st.encoded = nil, nil, nil, 0, b
	return &st
}

// decoded undoes resting. A state that is awake, or nil, is returned as it is.
func (st *repoState) decoded() *repoState {
	if st == nil || st.encoded == nil {
		return st
	}
	awake, ancestorsAt := *st, 4+binary.LittleEndian.Uint32(st.encoded)
	awake.row, awake.encoded = emptyRow(), nil
	awake.objects.Wake()
	err := awake.row.UnmarshalVT(st.encoded[4:ancestorsAt])
	if rest := st.encoded[ancestorsAt:]; err == nil && len(rest) > 0 {
		awake.ancestors = &db.StoredAncestors{}
		err = awake.ancestors.UnmarshalVT(rest)
	}
	protocol.Assert(err == nil, "a resting state can be decoded")
	return &awake
}

// The values of repo.use.
const (
	notInLine = iota
	// inLine is one that has not been used since it joined the line, and usedInLine one that has.
	inLine
	usedInLine
)

// awakeRepos is a line of the repositories that are awake. One that gets to its head without another use rests.
// It has names, so that it keeps none in memory that the cache has let go.
type awakeRepos struct {
	mu   sync.Mutex
	line []awakeRepo
}

type awakeRepo struct {
	name  string
	since time.Time
}

func (a *awakeRepos) join(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.line = append(a.line, awakeRepo{name, time.Now()})
}

// next takes the head of the line, if it has waited long enough.
func (a *awakeRepos) next() (name string, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.line) == 0 || time.Since(a.line[0].since) < idle.RestAfter/2 {
		return "", false
	}
	name, a.line[0], a.line = a.line[0].name, awakeRepo{}, a.line[1:]
	return name, true
}

// noteUse has a repository that wakes pay for the rest of another. Most go through the line twice, as a push uses its repository several times.
func (r *repo) noteUse() {
	if r.use.Load() != usedInLine && r.use.Swap(usedInLine) == notInLine {
		r.store.awake.join(r.name)
		r.store.restIdle(3)
	}
}

// restIdle looks at up to so many repositories at the head of the line.
func (s *Store) restIdle(most int) {
	for looked := range most {
		name, found := s.awake.next()
		if !found {
			return
		}
		r, found := s.repos.Peek(name)
		switch {
		case !found || r.use.Load() == notInLine: // The name was in line for one that has been evicted since.
		case r.pins.Load() == 0 && r.written.Load() <= s.log.Applied().Address && r.use.CompareAndSwap(inLine, notInLine):
			r.rest()
		default:
			r.use.Store(inLine)
			s.awake.join(name)
		}
		if looked%64 == 63 {
			loop.GiveWay()
		}
	}
}

// rest leaves alone a state with a recorded entry, or one that a write has made meanwhile.
func (r *repo) rest() {
	st := r.state.Pointer.Load()
	if st == nil || st.encoded != nil || st.row.Recorded != nil {
		return
	}
	if len(st.newest) == 0 || st.newest[len(st.newest)-1].end <= r.store.log.Applied().Address {
		r.state.CompareAndSwap(st, st.resting())
	}
}
