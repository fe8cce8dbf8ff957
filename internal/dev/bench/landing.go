package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/dev/bench/content"
	"quorate/internal/dev/bench/history"
	"quorate/internal/dev/bench/smart"
)

const (
	landRef     = "refs/land/main"
	followPause = 200 * time.Millisecond
)

// mirror follows main by fetching, for all the bots. They build on its tip,
// and it works out for itself what each landing should have made.
type mirror struct {
	*run
	repo *repository
	view *history.View
	// pushed maps a commit's message to its *content.Change.
	pushed sync.Map
	// astray says that main is not what the landings make, so following it means nothing any more.
	astray bool
}

func (m *Monorepo) land(ctx context.Context, r *run, view *history.View) {
	main := &mirror{run: r, repo: m.repo, view: view}
	following, stop := context.WithCancel(ctx)
	var follower sync.WaitGroup
	follower.Go(func() {
		for sleepUntil(following, time.Now().Add(followPause)) {
			began := r.now()
			if err := r.persist(following, main.follow); err != nil {
				r.explain("following main: "+err.Error(), began)
			}
		}
	})
	r.closedLoop(ctx, m.Bots, func(number int, rng *rand.Rand) func() bool {
		// Each bot has files of its own, which it rewrites in turn.
		written := make([]content.ID, m.Shape.Files()/m.Bots)
		turn := 0
		return func() bool {
			slot := turn % len(written)
			file, base := slot*m.Bots+number, m.repo.latest.Load().Commit
			if !written[slot].IsZero() && base.File(file) != written[slot] {
				return false // The mirror lacks this bot's last change to the file, which would conflict.
			}
			label := r.label()
			change := base.Edit(rng, file, content.PackBytes(rng), label)
			main.pushed.Store(label, change)
			outcome := r.operation(r.now(), m.repo, view).push(func(smart.Listing) proposal {
				return proposal{updates: []smart.Update{{Ref: landRef, New: change.Commit.ID}}, change: change, landing: true}
			})
			if turn, written[slot] = turn+1, (content.ID{}); outcome == smart.Acknowledged {
				written[slot] = change.Commit.File(file)
			}
			return r.followUp(outcome, rng, m.repo, view)
		}
	})
	stop()
	follower.Wait()
	if err := r.persist(ctx, main.follow); err != nil {
		m.repo.history.Breached(history.Unreadable, "following main: %v", err)
	}
}

// follow brings the mirror up to main.
func (m *mirror) follow(s *smart.Session) error {
	call := m.now()
	listing, err := s.List(m.repo.name, m.view.Prefixes)
	if err != nil {
		return err
	}
	m.view.Listed(history.Span{Call: call, Return: m.now()}, listing)
	have, want := m.repo.latest.Load().Commit, listing.Value(mainRef)
	if want == have.ID || m.astray {
		return nil
	}
	pack, err := s.Fetch(m.repo.name, want, []content.ID{have.ID}, "filter tree:0")
	if err != nil {
		return err
	}
	if err := m.replay(pack, have, want); err != nil {
		m.astray = true
		m.repo.history.Breached(history.BadLanding, "%v", err)
	}
	return nil
}

func (m *mirror) replay(pack []byte, tip *content.Commit, want content.ID) error {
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
	for _, header := range slices.Backward(chain) {
		found, ok := m.pushed.LoadAndDelete(header.Message)
		if !ok {
			return fmt.Errorf("commit %s, %q, was not pushed or has landed before", header.ID, header.Message)
		}
		pushed := found.(*content.Change)
		landed, err := tip.Replay(pushed, header)
		if err != nil {
			return err
		}
		m.repo.history.Landed = append(m.repo.history.Landed, history.Landed{Parent: tip.ID, Commit: header.ID, Origin: pushed.Commit.ID})
		m.repo.latest.Store(landed)
		tip = landed.Commit
	}
	return nil
}
