package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

// usualConnections is an open loop's default bound. Beyond its bound work fails unsent, as a queue here would hide an overload, and outlast it.
const usualConnections = 16_000

// A repository keeps usualWriters. Further ones delete their branches once they have been idle for surplusAfter,
// or one stall would lengthen its listings for the rest of the run.
const usualWriters, surplusAfter = 64, time.Second

// maxWriters bounds a repository's writers in an open loop. Further pushes race for one of sharedBranches others, so that
// none waits in the generator. With a branch for every push in flight, a slow second would lengthen every listing, which
// slows the next second more, until the busiest repository's listings and their history fill the generator's memory.
const maxWriters, sharedBranches = 256, 64

var errNoConnection = errors.New("not sent: all of the generator's connections are in use")

// maxAgedAtOnce bounds the histories that the set-up pushes at one time.
const maxAgedAtOnce = 48

// Fleet is uneven traffic over many repositories.
type Fleet struct {
	Repos       int     `default:"1000" help:"Number of repositories."`
	Rate        float64 `help:"Pushes a second, in an open loop. Without it the loop is closed."`
	Clients     int     `default:"64" help:"Clients of the closed loop."`
	Zipf        float64 `default:"1" help:"How uneven the repositories' shares are; 0 is even."`
	Tenants     int     `help:"Deal the repositories out among this many tenants, so that bench/r7 may become bench-t2/r7."`
	Writers     int     `help:"The most pushes in flight to one repository, each to its own branch. By default 64 in a closed loop. An open loop has any number, and those beyond 256 race for shared branches."`
	Connections int     `help:"The most commands that the open loop has in flight, by default 16,000. Further ones fail unsent."`
	InTurn      bool    `help:"Take the repositories one after another, so as to touch them all."`
	Twice       bool    `help:"Push twice to each repository, one push at a time, and report first and second pushes apart."`
	Narrow      bool    `help:"List and advertise only main and the writers' references."`
	Aged        int     `help:"Give this many of the busiest repositories a past: up to 100,000 commits, 30,000 references and 21,600 files. The rest have two commits."`
	Commits     int     `help:"Give each of those this many commits, and one size of tree, instead."`
	Refs        int     `help:"With --commits: and this many references."`
	MaxPack     int     `placeholder:"BYTES" help:"About the largest pack. Without it there is a tail of megabytes."`
	Reuse       bool    `help:"Skip the set-up: an earlier run made these repositories."`
	Part        Part    `placeholder:"3/12" help:"Take this part of the repositories, and their share of --rate. Other generators take the rest."`

	// shares[i] is the weight of this part's repositories 0 to i, and total that of all parts.
	shares []float64
	total  float64
	// opened has a slot for each of them, filled when it is first used.
	opened []fleetSlot
	picks  atomic.Int64
}

// Part is one of several generators that share a fleet. The zero value is the whole.
type Part struct{ index, others int }

// UnmarshalText reads a part such as 3/12.
func (p *Part) UnmarshalText(text []byte) error {
	before, after, _ := strings.Cut(string(text), "/")
	number, _ := strconv.Atoi(before)
	count, _ := strconv.Atoi(after)
	if number < 1 || number > count {
		return fmt.Errorf("%q is not a part such as 3/12", text)
	}
	*p = Part{number - 1, count - 1}
	return nil
}

// rank returns the place in the whole fleet of the part's repository i.
func (p Part) rank(i int) int { return p.index + i*(p.others+1) }

type fleetSlot struct {
	once sync.Once
	repo *fleetRepo
}

type fleetRepo struct {
	*repository
	view *history.View
	// turns, unless nil, bounds the pushes in flight.
	turns chan struct{}

	mu      sync.Mutex
	writers int
	// left has the writers that deleted their references, whose names are used again.
	left []*writer
	// idle is a stack, so a repository has no more branches than it ever had pushes at once.
	idle []*writer
}

// Validate reports a setting that makes no sense.
func (f *Fleet) Validate() error {
	if f.Repos < 1 || f.Clients < 1 || f.Writers < 0 || f.Tenants < 0 || f.Connections < 0 || f.Rate < 0 || f.Zipf < 0 {
		return errors.New("--repos and --clients must be positive, and --writers, --tenants, --connections, --rate and --zipf cannot be negative")
	}
	if f.Aged < 0 || f.Commits < 0 || f.Refs < 0 || f.Commits > 0 && f.Aged == 0 || f.Refs > 0 && f.Commits == 0 {
		return errors.New("--refs needs --commits, which needs --aged, and none can be negative")
	}
	if f.Part.others >= f.Repos {
		return errors.New("--part needs a repository for each part")
	}
	return nil
}

func (f *Fleet) name(r *run, i int) string {
	rank := f.Part.rank(i)
	if f.Tenants > 0 {
		return r.tenant(strconv.Itoa(rank%f.Tenants)) + "r" + strconv.Itoa(rank)
	}
	return r.Prefix + "r" + strconv.Itoa(rank)
}

// age returns the past of this part's repository i, if it has one.
func (f *Fleet) age(i int) (a age, aged bool) {
	switch rank := f.Part.rank(i); {
	case rank >= f.Aged:
		return age{}, false
	case f.Commits > 0:
		return age{commits: f.Commits, refs: f.Refs, tree: middlingTree}, true
	default:
		return ageOf(rank), true
	}
}

func (f *Fleet) setUp(ctx context.Context, r *run) (name, repos string, err error) {
	var sum float64
	for rank := range f.Repos {
		weight := math.Pow(float64(rank+1), -f.Zipf)
		f.total += weight
		if rank == f.Part.rank(len(f.shares)) {
			sum += weight
			f.shares = append(f.shares, sum)
		}
	}
	if f.Rate > 0 {
		f.Connections = cmp.Or(f.Connections, usualConnections)
	}
	f.opened = make([]fleetSlot, len(f.shares))
	r.Seed += uint64(f.Part.index) << 32 // Or the parts' arrivals would come in step.
	// Trees are made now, or the first pushes would be charged for them.
	var aged []int
	for i := 0; i < len(f.opened) && f.Part.rank(i) < f.Aged; i++ {
		a, _ := f.age(i)
		a.tree()
		aged = append(aged, i)
	}
	repos = r.Prefix + "r*"
	if f.Tenants > 0 {
		repos = r.tenant("*") + "r*"
	}
	if f.Reuse {
		return "fleet", repos, f.checkSetUp(ctx, r)
	}
	return "fleet", repos, f.create(ctx, r, aged)
}

func (f *Fleet) create(ctx context.Context, r *run, aged []int) error {
	// The longest histories begin first, so that they do not end alone.
	commits := func(i int) int { a, _ := f.age(i); return a.commits }
	slices.SortStableFunc(aged, func(i, j int) int { return cmp.Compare(commits(j), commits(i)) })
	err := r.parallelUpTo(ctx, maxAgedAtOnce, len(aged), func(ctx context.Context, i int) error {
		a, _ := f.age(aged[i])
		if err := r.createAged(ctx, f.name(r, aged[i]), a); err != nil {
			return fmt.Errorf("%s: %w", f.name(r, aged[i]), err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.parallel(ctx, len(f.opened)-len(aged), func(ctx context.Context, i int) error {
		name := f.name(r, len(aged)+i)
		return r.create(ctx, name, "{}", firstChange(name, smallShape))
	})
}

// checkSetUp looks at the last repository, unless it is aged. Those must stay cold, and are checked as they are used.
func (f *Fleet) checkSetUp(ctx context.Context, r *run) error {
	if _, aged := f.age(len(f.opened) - 1); aged {
		return nil
	}
	last := f.name(r, len(f.opened)-1)
	first := firstChange(last, smallShape)
	return r.persist(ctx, func(s *smart.Session) error {
		listing, err := s.List(last, nil)
		if err == nil && listing.Value(mainRef) != first.Commit.ID {
			err = errors.New("this build did not set it up")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", last, err)
		}
		return nil
	})
}

func (f *Fleet) pick(r *run, rng *rand.Rand) *fleetRepo {
	i, _ := slices.BinarySearch(f.shares, rng.Float64()*f.shares[len(f.shares)-1])
	if f.InTurn {
		i = int(f.picks.Add(1)) % len(f.opened)
	}
	return f.open(r, i)
}

func (f *Fleet) open(r *run, i int) *fleetRepo {
	slot := &f.opened[i]
	slot.once.Do(func() {
		var repo *repository
		name := f.name(r, i)
		if a, aged := f.age(i); aged {
			repo = r.open(name, nil)
			repo.tree = a.tree()
		} else {
			repo = r.open(name, firstChange(name, smallShape))
		}
		repo.mainStays = true
		slot.repo = &fleetRepo{repository: repo, view: repo.all}
		if f.Writers > 0 || f.Rate == 0 {
			slot.repo.turns = make(chan struct{}, cmp.Or(f.Writers, usualWriters))
		}
		if f.Narrow {
			slot.repo.view = r.narrow(repo, mainRef, "refs/heads/work/", "refs/tags/work/")
		}
	})
	return slot.repo
}

func (f *Fleet) push(r *run, rng *rand.Rand, due time.Duration) smart.Outcome {
	repo := f.pick(r, rng)
	return r.retrying(rng, due, func(due time.Duration) smart.Outcome {
		return repo.push(r.operation(due, repo.repository, repo.view), rng)
	})
}

func (repo *fleetRepo) push(o *operation, rng *rand.Rand) smart.Outcome {
	if repo.turns != nil {
		repo.turns <- struct{}{}
		defer func() { <-repo.turns }()
	}
	w, surplus := repo.takeWriter()
	if w == nil {
		return newWriter(maxWriters+1+rng.IntN(sharedBranches)).push(o, rng)
	}
	defer repo.giveBack(w, surplus)
	if surplus {
		return w.leave(o, rng)
	}
	return w.push(o, rng)
}

func (f *Fleet) read(r *run, rng *rand.Rand, due time.Duration) {
	repo := f.pick(r, rng)
	r.retrying(rng, due, func(due time.Duration) smart.Outcome {
		o := r.operation(due, repo.repository, repo.view)
		o.read(rng)
		return o.sample.Outcome
	})
}

// drop fails an arrival without sending it.
func (f *Fleet) drop(r *run, rng *rand.Rand, due time.Duration) {
	isRead := rng.IntN(1+r.Reads) > 0
	repo := f.pick(r, rng)
	o := r.operation(due, repo.repository, repo.view)
	o.sample.Read, o.sample.Dropped = isRead, true
	o.fail(r.now(), errNoConnection)
}

// takeWriter returns nil if every writer that the repository may have has a push in flight.
func (repo *fleetRepo) takeWriter() (w *writer, surplus bool) {
	repo.mu.Lock()
	defer repo.mu.Unlock()
	switch {
	case len(repo.idle) > 0:
	case len(repo.left) > 0:
		w, repo.left = repo.left[len(repo.left)-1], repo.left[:len(repo.left)-1]
		return w, false
	case repo.turns == nil && repo.writers == maxWriters:
		return nil, false
	default:
		repo.writers++
		return newWriter(repo.writers), false
	}
	if surplus = len(repo.idle) > usualWriters && time.Since(repo.idle[0].idleSince) > surplusAfter; surplus {
		w, repo.idle = repo.idle[0], repo.idle[1:]
	} else {
		w, repo.idle = repo.idle[len(repo.idle)-1], repo.idle[:len(repo.idle)-1]
	}
	return w, surplus
}

func (repo *fleetRepo) giveBack(w *writer, left bool) {
	repo.mu.Lock()
	defer repo.mu.Unlock()
	if left || w.last == nil { // One that never got an advertisement has no branch.
		repo.left = append(repo.left, w)
	} else {
		w.idleSince, repo.idle = time.Now(), append(repo.idle, w)
	}
}

func (f *Fleet) drive(ctx context.Context, r *run) {
	r.maxPack = max(f.MaxPack, 0)
	if f.Twice {
		f.pushTwice(ctx, r)
		return
	}
	if f.Rate > 0 {
		f.openLoop(ctx, r)
		return
	}
	r.closedLoop(ctx, f.Clients, func(_ int, rng *rand.Rand) func() bool {
		return func() bool {
			outcome := f.push(r, rng, r.now())
			for range r.Reads {
				f.read(r, rng, r.now())
			}
			return outcome == smart.Acknowledged
		}
	})
}

// pushTwice gives both pushes to a repository the same draws, so that they differ only in coming first.
func (f *Fleet) pushTwice(ctx context.Context, r *run) {
	sleepUntil(ctx, r.zero)
	for i := 0; i < len(f.opened) && !r.over(ctx); i++ {
		repo := f.open(r, i)
		for number, group := range []string{"first", "second"} {
			time.Sleep(retryPause) // What the last push left for the servers to do is not this one's cost.
			o := r.operation(r.now(), repo.repository, repo.view)
			o.sample.Group = group
			newWriter(number).push(o, r.rng(i))
		}
	}
}

// openLoop starts pushes and reads at the times of a Poisson process, whatever became of earlier ones.
func (f *Fleet) openLoop(ctx context.Context, r *run) {
	type arrival struct {
		number int
		due    time.Duration
	}
	// Workers are kept, since growing a new goroutine's stack costs as much as a request.
	arrivals := make(chan arrival)
	var workers sync.WaitGroup
	work := func(a arrival) {
		for open := true; open; a, open = <-arrivals {
			if rng := r.rng(a.number); rng.IntN(1+r.Reads) == 0 {
				f.push(r, rng, a.due)
			} else {
				f.read(r, rng, a.due)
			}
		}
	}
	rate := f.Rate * f.shares[len(f.shares)-1] / f.total
	gaps, meanGap := r.rng(0), float64(time.Second)/(rate*float64(1+r.Reads))
	started := 0
	for a := (arrival{1, -r.Warmup}); a.due < r.Duration && !r.cutShort(ctx); a = (arrival{a.number + 1, a.due + time.Duration(gaps.ExpFloat64()*meanGap)}) {
		time.Sleep(a.due - r.now())
		select {
		case arrivals <- a:
		default:
			if started == f.Connections {
				f.drop(r, r.rng(a.number), a.due)
				break
			}
			started++
			workers.Go(func() { work(a) })
		}
	}
	close(arrivals)
	workers.Wait()
}
