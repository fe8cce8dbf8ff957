package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/tools/bench/baseline"
	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

const (
	mainRef    = "refs/heads/main"
	retryPause = 50 * time.Millisecond
	// timeout is how many timeouts the work before and after the load may take, each request.
	timeout = 3
)

// smallShape is the tree of every repository but the monorepo.
var smallShape = content.Shape{2, 4}

// repository is what the clients know of one repository.
type repository struct {
	name    string
	number  int32
	history *history.Repo
	// all takes the listings of every reference, and fetched those that 'git fetch' asks for.
	all, fetched *history.View
	// first is what the set-up put on main, and latest the last change that was acknowledged.
	first  *content.Change
	latest atomic.Pointer[content.Change]
	// tree is set if the repository is aged. Then first and latest are nil until learn has set them.
	tree     *content.Tree
	learning sync.Mutex
	// mainStays says that the workload never moves main.
	mainStays bool
	// removed says that it has had its final read, and may have been deleted since.
	removed bool
}

// firstChange follows from the name alone, so a later run knows what an earlier one set up.
func firstChange(name string, shape content.Shape) *content.Change {
	return content.Root(shape, name).First(name)
}

// files returns how many files a writer may choose from.
func (repo *repository) files() int {
	if repo.tree != nil {
		return repo.tree.Files()
	}
	return smallShape.Files()
}

// open begins the history of a repository.
func (r *run) open(name string, first *content.Change) *repository {
	repo := &repository{name: name, history: &history.Repo{Name: name}, first: first}
	repo.all, repo.fetched = repo.history.View(), repo.history.View("refs/heads/", "refs/tags/")
	repo.latest.Store(first)
	r.mu.Lock()
	defer r.mu.Unlock()
	repo.number, r.repos = int32(len(r.repos)), append(r.repos, repo)
	return repo
}

// persist repeats work that is not measured until it succeeds, is plainly wrong, or has taken too long.
func (r *run) persist(ctx context.Context, work func(s *smart.Session) error) error {
	var earlier error
	for deadline := time.Now().Add(timeout * r.Timeout); ; time.Sleep(retryPause) {
		s := r.client.Begin(deadline)
		err := work(s)
		s.End()
		if err != nil && time.Until(deadline) < 2*retryPause {
			return cmp.Or(earlier, err) // The last try says only that time ran out.
		}
		var status *smart.StatusError
		hopeless := errors.As(err, &status) && status.Code < http.StatusInternalServerError && status.Code != http.StatusTooManyRequests
		if err == nil || hopeless || ctx.Err() != nil {
			return err
		}
		earlier = err
	}
}

// create makes a repository with first on main, unless that is there already.
func (r *run) create(ctx context.Context, name, settings string, first *content.Change) error {
	err := r.persist(ctx, func(s *smart.Session) error {
		if _, err := s.Call(http.MethodPut, "repos/"+name, settings); err != nil {
			return err
		}
		first.PackAll(&s.Pack)
		return establish(s, name, []smart.Update{{Ref: mainRef, New: first.Commit.ID}})
	})
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// establish updates references with the session's pack, unless an earlier try did.
func establish(s *smart.Session, repo string, updates []smart.Update) error {
	answer := s.Push(repo, updates)
	if answer.Outcome == smart.Acknowledged {
		return nil
	}
	listing, err := s.List(repo, []string{updates[0].Ref})
	if err != nil || listing.Value(updates[0].Ref) != updates[0].New {
		return fmt.Errorf("a push was %s: %s", answer.Outcome, answer.Reason)
	}
	return nil
}

// tidy gives stock Git the maintenance that Quorate does by itself.
func (r *run) tidy(ctx context.Context, name string) error {
	if !r.baseline {
		return nil
	}
	return r.persist(ctx, func(s *smart.Session) error {
		_, err := s.Call(http.MethodPost, "repos/"+name+baseline.TidyPath, "")
		return err
	})
}

// createOwn makes and opens a repository for this run alone.
func (r *run) createOwn(ctx context.Context, workload, settings string, shape content.Shape) (*repository, error) {
	name := r.Prefix + workload + "-" + r.id
	first := firstChange(name, shape)
	return r.open(name, first), r.create(ctx, name, settings, first)
}

// closeAll makes the final read of every repository that the run touched and did not remove.
func (r *run) closeAll(ctx context.Context) error {
	var unreadable atomic.Bool
	return r.parallel(ctx, len(r.repos), func(ctx context.Context, i int) error {
		// One such breach fails the run, and waiting for each of the rest could take hours.
		if unreadable.Load() || r.repos[i].removed {
			return nil
		}
		if err := r.close(ctx, r.repos[i]); err != nil {
			unreadable.Store(true)
			r.repos[i].history.Breached(history.Unreadable, "%v", err)
		}
		return nil
	})
}

// close makes the final read of a repository: all its references, and the objects of its last acknowledged change.
func (r *run) close(ctx context.Context, repo *repository) error {
	return r.persist(ctx, func(s *smart.Session) error {
		call := r.now()
		listing, err := s.List(repo.name, nil)
		if err != nil {
			return repo.judge(err)
		}
		repo.all.Closed(history.Span{Call: call, Return: r.now()}, listing)
		if err := repo.learn(listing); err != nil {
			repo.history.Breached(history.LostPush, "%v", err)
			return nil
		}
		if now := listing.Value(mainRef); repo.mainStays && now != repo.first.Commit.ID {
			repo.history.Breached(history.LostPush, "%s was set up at %s and is at %s", mainRef, repo.first.Commit.ID, now)
		}
		return repo.judge(repo.fetch(s, repo.latest.Load()))
	})
}

// token issues a token for the repositories that match a glob. Stock Git has only the run's, so there it returns none.
func (r *run) token(ctx context.Context, subject, glob, scope string) (string, error) {
	if r.baseline {
		return "", nil
	}
	var issued struct{ Token string }
	err := r.persist(ctx, func(s *smart.Session) error {
		body, err := s.Call(http.MethodPost, "tokens", fmt.Sprintf(`{"subject": %q, "repo": %q, "scope": %q}`, subject, glob, scope))
		if err != nil {
			return fmt.Errorf("making a token: %w", err)
		}
		return json.Unmarshal(body, &issued)
	})
	return issued.Token, err
}

// judge returns the error of a read, after recording it if it is a wrong answer. A run asks only for
// repositories that it has set up, and for commits that it has seen acknowledged or listed.
func (repo *repository) judge(err error) error {
	if smart.IsNotFound(err) {
		repo.history.Breached(history.NotFound, "%v", err)
	}
	return err
}

// fetch asks for one change as a client that has its parent would, and checks the pack.
func (repo *repository) fetch(s *smart.Session, change *content.Change) error {
	var breach error
	// A client with all history could resolve any thin pack. This one asks again for a whole one.
	for _, known := range []*content.Change{change, nil} {
		var arguments []string
		if known != nil {
			arguments = []string{"thin-pack"}
		}
		pack, err := s.Fetch(repo.name, change.Commit.ID, change.Parent.Haves(), arguments...)
		if err != nil {
			return err
		}
		var objects content.Objects
		objects, breach = content.ReadPack(pack, known)
		if breach == nil {
			breach = objects.Hold(change)
		}
		if !errors.Is(breach, content.ErrThin) {
			break
		}
	}
	if breach != nil {
		repo.history.Breached(history.BadPack, "fetching %s: %v", change.Commit.ID, breach)
	}
	return nil
}
