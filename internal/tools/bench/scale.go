package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"

	"golang.org/x/sync/errgroup"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/smart"
)

// This file sets up a monorepo with years of history.

const (
	maxScale = 10
	// At scale 1 there are pullsAtScale pull requests, and each top folder has projectsAtScale folders.
	pullsAtScale    = 500_000
	projectsAtScale = 870
	// pullsPerPush keeps each push of the set-up within its timeout.
	pullsPerPush = 5000
)

func shapeAt(scale float64) content.Shape {
	return content.Shape{8, int(math.Ceil(projectsAtScale * scale)), 2, 3, 12}
}

// openAtScale opens the repository that all runs at one scale share. It pushes what that lacks of its history,
// and puts main back at the end of it.
func (m *Monorepo) openAtScale(ctx context.Context, r *run) error {
	name := fmt.Sprintf("%smonorepo-%g", r.Prefix, m.Scale)
	tip, err := r.pushReviews(ctx, name, content.NewTree(m.Shape), int(math.Ceil(pullsAtScale*m.Scale)))
	if err != nil {
		return err
	}
	m.repo = r.open(name, tip.Today().First(r.label())) // Once main has been forced back, an old commit does not land.
	// Both leave out the pull requests. They show annotated tags differently, so in one view each listing would be slow to compare with the last.
	m.advertised, m.listed = m.repo.history.View(m.repo.fetched.Prefixes...), m.repo.fetched
	err = r.persist(ctx, func(s *smart.Session) error {
		if !r.baseline {
			settings := fmt.Sprintf(`{"landing": %t, "hidden": ["refs/pull/"]}`, m.Land)
			if _, err := s.Call(http.MethodPatch, "repos/"+name+"/-/settings", settings); err != nil {
				return err
			}
		}
		m.repo.first.Pack(&s.Pack)
		return force(s, name, mainRef, m.repo.first.Commit.ID)
	})
	if err != nil {
		return err
	}
	return r.tidy(ctx, name)
}

// force sets a reference with the session's pack, whatever it held.
func force(s *smart.Session, repo, ref string, value content.ID) error {
	listing, err := s.List(repo, []string{ref})
	if err != nil || listing.Value(ref) == value {
		return err
	}
	return establish(s, repo, []smart.Update{{Ref: ref, Old: listing.Value(ref), New: value}})
}

// pushReviews makes a repository with that many pull requests, and returns the commit at which they leave main.
// It goes on from where an earlier set-up stopped, and makes each pack while the server checks the last.
func (r *run) pushReviews(ctx context.Context, name string, tree *content.Tree, pulls int) (*content.Commit, error) {
	reviews := content.NewReviews(tree, pulls)
	var main content.ID
	var pushing errgroup.Group
	for made := 0; made < pulls; made += pullsPerPush {
		batch := reviews.Next(min(pulls-made, pullsPerPush))
		var updates []smart.Update
		for _, ref := range batch.Refs {
			updates = append(updates, smart.Update{Ref: ref.Name, New: ref.ID})
		}
		updates, main = append(updates, smart.Update{Ref: mainRef, Old: main, New: reviews.Tip.ID}), reviews.Tip.ID
		present, err := r.ensureAndFind(ctx, name, updates[0].Ref)
		if present {
			continue
		}
		var pack bytes.Buffer
		batch.Pack(&pack)
		if err := errors.Join(err, pushing.Wait(), ctx.Err()); err != nil {
			return nil, err
		}
		pushing.Go(func() error { return r.pushPack(ctx, name, pack.Bytes(), updates) })
	}
	return reviews.Tip, pushing.Wait()
}

// ensureAndFind makes a repository unless it exists, and reports whether it has a reference.
func (r *run) ensureAndFind(ctx context.Context, name, ref string) (found bool, err error) {
	err = r.persist(ctx, func(s *smart.Session) error {
		if _, err := s.Call(http.MethodPut, "repos/"+name, "{}"); err != nil {
			return err
		}
		listing, err := s.List(name, []string{ref})
		found = !listing.Value(ref).IsZero()
		return err
	})
	return found, err
}
