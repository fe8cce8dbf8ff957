package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

// Agents is short-lived forks. Each is made, checked out, pushed to several times and deleted.
type Agents struct {
	Rate    float64       `default:"100" help:"Forks a second, in an open loop."`
	Tenants int           `default:"50" help:"Tenants, each with one parent and one token. The second forks half as often as the first, and so on."`
	Pushes  int           `default:"7" help:"Pushes to each fork."`
	Pause   time.Duration `default:"200ms" help:"The mean time for which an agent works before each push."`
	Leave   bool          `help:"Delete no fork, and leave that to its tenant's --expire-after."`

	tenants []*tenant
}

// tenant is a customer, whose agents all fork one repository.
type tenant struct {
	parent    *repository
	token     string
	downloads content.Downloads
}

// parentAge has 1,152 files, and a shallow clone of about 300 KB.
var parentAge = age{commits: 500, refs: 30, tree: middlingTree}

// Validate reports a setting that makes no sense.
func (a *Agents) Validate() error {
	const most = 10_000
	if !(a.Rate > 0 && a.Rate <= most) || min(a.Tenants, a.Pushes) < 1 || max(a.Tenants, a.Pushes) > most || a.Pause < 0 {
		return fmt.Errorf("--rate, --tenants and --pushes must be positive and at most %d, and --pause cannot be negative", most)
	}
	return nil
}

func (a *Agents) setUp(ctx context.Context, r *run) (name, repos string, err error) {
	if r.baseline {
		return "", "", errors.New("stock Git has no forks")
	}
	a.tenants = make([]*tenant, a.Tenants)
	return "agents", r.tenant("*") + "agents~*", r.parallelUpTo(ctx, maxAgedAtOnce, a.Tenants, func(ctx context.Context, i int) (err error) {
		name := r.tenant(strconv.Itoa(i)) + "agents"
		if err := r.createAged(ctx, name, parentAge); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		tip, _ := parentAge.tree().Recall(name, parentAge.commits)
		t := &tenant{parent: r.open(name, tip)}
		t.parent.mainStays, a.tenants[i] = true, t
		t.token, err = r.token(ctx, fmt.Sprint("agent-", i), name+"~*", "write")
		return err
	})
}

// pick draws a tenant by Zipf's law, near enough.
func (a *Agents) pick(rng *rand.Rand) *tenant {
	return a.tenants[min(int(math.Pow(float64(a.Tenants+1), rng.Float64())), a.Tenants)-1]
}

func (a *Agents) drive(ctx context.Context, r *run) {
	r.evenLoop(ctx, a.Rate, func(number int, due time.Duration) {
		rng := r.rng(number)
		t := a.pick(rng)
		name := fmt.Sprint(t.parent.name, "~", r.id, "-", number)
		if !r.call(due, t.parent, "forks", http.MethodPut, name, fmt.Sprintf(`{"fork_of": %q}`, t.parent.name)) {
			return
		}
		fork := r.open(name, t.parent.first)
		fork.tree, fork.mainStays = parentAge.tree(), true
		a.work(ctx, r, rng, t, fork)
		if fork.removed = r.close(ctx, fork) == nil; fork.removed && !a.Leave { // Otherwise it stays, and is judged at the end of the run.
			r.remove(ctx, fork)
		}
	})
}

func (a *Agents) work(ctx context.Context, r *run, rng *rand.Rand, t *tenant, fork *repository) {
	agent := identity{token: t.token, group: "agents"}
	clone := shallowClone(fork, fork.first.Commit)
	if agent.operation(r, r.now(), fork, nil).checkOut(&t.downloads, clone) != smart.Acknowledged {
		return
	}
	own := newWriter(1)
	for range a.Pushes {
		due := r.now() + time.Duration(rng.ExpFloat64()*float64(a.Pause))
		if !r.waitUntil(ctx, due) {
			return
		}
		own.push(agent.operation(r, due, fork, fork.all), rng)
	}
}

// remove deletes a repository, and checks that it is gone.
func (r *run) remove(ctx context.Context, repo *repository) {
	if !r.call(r.now(), repo, "deletions", http.MethodDelete, repo.name, "") {
		return
	}
	began := r.now()
	err := r.persist(ctx, func(s *smart.Session) error {
		_, err := s.List(repo.name, nil)
		return err
	})
	if err == nil {
		repo.history.Breached(history.NotDeleted, "it was listed at %s", began)
	} else if !smart.IsNotFound(err) {
		r.explain("a deletion went unchecked: "+err.Error(), began)
	}
}

// call times a request that a forge makes about the repository of that name, and reports whether it succeeded.
// It counts among the reads, so that the figures of pushes are those of pushes alone.
func (r *run) call(due time.Duration, repo *repository, group, method, name, body string) bool {
	o := r.operation(due, repo, nil)
	o.sample.Read, o.sample.Group = true, group
	s := o.begin()
	defer s.End()
	if _, err := s.Call(method, "repos/"+name, body); err != nil {
		// A 404 is no breach here: a deletion that was sent twice gets one.
		o.finish(r.now(), smart.Refused, group+": "+err.Error())
		return false
	}
	o.finish(r.now(), smart.Acknowledged, "")
	return true
}
