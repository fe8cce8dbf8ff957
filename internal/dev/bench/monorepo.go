package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"quorate/internal/dev/bench/content"
	"quorate/internal/dev/bench/history"
	"quorate/internal/dev/bench/smart"
)

// Monorepo is bots that all commit to main in one large repository.
type Monorepo struct {
	Bots    int           `default:"700" help:"Bots that push to main."`
	Refs    int           `default:"30000" help:"Other references, each at a commit of its own."`
	Shape   content.Shape `default:"100,4,3,2,2,12" help:"Entries in a folder at each depth."`
	Backoff time.Duration `help:"A bot that loses waits a random time up to this before it tries again."`
	Narrow  bool          `help:"Ask for narrow advertisements."`
	Land    bool          `help:"Push to refs/land/main, with narrow advertisements, instead of racing."`

	repo *repository
	// commits maps the ids that main may hold to their *content.Commit. It stands in for the bots' fetches.
	commits sync.Map
}

// Validate reports a setting that makes no sense.
func (m *Monorepo) Validate() error {
	const maxWidth, maxFiles = 10_000, 5_000_000
	files := 1
	for _, width := range m.Shape {
		if files *= width; width < 1 || width > maxWidth || files > maxFiles {
			return fmt.Errorf("--shape takes widths from 1 to %d, for at most %d files", maxWidth, maxFiles)
		}
	}
	if m.Bots < 1 || m.Refs < 0 || len(m.Shape) == 0 || files < m.Bots {
		return errors.New("--bots must be positive, --refs cannot be negative, and --shape needs a file for each bot")
	}
	return nil
}

func (m *Monorepo) setUp(ctx context.Context, r *run) (name, repos string, err error) {
	if r.baseline && (m.Land || m.Narrow) {
		return "", "", errors.New("stock Git has neither landing nor narrow advertisements")
	}
	if m.repo, err = r.createOwn(ctx, "monorepo", fmt.Sprintf(`{"landing": %t}`, m.Land), m.Shape); err == nil {
		err = r.addRefs(ctx, m.repo, m.Refs)
	}
	return "monorepo", m.repo.name, err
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
	mainOnly := m.repo.history.View(mainRef)
	if m.Land {
		m.land(ctx, r, mainOnly)
		return
	}
	advertised := m.repo.all
	if m.Narrow {
		advertised = mainOnly
	}
	m.commits.Store(m.repo.first.Commit.ID, m.repo.first.Commit)
	r.closedLoop(ctx, m.Bots, func(_ int, rng *rand.Rand) func() bool {
		return func() bool { return r.followUp(m.try(r, rng, advertised), rng, m.repo, mainOnly) }
	})
}

// try makes one attempt at a compare-and-swap of main.
func (m *Monorepo) try(r *run, rng *rand.Rand, view *history.View) smart.Outcome {
	var made content.ID
	outcome := r.operation(r.now(), m.repo, view).push(func(listing smart.Listing) proposal {
		// A value that is not known is a breach, which the checker will report.
		old, base := listing.Value(mainRef), m.repo.first.Commit
		if commit, known := m.commits.Load(old); known {
			base = commit.(*content.Commit)
		}
		change := r.edit(rng, base, rng.IntN(m.Shape.Files()))
		made = change.Commit.ID
		m.commits.Store(made, change.Commit)
		return proposal{updates: []smart.Update{{Ref: mainRef, Old: old, New: made}}, change: change}
	})
	if outcome == smart.Lost || outcome == smart.Refused {
		m.commits.Delete(made)
	}
	if outcome == smart.Lost {
		time.Sleep(time.Duration(rng.Float64() * float64(m.Backoff)))
	}
	return outcome
}
