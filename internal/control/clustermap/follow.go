package clustermap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/base/wake"
)

const (
	// checkEvery is how often a client checks that its watch can still be trusted.
	checkEvery = 2 * time.Second
	// A node's report makes that check too, and the next report is due within reportCheckLasts.
	reportCheckLasts = 3500 * time.Millisecond
)

// errReload ends a watch after which nothing is wrong.
var errReload = errors.New("reload")

// follow keeps the view current until ctx ends.
func (c *Client) follow(ctx context.Context) {
	worked, warned := time.Now(), false
	for {
		at, err := c.sync(ctx)
		if errors.Is(err, errOutdated) {
			c.outdate(err)
		}
		if err == nil {
			if warned {
				c.log.Info("control is answering")
			}
			c.confirmTerm(ctx)
			err = c.Watch(ctx, at)
			c.publish(c.incoming.drain()...) // The next comparison must offer these too.
			c.synced.Store(nil)
			worked, warned = time.Now(), false
		} else if !warned && ctx.Err() == nil && time.Since(worked) > 5*time.Second {
			c.log.Warn("cannot follow control; working from the saved map", "error", err)
			warned = true
		}
		// The larger the cluster, the more its clients spread their reloads.
		spread := time.Duration(1+c.View().rows.len()) * time.Millisecond
		if warned {
			spread += time.Second
		} else if !errors.Is(err, errReload) {
			spread += 100 * time.Millisecond
		}
		if wake.After(ctx, rand.N(max(min(spread, 3*time.Second), c.link.rush()))) != nil {
			return
		}
	}
}

// sync returns once this client and control have each other's rows.
func (c *Client) sync(ctx context.Context) (*Loaded, error) {
	select {
	case c.syncing <- struct{}{}:
		defer func() { <-c.syncing }()
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	if at := c.synced.Load(); at != nil {
		return at, nil
	}
	at, err := c.agree(ctx)
	if err != nil {
		return nil, err
	}
	c.synced.Store(&at)
	return &at, nil
}

// agreement is a view that had the same rows as control did at a head.
type agreement struct {
	view *View
	head head
}

// agree compares the client's rows with control's, unless resume shows that there is no need. It needs syncing.
func (c *Client) agree(ctx context.Context) (Loaded, error) {
	known := c.View()
	if known.Cluster() != nil {
		if at, resumed, err := c.resume(ctx, known); err != nil || resumed {
			return at, err
		}
	}
	c.agreed, c.agreedIn = agreement{}, 0
	at, err := c.link.reconcile(ctx, known)
	if err == nil && at.View.Cluster() != nil {
		// Older builds leave the head empty.
		if before, after := c.publishView(at.View); before == known && at.head.value != "" {
			c.agreed = agreement{after, at.head}
		}
		c.agreedIn = at.raftTerm
		c.watched.Store(at.revision)
	}
	at.View = nil // The client's own view shares most of it; the rest need not be kept.
	return at, err
}

// resume reports whether the client can go on without loading every row, as a whole fleet would after each hiccup of control.
// It can if their digests are equal, or neither has changed since they agreed. A node can also go on with its watch from
// where that broke off, if no member of control has started since they agreed, as only a start loses rows.
func (c *Client) resume(ctx context.Context, known *View) (at Loaded, resumed bool, _ error) {
	found, header, err := c.link.read(ctx, etcd.OpGet(TermKey), etcd.OpGet(HeadKey), etcd.OpGet(DigestKey))
	if err != nil {
		return at, false, err
	}
	term, _ := First(found[0])
	now, watched := agreement{known, headOf(found[1])}, c.watched.Load()
	switch {
	case now == c.agreed || known.hasDigest(found[2], now.head):
		c.watched.Store(header.Revision)
	case !c.isNode() || !c.ranSince(c.agreedIn, header.RaftTerm) || c.options.OwnEtcd || watched == 0 || watched > header.Revision:
		return at, false, nil
	}
	c.agreedIn = header.RaftTerm
	return Loaded{revision: header.Revision, Term: string(term)}, true, nil
}

// hasDigest reports whether control's digest is exact at a head, and the same as the view's.
func (v *View) hasDigest(found Entries, at head) bool {
	digest, written := First(found)
	return string(digest) == v.Digest() && written >= at.revision
}

// reconcile writes back the rows of known that control has forgotten, and returns control's.
func (l *Link) reconcile(ctx context.Context, known *View) (Loaded, error) {
	for {
		at, err := l.Load(ctx)
		if err != nil || known.Cluster() == nil {
			return at, err
		}
		if theirs := at.View.Cluster(); theirs != nil && theirs.Id != known.Cluster().Id {
			return at, errors.New("control belongs to another cluster than the saved map does")
		}
		newer := slices.DeleteFunc(known.newerThan(at.View), func(row *Row) bool { return row.Key == RecoveryRow })
		// Control could never end a recovery that it has forgotten, nor write what was planned after one.
		forgotten := known.Row(RecoveryRow).GetVersion() > at.View.Row(RecoveryRow).GetVersion()
		if len(newer) == 0 && !forgotten {
			return at, nil
		}
		complete, err := l.offer(ctx, at.View, newer, known)
		if err != nil {
			return at, err
		}
		// Others are offering the same rows, and a fleet must not all do so at once.
		if !complete && wake.After(ctx, rand.N(time.Duration(50+2*known.rows.len())*time.Millisecond)) != nil {
			return at, ctx.Err()
		}
	}
}

// offer stops all moves, and then writes rows. It reports whether it wrote them all.
func (l *Link) offer(ctx context.Context, base *View, rows []*Row, known *View) (bool, error) {
	waiting := Revise(RecoveryRow, base.Row(RecoveryRow))
	waiting.Recovery = &Recovery{Waiting: true, LeastVersion: max(base.Recovery().GetLeastVersion(), known.Recovery().GetLeastVersion())}
	waiting.Recovery.NoticedMs = max(time.Now().UnixMilli(), base.Recovery().GetNoticedMs())
	waiting.Version = max(waiting.Version, known.Row(RecoveryRow).GetVersion()+1)
	// A group's row names nodes, and the cluster's and its doublings' say that every group has one.
	var others, groups, cluster []*Row
	for _, row := range rows {
		switch {
		case row.Cluster != nil || row.Key == DoublingsRow:
			cluster = append(cluster, row)
		case row.Config != nil:
			groups = append(groups, row)
		default:
			others = append(others, row)
		}
	}
	for _, step := range [][]*Row{{waiting}, others, groups, cluster} {
		if n, err := l.Swap(ctx, base, step); err != nil || n < len(step) {
			return false, err
		}
	}
	return true, nil
}

// Watch takes in changes after at, until the client must compare its rows with control's again.
func (c *Client) Watch(ctx context.Context, at *Loaded) error {
	tasks, ctx := errgroup.WithContext(ctx)
	if c.View().Cluster() != nil {
		tasks.Go(func() error { return c.watchRows(ctx, at) })
	} else {
		// The first placement is cheaper to load than to watch.
		for _, key := range []string{RowKeys + ClusterRow, TermKey} {
			tasks.Go(func() error { return c.link.Watch(ctx, key, at.revision, func(Entries) error { return errReload }) })
		}
	}
	tasks.Go(func() error { return c.checkWatch(ctx, at) })
	return tasks.Wait()
}

// checkWatch returns once the watch that began at a revision cannot be trusted.
// A watch is silent both on a member that is cut off and on one that went back in time.
func (c *Client) checkWatch(ctx context.Context, at *Loaded) error {
	for tablesAt := at.revision; wake.After(ctx, wake.OnBeat(checkEvery)) == nil; {
		if c.checkedByReport.within(reportCheckLasts) || c.resting() != nil {
			continue
		}
		asked := time.Now()
		s, err := c.standing(ctx)
		if err != nil {
			return err
		}
		if !at.continuesIn(s.term, s.revision) {
			break
		}
		if last := c.announcement.Load(); last != nil && *last == s.announcement {
			tablesAt = max(tablesAt, s.announced)
		}
		if tablesAt, err = c.catchUp(ctx, tablesAt, s.announced); err != nil {
			return err
		}
		if s.verified && s.listed {
			c.confirmed.extend(asked)
		}
	}
	return errReload
}

// continuesIn reports whether a later read of the term came from the same history of control.
func (at *Loaded) continuesIn(term Entries, revision int64) bool {
	name, _ := First(term)
	return string(name) == at.Term && revision >= at.revision
}
