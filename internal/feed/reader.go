package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/router"
	"quorate/internal/feed/feedpb"
	"quorate/internal/wake"
)

const (
	// Now is the cursor of the present moment.
	Now = "now"
	// MaxPage is the largest limit of a page.
	MaxPage = 10_000

	// nodeTimeout is how long a node that is up gets to answer. One that takes longer is left for a later page.
	nodeTimeout = 2 * time.Second
	// othersGrace is how long the other nodes get once one has ended a long poll.
	othersGrace = 50 * time.Millisecond
	// pollRound bounds one wait at the nodes, so that a long poll takes in nodes that have come up since it began.
	pollRound = 5 * time.Second
	// stalledPause is the rest after a round in which no change could be delivered.
	stalledPause = 250 * time.Millisecond
)

// ErrExpired says that the feed cannot go on from a cursor without leaving something out.
var ErrExpired = errors.New("the cursor has expired")

// Reader reads the feed of the whole cluster. It keeps no state: all of that is in the cursor.
//
// Every disk logs each move of a repository's position, and a cursor has a place in each disk's log.
// The invariant is that whatever any disk had published at its place has been delivered. Since a
// disk publishes a repository's entries in order, each repository's events come in order, whichever
// disks answer. Since the other replicas can say where the repository stood at their places, an
// event that three disks logged comes once. It comes again only if none that delivered it answers.
type Reader struct {
	Nodes   Nodes
	Cluster router.Cluster
	// ClusterID tells this cluster's cursors from any other's.
	ClusterID uint64
	Map       *protocol.Map
	// Disks returns every node's present disk.
	Disks func() []protocol.Peer
	// Up reports whether a node is answering.
	Up func(node string) bool
}

// source is a disk, and what it answered in this round. The page is nil if it did not.
type source struct {
	protocol.Peer
	page *feedpb.ChangePage
}

// Read returns the events that follow a cursor. An empty cursor is the start of what is kept.
// If there are none it waits for some, up to a time.
func (r *Reader) Read(ctx context.Context, text string, limit int, wait time.Duration) (types.FeedPage, error) {
	at, err := r.start(ctx, text)
	if err != nil {
		return types.FeedPage{}, err
	}
	// The first round hears every node out, so that a near and busy one cannot starve the others.
	for deadline, poll := time.Now().Add(wait), time.Duration(0); ; poll = min(time.Until(deadline), pollRound) {
		sources := r.gather(ctx, at, r.changesPerNode(limit), max(poll, 0))
		if !ended(ctx) {
			err = admit(at, sources)
		}
		if err != nil {
			return types.FeedPage{}, err
		}
		p := newPage(r, at, sources, limit)
		p.fill(ctx)
		if len(p.events) > 0 || ended(ctx) || !time.Now().Before(deadline) {
			return types.FeedPage{Events: p.events, Cursor: at.String(), More: p.more()}, nil
		}
		if len(p.changes) > 0 && !p.advanced {
			_ = wake.After(ctx, min(stalledPause, time.Until(deadline))) // The next round sees that ctx has ended.
		}
	}
}

// ended reports whether the caller has stopped waiting, as when its gateway stops. It still gets a valid page.
func ended(ctx context.Context) bool { return ctx.Err() != nil }

// start returns a cursor with a place for each present disk, and for no other.
func (r *Reader) start(ctx context.Context, text string) (cursor, error) {
	at := cursor{r.ClusterID: {}}
	if text == Now {
		sources := r.gather(ctx, at, 0, 0)
		for _, s := range sources {
			at[s.Disk] = offset{sequence: s.page.GetLast()}
		}
		return at, admit(at, sources)
	}
	given, err := parseCursor(text)
	if err != nil {
		return nil, err
	}
	known := len(given) == 0
	for _, peer := range r.Disks() {
		place, found := given[peer.Disk]
		at[peer.Disk], known = place, known || found
	}
	if known {
		return at, nil
	}
	if _, ours := given[r.ClusterID]; !ours {
		return nil, fmt.Errorf("%w: it is of another cluster", ErrExpired)
	}
	return at, r.admitReplaced(ctx, at)
}

// admitReplaced checks that a cursor whose disks have all been replaced can go on from the start of the new ones.
// They have logged each repository as they copied it, so that leaves nothing out unless they have trimmed their logs since.
func (r *Reader) admitReplaced(ctx context.Context, at cursor) error {
	sources := r.gather(ctx, at, 0, 0)
	if slices.ContainsFunc(sources, func(s source) bool { return s.page.GetTrimmed() > 0 }) {
		return fmt.Errorf("%w: every disk has been replaced since, and the new ones no longer keep their first changes", ErrExpired)
	}
	return admit(at, sources)
}

// changesPerNode is several times a node's share of a page: each event is logged by every replica, and load is uneven.
func (r *Reader) changesPerNode(limit int) int {
	return min(limit, 16+24*limit/max(len(r.Disks()), 1))
}

// gather asks every node that is up for its next changes.
func (r *Reader) gather(ctx context.Context, at cursor, limit int, wait time.Duration) []source {
	ctx, cancel := context.WithTimeout(ctx, wait+nodeTimeout)
	defer cancel()
	disks := r.Disks()
	answers := make(chan source, len(disks))
	for _, peer := range disks {
		request := &feedpb.ChangesRequest{
			After: &feedpb.Place{Disk: peer.Disk, Sequence: at[peer.Disk].sequence}, Limit: uint32(limit), WaitMs: uint32(wait.Milliseconds()),
		}
		go func() {
			s := source{Peer: peer}
			if r.Up(peer.Node) {
				s.page, _ = r.Nodes.Changes(ctx, peer.Node, request) // The other replicas have logged the same.
			}
			answers <- s
		}()
	}
	var sources []source
	var grace *time.Timer
	for range disks {
		s := <-answers
		sources = append(sources, s)
		if grace == nil && wait > 0 && len(s.page.GetChanges()) > 0 {
			grace = time.AfterFunc(othersGrace, cancel)
		}
	}
	return sources
}

// admit checks that the answers can carry on from a cursor.
func admit(at cursor, sources []source) error {
	if !slices.ContainsFunc(sources, func(s source) bool { return s.page != nil }) {
		return fmt.Errorf("%w: no node is answering", router.ErrNoQuorum)
	}
	for _, s := range sources {
		// A disk that has never been read starts with what it still keeps.
		if read := at[s.Disk].sequence; read != 0 && read < s.page.GetTrimmed() {
			return fmt.Errorf("%w: %s no longer keeps the changes that follow it", ErrExpired, s.Node)
		}
	}
	return nil
}
