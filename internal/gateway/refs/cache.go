// Package refs keeps repositories' references at the gateway, ready to be advertised.
//
// Invariants:
//   - A view holds, of the names that it covers, exactly the references at its position.
//   - Nothing enters a view on one replica's word. All references together, and
//     each run of changes, must match the digest. A part must be shown alike by a majority.
//   - A read costs as much as what changed since the last one, and what it asks for
//     that the view does not cover. It goes out with the question of how far the replicas are.
package refs

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/flight"
	"quorate/internal/gateway/offloop"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

const (
	// A long listing takes several times its cached size while it arrives, so only a few do at once.
	maxLongListings = 4
	listTimeout     = 2 * time.Minute
	// maxAskedSpans is where reading all references becomes simpler than reading some.
	maxAskedSpans = 256
)

var (
	cachedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "quorate_gateway_ref_cache_bytes", Help: "Estimated size of the cached references.",
	})
	refreshes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_ref_refreshes_total", Help: "Refreshes of cached references: delta, range, full, or a mismatch with the digest or between replicas.",
	}, []string{"kind"})
	deltas, ranges    = refreshes.WithLabelValues("delta"), refreshes.WithLabelValues("range")
	fulls, mismatches = refreshes.WithLabelValues("full"), refreshes.WithLabelValues("mismatch")
)

var allTags = Select([]string{"refs/tags/"})

// Cluster is the part of a router.Cluster that references are read from.
type Cluster interface {
	Locate(ctx context.Context, repo string, next *pb.Read) (router.Place, error)
	Read(ctx context.Context, place router.Place, read *pb.Read) (*pb.Reading, error)
	ReadSpans(ctx context.Context, repo string, read *pb.ReadRefs) (router.Confirmed, error)
}

// Lister fetches a listing that is too long for a message. A *reads.Client is one.
type Lister interface {
	Refs(context.Context, reads.Source) (*pb.State, []*pb.Ref, error)
}

// Cache holds the views of the repositories used last. It is safe for concurrent use.
type Cache struct {
	// OnWin, unless nil, is told who has moved a default branch, through whichever gateway, as
	// a view learns of it. Set it before the first read. It must not block, or call the cache.
	OnWin func(repo, pusher string)

	// Admit runs a read's first round trip once it is that read's turn. What to ask for is decided
	// only then: after a wait in a storm, every reader would ask for the same long run of changes.
	Admit func(ctx context.Context, repo string, first func() error) error

	cluster      Cluster
	lister       Lister
	entries      entries
	longListings chan struct{}
	// reported is its part of the metric cachedBytes.
	reported atomic.Int64
}

// New returns a cache of maxBytes.
func New(cluster Cluster, lister Lister, maxBytes int64) *Cache {
	return &Cache{
		Admit:   func(_ context.Context, _ string, first func() error) error { return first() },
		cluster: cluster, lister: lister, longListings: make(chan struct{}, maxLongListings),
		entries: newEntries(maxBytes),
	}
}

// Peek returns the cached view, which may be of any age and cover anything, or nil.
func (c *Cache) Peek(repo string) *View {
	if e, found := c.entries.Get(repo); found && e.view.Load().at > 0 {
		return e.view.Load()
	}
	return nil
}

// Recent returns the cached view and its place if they include every push that was acknowledged more than age ago.
// Otherwise the view is nil. It may cover anything.
func (c *Cache) Recent(repo string, age time.Duration) (router.Place, *View) {
	if e, found := c.entries.Get(repo); found {
		if last := e.confirmation(); !last.asked.IsZero() && time.Since(last.asked) <= age {
			// A listing that came late may have put the view back.
			if view := e.view.Load(); view.at >= last.place.At(last.place.Position) {
				return last.place, view
			}
		}
	}
	return router.Place{}, nil
}

// Current returns a view that includes every push acknowledged before the call, and covers want and HEAD.
func (c *Cache) Current(ctx context.Context, repo string, want Selection) (router.Place, *View, error) {
	e, found := c.entries.Get(repo)
	if !found {
		e = c.keep(newEntry(strings.Clone(repo), c.OnWin))
	}
	r := requests.Get().(*request)
	defer r.release()
	r.cache, r.ctx, r.entry, r.want = c, ctx, e, want
	asked := time.Now()
	err := c.Admit(ctx, repo, r.admitted)
	before, view := r.before, r.opened
	for view == nil && err == nil {
		view, err = r.next()
	}
	if err == nil && view == before && view.ancestorsLag {
		view = r.renewAncestors(view)
	}
	if err == nil {
		kept := r.place
		kept.Repo, kept.Early = e.name, router.Early{} // Neither the request nor the reading stays in memory.
		e.confirm(confirmation{kept, asked})
	}
	if e.view.Load() != before {
		c.keep(e)
	}
	return r.place, view, err
}

// keep charges for a repository's entry, which is e unless it has one already.
func (c *Cache) keep(e *entry) *entry {
	kept := c.entries.keep(e)
	now := c.entries.Bytes()
	cachedBytes.Add(float64(now - c.reported.Swap(now)))
	return kept
}

// Source returns where a stream may serve a read at place.
func Source(place router.Place) reads.Source {
	return reads.Source{Repo: place.Repo, Min: place.Position, Nodes: place.Nodes, Avoid: place.Avoid, Near: place.Near}
}

// request is one call of Current. Its steps return a nil view if there is more to do.
type request struct {
	cache *Cache
	ctx   context.Context
	entry *entry
	want  Selection
	place router.Place
	// triedSpans is set once a read of spans at the place has been made. If that did not do, all references are read.
	triedSpans bool
	// admitted takes the first step, from the view before to the one opened.
	admitted       func() error
	before, opened *View
}

var requests = sync.Pool{New: func() any {
	r := &request{}
	r.admitted = func() (err error) {
		r.before = r.entry.view.Load()
		r.opened, err = r.open(r.before)
		return err
	}
	return r
}}

func (r *request) release() {
	*r = request{admitted: r.admitted}
	requests.Put(r)
}

// lasting returns a copy, for a read that may go on after Current has returned.
func (r *request) lasting() *request { return new(*r) }

func readRefs(have uint64) *pb.Read {
	all := new(struct {
		read pb.Read
		what pb.Read_Refs
		refs pb.ReadRefs
	})
	all.read.What, all.what.Refs, all.refs.Have = &all.what, &all.refs, have
	return &all.read
}

// open locates the repository and, in the same round trip, reads what old lacks.
func (r *request) open(old *View) (*View, error) {
	switch {
	case old.Covers(r.want):
		return nil, r.locate(readRefs(old.have()))
	case r.wantsAll(old):
		return nil, r.locate(readRefs(0))
	case !r.isWide(old):
	case !r.entry.reads.IsReading(ofListing) && r.entry.readingWide.CompareAndSwap(false, true):
		defer r.entry.readingWide.Store(false)
	default:
		return nil, r.locate(nil)
	}
	defer r.entry.awaitSpans()()
	var located loop.Signal
	var err error
	flight.Beside(func() {
		defer located.Set()
		if old.have() == 0 {
			err = r.locate(nil)
		} else {
			err = r.locate(readRefs(old.have()))
		}
	})
	confirmed, spansErr := r.cache.cluster.ReadSpans(r.ctx, r.entry.name, &pb.ReadRefs{Have: old.have(), Spans: r.want.spans()})
	if located.Wait(); err != nil || spansErr != nil {
		return nil, err // Replicas at different positions may still agree once both are asked from the place on.
	}
	return r.addSpans(confirmed, old.have()), nil
}

// wantsAll reports whether the first thing to try is a listing of all references. Most
// repositories have few that are not branches, and one replica can prove such a listing.
func (r *request) wantsAll(old *View) bool {
	return len(r.want) > maxAskedSpans || r.want.covers(Everything) || old.have() == 0 && r.want.covers(allBranches)
}

// isWide reports whether a request wants all branches or all tags, and a view lacks them. That may cost each replica a scan
// of thousands of references, and every client asks it, so a crowd shares its reads.
func (r *request) isWide(view *View) bool {
	lacks := func(all Selection) bool { return r.want.covers(all) && !view.covered.covers(all) }
	return lacks(allBranches) || lacks(allTags)
}

// locate finds the place, and takes in whatever reading came with it, which may be another caller's.
func (r *request) locate(read *pb.Read) (err error) {
	before := r.entry.view.Load().at
	r.place, err = r.cache.cluster.Locate(r.ctx, r.entry.name, read)
	// A place includes all that was published before it was asked for, unless an operator has had the cluster go on without it.
	if view := r.entry.view.Load(); err == nil && (before > r.place.At(r.place.Position) || r.contradicts(view)) {
		r.entry.discard(view)
	}
	if early := r.place.Early; err == nil && early.Reading != nil && early.Read.GetRefs() != nil {
		_ = r.entry.take(early.Read.GetRefs(), early.Reading, r.place.Lineage) // What is unsound is read again.
	}
	return err
}

// contradicts reports whether a view is of another history than the replicas have at its position.
func (r *request) contradicts(view *View) bool {
	return r.place.ID != 0 && view.at == r.place.At(r.place.Position) && protocol.ShortID(view.State.Id) != r.place.ID
}

func (r *request) suffices(view *View) bool {
	return view.at >= r.place.At(r.place.Position) && view.Covers(r.want)
}

// next returns the cached view if that will do, or else takes a step toward one that does.
func (r *request) next() (*View, error) {
	view := r.entry.view.Load()
	// An early listing that was too long shows that the repository has many references.
	many := r.place.Early.Reading.GetLarge() && len(r.want) <= maxAskedSpans && !r.want.covers(Everything)
	switch {
	case r.place.Position == 0:
		return unused, nil
	case r.suffices(view):
		return view, nil
	case view.Covers(r.want) && view.have() > 0 && view.at.IndexIn(r.place.Lineage) > 0:
		return nil, r.share(ofChanges, r.lasting().readChanges)
	case r.triedSpans || !many && r.wantsAll(view):
		return nil, r.share(ofListing, r.lasting().readAll)
	case r.isWide(view):
		return nil, r.share(ofListing, r.lasting().readSpansOrAll)
	}
	return r.readSpans()
}

// share joins a read, or begins one. The read charges for what it takes in, as all its callers may have left by then.
func (r *request) share(kind sharedRead, read func(context.Context) error) error {
	c, e := r.cache, r.entry
	_, err := e.reads.Share(r.ctx, kind, func(ctx context.Context) (struct{}, error) {
		defer c.keep(e)
		return struct{}{}, read(ctx)
	})
	return err
}

func (r *request) readSpansOrAll(ctx context.Context) error {
	if r.ctx = ctx; r.suffices(r.entry.view.Load()) {
		return nil
	}
	if _, err := r.readSpans(); err != nil {
		return err
	}
	return r.readAll(ctx)
}

func (r *request) readChanges(ctx context.Context) error {
	view := r.entry.view.Load()
	if view.have() == 0 || view.at >= r.place.At(r.place.Position) {
		return nil
	}
	read := readRefs(view.have())
	reading, err := r.cache.cluster.Read(ctx, r.place, read)
	if err != nil {
		return err
	}
	if err := r.entry.take(read.GetRefs(), reading, r.place.Lineage); err != nil {
		r.entry.discard(view)
	}
	return nil
}

func (r *request) readSpans() (*View, error) {
	r.triedSpans = true
	defer r.entry.awaitSpans()()
	confirmed, err := r.cache.cluster.ReadSpans(r.ctx, r.entry.name, &pb.ReadRefs{Have: r.place.Position, Spans: r.want.spans()})
	switch {
	case errors.Is(err, router.ErrUnconfirmed):
		mismatches.Inc()
		return nil, nil
	case err != nil:
		return nil, err
	}
	return r.addSpans(confirmed, r.place.Position), nil
}

func (r *request) addSpans(confirmed router.Confirmed, have uint64) *View {
	if confirmed.Reading.Large {
		r.triedSpans = true
		return nil
	}
	if confirmed.Lineage != r.place.Lineage {
		return nil
	}
	ranges.Inc()
	if view := r.entry.addSpans(confirmed, have); r.suffices(view) {
		return view
	}
	return nil
}

func (r *request) readAll(ctx context.Context) error {
	if r.suffices(r.entry.view.Load()) {
		return nil
	}
	read := readRefs(0)
	reading, err := r.cache.cluster.Read(ctx, r.place, read)
	if err == nil && reading.Large {
		offloop.Run(func() { reading, err = r.listLong(ctx, reading) })
	}
	if err != nil || reading == nil {
		return err
	}
	return r.entry.take(read.GetRefs(), reading, r.place.Lineage)
}

// listLong streams the listing that did not fit in the reading short.
// It returns none if every caller has left before its turn. One who joins just then begins another read.
func (r *request) listLong(ctx context.Context, short *pb.Reading) (*pb.Reading, error) {
	c := r.cache
	c.longListings <- struct{}{}
	defer func() { <-c.longListings }()
	if !r.entry.reads.IsAwaited(ofListing) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	state, all, err := c.lister.Refs(ctx, Source(r.place))
	reading := &pb.Reading{State: state, Refs: all}
	// Older commits of the same storage are kept for far longer than a stream takes.
	if protocol.Exists(state) && state.Meta.EqualVT(short.State.Meta) {
		reading.Ancestors = short.Ancestors
	}
	reading.AncestorsLag = protocol.Exists(state) && (short.AncestorsLag || state.Position != short.State.GetPosition())
	return reading, err
}
