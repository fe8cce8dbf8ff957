package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

// CI is a merge queue. Each candidate is pushed to a branch of its own, and starts its jobs all at once.
// When they have ended it is merged, and its branch is deleted.
type CI struct {
	Rate    float64        `default:"600" help:"Jobs a second, in an open loop."`
	Jobs    int            `default:"100" help:"Jobs of each candidate."`
	Mix     map[string]int `default:"incremental=60;sparse=30;shallow=9;blobless=1" help:"The weight of each kind of checkout."`
	Shape   content.Shape  `default:"20,12,20" help:"Entries in a folder at each depth. A sparse checkout takes one entry of the top folder."`
	Commits int            `default:"20000" help:"Commits in the history. Later runs with this number and shape use the repository again."`

	repo *repository
	// token is the jobs', and may only read.
	token string
	// queued takes the listings of a fetch of one candidate.
	queued *history.View
	// kinds has each kind of checkout as often as its weight says.
	kinds []string
	// past has the commits and folders that the set-up pushed.
	past []content.ID

	mu sync.Mutex
	// last is the candidate that the next is built on.
	last *candidate

	merging sync.Mutex
	merged  *candidate
}

// candidate is a commit in the queue.
type candidate struct {
	*content.Change
	// before is nil for the commit that the set-up left on main, and place counts from there.
	before *candidate
	place  int
}

const (
	queuePrefix = "refs/heads/queue/"
	// A runner that keeps its clone is up to this many candidates behind.
	maxBehind = 8
	// maxCandidateBytes keeps a long run from changing the size of the tree.
	maxCandidateBytes = 80_000
	// The repository has a branch, tag or pull request for every so many commits.
	commitsPerRef = 50
)

// checkouts has the commands of each kind of job. Their requests follow traces of Git 2.39.
var checkouts = map[string]func(*CI, *candidate, *rand.Rand) []fetchStep{
	"shallow": func(ci *CI, c *candidate, _ *rand.Rand) []fetchStep {
		return []fetchStep{shallowClone(ci.repo, c.Commit)}
	},
	"incremental": (*CI).incremental,
	"sparse":      (*CI).sparse,
	"blobless":    (*CI).blobless,
}

// Validate reports a setting that makes no sense.
func (ci *CI) Validate() error {
	const maxRate, maxJobs, maxWeight, maxWidth, maxFiles = 100_000, 10_000, 1000, 10_000, 100_000
	if !(ci.Rate > 0 && ci.Rate <= maxRate) || ci.Jobs < 1 || ci.Jobs > maxJobs || ci.Commits < 1 || ci.Commits > maxCommits {
		return fmt.Errorf("--rate, --jobs and --commits must be positive, and at most %d, %d and %d", maxRate, maxJobs, maxCommits)
	}
	if len(ci.Shape) == 0 || !ci.Shape.Within(maxWidth, maxFiles) {
		return fmt.Errorf("--shape takes widths from 1 to %d, for at most %d files", maxWidth, maxFiles)
	}
	ci.kinds = nil
	for _, kind := range slices.Sorted(maps.Keys(ci.Mix)) {
		if checkouts[kind] == nil || ci.Mix[kind] < 0 || ci.Mix[kind] > maxWeight {
			return fmt.Errorf("--mix takes weights from 0 to %d for %v", maxWeight, slices.Sorted(maps.Keys(checkouts)))
		}
		ci.kinds = append(ci.kinds, slices.Repeat([]string{kind}, ci.Mix[kind])...)
	}
	if len(ci.kinds) == 0 {
		return errors.New("--mix needs a positive weight")
	}
	return nil
}

func (ci *CI) setUp(ctx context.Context, r *run) (name, repos string, err error) {
	name = fmt.Sprint(r.Prefix, "ci-", ci.Commits)
	for _, width := range ci.Shape {
		name += fmt.Sprint("-", width)
	}
	tree := content.NewSourceTree(ci.Shape)
	if err := r.createAged(ctx, name, age{commits: ci.Commits, refs: ci.Commits / commitsPerRef, tree: func() *content.Tree { return tree }}); err != nil {
		return "", "", err
	}
	tip, past := tree.Recall(name, ci.Commits)
	err = r.persist(ctx, func(s *smart.Session) error { // An earlier run has moved main.
		content.PackCommits(&s.Pack)
		return force(s, name, mainRef, tip.Commit.ID)
	})
	if err != nil {
		return "", "", err
	}
	ci.repo, ci.past, ci.last = r.open(name, tip), past, &candidate{Change: tip}
	ci.queued, ci.merged = ci.repo.history.View(queuePrefix, "refs/tags/"), ci.last
	ci.token, err = r.token(ctx, "ci", name, "read")
	return "ci", name, err
}

func (ci *CI) drive(ctx context.Context, r *run) {
	r.rng(-1).Shuffle(len(ci.kinds), func(i, j int) { ci.kinds[i], ci.kinds[j] = ci.kinds[j], ci.kinds[i] })
	r.maxPack = maxCandidateBytes
	r.evenLoop(ctx, ci.Rate/float64(ci.Jobs), func(number int, due time.Duration) {
		rng, branch := r.rng(number), fmt.Sprint(queuePrefix, r.id, "-", number)
		c, inLine := ci.enqueue(r, rng, due, branch)
		if c == nil {
			return
		}
		ci.runJobs(r, rng, number, c)
		if inLine {
			ci.merge(r, c)
		}
		r.operation(r.now(), ci.repo, ci.repo.all).push(func(smart.Listing) proposal {
			return proposal{updates: []smart.Update{{Ref: branch, Old: c.Commit.ID}}}
		})
	})
}

// enqueue pushes a candidate, or returns nil. It does not wait for the push before it, so that a slow server gets no
// fewer jobs. Of the candidates that were thus built on one commit, the first to be acknowledged is in line for main.
func (ci *CI) enqueue(r *run, rng *rand.Rand, due time.Duration, branch string) (c *candidate, inLine bool) {
	outcome := r.operation(due, ci.repo, ci.repo.all).push(func(smart.Listing) proposal {
		ci.mu.Lock()
		before := ci.last
		ci.mu.Unlock()
		c = &candidate{r.edit(rng, before.Commit, rng.IntN(ci.Shape.Files())), before, before.place + 1}
		return proposal{updates: []smart.Update{{Ref: branch, New: c.Commit.ID}}, change: c.Change}
	})
	if outcome != smart.Acknowledged {
		return nil, false
	}
	ci.mu.Lock()
	defer ci.mu.Unlock()
	if inLine = ci.last == c.before; inLine {
		ci.last = c
	}
	return c, inLine
}

// runJobs gives every candidate the same mix, as far as its number of jobs allows.
func (ci *CI) runJobs(r *run, rng *rand.Rand, number int, c *candidate) {
	var downloads content.Downloads
	var jobs sync.WaitGroup
	due := r.now()
	for _, job := range rng.Perm(ci.Jobs) {
		kind, own := ci.kinds[(number*ci.Jobs+job)%len(ci.kinds)], r.rng(rng.Int())
		jobs.Go(func() {
			steps := checkouts[kind](ci, c, own)
			r.retrying(own, due, func(due time.Duration) smart.Outcome {
				o := r.operation(due, ci.repo, nil)
				o.token, o.sample.Group = ci.token, kind
				return o.checkOut(&downloads, steps...)
			})
		})
	}
	jobs.Wait()
}

// merge moves main to c, unless a later candidate has brought it there.
func (ci *CI) merge(r *run, c *candidate) {
	ci.merging.Lock()
	defer ci.merging.Unlock()
	if c.place < ci.merged.place {
		return
	}
	ci.merged = c
	r.operation(r.now(), ci.repo, ci.repo.all).push(func(listing smart.Listing) proposal {
		return proposal{updates: []smart.Update{{Ref: mainRef, Old: listing.Value(mainRef), New: c.Commit.ID}}}
	})
}

// incremental is 'git fetch origin BRANCH' in a clone that the runner kept.
func (ci *CI) incremental(c *candidate, rng *rand.Rand) []fetchStep {
	var changes []*content.Change
	var needed []content.ID
	had := c
	for range min(1+rng.IntN(maxBehind), c.place) {
		changes, needed = append(changes, had.Change), append(append(needed, had.Skeleton()...), had.Commit.File(had.File))
		had = had.before
	}
	return []fetchStep{{
		name: fmt.Sprint("incremental ", len(changes)), lists: ci.queued, wants: []content.ID{c.Commit.ID}, haves: had.Commit.Haves(),
		needed: func() []content.ID { return needed }, thinAgainst: changes,
	}}
}

// sparse is 'git clone --depth 1 --filter=blob:none --sparse', and then 'git sparse-checkout set FOLDER'.
func (ci *CI) sparse(c *candidate, rng *rand.Rand) []fetchStep {
	part := rng.IntN(ci.Shape[0])
	return []fetchStep{
		{name: "sparse", lists: ci.repo.fetched, wants: []content.ID{c.Commit.ID}, arguments: []string{shallow, blobless}, needed: c.Commit.Skeleton},
		{name: fmt.Sprint("sparse part ", part), wants: c.Commit.BlobsOfPart(part), arguments: []string{"shallow " + c.Commit.ID.String(), blobless}},
	}
}

// blobless is 'git clone --filter=blob:none --single-branch', whose checkout then asks for every file.
func (ci *CI) blobless(c *candidate, _ *rand.Rand) []fetchStep {
	history := func() []content.ID {
		ids := slices.Clone(ci.past)
		for at := c; at.before != nil; at = at.before {
			ids = append(ids, at.Skeleton()...)
		}
		return ids
	}
	return []fetchStep{
		{name: "blobless", lists: ci.repo.fetched, wants: []content.ID{c.Commit.ID}, arguments: []string{blobless}, needed: history},
		{name: "blobless files", wants: c.Commit.Blobs(), arguments: []string{blobless}},
	}
}
