package backup

// A fork's chain starts from the bundles of its family's lender, which is the first live repository of the family by name.
// The fork's first bundle relies only on objects that the fork itself reaches, so pool.go can replace the rest.

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

// lentName is a file in each folder whose bundles a fork may have borrowed. It tells a run that follows the feed when to fill the pool
// without waiting for its daily check. Nothing is removed on its word, and each ordinary run writes it again if it is lost.
const lentName = "lent.json"

// sharing is what a run knows about forks.
type sharing struct {
	// families is held shared to save a repository, and exclusively to remove what another may have borrowed.
	families locks

	membersMu sync.Mutex
	// members has each family's forks in the backup.
	members map[string]map[string]bool

	// history is that of the last loan which needed one. The forks of a family are saved one after another.
	history atomic.Pointer[lentHistory]
}

type lentHistory struct {
	tips    []string
	commits func() ([]string, error)
}

func isFork(name string) bool { return protocol.FamilyOf(name) != name }

func (s *sharing) addMembers(names ...string) {
	s.membersMu.Lock()
	defer s.membersMu.Unlock()
	if s.members == nil {
		s.members = map[string]map[string]bool{}
	}
	for _, name := range names {
		if family := protocol.FamilyOf(name); s.members[family] != nil && isFork(name) {
			s.members[family][name] = true
		} else if isFork(name) {
			s.members[family] = map[string]bool{name: true}
		}
	}
}

// hasForks reports whether the backup has any fork in a repository's family.
func (s *sharing) hasForks(repo string) bool {
	s.membersMu.Lock()
	defer s.membersMu.Unlock()
	return len(s.members[protocol.FamilyOf(repo)]) > 0
}

func (s *sharing) membersOf(family string) []string {
	s.membersMu.Lock()
	defer s.membersMu.Unlock()
	return slices.Sorted(maps.Keys(s.members[family]))
}

// lendersFirst splits sorted names in two, so that the forks find their lenders saved.
func (l listing) lendersFirst(names []string) [][]string {
	turns, hasLender := make([][]string, 2), map[string]bool{}
	for _, name := range names {
		if family := protocol.FamilyOf(name); hasLender[family] {
			turns[1] = append(turns[1], name)
		} else {
			turns[0] = append(turns[0], name)
			_, hasLender[family] = l.live[name]
		}
	}
	return turns
}

// lenderOf returns the zero value if the family has no live repository.
func (t *Transfer) lenderOf(ctx context.Context, family string) (types.Description, error) {
	lender, err := t.Client.Describe(ctx, family, types.DescribeRepoParams{})
	if !absent(err) {
		return lender, err
	}
	for first, err := range t.Client.ReposBy(ctx, types.ListReposParams{Prefix: family + "~", Limit: 1, Partial: true}, atPrimary(true)) {
		if err != nil {
			return lender, err
		}
		return t.Client.Describe(ctx, first.Name, types.DescribeRepoParams{})
	}
	return types.Description{}, nil
}

// loan is a base for a fork's chain.
type loan struct {
	bundles []bundle
	// The bundles have the objects in held, which is sorted, and in commits, with all that those reach.
	held, commits []string
}

// borrow returns a loan whose commits the fork has too, or the zero loan. The caller holds the family's lock.
func (s *saver) borrow(ctx context.Context, fork remote, now types.Description, mode Mode) (loan, error) {
	offer, lender, err := s.offerTo(ctx, now, mode)
	if err != nil || len(offer.commits) == 0 {
		return loan{}, err
	}
	common, err := fork.common(ctx, offer.commits)
	if err == nil && len(common) < len(offer.commits) {
		common, err = s.forkPoints(ctx, fork, lender, offer.commits, common)
	}
	if offer.commits = common; err != nil || len(common) == 0 {
		return loan{}, err
	}
	return offer, nil
}

// offerTo returns what a fork could borrow, and from which repository.
func (s *saver) offerTo(ctx context.Context, fork types.Description, mode Mode) (offer loan, from string, _ error) {
	if fork.ForkOf == "" {
		return loan{}, "", nil
	}
	lender, err := s.lenderOf(ctx, protocol.FamilyOf(fork.Name))
	if err != nil || lender.Name == "" || lender.Name >= fork.Name { // The order keeps two claims from waiting for each other.
		return loan{}, "", err
	}
	err = s.claim(ctx, lender.Name+repoSuffix, func(f folder) error {
		m, err := f.manifest(lender.Name)
		current := manifest{Description: lender}.follows(m) && m.Pruned.Equal(lender.Pruned) && m.Deleted.IsZero()
		if err == nil && current && m.ObjectFormat == fork.ObjectFormat && len(m.Bundles) > 0 && m.flaw() == nil {
			offer, err = f.lend(m, fork.Name, mode)
		}
		return err
	})
	if isLoss(err) {
		return loan{}, "", nil
	}
	return offer, lender.Name, err
}

// lend offers the bundles of m. If m has borrowed some itself, it passes on only those.
func (f folder) lend(m manifest, to string, mode Mode) (loan, error) {
	lent := m.borrowed()
	if len(lent) == 0 {
		lent = m.Bundles
	}
	if err := doAll(lent, func(b bundle) error { return f.checkBase(m.Name, b.stored, mode) }); err != nil {
		return loan{}, err
	}
	if len(lent) < len(m.Bundles) {
		h, err := f.readHeader(m.Name, m.own()[0])
		return loan{bundles: asBase(lent, m.Name, to), commits: h.needs}, err
	}
	all, err := f.refs(m)
	if err != nil {
		return loan{}, err
	}
	return loan{asBase(lent, m.Name, to), all.ids(""), all.ids(branches)}, f.markLent(m.Name)
}

func (f folder) markLent(repo string) error {
	_, err := f.readFile(fileOf(repo, lentName))
	if errors.Is(err, fs.ErrNotExist) {
		err = putJSON(f, lentName, &header{})
	}
	return err
}

func (f folder) lends(repo string) (bool, error) {
	listing, err := f.list(repo + repoSuffix)
	return slices.ContainsFunc(listing, isNamed(lentName)), err
}

// forkPoints adds to common the newest commits that a fork has of those that the lender's tips reach.
func (s *saver) forkPoints(ctx context.Context, fork remote, lender string, tips, common []string) ([]string, error) {
	commits, err := s.historyOf(ctx, fork.relative(lender), tips)
	if errors.Is(err, errNoObject) || errors.Is(err, errTooMany) {
		return common, nil
	} else if err != nil {
		return nil, err
	}
	return fork.newestCommon(ctx, commits, common)
}

// historyOf lists the commits that tips reach, as local.commits does. It fetches no folder and no file.
func (s *saver) historyOf(ctx context.Context, lender remote, tips []string) ([]string, error) {
	h := s.history.Load()
	for h == nil || !slices.Equal(h.tips, tips) {
		mine := &lentHistory{tips, sync.OnceValues(func() (commits []string, _ error) {
			err := withScratch(lender.format, noBranch, func(scratch local) (err error) {
				if err = scratch.seed(ctx, lender, tips, "tree:0"); err == nil {
					commits, err = scratch.commits(ctx, tips, nil)
				}
				return err
			})
			return commits, err
		})}
		if s.history.CompareAndSwap(h, mine) {
			h = mine
		} else {
			h = s.history.Load()
		}
	}
	commits, err := h.commits()
	if err != nil {
		s.history.CompareAndSwap(h, nil)
	}
	return commits, err
}
