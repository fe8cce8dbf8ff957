package history

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Kind names a way to break a promise.
type Kind string

// The kinds of breach.
const (
	LostPush       Kind = "an acknowledged push was lost"
	FalseWin       Kind = "a push won although its old value was gone"
	FalseRejection Kind = "a push was told that it lost although its old value held"
	FailedVisible  Kind = "a push that was told it failed is visible"
	StrangeValue   Kind = "a listing shows a value that nobody pushed"
	StaleRead      Kind = "a listing is out of date"
	TornPush       Kind = "a push of several references appeared in part"
	NotFound       Kind = "a repository or a commit that had been acknowledged was not found"
	BadPack        Kind = "a fetched pack does not hold what was asked for"
	NotDeleted     Kind = "a repository was served after its deletion had been acknowledged"
	BadLanding     Kind = "a landing is not on its branch exactly once, as pushed"
	Unreadable     Kind = "the final read failed"
)

// maxBreaches bounds how many are kept of a run.
const maxBreaches = 100

// Breach is one broken promise.
type Breach struct {
	Kind   Kind   `json:"kind"`
	Repo   string `json:"repo"`
	Detail string `json:"detail"`
}

func (b Breach) String() string { return string(b.Kind) + ": " + b.Repo + ": " + b.Detail }

// Verdict is the result of a check.
type Verdict struct {
	Pushes   int      `json:"pushes"`
	Listings int      `json:"listings"`
	Breaches []Breach `json:"breaches"`
}

// Check judges a record that is complete.
func (r *Record) Check() Verdict {
	verdict := Verdict{Breaches: []Breach{}}
	var mu sync.Mutex
	found := func(breaches []Breach) {
		mu.Lock()
		defer mu.Unlock()
		verdict.Breaches = append(verdict.Breaches, breaches...)
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, repo := range r.Repos {
		verdict.Pushes += len(repo.Pushes)
		for _, view := range repo.Views {
			verdict.Listings += len(view.Listings)
		}
		if repo.hasUnreadLandings() { // The run fails for that. Each landing that was not read would seem lost, and hide the cause.
			found(repo.Breaches)
			continue
		}
		pushes, breaches := repo.resolveLandings()
		found(append(breaches, repo.Breaches...))
		for _, b := range repo.bundles(pushes, r.Baseline) {
			workers.Go(func() error {
				found(b.check())
				return nil
			})
		}
	}
	_ = workers.Wait() // No worker fails.
	// What could not be read comes first, as it makes acknowledged pushes look lost.
	rank := func(b Breach) int {
		if b.Kind == Unreadable {
			return 0
		}
		return 1
	}
	slices.SortFunc(verdict.Breaches, func(a, b Breach) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(a.String(), b.String())) })
	verdict.Breaches = verdict.Breaches[:min(len(verdict.Breaches), maxBreaches)]
	return verdict
}

// Err returns an error if a promise was broken.
func (v Verdict) Err() error {
	if len(v.Breaches) == 0 {
		return nil
	}
	return fmt.Errorf("a promise was broken: %q", v.Breaches[0])
}
