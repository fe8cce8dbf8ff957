package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/base/wake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/streams"
)

const (
	// nodeTimeout is how long a node gets to answer. One that takes longer is left out until it opens a new stream.
	nodeTimeout = 2 * time.Second
	// MaxRedial is the longest rest before a node that is down is tried again.
	MaxRedial = 2 * time.Second
	// stalledPause is how long a disk is left out of pages after one of its repositories could not be read.
	stalledPause = 250 * time.Millisecond
	// Batches and pages are spaced by gapPerDisk for each disk, up to maxGap. In a large fleet a message then carries more changes.
	gapPerDisk = 200 * time.Microsecond
	maxGap     = 200 * time.Millisecond
	// disksGap is how often a session looks for new disks.
	disksGap = time.Second
	// reopeningGap is how long a reader's notice waits for more of a reopening, whose rows arrive in batches.
	reopeningGap = time.Second
	// maxWatched is how many of a session's streams end when their nodes go silent. That costs pings, and a sample shows as much.
	maxWatched = 16
)

// session makes one reader's pages. It keeps a stream from every disk, so a page costs nothing for a disk that has not changed.
// One goroutine at a time calls read, and only that one uses the fields above mu.
type session struct {
	*Options
	ctx   context.Context
	close context.CancelFunc
	shard *feedpb.Shard
	chain feedpb.Chain
	// starts is nil unless this is its cursor's first session.
	starts map[uint64]*feedpb.Place
	// ends is nil unless the reader wants all that the disks had logged at one moment. It has those that said where that was.
	ends map[uint64]*feedpb.Place
	// window is how many changes a new stream may send ahead, and gap the least time between batches or pages.
	window int
	gap    time.Duration
	// followed has what stops the following of each disk.
	followed           map[protocol.Peer]context.CancelFunc
	watched            map[protocol.Peer]bool
	listedAt, filledAt time.Time
	delivered          recent
	// checked is set once the disks are known to be able to go on from the cursor.
	checked bool
	// reopenings is how many the reader has been told of, as counted after so many doublings.
	reopenings uint64
	doublings  uint32
	news       chan struct{}
	covering   covering

	mu sync.Mutex
	// links is replaced, and never changed.
	links []*feedpb.Link
	// sources has the open streams, and ready those of them that have changes.
	sources map[protocol.Peer]*source
	ready   map[*source]bool
	// awaited has the disks that should send a batch without delay. A page waits for them, so that a near disk cannot starve the others.
	awaited map[protocol.Peer]bool
	// inDoubt has the disks that are left out, as they may have trimmed the reader's mark.
	inDoubt map[protocol.Peer]bool
	expired error
}

// source is one stream from one disk. The session's mu guards changes and full, and the rest belongs to its pages.
type source struct {
	protocol.Peer
	stream feedpb.Feed_FollowClient
	drop   context.CancelFunc
	// at is the reader's place, and changes follow it.
	at      *feedpb.Place
	changes []*feedpb.Change
	full    bool
	// unmarked is set if the disk knew nothing of the cursor, and skipped if it had trimmed its log by then.
	unmarked, skipped bool
	// doubtsBefore is where its log starts, if that is all that the disk has said.
	doubtsBefore *feedpb.Place
	// window counts the changes past the place that the disk has had credit for.
	window    int
	restUntil time.Time
}

func newSession(options *Options, from cursor, limit int) *session {
	disks := len(options.Disks())
	s := &session{
		Options: options, shard: from.Shard, links: withNewLink(from.Links, time.Now()), news: make(chan struct{}, 1),
		window: windowFor(limit, disks), gap: min(time.Duration(disks)*gapPerDisk, maxGap),
		followed: map[protocol.Peer]context.CancelFunc{}, watched: map[protocol.Peer]bool{}, sources: map[protocol.Peer]*source{},
		ready: map[*source]bool{}, awaited: map[protocol.Peer]bool{}, inDoubt: map[protocol.Peer]bool{},
		checked: len(from.Links) == 0 && len(from.places) == 0,
	}
	reopenings, doublings := options.Reopenings()
	s.reopenings, s.doublings = *cmp.Or(from.Reopenings, &reopenings), *cmp.Or(from.Doublings, &doublings)
	if len(from.Links) == 0 {
		s.starts = from.places
	}
	s.ctx, s.close = context.WithCancel(context.Background())
	return s
}

// noteReopenings reports whether there are any that the reader has not been told of. A doubling counts each earlier one twice.
func (s *session) noteReopenings() bool {
	reopenings, doublings := s.Reopenings()
	latest := max(doublings, s.doublings)
	if reopenings<<(latest-doublings) <= s.reopenings<<(latest-s.doublings) {
		return false
	}
	s.reopenings, s.doublings = reopenings, doublings
	return true
}

// windowFor returns twice a disk's share of a page, given that three log each event.
func windowFor(limit, disks int) int { return min(limit, 16+6*limit/max(disks, 1)) }

// read returns the next page. If it has no events, it first waits for some until a deadline.
// A node that is cut off waits only for nodeTimeout, since the events may be where it cannot see them.
func (s *session) read(ctx context.Context, limit int, deadline time.Time, everyEntry bool) (*feedpb.Page, error) {
	for began := time.Now(); ; {
		s.followDisks()
		_ = wake.After(ctx, s.gap-time.Since(s.filledAt)) // The end of ctx shows below.
		s.awaitBatches(ctx)
		if err := s.check(); err != nil {
			return nil, err
		}
		// No event can say so: a repository may stay idle, or have been lost with its creation.
		if s.noteReopenings() {
			for more := true; more; more = s.noteReopenings() {
				_ = wake.After(ctx, reopeningGap) // If ctx ends, a later page tells of the rest.
			}
			return &feedpb.Page{Cursor: s.cursor(), Reopened: true}, nil
		}
		p := newPage(s, limit)
		if len(p.changes) > 0 {
			s.filledAt = time.Now()
			p.fill(s.ctx)
		}
		more := s.advance(p)
		if more {
			s.filledAt = time.Time{}
		}
		hasNews := p.events > 0 || everyEntry && len(p.histories) > 0
		if hasNews || ended(ctx) || !time.Now().Before(deadline) || time.Since(began) >= nodeTimeout && s.isCutOff() {
			return &feedpb.Page{Histories: p.histories, Cursor: s.cursor(), More: more, Incomplete: !s.coversEveryGroup(p.heard)}, nil
		}
		if !more {
			s.awaitNews(ctx, min(time.Until(deadline), stalledPause))
		}
	}
}

// cursor does not name a node that is cut off, which thus loses its readers to others.
func (s *session) cursor() string {
	c := &feedpb.Cursor{Cluster: s.ClusterID, Reopenings: &s.reopenings, Doublings: &s.doublings, Shard: s.shard}
	if !s.isCutOff() {
		c.Home = s.Self.Node
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c.Links = s.links
	return formatCursor(c)
}

// isShortOfEnds reports whether a disk has logged changes before its end that the reader has not had.
// An empty page does not show that there are none, as a disk sends a change only once it is durable.
// It fails if there may be such changes on disks that do not answer.
func (s *session) isShortOfEnds() (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reached := map[protocol.Peer]bool{}
	for peer, src := range s.sources {
		if end := s.ends[peer.Disk]; end != nil {
			if src.at.Sequence < end.Sequence {
				return true, nil
			}
			reached[peer] = true
		}
	}
	if s.ends = nil; !s.coversEveryGroup(reached) {
		return false, errFewDisks
	}
	return false, nil
}

// coversEveryGroup reports whether some disks are a majority of each group, and so have every acknowledged write between them.
func (s *session) coversEveryGroup(disks map[protocol.Peer]bool) bool {
	among := func(m *pb.Member) bool { return disks[protocol.Peer{Node: m.Node, Disk: m.Disk}] }
	for group := range s.Map.Groups() {
		if !protocol.HasMajority(s.Map.Config(group), among) {
			return false
		}
	}
	return true
}

// isCutOff reports whether this node reaches no more than half of the disks. A stream that is not watched outlasts
// a silent network, so in a large fleet the sample counts too, with a margin for chance.
func (s *session) isCutOff() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	silent := 0
	for peer := range s.watched {
		if s.sources[peer] == nil {
			silent++
		}
	}
	return 2*len(s.sources) <= len(s.followed) || 4*silent >= 3*maxWatched
}

// ended reports whether the reader has stopped waiting. The session then stays, as the reader may ask again.
func ended(ctx context.Context) bool { return ctx.Err() != nil }

func (s *session) awaitNews(ctx context.Context, most time.Duration) {
	select {
	case <-s.news:
	case <-time.After(most):
	case <-ctx.Done():
	}
}

// awaitBatches waits for the awaited disks, until none has come for nodeTimeout. The others are not waited for again.
func (s *session) awaitBatches(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for deadline := time.Now().Add(nodeTimeout); len(s.awaited) > 0 && time.Now().Before(deadline) && !ended(ctx); {
		before := len(s.awaited)
		s.mu.Unlock()
		s.awaitNews(ctx, time.Until(deadline))
		s.mu.Lock()
		if len(s.awaited) < before {
			deadline = time.Now().Add(nodeTimeout)
		}
	}
	clear(s.awaited)
}

// check returns an error if the session cannot go on.
func (s *session) check() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.expired != nil:
		return s.expired
	case s.isBeyondCover():
		return errTrimmed
	case len(s.sources) == 0:
		return errNoDisk
	}
	// If every disk has been replaced since the cursor, the new ones have logged each repository as they copied it.
	// That leaves nothing out, unless they have trimmed their logs since.
	var err error
	for _, src := range s.sources {
		if s.checked || !src.unmarked {
			err = nil
			break
		} else if src.at.Sequence > 0 {
			err = errTrimmed
		}
	}
	if s.checked = err == nil; !s.checked && len(s.sources) < len(s.followed) {
		return errNoDisk // One of the others may know the cursor.
	}
	return err
}

// followDisks follows the present disks, and no other.
func (s *session) followDisks() {
	if time.Since(s.listedAt) < disksGap {
		return
	}
	gone := s.followed
	s.listedAt, s.followed = time.Now(), make(map[protocol.Peer]context.CancelFunc, len(gone))
	for _, peer := range s.Disks() {
		if s.followed[peer] = gone[peer]; gone[peer] == nil {
			var ctx context.Context
			ctx, s.followed[peer] = context.WithCancel(s.ctx)
			s.change(func() { s.awaited[peer] = true })
			if len(s.watched) < maxWatched {
				s.watched[peer] = true
			}
			go s.follow(ctx, peer, s.watched[peer])
		}
		delete(gone, peer)
	}
	for peer, stop := range gone {
		delete(s.watched, peer)
		stop()
	}
}

// change runs edit under mu, and wakes a page that waits.
func (s *session) change(edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit()
	wake.Signal(s.news)
}

// follow keeps a stream open to a disk until ctx ends. Each stream goes on from the disk's own mark, and never from the stream before.
func (s *session) follow(ctx context.Context, peer protocol.Peer, watch bool) {
	defer s.change(func() { delete(s.inDoubt, peer) })
	covered := new(feedpb.Place)
	for rest := time.Duration(0); wake.After(ctx, rest) == nil; rest = min(2*rest+MaxRedial/32, MaxRedial) {
		src := &source{Peer: peer, window: s.window}
		err := s.Nodes(ctx, peer.Node, watch, func(ctx context.Context, stub feedpb.FeedClient) error { return s.receive(ctx, stub, src, covered) })
		s.change(func() {
			if s.sources[peer] == src {
				delete(s.sources, peer)
				rest = 0
			}
			delete(s.ready, src)
			delete(s.awaited, peer)
			if errors.Is(err, ErrExpired) {
				s.expired = err
			}
		})
		if src.doubtsBefore != nil && s.awaitCover(ctx) == nil {
			covered, rest = src.doubtsBefore, 0
		}
	}
}

func (s *session) receive(ctx context.Context, stub feedpb.FeedClient, src *source, covered *feedpb.Place) (err error) {
	ctx, src.drop = context.WithCancel(ctx)
	defer src.drop()
	if src.stream, err = stub.Follow(ctx); err != nil {
		return err
	}
	s.mu.Lock()
	open := &feedpb.Open{Disk: src.Disk, Links: s.links, Shard: s.shard, Start: s.starts[src.Disk], GapMs: uint32(s.gap.Milliseconds()), Covered: covered}
	s.mu.Unlock()
	if s.starts != nil && open.Start == nil {
		open.Start = &feedpb.Place{}
	}
	_ = src.stream.Send(&feedpb.FollowRequest{Open: open, Credit: uint32(src.window)}) // Recv has the error.
	return streams.Each(src.stream.Recv, func(batch *feedpb.Batch) error {
		s.change(func() {
			if batch.InDoubt {
				src.doubtsBefore, s.inDoubt[src.Peer] = batch.At, true
			} else if batch.At != nil {
				src.at, src.unmarked, src.skipped = batch.At, batch.Unmarked, batch.Unmarked && batch.At.Sequence > 0
				s.sources[src.Peer] = src
				delete(s.inDoubt, src.Peer)
			}
			if src.changes, src.full = append(src.changes, batch.Changes...), batch.Full; len(src.changes) > 0 {
				s.ready[src] = true
			}
			delete(s.awaited, src.Peer)
		})
		return nil
	})
}

// advance moves the reader past a page, and tells the disks. It reports whether another page would get further without waiting.
// A page with no events keeps its number: whoever holds the cursor before it has missed nothing.
func (s *session) advance(p *page) (more bool) {
	acks := map[*source]*feedpb.FollowRequest{}
	s.mu.Lock()
	if p.events > 0 {
		s.links = slices.Concat([]*feedpb.Link{s.links[0].CloneVT()}, s.links[1:])
		s.links[0].Page++
	}
	for src, step := range p.steps {
		if step.at.EqualVT(src.at) {
			continue
		}
		// A disk that fills pages gets more room, so that one busy repository is not held to its share of the fleet.
		left := src.window - step.taken
		credit := max(min(max(windowFor(p.limit, len(s.followed)), 4*step.taken), MaxPage)-left, 0)
		src.at, src.changes, src.window, more = step.at, src.changes[step.taken:], left+credit, more || step.full || p.cut
		acks[src] = &feedpb.FollowRequest{Ack: &feedpb.Ack{Page: s.links[0].Page, At: step.at}, Credit: uint32(credit)}
		if len(src.changes) == 0 {
			src.changes = nil
			delete(s.ready, src)
			if src.full && s.sources[src.Peer] == src {
				s.awaited[src.Peer] = true
			}
		}
	}
	s.mu.Unlock()
	for src, ack := range acks {
		_ = src.stream.Send(ack) // If the stream has ended, the next one starts from an earlier mark.
	}
	return more
}

// ask makes one short call of a node's Service.
func ask[Request, Answer any](ctx context.Context, nodes Nodes, node string, timeout time.Duration,
	method func(feedpb.FeedClient, context.Context, Request, ...grpc.CallOption) (Answer, error), request Request,
) (answer Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = nodes(ctx, node, false, func(ctx context.Context, stub feedpb.FeedClient) error {
		answer, err = method(stub, ctx, request)
		return err
	})
	return answer, err
}

// recent remembers how far the repositories of the last pages are delivered, which spares asking their other replicas.
type recent struct{ newer, older map[string]protocol.Position }

const maxRecent = 1 << 15

func (r *recent) get(repo string) (protocol.Position, bool) {
	position, found := r.newer[repo]
	if !found {
		position, found = r.older[repo]
	}
	return position, found
}

func (r *recent) set(repo string, position protocol.Position) {
	if r.newer == nil || len(r.newer) >= maxRecent {
		r.newer, r.older = map[string]protocol.Position{}, r.newer
	}
	r.newer[repo] = position
}
