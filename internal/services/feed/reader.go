// Package feed tells the outside what has changed: by the feed of the whole cluster, and by post-receive webhooks.
//
// Every disk logs each move of a repository's position. A reader has a place in each disk's log, and the invariant is that
// whatever a disk had published at its place has been delivered. A disk publishes a repository's entries in order, so each
// repository's events come in order, whichever disks answer. The other replicas can say where the repository stood at their
// places, so an event that three disks logged comes once. It comes again only if none that delivered it answers.
//
// The places are not in the cursor. One node runs a session for the reader, which follows every disk and numbers its pages.
// Each disk stores its own place at each page as a mark, and the cursor only names the session and the page.
// A mark is true whenever it exists, and is lost only together with the changes after it, so a fault can cause repeats but no gap.
//
// Pages go on without the disks that do not answer. One that lacks the word of a majority of some group is marked as incomplete.
//
//	reader.go    a gateway's side: it passes a request to the cursor's node
//	newest.go    how a gateway notices that the whole cluster was put back to a snapshot
//	home.go      that node's sessions; session.go and page.go are one of them
//	service.go   what every node answers to sessions; follower.go sends a shard's changes, and history.go reads the entries
//	parents.go   finds the event before each, by which a reader tells that it has missed none
//	engine.go    calls post-receive webhooks, for repohooks.go on nodes and relay.go on a gateway
package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/services/streams"
)

const (
	// Now is the cursor of the present moment.
	Now = "now"
	// MaxPage is the largest limit of a page.
	MaxPage = 10_000

	// homes is how many nodes share the sessions. Each of them keeps a connection to every node while it has one.
	homes = 8
	// maxAttempts is how many nodes are asked for one page.
	maxAttempts = 3
	// endPoll is how long a page waits for the changes that a disk has yet to make durable.
	endPoll = 20 * time.Millisecond
)

var (
	// ErrExpired says that the feed cannot go on from a cursor without leaving something out.
	ErrExpired = errors.New("the cursor has expired")
	// ErrReopened says that events which the reader has had may be undone. It comes with an empty page, whose cursor goes on.
	ErrReopened = errors.New("a group has been reopened, so pushes that you have seen may be undone")

	errTrimmed = streams.Typed(fmt.Errorf("%w: the changes that follow it are no longer kept", ErrExpired))
	errForeign = streams.Typed(fmt.Errorf("%w: it is of another cluster", ErrExpired))
	errSwitch  = fmt.Errorf("%w: another region has been the primary since", ErrExpired)
)

// Nodes runs call with a node's Service. If watch is set, call's context ends once the node goes silent, which costs pings.
type Nodes func(ctx context.Context, node string, watch bool, call func(context.Context, feedpb.FeedClient) error) error

// Remote returns the Nodes that are reached over the network.
func Remote(client *streams.Client) Nodes {
	return func(ctx context.Context, node string, watch bool, call func(context.Context, feedpb.FeedClient) error) error {
		if watch {
			return streams.Call(ctx, client, node, streams.Wide, feedpb.NewFeedClient, call)
		}
		return streams.CallUnwatched(ctx, client, node, streams.Wide, feedpb.NewFeedClient, call)
	}
}

// Reader reads the feed at a gateway. It keeps no state, so any gateway can serve any page.
type Reader struct {
	Nodes Nodes
	// Cluster is asked whether it still has what the reader has had. If it is nil, cursors do not name that.
	Cluster router.Cluster
	// Disks returns every node's present disk.
	Disks func() []protocol.Peer
	// Up reports whether a node is answering.
	Up func(node string) bool
	// Shard is nil for the whole feed.
	Shard *feedpb.Shard
	// EveryEntry has a page name each repository whose position has moved. If its entries make no event, it gets one with only the name.
	EveryEntry bool
	// Chain says which parents the events get.
	Chain feedpb.Chain
}

// Read returns the events that follow a cursor. An empty cursor is the start of what is kept.
// If there are none it waits for some, up to a time. If ctx ends meanwhile, as when the gateway stops, it returns an empty page.
func (r *Reader) Read(ctx context.Context, text string, limit int, wait time.Duration) (types.FeedPage, error) {
	deadline := time.Now().Add(wait)
	if text == Now && wait > 0 { // The present must not move if the wait has to start again.
		page, err := r.Read(ctx, Now, limit, 0)
		if err != nil || len(page.Events) > 0 {
			return page, err
		}
		text = page.Cursor
	}
	for {
		page, cutOff, err := r.askNodes(ctx, text, limit, deadline, false)
		if !cutOff || ended(ctx) || time.Until(deadline) < time.Millisecond { // A node cannot be asked to wait less.
			return page, err
		}
		text = page.Cursor
	}
}

// ReadSincePromotion is Read for a cluster that was last promoted in a term, or has no other region if that is zero.
// It refuses a cursor from before then, as the feed has only copies of what other regions did meanwhile.
func (r *Reader) ReadSincePromotion(ctx context.Context, term uint64, text string, limit int, wait time.Duration) (types.FeedPage, error) {
	if at, err := parseCursor(text); err == nil && len(at.Links) > 0 && cmp.Or(at.Promoted, uint64(at.Links[0].BeganMs)) < term { // A term is a time.
		return types.FeedPage{}, errSwitch
	}
	page, err := r.Read(ctx, withPromotion(text, 0), limit, wait) // A node knows its session by the very text that it gave out.
	page.Cursor = withPromotion(page.Cursor, term)
	return page, err
}

// readToEnd calls each with pages until it returns false, or has had every event that the nodes had published before the call.
func (r *Reader) readToEnd(ctx context.Context, cursor string, each func(types.FeedPage) bool) error {
	for {
		page, err := r.ReadTowardEnd(ctx, cursor)
		if err != nil || !each(page) || !page.More {
			return err
		}
		cursor = page.Cursor
	}
}

// ReadTowardEnd returns one such page. The pages up to the first without More name every repository that had
// a write acknowledged before the first call. If no disk has logged that write yet, its event has only the name.
func (r *Reader) ReadTowardEnd(ctx context.Context, cursor string) (types.FeedPage, error) {
	page, cutOff, err := r.askNodes(ctx, cursor, MaxPage, time.Now().Add(endPoll), true)
	if cutOff {
		err = errFewDisks
	}
	return page, errors.Join(err, ctx.Err()) // A page is empty once ctx has ended.
}

// askNodes returns the page of the first node that has events or is not cut off from its peers.
// If those that answer are all cut off, as when most nodes are down, it says so and returns an empty page.
func (r *Reader) askNodes(ctx context.Context, text string, limit int, deadline time.Time, toEnd bool) (_ types.FeedPage, cutOff bool, _ error) {
	at, err := parseCursor(text)
	if err != nil || !contains(at.Shard, r.Shard) {
		return types.FeedPage{}, false, cmp.Or(err, ErrOtherShard)
	}
	var asked []string
	for err = errNoDisk; len(asked) < maxAttempts; {
		node := r.choose(at.Home, asked)
		if node == "" {
			break
		}
		asked = append(asked, node)
		var page *feedpb.Page
		request := &feedpb.ReadRequest{
			Cursor: withNewest(text, nil), Shard: r.Shard, Limit: uint32(limit), WaitMs: uint32(max(time.Until(deadline), 0).Milliseconds()), ToEnd: toEnd,
			EveryEntry: r.EveryEntry, Chain: r.Chain,
		}
		err = r.Nodes(ctx, node, true, func(ctx context.Context, stub feedpb.FeedClient) (err error) {
			page, err = stub.Read(ctx, request)
			return err
		})
		if ended(ctx) && err != nil && text != Now {
			page, err = &feedpb.Page{Cursor: text, Incomplete: true}, nil
		}
		if page.GetReopened() {
			err = ErrReopened
		} else if err == nil {
			page, err = r.checkNewest(ctx, at.Newest, page)
		}
		switch {
		case err == nil && !ended(ctx) && len(page.Histories) == 0 && !page.More && namesNoNode(page.Cursor):
			text, cutOff = page.Cursor, true
		case err == nil || errors.Is(err, ErrExpired) || errors.Is(err, ErrReopened):
			events := eventsOf(page.GetHistories()...)
			for _, h := range page.GetHistories() {
				if r.EveryEntry && len(h.Entries) > 0 && len(eventsOf(h)) == 0 {
					events = append(events, types.FeedEvent{Repository: h.Repo, Event: types.Event{Time: time.UnixMilli(h.Entries[0].TimeMs)}})
				}
			}
			for _, repo := range page.GetUnsettled() {
				events = append(events, types.FeedEvent{Repository: repo, Event: types.Event{Time: time.Now()}})
			}
			return types.FeedPage{Events: events, Cursor: page.GetCursor(), More: page.GetMore(), Incomplete: page.GetIncomplete()}, false, err
		}
	}
	if cutOff {
		return types.FeedPage{Events: eventsOf(), Cursor: text, Incomplete: true}, true, nil
	}
	return types.FeedPage{}, false, fmt.Errorf("%w: %w", router.ErrNoQuorum, err)
}

func namesNoNode(text string) bool {
	at, err := parseCursor(text)
	return err == nil && at.Home == ""
}

// choose returns the cursor's node if that is up, and otherwise one of the first few that are.
func (r *Reader) choose(home string, failed []string) string {
	usable := func(node string) bool { return !slices.Contains(failed, node) && r.Up(node) }
	if home != "" && usable(home) {
		return home
	}
	var found []string
	// Disk ids are random, so their order spreads the homes over machines.
	for _, peer := range slices.SortedFunc(slices.Values(r.Disks()), func(a, b protocol.Peer) int { return cmp.Compare(a.Disk, b.Disk) }) {
		if len(found) < max(homes, int(r.Shard.GetCount())) && usable(peer.Node) {
			found = append(found, peer.Node)
		}
	}
	if len(found) == 0 {
		return ""
	}
	if r.Shard.GetCount() > 1 { // Each gets a node of its own.
		return found[int(r.Shard.Index)%len(found)]
	}
	return found[rand.IntN(len(found))]
}
