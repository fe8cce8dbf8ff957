package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/report"
	"quorate/internal/tools/bench/smart"
)

const (
	landRef = "refs/land/main"
	// fetchPause is the rest between one machine's fetches, and between the checker's.
	fetchPause = 200 * time.Millisecond
	// One commit in mergeEvery edits a line of a file that botsPerSharedFile bots write to.
	mergeEvery        = 10
	botsPerSharedFile = 50
)

// sharedFiles counts the files in which bots have a line each. They come first in the tree.
func (m *Monorepo) sharedFiles() int { return (m.Bots + botsPerSharedFile - 1) / botsPerSharedFile }

// setUpLanding fills the shared files.
func (m *Monorepo) setUpLanding(ctx context.Context, r *run) error {
	for file := range m.sharedFiles() {
		change := m.repo.first.Commit.Share(file, botsPerSharedFile, r.label())
		err := r.persist(ctx, func(s *smart.Session) error {
			change.Pack(&s.Pack)
			return establish(s, m.repo.name, []smart.Update{{Ref: mainRef, Old: change.Parent.ID, New: change.Commit.ID}})
		})
		if err != nil {
			return err
		}
		m.repo.first = change
	}
	m.repo.latest.Store(m.repo.first)
	return nil
}

// land has the bots land commits. Each works on a machine that keeps fetching main, as
// with one clone and a work tree a bot: at these rates no bot could follow main by itself.
func (m *Monorepo) land(ctx context.Context, r *run, main *sharedBranch) {
	checker := &landingChecker{run: r, branch: main}
	beside, stop := context.WithCancel(ctx)
	var others sync.WaitGroup
	others.Go(func() { checker.keepFollowing(beside) })
	origin, tips := content.NewOrigin(m.repo.first.Commit), make([]atomic.Pointer[content.Commit], m.Machines)
	for i := range tips {
		machine := &committer{run: r, identity: identity{group: "machines"}, branch: main, clone: origin.Clone()}
		tips[i].Store(machine.clone.Tip)
		others.Go(func() {
			for sleepUntil(beside, time.Now().Add(fetchPause)) {
				machine.fetch()
				tips[i].Store(machine.clone.Tip)
			}
		})
	}
	r.closedLoop(ctx, m.Bots, func(number int, rng *rand.Rand) func() bool {
		bot := &lander{
			workload: m, checker: checker, number: number, rng: rng, fetched: &tips[number%len(tips)],
			written: make([]content.Written, (m.Shape.Files()-m.sharedFiles())/m.Bots+1), untilMerge: rng.IntN(mergeEvery),
			due: -r.Warmup,
		}
		bot.schedule()
		return func() bool { return bot.step(ctx) }
	})
	stop()
	others.Wait()
	if err := r.persist(ctx, checker.follow); err != nil {
		m.repo.history.Breached(history.Unreadable, "following main: %v", err)
	}
	r.landing = &checker.result
}

// lander is a bot that commits on what its machine last fetched, and only then reads the advertisement and pushes.
type lander struct {
	workload *Monorepo
	checker  *landingChecker
	number   int
	rng      *rand.Rand
	fetched  *atomic.Pointer[content.Commit]
	// written has the bot's last change to its shared file, and then to each of its own.
	written []content.Written
	turn    int
	// unsettled is a change that may have landed, and slot its place in written. Until the bot knows, another change there could conflict with it.
	unsettled *content.Change
	slot      int
	// untilMerge counts the commits before one to the shared file is due.
	untilMerge int
	// due is when the next landing should begin, if the run has a rate.
	due time.Duration
}

// schedule moves due on, so that the bots together are a Poisson process.
func (b *lander) schedule() {
	if m := b.workload; m.Rate > 0 {
		b.due += time.Duration(b.rng.ExpFloat64() * float64(m.Bots) / m.Rate * float64(time.Second))
	}
}

func (b *lander) step(ctx context.Context) bool {
	r, main := b.checker.run, b.checker.branch
	if b.workload.Rate == 0 {
		b.due = r.now()
	} else if !r.waitUntil(ctx, min(b.due, r.Duration)) || b.due >= r.Duration {
		return false
	}
	change := b.unsettled
	if change == nil {
		change, b.slot = b.commit(b.fetched.Load(), r.label())
	}
	if change == nil {
		return false
	}
	outcome := r.operation(b.due, main.repo, main.fetched).push(func(smart.Listing) proposal {
		return proposal{updates: []smart.Update{{Ref: landRef, New: change.Commit.ID}}, change: change, landing: true}
	})
	b.schedule()
	switch outcome {
	case smart.Acknowledged:
		b.written[b.slot], b.unsettled = change.Written(), nil
	case smart.Unknown:
		b.unsettled = change
	}
	return r.followUp(outcome, b.rng, main.repo, main.fetched)
}

// commit returns the next change, or nil if base lacks the bot's last change to the same place, which would conflict.
func (b *lander) commit(base *content.Commit, label string) (change *content.Change, slot int) {
	m := b.workload
	fetched := func(slot int) bool { return base.Has(b.written[slot]) }
	own := 1 + b.turn%(len(b.written)-1)
	switch {
	case b.untilMerge <= 0 && fetched(0):
		change = base.EditLine(b.number%m.sharedFiles(), b.number/m.sharedFiles(), label)
		b.untilMerge += mergeEvery
	case fetched(own):
		packBytes := min(content.PackBytes(b.rng), cmp.Or(m.MaxPack, math.MaxInt))
		change, slot = base.Edit(b.rng, m.sharedFiles()+(own-1)*m.Bots+b.number, packBytes, label), own
		b.turn++
	default:
		return nil, 0
	}
	b.untilMerge--
	b.written[slot] = content.Written{}
	b.checker.pushed.Store(label, change)
	return change, slot
}

// landingChecker follows main's commits, and works out for itself what each landing should have made. It tells the bots nothing.
type landingChecker struct {
	run    *run
	branch *sharedBranch
	// pushed maps a commit's message to its *content.Change.
	pushed sync.Map
	// astray says that main is not what the landings make, so following it means nothing any more.
	astray bool
	result report.Landing
}

func (c *landingChecker) keepFollowing(ctx context.Context) {
	for sleepUntil(ctx, time.Now().Add(fetchPause)) {
		began := c.run.now()
		if err := c.run.persist(ctx, c.follow); err != nil {
			c.run.explain("following main: "+err.Error(), began)
		}
	}
}

// follow checks the commits that main has gained.
func (c *landingChecker) follow(s *smart.Session) error {
	repo, view, call := c.branch.repo, c.branch.fetched, c.run.now()
	listing, err := s.List(repo.name, view.Prefixes)
	if err != nil {
		return repo.judge(err)
	}
	view.Listed(history.Span{Call: call, Return: c.run.now()}, listing)
	have, want := repo.latest.Load().Commit, listing.Value(mainRef)
	if want == have.ID || c.astray {
		return nil
	}
	pack, err := s.Fetch(repo.name, want, []content.ID{have.ID}, "filter tree:0")
	if err != nil {
		return repo.judge(err)
	}
	if err := c.replay(pack, have, want); err != nil {
		c.astray = true
		repo.history.Breached(history.BadLanding, "%v", err)
	}
	return nil
}

func (c *landingChecker) replay(pack []byte, tip *content.Commit, want content.ID) error {
	objects, err := content.ReadPack(pack, nil)
	if err != nil {
		return err
	}
	var chain []content.Header
	for id := want; id != tip.ID; id = chain[len(chain)-1].Parent {
		header, err := content.ParseHeader(id, objects[id].Data)
		if err != nil {
			return fmt.Errorf("%s does not lead back to %s: %w", want, tip.ID, err)
		}
		chain = append(chain, header)
	}
	repo := c.branch.repo
	for _, header := range slices.Backward(chain) {
		found, ok := c.pushed.LoadAndDelete(header.Message)
		if !ok {
			return fmt.Errorf("commit %s, %q, was not pushed or has landed before", header.ID, header.Message)
		}
		pushed := found.(*content.Change)
		landed, err := tip.Replay(pushed, header)
		if err != nil {
			return err
		}
		c.result.Commits++
		if tip.File(pushed.File) != pushed.Parent.File(pushed.File) {
			c.result.Merged++
		}
		repo.history.Landed = append(repo.history.Landed, history.Landed{Parent: tip.ID, Commit: header.ID, Origin: pushed.Commit.ID})
		repo.latest.Store(landed)
		tip = landed.Commit
	}
	return nil
}
