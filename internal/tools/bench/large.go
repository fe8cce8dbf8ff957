package bench

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

// Large is clients that each make one large push after another, to a repository of their own.
type Large struct {
	MB      float64 `name:"mb" default:"50" help:"Megabytes in each pack."`
	Clients int     `default:"1" help:"Pushes at a time. Each client holds its pack in memory."`
	Count   int     `help:"Stop after this many pushes by each client, if --duration has not passed by then."`
	Text    bool    `help:"Push text, which inflates to over twice the pack, and not random bytes."`

	repos []*repository
}

// Validate reports a setting that makes no sense.
func (l *Large) Validate() error {
	const leastMB, mostMB, mostInAllMB, mostClients = 0.01, 2000, 8000, 1000
	if !(l.MB >= leastMB && l.MB <= mostMB) || l.Clients < 1 || l.Clients > mostClients || l.MB*float64(l.Clients) > mostInAllMB || l.Count < 0 {
		return fmt.Errorf("--mb takes %v to %d and --clients 1 to %d, for at most %d MB in all, and --count cannot be negative",
			leastMB, mostMB, mostClients, mostInAllMB)
	}
	return nil
}

func (l *Large) setUp(ctx context.Context, r *run) (name, repos string, err error) {
	l.repos = make([]*repository, l.Clients)
	return "large", r.Prefix + "large*-" + r.id, r.parallel(ctx, l.Clients, func(ctx context.Context, i int) (err error) {
		l.repos[i], err = r.createOwn(ctx, "large"+strconv.Itoa(i), "{}", smallShape)
		return err
	})
}

func (l *Large) drive(ctx context.Context, r *run) {
	// acknowledged has the objects of each client's last push that was.
	acknowledged := make([][]content.ID, l.Clients)
	var clients sync.WaitGroup
	for client := range l.repos {
		clients.Go(func() { acknowledged[client] = l.keepPushing(ctx, r, client) })
	}
	clients.Wait()
	for client, ids := range acknowledged {
		if ids != nil && ctx.Err() == nil {
			r.fetchBack(ctx, l.repos[client], ids)
		}
	}
}

// keepPushing makes each pack before its push is due, as that takes a fair part of the time that the server needs.
func (l *Large) keepPushing(ctx context.Context, r *run, client int) (acknowledged []content.ID) {
	repo, rng := l.repos[client], r.rng(client)
	var pack bytes.Buffer
	for number := 0; !r.over(ctx) && (number < l.Count || l.Count == 0); number++ {
		ids := repo.first.Commit.PackBulk(&pack, rng, int(l.MB*1e6), l.Text, r.label())
		create := smart.Update{Ref: fmt.Sprint("refs/heads/large/", number), New: ids[0]}
		outcome := r.operation(r.now(), repo, repo.all).push(func(smart.Listing) proposal {
			return proposal{updates: []smart.Update{create}, packed: &pack}
		})
		if outcome == smart.Acknowledged {
			acknowledged = ids
		} else {
			time.Sleep(retryPause)
		}
	}
	return acknowledged
}

// fetchBack checks that a shallow clone of the commit ids[0] has all those objects.
func (r *run) fetchBack(ctx context.Context, repo *repository, ids []content.ID) {
	err := r.persist(ctx, func(s *smart.Session) error {
		var pack bytes.Buffer
		if err := s.FetchInto(&pack, repo.name, ids[:1], nil, shallow); err != nil {
			return repo.judge(err)
		}
		if breach := r.unpacker.Check(pack.Bytes(), ids, nil); breach != nil {
			repo.history.Breached(history.BadPack, "fetching %s: %v", ids[0], breach)
		}
		return nil
	})
	if err != nil {
		repo.history.Breached(history.Unreadable, "%v", err)
	}
}
