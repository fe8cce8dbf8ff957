package forks

import (
	"sync"

	"quorate/internal/protocol"
	"quorate/internal/store/db"
	"quorate/internal/store/maintenance"
)

// A purge ends with a search of the family for links to the destroyed packs. The first search of a large family also
// learns whose packs are linked to at all, and later donors add to that. The purge of any other member searches nothing.
//
// Forks are made during a search. One that takes links to the packs in question inherits the purge at once.

const (
	// familyLocks is how many locks the families share.
	familyLocks = 64
	// minRememberedForks is the size from which a family's origins are worth their memory.
	minRememberedForks = 16
)

// searches orders the making of links in some families and the searches for them.
type searches struct {
	// linking is read-locked while links are committed.
	linking sync.RWMutex

	mu sync.Mutex
	// count rises, under both locks, as a search begins and ends. A donor that was read before may have had destroyed packs.
	count uint64
	// sought has the origins of the search in progress.
	sought []string
	// origins has, by family, every repository to whose packs a fork may have a link, listed or not.
	origins map[string]map[string]bool
}

func (f *Forks) searchesOf(repo string) *searches {
	return &f.searches[protocol.GroupOf(repo, familyLocks)]
}

// lend notes that links may be made to a repository's packs. It returns the count, and the origins that are being sought.
func (s *searches) lend(origin string) (count uint64, sought []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if origins := s.origins[protocol.FamilyOf(origin)]; origins != nil {
		origins[origin] = true
	}
	return s.count, s.sought
}

func (s *searches) noteLinksOf(r Replica) {
	for _, p := range r.Objects().Packs {
		if p.Linked() {
			s.lend(p.Origin)
		}
	}
}

func (s *searches) mayHaveLent(repo string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	origins, known := s.origins[protocol.FamilyOf(repo)]
	return !known || origins[repo]
}

// advance makes a change that voids every donor which is open.
func (s *searches) advance(change func()) {
	s.linking.Lock()
	defer s.linking.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count++
	change()
}

func (s *searches) begin(family string, sought []string) {
	s.advance(func() {
		s.sought = sought
		if s.origins[family] == nil {
			s.origins[family] = map[string]bool{}
		}
	})
}

func (s *searches) end(family string, remember bool) {
	s.advance(func() {
		s.sought = nil
		if !remember {
			delete(s.origins, family)
		}
	})
}

// UnlessSearched commits links to the donor's packs, unless a search has begun or ended since it was read. D may be nil.
func (d *Donor) UnlessSearched(commit func() error) error {
	if d == nil {
		return commit()
	}
	s := d.forks.searchesOf(d.Name())
	s.linking.RLock()
	defer s.linking.RUnlock()
	if s.count != d.mark {
		return maintenance.ErrOvertaken
	}
	return commit()
}

// Unlink makes a purge due for each fork that links to the packs which a family's purges destroy.
// It sweeps the other forks, which may have links that they do not list. One call runs at a time.
func (f *Forks) Unlink(family string, due map[string]*db.StoredPurge) error {
	s := f.searchesOf(family)
	var sought []string
	for origin, purge := range due {
		// Nobody keeps a link to a stage's pack, and a restore purges a stage for each fork.
		if !purge.Moved && !purge.Inherited && !protocol.IsStage(origin) && s.mayHaveLent(origin) {
			sought = append(sought, origin)
		}
	}
	if len(sought) == 0 {
		return nil
	}
	s.begin(family, sought)
	forks := 0
	err := f.eachFork(family, func(r Replica) error {
		forks++
		s.noteLinksOf(r)
		switch {
		case linksTo(r, sought...):
			return f.core.InheritPurge(r.Name())
		case f.purges.Of(r.Name()) != nil: // That ends with a sweep.
			return nil
		default:
			return f.purges.Sweep(r.Name())
		}
	})
	s.end(family, err == nil && forks >= minRememberedForks)
	return err
}
