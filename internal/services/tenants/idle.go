package tenants

// A repository with expire_after is deleted once it has had no write for that long. No date is compared to find that out.
// Each replica times how long it has itself held the repository's last entry, on its monotonic clock.
// One that has waited long enough asks the others, and posts the repository on a board. A gateway takes it from there, and deletes it.
//
// Invariants:
//   - A majority of the replicas has each seen the whole time pass. So neither a clock that is set, nor one that runs fast, ends a repository early.
//   - The delete names that entry, and the coordinator refuses it after any other (rule 5). So a post may be old, or be taken twice.
//   - Whatever goes wrong makes it late: time in which a node is down does not count, and a new replica starts from zero.

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/minheap"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/tenants/tenantspb"
)

const (
	// ExpiredBoard has a tenantspb.IdleRepos from each node that has some to be deleted.
	ExpiredBoard = "expired"
	// A node posts at most postedAtOnce each offerGap, and offers one again after offerAgain.
	postedAtOnce, offerGap, offerAgain = 500, time.Second, 10 * time.Second
	// Each replica waits stagger longer than the one before it in the group, so that mostly only the first posts.
	// That one waits for peerLag, by which the others may have published the entry after it.
	stagger, peerLag = 5 * time.Second, 250 * time.Millisecond
	// The times are saved each saveGap, and later for each repository. A node that is killed loses that much of them.
	saveGap, saveGapPerRepo = time.Minute, 2 * time.Millisecond
)

// Idle times a node's replicas that expire. It is safe for concurrent use.
type Idle struct {
	// path is the file that carries the times over a restart, and began what they count from.
	path  string
	began time.Time
	// watching is signalled when there is a first repository to time.
	watching chan struct{}

	mu    sync.Mutex
	repos map[string]*timer
	// looks has the timers, by when each is next looked at.
	looks minheap.Heap[*timer]
	// saved has the file's times, until the store has named its repositories.
	saved map[string]*tenantspb.IdleRepo
}

type timer struct {
	name string
	// entry is the id of the last, which the replica has held since a time.
	entry        []byte
	since, after time.Duration
	place        minheap.Place
}

// OpenIdle reads the times that an earlier run has saved. Without them each starts from zero.
func OpenIdle(path string) *Idle {
	w := &Idle{path: path, began: time.Now(), watching: make(chan struct{}, 1), repos: map[string]*timer{}, saved: map[string]*tenantspb.IdleRepo{}}
	saved := new(tenantspb.IdleRepos)
	if data, err := os.ReadFile(path); err == nil && saved.UnmarshalVT(data) == nil {
		for _, repo := range saved.Repos {
			w.saved[repo.Name] = repo
		}
	}
	return w
}

func (w *Idle) now() time.Duration { return time.Since(w.began) }

// Published is store.Options.Expiring.
func (w *Idle) Published(name string, state *pb.State) {
	after := protocol.ExpiresAfter(state)
	if _, unsent := protocol.CutUnsent(name); unsent { // It may be the only copy of some pushes.
		after = 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.repos[name]
	switch {
	case after == 0 && t != nil:
		w.looks.Remove(&t.place)
		delete(w.repos, name)
	case after == 0, t != nil && bytes.Equal(t.entry, state.Id):
	default:
		if t == nil {
			t = &timer{name: name}
			w.repos[name] = t
			wake.Signal(w.watching)
		}
		t.entry, t.since, t.after = bytes.Clone(state.Id), w.now(), after
		if saved := w.saved[name]; saved != nil && bytes.Equal(saved.Entry, state.Id) {
			t.since -= time.Duration(saved.IdleMs) * time.Millisecond
		}
		w.looks.Set(&t.place, t, t.since+t.after+peerLag)
	}
}

// Confirm implements tenantspb.TenantsServer.
func (s *Service) Confirm(_ context.Context, asked *tenantspb.IdleRepos) (*tenantspb.IdleRepos, error) {
	return s.Idle.confirm(asked), nil
}

func (w *Idle) confirm(asked *tenantspb.IdleRepos) *tenantspb.IdleRepos {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &tenantspb.IdleRepos{Repos: slices.DeleteFunc(slices.Clone(asked.Repos), func(repo *tenantspb.IdleRepo) bool {
		t := w.repos[repo.Name]
		return t == nil || !bytes.Equal(t.entry, repo.Entry) || w.now()-t.since < t.after
	})}
}

// Peers is how a node reaches the others, and control.
type Peers struct {
	Self string
	Map  *protocol.Map
	// Confirm is Client.Confirm.
	Confirm func(ctx context.Context, node string, asked *tenantspb.IdleRepos) (*tenantspb.IdleRepos, error)
	Board   interface {
		Post(ctx context.Context, board, key string, value []byte) error
		ReadPost(ctx context.Context, board, key string) ([]byte, error)
	}
}

// Run posts the repositories that have expired, until ctx ends. It does nothing until some repository has expire_after.
func (w *Idle) Run(ctx context.Context, peers Peers) {
	w.mu.Lock()
	w.saved = nil
	w.mu.Unlock()
	select {
	case <-w.watching:
	case <-ctx.Done():
		return
	}
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		for gap, ended := saveGap, false; !ended; gap = saveGap + time.Duration(w.save())*saveGapPerRepo {
			ended = wake.After(ctx, wake.OnBeat(gap)) != nil
		}
	})
	for wake.After(ctx, wake.OnBeat(offerGap)) == nil {
		w.offer(ctx, peers)
	}
}

// offer posts some that have expired, unless the last post has yet to be taken. In a follower none is. What fails is offered again.
func (w *Idle) offer(ctx context.Context, peers Peers) {
	if !w.hasDue() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*clustermap.AttemptTimeout)
	defer cancel()
	if last, err := peers.Board.ReadPost(ctx, ExpiredBoard, peers.Self); err != nil || last != nil {
		return
	}
	if expired := peers.agreed(ctx, w.takeDue(peers)); len(expired) > 0 {
		post, _ := (&tenantspb.IdleRepos{Repos: expired}).MarshalVT() // Generated code fails only for foreign message types.
		_ = peers.Board.Post(ctx, ExpiredBoard, peers.Self, post)
	}
}

func (w *Idle) hasDue() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.firstDue(w.now()) != nil
}

func (w *Idle) firstDue(now time.Duration) *timer {
	if w.looks.Len() > 0 {
		if t, at := w.looks.Min(); at <= now {
			return t
		}
	}
	return nil
}

func (w *Idle) takeDue(peers Peers) (due []*tenantspb.IdleRepo) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	for t, looks := w.firstDue(now), 0; t != nil && len(due) < postedAtOnce && looks < 4*postedAtOnce; t, looks = w.firstDue(now), looks+1 {
		_, nodes := peers.Map.ConfigAndNodes(peers.Map.Group(t.name))
		next := t.since + t.after + time.Duration(max(slices.Index(nodes, peers.Self), 0))*stagger
		if next <= now {
			next, due = now+offerAgain, append(due, &tenantspb.IdleRepo{Name: t.name, Entry: t.entry})
		}
		w.looks.Set(&t.place, t, next)
	}
	return due
}

// agreed returns those of the node's own for which a majority has waited long enough.
func (p Peers) agreed(ctx context.Context, due []*tenantspb.IdleRepo) []*tenantspb.IdleRepo {
	asked := map[string]*tenantspb.IdleRepos{}
	for _, repo := range due {
		_, nodes := p.Map.ConfigAndNodes(p.Map.Group(repo.Name))
		for _, node := range nodes {
			asked[node] = &tenantspb.IdleRepos{Repos: append(asked[node].GetRepos(), repo)}
		}
	}
	delete(asked, p.Self)
	ctx, cancel := context.WithTimeout(ctx, clustermap.AttemptTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	confirmed := map[[2]string]bool{}
	for node, repos := range asked {
		asking.Go(func() {
			answer, _ := p.Confirm(ctx, node, repos) // Silence confirms nothing.
			mu.Lock()
			defer mu.Unlock()
			for _, repo := range answer.GetRepos() {
				confirmed[[2]string{node, repo.Name}] = true
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(due, func(repo *tenantspb.IdleRepo) bool {
		return !protocol.HasMajority(p.Map.Config(p.Map.Group(repo.Name)), func(m *pb.Member) bool {
			return m.Node == p.Self || confirmed[[2]string{m.Node, repo.Name}]
		})
	})
}

// save returns how many times it has saved. It does not wait for the disk, as a file that is lost or old only delays the deletes.
func (w *Idle) save() int {
	saved := new(tenantspb.IdleRepos)
	w.mu.Lock()
	now := w.now()
	for name, t := range w.repos {
		saved.Repos = append(saved.Repos, &tenantspb.IdleRepo{Name: name, Entry: t.entry, IdleMs: (now - t.since).Milliseconds()})
	}
	w.mu.Unlock()
	data, err := saved.MarshalVT()
	if err == nil {
		err = os.WriteFile(w.path+".new", data, 0o600)
	}
	if err == nil {
		err = os.Rename(w.path+".new", w.path)
	}
	if err != nil {
		slog.Warn("cannot save how long repositories have been idle, so a restart would delay their expiry", "error", err)
	}
	return len(saved.Repos)
}

// Confirm returns those of some repositories that have expired on a node too, at the same entries.
func (c Client) Confirm(ctx context.Context, node string, asked *tenantspb.IdleRepos) (confirmed *tenantspb.IdleRepos, _ error) {
	err := c.call(ctx, node, func(ctx context.Context, stub tenantspb.TenantsClient) (err error) {
		confirmed, err = stub.Confirm(ctx, asked)
		return err
	})
	return confirmed, err
}
