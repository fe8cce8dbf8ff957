package backup

// A fork's chain starts from the bundles of a lender. That is its family's root, or else the first live fork by name, as the root
// may be gone, or be a stranger that has taken a purged parent's name.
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

// lendersFirst splits sorted names into turns, so that the forks find their lenders saved.
func (l listing) lendersFirst(names []string) [][]string {
	turns, hasLiveFork := make([][]string, 3), map[string]bool{}
	for _, name := range names {
		switch family := protocol.FamilyOf(name); {
		case !isFork(name):
			turns[0] = append(turns[0], name)
		case !hasLiveFork[family]:
			turns[1] = append(turns[1], name)
			_, hasLiveFork[family] = l.live[name]
		default:
			turns[2] = append(turns[2], name)
		}
	}
	return turns
}

// liveRoot returns the zero value if the family's root does not exist.
func (t *Transfer) liveRoot(ctx context.Context, family string) (types.Description, error) {
	root, err := t.Client.Describe(ctx, family, types.DescribeRepoParams{})
	if absent(err) {
		return types.Description{}, nil
	}
	return root, err
}

// firstFork returns the zero value if the family has no live fork.
func (t *Transfer) firstFork(ctx context.Context, family string) (types.Description, error) {
	for first, err := range t.Client.ReposBy(ctx, types.ListReposParams{Prefix: family + "~", Limit: 1, Partial: true}, atPrimary(true)) {
		if err != nil {
			return types.Description{}, err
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
	if now.ForkOf == "" {
		return loan{}, nil
	}
	for _, find := range []func(context.Context, string) (types.Description, error){s.liveRoot, s.firstFork} {
		lender, err := find(ctx, protocol.FamilyOf(now.Name))
		if err != nil {
			return loan{}, err
		} else if lender.Name == "" || lender.Name >= now.Name { // The order keeps two claims from waiting for each other.
			continue
		}
		if l, err := s.borrowFrom(ctx, lender, fork, mode); err != nil || len(l.commits) > 0 {
			return l, err
		}
	}
	return loan{}, nil
}

// borrowFrom is borrow for one lender.
func (s *saver) borrowFrom(ctx context.Context, lender types.Description, fork remote, mode Mode) (loan, error) {
	offer, err := s.offerOf(ctx, lender, fork, mode)
	if err != nil || len(offer.commits) == 0 {
		return loan{}, err
	}
	common, err := fork.common(ctx, offer.commits)
	if err == nil && len(common) < len(offer.commits) {
		common, err = s.forkPoints(ctx, fork, lender.Name, offer.commits, common)
	}
	if offer.commits = common; err != nil || len(common) == 0 {
		return loan{}, err
	}
	return offer, nil
}

// offerOf returns what a fork could borrow from a lender.
func (s *saver) offerOf(ctx context.Context, lender types.Description, fork remote, mode Mode) (offer loan, err error) {
	err = s.claim(ctx, lender.Name+repoSuffix, func(f folder) error {
		m, err := f.manifest(lender.Name)
		current := manifest{Description: lender}.follows(m) && m.Pruned.Equal(lender.Pruned) && m.Deleted.IsZero()
		if err == nil && current && m.ObjectFormat == fork.format.String() && len(m.Bundles) > 0 && m.flaw() == nil {
			offer, err = f.lend(m, fork.name, mode)
		}
		return err
	})
	if isLoss(err) {
		return loan{}, nil
	}
	return offer, err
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
