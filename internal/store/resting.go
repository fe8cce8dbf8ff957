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
type awakeRepos struct {
	mu   sync.Mutex
	line []awakeRepo
	// passed counts those that have left the head. A repository's linePlace counts from the same start.
	passed uint64
}

type awakeRepo struct {
	// repo is nil once the cache has let go of it.
	repo  *repo
	since time.Time
}

func (a *awakeRepos) join(r *repo) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r.linePlace, a.line = a.passed+uint64(len(a.line)), append(a.line, awakeRepo{r, time.Now()})
}

// leave is the cache's Dropped. Without it, a walk over many wide repositories would keep them in memory uncounted.
func (a *awakeRepos) leave(_ string, r *repo) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := r.linePlace - a.passed; i < uint64(len(a.line)) && a.line[i].repo == r {
		a.line[i].repo = nil
	}
}

// next takes the head of the line, if it has waited long enough.
func (a *awakeRepos) next() (r *repo, found bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.line) == 0 || time.Since(a.line[0].since) < idle.RestAfter/2 {
		return nil, false
	}
	r, a.line[0] = a.line[0].repo, awakeRepo{}
	a.line, a.passed = a.line[1:], a.passed+1
	return r, true
}

// noteUse has a repository that wakes pay for the rest of another. Most go through the line twice, as a push uses its repository several times.
func (r *repo) noteUse() {
	if r.use.Load() != usedInLine && r.use.Swap(usedInLine) == notInLine {
		r.store.awake.join(r)
		r.store.restIdle(3)
	}
}

// restIdle looks at up to so many repositories at the head of the line.
func (s *Store) restIdle(most int) {
	for looked := range most {
		r, found := s.awake.next()
		if !found {
			return
		}
		switch {
		case r == nil:
		case r.pins.Load() == 0 && r.written.Load() <= s.log.Applied().Address && r.use.CompareAndSwap(inLine, notInLine):
			r.rest()
		default:
			r.use.Store(inLine)
			s.awake.join(r)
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
