package refs

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/git/wire"
)

const (
	// havesLifetime is far below the time for which replicas keep an object that nothing reaches.
	havesLifetime = time.Hour
	// Forced pushes make the trail less useful, so a busy branch's ancestors
	// are read again after this many moves, but no more often than this.
	rereadMoves = 256
	rereadAfter = time.Minute
	// ancestorsTimeout bounds the wait for what only makes a pack smaller.
	ancestorsTimeout = time.Second
)

// haves are old commits of the default branch, at growing distances from its
// tip. A pusher who lacks the tip has one of the others, and leaves what that
// reaches out of the pack. The tips that this gateway saw go by cost nothing.
// A replica is asked, once, for what came before.
type haves struct {
	// since is when the oldest of these was known to be stored.
	since time.Time
	// complete says that the ancestors have been asked for.
	complete  bool
	ancestors [][]byte
	// reading is closed when the read in progress ends.
	reading chan struct{}
	readAt  time.Time
	// moves counts the tips seen, and readMoves is what it was at readAt.
	moves, readMoves uint64
	trail            []tip
	// packets is empty until asked for.
	packets string
}

type tip struct {
	move uint64
	id   []byte
}

// follow takes note of the step from one view to the next. Delta is nil if the way there is not known.
func (h *haves) follow(from, to *View, delta *pb.Reading) {
	before, after := from.State.GetMeta(), to.State.GetMeta()
	if delta == nil || before.GetPurgedMs() != after.GetPurgedMs() || (from.head.ID != "" && from.head.Name != to.head.Name) {
		h.restart(to)
		return
	}
	for _, ref := range delta.Refs {
		if ref.Name == to.head.Name && len(ref.Id) > 0 {
			h.add(ref.Id)
		}
	}
}

func (h *haves) restart(v *View) {
	*h = haves{since: time.Now()}
	if v.head.ID != "" {
		h.add(rawID(v.head.ID))
	}
}

// add keeps the first tip, and one between each power of two and the next, counting moves back from this one.
func (h *haves) add(id []byte) {
	h.trail = slices.DeleteFunc(h.trail, func(t tip) bool { return bits.TrailingZeros64(t.move) < bits.Len64(h.moves-t.move)-1 })
	h.trail, h.packets = append(h.trail, tip{h.moves, slices.Clone(id)}), ""
	h.moves++
}

func (h *haves) render() string {
	if h.packets == "" && len(h.trail) > 0 {
		var out []byte
		for _, t := range h.trail[:len(h.trail)-1] { // The last is advertised by name.
			out = wire.AppendID(out, "", t.id, " .have\n")
		}
		for _, id := range h.ancestors {
			out = wire.AppendID(out, "", id, " .have\n")
		}
		h.packets = string(out)
	}
	return h.packets
}

// Haves returns the .have packets that go with the push advertisement of v, which is at place.
func (c *Cache) Haves(place router.Place, v *View) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Peek(place.Repo)
	if !ok || v.head.ID == "" {
		return ""
	}
	h := &e.haves
	if time.Since(h.since) > havesLifetime {
		h.restart(e.view)
	}
	if h.reading == nil && (!h.complete || (h.moves >= h.readMoves+rereadMoves && time.Since(h.readAt) > rereadAfter)) {
		h.reading = make(chan struct{})
		go c.readAncestors(place, h, h.reading, e.view)
	}
	if reading := h.reading; !h.complete {
		c.mu.Unlock()
		<-reading
		c.mu.Lock()
	}
	if e.view.lineage != v.lineage || e.view.State.GetMeta().GetStorageId() != v.State.Meta.StorageId {
		return ""
	}
	return h.render()
}

func (c *Cache) readAncestors(place router.Place, h *haves, reading chan struct{}, v *View) {
	defer close(reading)
	ctx, cancel := context.WithTimeout(context.Background(), ancestorsTimeout)
	defer cancel()
	place.Position = v.State.Position
	what := &pb.Read_Ancestors{Ancestors: &pb.ReadAncestors{Branch: v.head.Name}}
	answer, err := c.cluster.Read(ctx, place, &pb.Read{What: what})

	c.mu.Lock()
	defer c.mu.Unlock()
	if h.reading != reading {
		return // Restarted meanwhile.
	}
	h.reading, h.complete, h.readAt, h.readMoves = nil, true, time.Now(), h.moves
	if err != nil || answer.State.GetMeta().GetStorageId() != v.State.Meta.StorageId {
		h.since = h.readAt.Add(rereadAfter - havesLifetime) // Try again later, but do not make every push wait.
		return
	}
	h.ancestors, h.packets = answer.Ancestors, ""
}
