// Package refs keeps repositories' references at the gateway, ready to be
// advertised. A view is brought up to the position that a read must show by
// applying what changed, so its cost does not follow the number of references.
package refs

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/bulk"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
)

const (
	// A long listing takes several times its cached size while it arrives, so only a few do at once.
	maxLongListings = 4
	listTimeout     = 2 * time.Minute
)

var (
	cachedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_gateway_ref_cache_bytes", Help: "Estimated size of the cached references.",
	})
	refreshes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_ref_refreshes_total", Help: "Refreshes of cached references: delta, full, or a mismatch with the digest.",
	}, []string{"kind"})
	deltas, fulls, mismatches = refreshes.WithLabelValues("delta"), refreshes.WithLabelValues("full"), refreshes.WithLabelValues("mismatch")
)

// Lister fetches a listing that is too long for a message. A *bulk.Client is one.
type Lister interface {
	Refs(context.Context, bulk.Source) (*pb.State, []*pb.Ref, error)
}

// Cache holds the views of the repositories used last. It is safe for concurrent use.
type Cache struct {
	cluster  router.Cluster
	lister   Lister
	maxBytes int64
	listings chan struct{}

	mu      sync.Mutex
	entries *simplelru.LRU[string, *entry]
	bytes   int64
}

// entry is one repository. The cache's lock guards it.
type entry struct {
	view *View
	// bytes is what the entry counts for in the cache.
	bytes int64
	// refresh is set while one caller reads for all.
	refresh *refresh
	haves   haves
	// lanes is made by Pace.
	lanes chan struct{}
}

type refresh struct {
	done chan struct{}
	err  error
}

// New returns a cache of about maxBytes. A single repository may exceed that.
func New(cluster router.Cluster, lister Lister, maxBytes int64) *Cache {
	c := &Cache{cluster: cluster, lister: lister, maxBytes: maxBytes, listings: make(chan struct{}, maxLongListings)}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ string, e *entry) { c.bytes -= e.bytes }) // Only a size below 1 fails.
	return c
}

// Peek returns the cached view, which may be of any age, or nil.
func (c *Cache) Peek(repo string) *View {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.entries.Get(repo); ok && e.view != unused {
		return e.view
	}
	return nil
}

// NextRead returns the read that At would make to bring the cached view up to date.
func (c *Cache) NextRead(repo string) *pb.Read {
	return changesSince(cmp.Or(c.Peek(repo), unused))
}

func changesSince(old *View) *pb.Read {
	return &pb.Read{What: &pb.Read_Refs{Refs: &pb.ReadRefs{Have: old.State.Position}}}
}

// At returns a view at the place's position or later.
func (c *Cache) At(ctx context.Context, place router.Place) (*View, error) {
	for place.Position > 0 {
		c.mu.Lock()
		e, ok := c.entries.Get(place.Repo)
		if !ok {
			e = &entry{view: unused}
			c.entries.Add(place.Repo, e)
		}
		view, shared := e.view, e.refresh
		if view.lineage == place.Lineage && view.State.Position >= place.Position {
			c.mu.Unlock()
			return view, nil
		}
		if shared == nil {
			e.refresh = &refresh{done: make(chan struct{})}
			c.mu.Unlock()
			// Others wait for this read, so it must outlive an impatient client.
			next, delta, err := c.read(context.WithoutCancel(ctx), place, view)
			c.finish(place.Repo, e, next, delta, err)
			return next, err
		}
		c.mu.Unlock()
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-shared.done:
		}
		if shared.err != nil {
			return nil, shared.err
		}
	}
	return unused, nil
}

// read returns a view at place, and the delta from old if it came of one.
func (c *Cache) read(ctx context.Context, place router.Place, old *View) (*View, *pb.Reading, error) {
	if old.lineage != place.Lineage {
		old = unused
	}
	reading, err := c.cluster.Read(ctx, place, changesSince(old))
	if err != nil {
		return nil, nil, err
	}
	if reading.Delta && !reading.Large {
		view, err := old.next(reading.State, place.Lineage, reading.Refs)
		if errors.Is(err, errDigest) && old != unused {
			mismatches.Inc()
			return c.read(ctx, place, unused)
		}
		deltas.Inc()
		return view, reading, err
	}
	state, all := reading.State, reading.Refs
	if reading.Large {
		c.listings <- struct{}{}
		defer func() { <-c.listings }()
		ctx, cancel := context.WithTimeout(ctx, listTimeout)
		defer cancel()
		if state, all, err = c.lister.Refs(ctx, Source(place)); err != nil {
			return nil, nil, err
		}
	}
	fulls.Inc()
	view, err := unused.next(state, place.Lineage, all)
	return view, nil, err
}

// Source returns where a bulk stream may serve a read at place.
func Source(place router.Place) bulk.Source {
	return bulk.Source{Repo: place.Repo, Min: place.Position, Nodes: place.Nodes}
}

// finish ends e's refresh, and makes room for its result.
func (c *Cache) finish(repo string, e *entry, view *View, delta *pb.Reading, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.refresh.err = err
	close(e.refresh.done)
	e.refresh = nil
	if err == nil {
		e.haves.follow(e.view, view, delta)
		e.view = view
	}
	if kept, _ := c.entries.Peek(repo); kept != e {
		return
	}
	c.bytes += e.view.bytes() - e.bytes
	e.bytes = e.view.bytes()
	for c.bytes > c.maxBytes && c.entries.Len() > 1 {
		c.entries.RemoveOldest()
	}
	cachedBytes.Set(float64(c.bytes))
}
