package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/feed/feedpb"
)

const (
	// maxPageBytes of entries end a page early, so that a run of huge pushes cannot fill memory.
	maxPageBytes = 16 << 20
	// parallelReads bounds the repositories whose entries are read at one time.
	parallelReads = 32
	// changesPerEvent bounds the changes that a page looks at. Each replica logs each event.
	changesPerEvent = 5
)

// page turns one round of changes into events, and moves the cursor past the changes that it has delivered.
type page struct {
	reader  *Reader
	at      cursor
	sources []source
	limit   int

	changes []logged
	repos   map[string]*history
	// bytes counts the entries that have been read.
	bytes atomic.Int64

	events   []types.FeedEvent
	advanced bool
}

// logged is a change in one disk's log.
type logged struct {
	*feedpb.Change
	by protocol.Peer
}

// history is what a page knows of one repository.
type history struct {
	name   string
	config *pb.Config
	// delivered is the position up to which the reader has every event, and wanted is where this page would take it.
	delivered, wanted uint64
	// loggedBy has the nodes that have a change of it past the cursor.
	loggedBy []string
	// entries follow delivered, or else lostThrough if that is later.
	entries []*pb.Entry
	// lostThrough is the last position whose entry no replica keeps.
	lostThrough uint64
	// end, if set, is the repository's present position. Changes go past it only if its group was reopened and lost them.
	end *uint64
}

func newPage(r *Reader, at cursor, sources []source, limit int) *page {
	return &page{reader: r, at: at, sources: sources, limit: limit, repos: map[string]*history{}, events: []types.FeedEvent{}}
}

func (p *page) fill(ctx context.Context) {
	p.merge()
	p.askReplicas(ctx)
	p.readEntries(ctx, p.plan())
	p.deliver()
}

// merge puts the oldest changes in one list. It keeps the order of each disk, whatever its clock did.
func (p *page) merge() {
	for _, s := range p.sources {
		var latest int64
		for _, change := range s.page.GetChanges() {
			latest = max(latest, change.TimeMs)
			change.TimeMs = latest
			p.changes = append(p.changes, logged{change, s.Peer})
		}
	}
	slices.SortStableFunc(p.changes, func(a, b logged) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	p.changes = p.changes[:min(len(p.changes), changesPerEvent*p.limit)]

	started := map[uint64]bool{}
	for _, change := range p.changes {
		h := p.repos[change.Repo]
		if h == nil {
			h = &history{name: change.Repo, config: p.reader.Map.Config(p.reader.Map.Group(change.Repo))}
			p.repos[change.Repo] = h
		}
		// A disk's first change of a repository starts from where that stood at the cursor.
		if !slices.Contains(h.loggedBy, change.by.Node) && h.sameLineage(change.by) {
			h.loggedBy, h.delivered = append(h.loggedBy, change.by.Node), max(h.delivered, change.From)
		}
		if !started[change.by.Disk] {
			started[change.by.Disk], h.delivered = true, max(h.delivered, p.at[change.by.Disk].partial)
		}
	}
}

// sameLineage reports whether a disk's positions are comparable with the repository's. One that left before a reopening may be ahead.
func (h *history) sameLineage(disk protocol.Peer) bool {
	return h.config.GetLineage() == 0 || protocol.HasMember(h.config, disk)
}

// askReplicas learns what earlier pages have delivered from the logs of the replicas that show no change in this one.
func (p *page) askReplicas(ctx context.Context) {
	asked := map[protocol.Peer][]string{}
	for name, h := range p.repos {
		for _, m := range slices.Concat(h.config.GetMembers(), protocol.Target(h.config)) {
			peer := protocol.Peer{Node: m.Node, Disk: m.Disk}
			_, present := p.at[m.Disk]
			if present && !slices.Contains(h.loggedBy, m.Node) && p.reader.Up(m.Node) {
				asked[peer] = append(asked[peer], name)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for peer, names := range asked {
		asking.Go(func() {
			at := &feedpb.Place{Disk: peer.Disk, Sequence: p.at[peer.Disk].sequence}
			// Without its answer, events that only this disk has delivered are repeated.
			list, _ := p.reader.Nodes.Positions(ctx, peer.Node, &feedpb.PositionsRequest{At: at, Repos: names})
			mu.Lock()
			defer mu.Unlock()
			for i, position := range list.GetPositions() {
				h := p.repos[names[i]]
				h.delivered = max(h.delivered, position)
			}
		})
	}
	asking.Wait()
}

// plan shares the page between the repositories, oldest change first, and returns those that have entries to read.
func (p *page) plan() (reading []*history) {
	room := uint64(p.limit)
	for _, change := range p.changes {
		h := p.repos[change.Repo]
		if from := max(h.delivered, h.wanted); change.To > from && room > 0 {
			if h.wanted == 0 {
				reading = append(reading, h)
			}
			h.wanted = min(change.To, from+room)
			room -= h.wanted - from
		}
	}
	return reading
}

func (p *page) readEntries(ctx context.Context, repos []*history) {
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for i, h := range repos {
		if i > 0 && p.bytes.Load() >= maxPageBytes {
			break
		}
		reads.Go(func() error {
			p.read(ctx, h)
			return nil
		})
	}
	_ = reads.Wait() // A repository that cannot be read holds up only the disks that logged it.
}

// read fetches a repository's wanted entries. They are committed, so one replica's word is enough, and no quorum is needed.
func (p *page) read(ctx context.Context, h *history) {
	ctx, cancel := context.WithTimeout(ctx, 2*nodeTimeout)
	defer cancel()
	members := protocol.NodesOf(h.config)
	place := router.Place{Repo: h.name, Position: h.wanted, Lineage: h.config.GetLineage()}
	for _, node := range slices.Concat(h.loggedBy, members) {
		if slices.Contains(members, node) && !slices.Contains(place.Nodes, node) {
			place.Nodes = append(place.Nodes, node)
		}
	}
	if place.Lineage != 0 {
		_, current, err := router.Current(ctx, p.reader.Cluster, h.name)
		if err != nil {
			return
		}
		h.end, place.Position = &current.Position, min(place.Position, current.Position)
	}
	for after := h.delivered; after < place.Position; {
		entries, err := router.Entries(ctx, p.reader.Cluster, place, after, place.Position-after)
		if errors.Is(err, router.ErrTrimmed) && len(h.entries) == 0 {
			h.skipTrimmed(ctx, p.reader.Cluster, after)
		}
		if err != nil {
			return
		}
		h.entries, after = append(h.entries, entries...), entries[len(entries)-1].Position
		if p.bytes.Add(int64((&pb.Reading{Entries: entries}).SizeVT())) >= maxPageBytes {
			return
		}
	}
}

// skipTrimmed finds where the kept history begins, given that the entry which follows a position is gone.
func (h *history) skipTrimmed(ctx context.Context, cluster router.Cluster, gone uint64) {
	if _, place, err := router.Current(ctx, cluster, h.name); err == nil {
		h.lostThrough, _ = router.LastTrimmed(ctx, cluster, place, gone) // It is zero on an error, and the next page tries again.
	}
}

// deliver makes the events, and moves each disk's offset up to its first change that is not wholly delivered.
func (p *page) deliver() {
	stopped := map[uint64]bool{}
	for _, change := range p.changes {
		h, disk := p.repos[change.Repo], change.by.Disk
		if stopped[disk] {
			continue
		}
		if h.lostThrough > h.delivered && len(p.events) < p.limit {
			h.delivered = h.lostThrough
			p.events = append(p.events, gapEvent(h.name, protocol.PositionIn(h.config.GetLineage(), h.lostThrough)))
		}
		for len(h.entries) > 0 && h.entries[0].Position <= change.To && len(p.events) < p.limit {
			p.events = append(p.events, types.FeedEventsOf(h.name, h.entries[0], h.config.GetLineage())...)
			h.delivered, h.entries = h.entries[0].Position, h.entries[1:]
		}
		next := offset{sequence: change.Sequence}
		if h.delivered < change.To && (h.end == nil || h.delivered < *h.end) {
			stopped[disk], next = true, offset{p.at[disk].sequence, h.delivered}
		}
		p.advanced = p.advanced || next != p.at[disk]
		p.at[disk] = next
	}
}

// gapEvent says that a repository's events up to a position are lost.
func gapEvent(repo string, through protocol.Position) types.FeedEvent {
	return types.FeedEvent{Repository: repo, Event: types.Event{Op: types.Gap, Position: uint64(through), Time: time.Now().UTC(), Updates: []types.Update{}}}
}

// more reports whether another page would get further without waiting.
func (p *page) more() bool {
	return p.advanced && slices.ContainsFunc(p.sources, func(s source) bool { return p.at[s.Disk].sequence < s.page.GetLast() })
}
