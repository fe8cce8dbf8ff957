package bench

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"sync"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/smart"
)

const (
	maxCommits = 100_000
	// History is log-normal. Every run of agePeriod repositories has each of its quantiles once,
	// in an order that ageStride, the period over the golden ratio, makes even.
	medianCommits = 50
	commitsSigma  = 2.1
	agePeriod     = 5000
	ageStride     = 3089
	// The busiest repository has at least this much, the second half of it, and so on.
	busiestCommits = 20_000
	busiestRefs    = 1000

	// maxCommitsPerPush keeps each push of the set-up within its timeout.
	maxCommitsPerPush = 10_000
	// The newest minCommitsPerPush commits come in one push.
	minCommitsPerPush = 64

	// parentRef is at the parent of main in an aged repository. Whoever lists main lists it too.
	parentRef = mainRef + "-parent"
)

func lazyTree(shape ...int) func() *content.Tree {
	return sync.OnceValue(func() *content.Tree { return content.NewTree(shape) })
}

var (
	middlingTree = lazyTree(12, 8, 12)
	flatTree     = lazyTree(2, 1500)
	// trees grow with history, from 8 files to 21,600.
	trees = []struct {
		fromCommits int
		tree        func() *content.Tree
	}{
		{0, lazyTree(2, 4)}, {20, lazyTree(4, 8)}, {100, lazyTree(10, 16)},
		{500, middlingTree}, {3000, lazyTree(30, 8, 24)}, {20_000, lazyTree(60, 5, 3, 24)},
	}
)

// age is how much a repository has before the load.
type age struct {
	commits, refs int
	tree          func() *content.Tree
}

// ageOf returns the age of the repository that is rank places from the busiest.
func ageOf(rank int) age {
	quantile := (float64((rank+1)*ageStride%agePeriod) + 0.5) / agePeriod
	drawn := int(min(medianCommits*math.Exp(commitsSigma*math.Sqrt2*math.Erfinv(2*quantile-1)), maxCommits))
	// One in three keeps a reference for each pull request, and the others only their tags.
	refs := drawn * 3 / 100
	if rank%3 == 0 || drawn == maxCommits {
		refs = drawn * 3 / 10
	}
	a := age{commits: max(drawn, busiestCommits/(rank+1), 1), refs: max(refs, busiestRefs/(rank+1))}
	for _, t := range trees {
		if a.commits >= t.fromCommits {
			a.tree = t.tree
		}
	}
	if rank%100 == 99 && a.commits < 3000 {
		a.tree = flatTree
	}
	return a
}

func oldRef(number int) string {
	switch number % 10 {
	case 0:
		return fmt.Sprintf("refs/heads/users/team-%02d/topic-%d", number/10%50, number)
	case 1, 2:
		return fmt.Sprintf("refs/tags/v%d.%d", number/100, number%100)
	}
	return fmt.Sprintf("refs/pull/%d/head", number)
}

// createAged makes a repository and pushes its past, each push half of what is left, so that it lies in
// packs of many sizes. It goes on from where an earlier set-up stopped.
func (r *run) createAged(ctx context.Context, name string, a age) error {
	var present content.ID
	var done bool
	err := r.persist(ctx, func(s *smart.Session) error {
		if _, err := s.Call(http.MethodPut, "repos/"+name, "{}"); err != nil {
			return err
		}
		listing, err := s.List(name, []string{mainRef})
		present, done = listing.Value(mainRef), !listing.Value(parentRef).IsZero()
		return err
	})
	if err != nil || done {
		return err
	}

	var pack bytes.Buffer
	push := func(updates []smart.Update) error { return r.pushPack(ctx, name, pack.Bytes(), updates) }
	past := content.NewPast(a.tree(), name, a.commits)
	var tip content.ID
	for made, refs := 0, 0; made < a.commits; {
		left := a.commits - made
		ids := past.Extend(&pack, min(left, max(left/2, minCommitsPerPush), maxCommitsPerPush))
		updates := []smart.Update{{Ref: mainRef, Old: tip, New: ids[len(ids)-1]}}
		for ; refs < a.refs && refs*a.commits/a.refs < made+len(ids); refs++ {
			updates = append(updates, smart.Update{Ref: oldRef(refs), New: ids[refs*a.commits/a.refs-made]})
		}
		if tip == present {
			if err := push(updates); err != nil {
				return err
			}
			present = updates[0].New
		}
		tip, made = updates[0].New, made+len(ids)
	}
	last := past.Close(&pack)
	if err := push([]smart.Update{{Ref: mainRef, Old: tip, New: last.Commit.ID}, {Ref: parentRef, New: last.Parent.ID}}); err != nil {
		return err
	}
	return r.tidy(ctx, name)
}

// pushPack updates references with a pack, as part of the set-up.
func (r *run) pushPack(ctx context.Context, name string, pack []byte, updates []smart.Update) error {
	return r.persist(ctx, func(s *smart.Session) error {
		s.Pack.Reset()
		s.Pack.Write(pack)
		return establish(s, name, updates)
	})
}

// learn finds what the set-up put on main, from the first listing of an aged repository.
// Asking before the load would warm the repository up.
func (repo *repository) learn(listing smart.Listing) error {
	if repo.latest.Load() != nil {
		return nil
	}
	repo.learning.Lock()
	defer repo.learning.Unlock()
	if repo.first != nil {
		return nil
	}
	first := repo.tree.Tip(repo.name, listing.Value(parentRef))
	if first.Commit.ID != listing.Value(mainRef) {
		return fmt.Errorf("%s is not where a set-up by this build, with these flags, leaves it", mainRef)
	}
	repo.first = first
	repo.latest.Store(first)
	return nil
}
