package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

// Monorepo is bots that all commit to main in one large repository, and
// engineers who mostly push to branches of their own.
type Monorepo struct {
	Bots       int           `default:"700" help:"Bots that push to main."`
	Engineers  int           `default:"4000" help:"Engineers, each with a subject and a branch."`
	Gap        time.Duration `default:"80s" help:"The mean time between one engineer's pushes."`
	Scale      float64       `help:"Use a repository with history, in place of --refs and --shape. At 1 it has 500,000 files, and more commits and references. Later runs use it again."`
	Refs       int           `default:"30000" help:"Other references, each at a commit of its own."`
	Shape      content.Shape `default:"100,4,3,2,2,12" help:"Entries in a folder at each depth."`
	Backoff    time.Duration `default:"500ms" help:"The pause after each attempt to push to a shared branch."`
	Tokens     string        `enum:"shared,each" default:"shared" help:"Whether the bots have one subject or one each: ${enum}."`
	Narrow     bool          `help:"Bots ask for narrow advertisements."`
	Land       bool          `help:"Bots push to refs/land/main, with narrow advertisements, instead of racing. There are no engineers."`
	Machines   int           `default:"4" help:"With --land, the clones among which the bots are divided. Each keeps fetching main."`
	Clone      bool          `help:"Run git clone beside the bots, again and again."`
	CloneKinds []string      `enum:"full,blobless,shallow" default:"full" help:"With --clone, the clones that run side by side: ${enum}."`
	Rate       float64       `help:"With --land, the landings that are due each second. Without it, each bot pushes as soon as it has its answer."`
	MaxPack    int           `placeholder:"BYTES" help:"With --land, about the largest pack, so that a long run fits the disk."`
	Git        bool          `help:"Each bot runs the git command, in a clone of its own."`

	repo *repository
	// advertised takes the listings of all the references that a pusher is told of, and listed those of the engineers' reads.
	advertised, listed *history.View
	bots, engineers    []identity
	gitBots            []*gitBot
}

const (
	// Of an engineer's pushes, this many in 100 go to main, and as many to one of the release branches.
	sharedPercent   = 2
	releaseBranches = 3
)

// Validate reports a setting that makes no sense.
func (m *Monorepo) Validate() error {
	const maxWidth, maxFiles = 10_000, 6_000_000
	if !(m.Scale >= 0 && m.Scale <= maxScale) {
		return fmt.Errorf("--scale takes a number from 0 to %d", maxScale)
	} else if m.Scale > 0 {
		m.Shape = shapeAt(m.Scale)
	}
	if !m.Shape.Within(maxWidth, maxFiles) {
		return fmt.Errorf("--shape takes widths from 1 to %d, for at most %d files", maxWidth, maxFiles)
	}
	files := m.Shape.Files()
	switch {
	case m.Bots < 0 || m.Engineers < 0 || m.Refs < 0 || m.Backoff < 0 || m.Rate < 0 || m.MaxPack < 0:
		return errors.New("--bots, --engineers, --refs, --backoff, --rate and --max-pack cannot be negative")
	case !m.Land && (m.Rate > 0 || m.MaxPack > 0):
		return errors.New("--rate and --max-pack go with --land")
	case m.Bots == 0 && (m.Land || m.Engineers == 0):
		return errors.New("nobody would push: raise --bots")
	case len(m.Shape) == 0 || files < m.Bots:
		return errors.New("--shape needs a file for each bot")
	case m.Engineers > 0 && !m.Land && (m.Gap <= 0 || files < smallShape.Files()):
		return fmt.Errorf("engineers need a positive --gap, and a --shape of at least %d files", smallShape.Files())
	case m.Land && (m.Machines < 1 || files < m.Bots+m.sharedFiles()):
		return errors.New("--land needs a machine, and a --shape with a file for each bot and one more for every 50")
	case m.Git && m.Land:
		return errors.New("--git bots race, and do not --land")
	}
	return nil
}

func (m *Monorepo) setUp(ctx context.Context, r *run) (name, repos string, err error) {
	if r.baseline && (m.Land || m.Narrow) {
		return "", "", errors.New("stock Git has neither landing nor narrow advertisements")
	}
	open, prepare := m.openNew, m.setUpRace
	if m.Scale > 0 {
		open = m.openAtScale
	}
	if m.Land {
		prepare = m.setUpLanding
	}
	if err := open(ctx, r); err != nil {
		return "", "", err
	}
	return "monorepo", m.repo.name, prepare(ctx, r)
}

// openNew makes a repository with many references and no history, for this run alone.
func (m *Monorepo) openNew(ctx context.Context, r *run) (err error) {
	m.repo, err = r.createOwn(ctx, "monorepo", fmt.Sprintf(`{"landing": %t}`, m.Land), m.Shape)
	if err != nil {
		return err
	}
	m.advertised, m.listed = m.repo.all, m.repo.all
	return r.addRefs(ctx, m.repo, m.Refs)
}

func releaseBranch(number int) string { return fmt.Sprint("refs/heads/release/", number) }

// setUpRace makes the release branches, the clients' tokens and the clones of real Git.
func (m *Monorepo) setUpRace(ctx context.Context, r *run) (err error) {
	for i := range releaseBranches {
		err := r.persist(ctx, func(s *smart.Session) error {
			content.PackCommits(&s.Pack)
			return force(s, m.repo.name, releaseBranch(i), m.repo.first.Commit.ID)
		})
		if err != nil {
			return err
		}
	}
	m.bots, err = m.identities(ctx, r, "bots", m.Bots, m.Tokens == "each")
	if err != nil {
		return err
	}
	m.engineers, err = m.identities(ctx, r, "engineers", m.Engineers, true)
	if err != nil || !m.Git {
		return err
	}
	dir, err := os.MkdirTemp("", "quorate-bots-")
	if err != nil {
		return err
	}
	r.folders, m.gitBots = append(r.folders, dir), make([]*gitBot, m.Bots)
	return r.parallelUpTo(ctx, runtime.GOMAXPROCS(0), m.Bots, func(ctx context.Context, i int) (err error) {
		m.gitBots[i], err = m.newGitBot(ctx, r, i, filepath.Join(dir, strconv.Itoa(i)))
		return err
	})
}

// identities returns a group's members. Unless each has a subject, as none has with stock Git, they use the run's token.
func (m *Monorepo) identities(ctx context.Context, r *run, group string, count int, each bool) ([]identity, error) {
	members := slices.Repeat([]identity{{group: group}}, count)
	if !each {
		return members, nil
	}
	return members, r.parallel(ctx, count, func(ctx context.Context, i int) (err error) {
		members[i].token, err = r.token(ctx, fmt.Sprint(group, "-", i), m.repo.name, "write")
		return err
	})
}

// addRefs creates branches and tags, each at a commit of its own.
func (r *run) addRefs(ctx context.Context, repo *repository, count int) error {
	const refsPerPush = 1000
	for from := 0; from < count; from += refsPerPush {
		var commits []*content.Commit
		var creates []smart.Update
		for i := from; i < min(from+refsPerPush, count); i++ {
			ref := fmt.Sprintf("refs/%s/team-%02d/topic-%07d", [...]string{"heads/users", "heads/users", "tags/builds"}[i%3], i%50, i)
			commit := repo.first.Commit.Child(ref)
			commits, creates = append(commits, commit), append(creates, smart.Update{Ref: ref, New: commit.ID})
		}
		err := r.persist(ctx, func(s *smart.Session) error {
			content.PackCommits(&s.Pack, commits...)
			return establish(s, repo.name, creates)
		})
		if err != nil {
			return err
		}
	}
	return r.tidy(ctx, repo.name)
}

func (m *Monorepo) drive(ctx context.Context, r *run) {
	if m.Clone {
		defer m.keepCloning(ctx, r)()
	}
	main := newSharedBranch(m.repo, mainRef)
	if m.Land {
		m.land(ctx, r, main)
		return
	}
	shared := []*sharedBranch{main}
	for i := range releaseBranches {
		shared = append(shared, newSharedBranch(m.repo, releaseBranch(i)))
	}
	origin := content.NewOrigin(m.repo.first.Commit)
	if m.Git { // The checker takes main's first value from a listing, and the git command records none.
		(&committer{run: r, identity: identity{group: "bots"}, branch: main, clone: origin.Clone()}).fetch()
	}
	bots, engineers := r.newCrowd("bots", m.Backoff), r.newCrowd("engineers on shared branches", m.Backoff)
	var clients sync.WaitGroup
	for number := range m.Bots {
		clients.Go(func() { m.bot(ctx, bots, number, origin, main) })
	}
	for number := range m.Engineers {
		clients.Go(func() { m.engineer(ctx, engineers, number, origin, shared) })
	}
	clients.Wait()
	bots.report()
	engineers.report()
}

// bot lands one commit after another on main.
func (m *Monorepo) bot(ctx context.Context, bots *crowd, number int, origin *content.Origin, main *sharedBranch) {
	r, rng := bots.run, bots.run.rng(number)
	c := &committer{run: r, identity: m.bots[number], branch: main, advertised: m.advertised, clone: origin.Clone(), files: m.Shape.Files(), rng: rng}
	if m.Narrow {
		c.advertised = main.fetched
	}
	attempt := c.attempt
	if m.Git {
		attempt = func() smart.Outcome { return m.gitBots[number].attempt(ctx, rng) }
	}
	sleepUntil(ctx, time.Now().Add(time.Duration(rng.Float64()*float64(m.Backoff))))
	for !r.over(ctx) {
		bots.land(ctx, number, attempt)
	}
}

// engineer pushes at the times of a Poisson process, always with the full advertisement.
func (m *Monorepo) engineer(ctx context.Context, engineers *crowd, number int, origin *content.Origin, shared []*sharedBranch) {
	r, rng, self := engineers.run, engineers.run.rng(m.Bots+number), m.engineers[number]
	own, clones := newWriter(number), make([]*content.Clone, len(shared))
	for due := -r.Warmup; ; {
		due += time.Duration(rng.ExpFloat64() * float64(m.Gap))
		if due >= r.Duration || !r.waitUntil(ctx, due) {
			return
		}
		kind := rng.IntN(100)
		if kind >= 2*sharedPercent {
			outcome := own.push(self.operation(r, due, m.repo, m.advertised), rng)
			for i := 0; i < r.Reads && outcome == smart.Acknowledged; i++ {
				self.operation(r, r.now(), m.repo, m.listed).read(rng)
			}
			continue
		}
		i := 0
		if kind >= sharedPercent {
			i = 1 + rng.IntN(releaseBranches)
		}
		if clones[i] == nil {
			clones[i] = origin.Clone()
		}
		racer := identity{token: self.token, group: engineers.result.Name}
		c := &committer{run: r, identity: racer, branch: shared[i], advertised: m.advertised, clone: clones[i], files: m.Shape.Files(), rng: rng}
		engineers.land(ctx, number, c.attempt)
		due = max(due, r.now()) // Nobody works on two things at once.
	}
}

// waitUntil returns at a time of the run, or false if the run is cut short before.
func (r *run) waitUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - r.now()):
		return true
	case <-r.enough:
	case <-ctx.Done():
	}
	return false
}
