package copying

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A copy's entries carry those of the primary's that a successor needs: for a retry with an idempotency key, and for the calls that webhooks are owed.
//
// A carried entry counts once the copy's past includes its position. A primary that is put back to a snapshot uses positions again,
// so a position alone does not show that the write is there.
//
// Invariant: a copy keeps the entries that it has only if the primary's history has, by its id, the last state that they lead to.
// That is the copy's own state or, if entries have crossed ahead of their references, Origin.CarriedTo.
// Otherwise it voids them all, and takes them again.

// keyAge is the age up to which a key is carried. The clocks may differ.
const keyAge = protocol.KeyLifetime + time.Hour

// maxAlongBytes of them go in the entry that moves the references. More go before it, in entries of their own.
const maxAlongBytes = 256 << 10

// lastKnown returns an entry up to which a copy with some past needs nothing, as it has had them or they are older than an age.
func (cp *Copier) lastKnown(ctx context.Context, now contents, past protocol.Past, age time.Duration) (uint64, error) {
	return router.SearchEntries(ctx, cp.Cluster, now.place, now.state.Position, func(entry *pb.Entry) bool {
		reached := protocol.ReachedBy(now.state, entry)
		return reached != nil && past.Includes(reached) || time.Since(time.UnixMilli(policy.KeptFromMs(entry))) > age
	})
}

// firstCarried returns the first page for a copy that is compared whole, or nil if no entry is young enough.
func (cp *Copier) firstCarried(ctx context.Context, now contents, past protocol.Past) (*regionpb.Entries, error) {
	after, err := cp.lastKnown(ctx, now, past, keyAge)
	if owedFrom := uint64(protocol.OwedFrom(now.state)); owedFrom != 0 && err == nil {
		after, err = router.SearchEntries(ctx, cp.Cluster, now.place, after, func(entry *pb.Entry) bool {
			reached := protocol.ReachedBy(now.state, entry)
			return reached != nil && (reached.Position < owedFrom || past.Includes(reached))
		})
	}
	if err != nil || after == now.state.Position {
		return nil, err
	}
	return cp.fillCarried(ctx, now.state, now.place, &regionpb.Entries{
		Repo: now.place.Repo, After: after, Through: now.state.Position, ThroughId: now.state.Id, Past: past,
	})
}

func (cp *Copier) answerEntries(ctx context.Context, q *regionpb.Entries) (*regionpb.Entries, error) {
	if err := protocol.ValidRepoName(q.Repo); err != nil {
		return nil, err
	}
	state, place, err := router.Current(ctx, cp.Cluster, q.Repo)
	if err != nil || q.Through > state.GetPosition() {
		return nil, cmp.Or(err, errMoved)
	}
	if _, err := cp.fillCarried(ctx, state, place, q); err != nil {
		return nil, err
	}
	last, err := router.Entry(ctx, cp.Cluster, place, q.Through)
	if err == nil && len(q.ThroughId) > 0 && !bytes.Equal(last.Id, q.ThroughId) { // It was put back since the first page.
		err = types.Errorf(http.StatusConflict, "%v", errMoved)
	}
	return q, err
}

func (cp *Copier) fillCarried(ctx context.Context, state *pb.State, place router.Place, page *regionpb.Entries) (*regionpb.Entries, error) {
	for size, last := 0, min(page.Through, page.After+maxDeltaEntries); page.After < last && size < maxCarriedBytes; {
		reading, err := router.Entries(ctx, cp.Cluster, place, page.After, last-page.After)
		if err != nil {
			return nil, err
		}
		for _, entry := range reading.Entries {
			page.After, page.Entries, size = entry.Position, append(page.Entries, cp.toCarry(state, entry, page.Past)...), size+entry.SizeVT()
		}
	}
	return page, nil
}

// toCarry returns what a copy with some past needs of one of the entries that led to a state.
// While a webhook may be owed its events, even an entry with none is carried, so that a successor can tell that it lacks none.
func (cp *Copier) toCarry(state *pb.State, stored *pb.Entry, past protocol.Past) (carried []*pb.Entry) {
	owedFrom, clusterHears := protocol.OwedFrom(state), cp.Hooks.Get().MayBeOwed()
	for _, e := range protocol.HistoryIn(state, stored) {
		if past.IncludesCarried(protocol.PlaceOfCarried(e)) {
			continue
		}
		owed := clusterHears || owedFrom != 0 && protocol.ShownEntry(e) >= owedFrom
		short := &pb.Entry{Position: e.Position, Offset: e.Offset, Timeline: e.Timeline, TimeMs: e.TimeMs, NewTimeline: e.NewTimeline}
		for _, v := range e.Pushes {
			keyed := v.Push.Key != "" && (stored.Position >= state.Born || v.Push.Generation >= state.Meta.StorageId) // A purge ends a key.
			if keyed || owed && (len(protocol.Changes(v)) > 0 || protocol.Resets(v)) {
				short.Pushes = append(short.Pushes, shortened(v, keyed))
			}
		}
		if owed { // Its events have the same ids, whichever region makes the calls.
			short.Id, short.Parent = e.Id, e.Parent
		}
		if owed || len(short.Pushes) > 0 {
			carried = append(carried, short)
		}
	}
	return carried
}

// shortened keeps what a push's event, and any retry of it, are made from.
func shortened(v *pb.Voted, keyed bool) *pb.Voted {
	p := v.Push
	push := &pb.Push{
		Op: p.Op, Pusher: p.Pusher, Issuers: p.Issuers, OnBehalfOf: p.OnBehalfOf, TimeMs: p.TimeMs, Generation: p.Generation,
		Updates: p.Updates, Options: p.Options, OldSettings: p.OldSettings, NewTimeline: p.NewTimeline, Name: p.Name,
	}
	if keyed {
		push.Key, push.ReceivedMs, push.ComputedFrom = p.Key, p.ReceivedMs, p.ComputedFrom
	}
	if p.Replace != nil {
		push.Replace = &pb.Replace{Verbatim: p.Replace.Verbatim}
	} else if p.OldSettings != nil { // All that counts is whether the repository had a webhook.
		if push.OldSettings = new(pb.Settings); p.OldSettings.PostReceive != nil {
			push.OldSettings.PostReceive = new(pb.Webhook)
		}
	}
	outcome := v.Outcome.CloneVT()
	outcome.Rewound = nil
	return &pb.Voted{Push: push, Outcome: outcome, Forced: v.Forced}
}

// carryAlong has the next write take the entries, and reports false if they are too many for that.
func (c *attempt) carryAlong() bool {
	page := c.source.Carried
	if page == nil || !c.Region.Self().MayLead() {
		return true
	}
	if page.After < page.Through || page.SizeVT() > maxAlongBytes {
		return false
	}
	c.carried, c.source.Carried = page.Entries, nil
	return true
}

// carry commits entries until the rest can go along with the references.
func (c *attempt) carry() error {
	for page := c.source.Carried; !c.carryAlong(); page = c.source.Carried {
		if len(page.Entries) == 0 {
			c.source.Carried = new(regionpb.Entries)
			if err := c.Peers.Ask(c.ctx, c.own, "entries", c.repo, page, c.source.Carried); err != nil {
				return err
			}
			continue
		}
		n, size := 1, page.Entries[0].SizeVT()
		for ; n < len(page.Entries) && size+page.Entries[n].SizeVT() <= maxCarriedBytes; n++ {
			size += page.Entries[n].SizeVT()
		}
		c.carried, page.Entries = page.Entries[:n], page.Entries[n:]
		c.claimFamily() // The write would fail that of another gateway, which may be bringing the objects.
		if err := c.write(c.aheadOfRefs(), nil); err != nil {
			return err
		}
	}
	return nil
}

// aheadOfRefs returns a write for entries that cross before their references, which records the state that they lead to.
func (c *attempt) aheadOfRefs() *pb.Push {
	push := &pb.Push{Op: pb.Op_OP_CONFIGURE, Meta: c.local.Meta.CloneVT()}
	leadsTo, unfindable := markOf(c.source.Summary), &pb.Mark{Position: c.source.Summary.Shown}
	if c.voidThrough != push.Meta.Origin.GetVoidThrough() { // If this attempt fails, the next must void the earlier entries too.
		push.Replace, leadsTo = &pb.Replace{AwaitsVoidThrough: c.voidThrough}, unfindable
	}
	if c.source.Summary.Shown > c.carriedTo.GetPosition() { // An earlier attempt may have carried more of the same history.
		c.carriedTo = cmp.Or(leadsTo, unfindable)
	}
	push.Meta.Origin = cmp.Or(push.Meta.Origin, new(pb.Origin))
	push.Meta.Origin.CarriedTo = c.carriedTo
	return push
}
