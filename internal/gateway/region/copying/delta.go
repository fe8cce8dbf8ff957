package copying

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// A copy that is behind by more entries or bytes than these is compared whole.
	maxDeltaEntries, maxDeltaBytes = 20_000, 8 << 20
	// maxSteps is how many earlier states a copy passes through on its way.
	maxSteps = 256
	// maxStepBytes is about what one step has of pushed packs, so that a backlog of any size can cross.
	maxStepBytes = 256 << 20
)

// delta sums up a run of entries. It stops at an earlier state where a later entry has lately forced off or deleted a value of
// that state. A job that the earlier push has started can then fetch its commit at the follower, as it could at the primary.
// It also stops at the last prune, which must spare those values, and between large packs.
type delta struct {
	steps []*regionpb.Changes
	// The rest is of the entries since the last step. Meta is nil until an entry changes it.
	last      *pb.Entry
	meta      *pb.Meta
	updates   map[string]*pb.Update
	rewinds   map[string]*pb.Rewinds
	rows      []*pb.Consumed
	carried   []*pb.Entry
	marks     []*pb.Mark
	packBytes uint64
	// watchedFrom is the doubt that the primary has of every branch's past.
	watchedFrom int64
}

// displaces reports whether an entry may make a value unreachable that the present step has set.
func (d *delta) displaces(entry *pb.Entry) bool {
	for _, v := range entry.Pushes {
		for i, u := range protocol.Changes(v) {
			if mayDrop(v, i, u) && len(d.updates[u.Ref].GetNew()) > 0 {
				return true
			}
		}
	}
	return false
}

func (d *delta) add(entry *pb.Entry) {
	for _, set := range protocol.RewindsSetBy(entry) {
		d.rewinds[set.Ref] = protocol.JoinRewinds(set, &pb.Rewinds{Ref: set.Ref, WholeFrom: d.watchedFrom})
	}
	for _, v := range entry.Pushes {
		d.meta, d.packBytes = cmp.Or(v.Outcome.Meta, d.meta), d.packBytes+v.Push.Pack.GetSize()
		for _, u := range protocol.AppliedUpdates(v) {
			if d.updates[u.Ref] == nil {
				d.updates[u.Ref] = &pb.Update{Ref: u.Ref, Old: u.Old, ReplacedMs: entry.TimeMs}
			}
			d.updates[u.Ref].New = u.New
		}
	}
	d.last, d.rows = entry, append(d.rows, protocol.ConsumedBy(entry)...)
}

func (d *delta) endStep() {
	maps.DeleteFunc(d.updates, func(_ string, u *pb.Update) bool { return bytes.Equal(u.Old, u.New) })
	d.steps = append(d.steps, &regionpb.Changes{
		Summary: &regionpb.Summary{Id: d.last.Id, Position: d.last.Position, Shown: uint64(protocol.ShownEntry(d.last)), Digest: d.last.Digest},
		State:   &pb.State{Meta: d.meta, Digest: d.last.Digest}, Delta: true, Updates: byName(d.updates), Rewinds: byName(d.rewinds), Rows: d.rows,
		Carried: &regionpb.Entries{Entries: d.carried}, Marks: d.marks,
	})
	clear(d.updates)
	clear(d.rewinds)
	d.rows, d.carried, d.marks, d.packBytes = nil, nil, nil, 0
}

// entryOf returns the entry of a history that may have a copy's state, and the id that it must have if that is still to be checked.
//
// Only the entries since this region last took the repository over are sure to be history. An earlier one may be a write
// that a forced switch lost, and that this region then undid as a follower.
func entryOf(have *regionpb.Summary, now *pb.State) (index uint64, id []byte, found bool) {
	switch origin := now.GetMeta().GetOrigin(); {
	case origin.GetFollows() || have.StorageId != now.GetMeta().GetStorageId(): // A copy's entries are not those that clients have seen.
		return 0, nil, false
	case origin.GetHeldAt() > 0 && len(have.Id) > 0 && bytes.Equal(origin.Id, have.Id): // It is from before a promotion.
		return origin.HeldAt, nil, true
	default:
		return have.Position, have.Id, isWholeCopy(have) && have.Position > origin.GetHeldAt()
	}
}

// startOf is entryOf, or else the start of a young repository for a copy with no references.
// A delta has only the Rewinds that its entries set, so it cannot bring a doubt about the time before they were kept.
func startOf(have *regionpb.Summary, now *pb.State, watchedFrom int64) (after uint64, id []byte, found bool) {
	meta := now.Meta
	isYoung := meta.Generation == meta.StorageId && !protocol.IsFork(meta) && isRecent(int64(meta.Generation)) &&
		!protocol.Follows(now) && now.Born > meta.Origin.GetHeldAt() && watchedFrom == 0
	if after, id, found = entryOf(have, now); !found && isYoung && protocol.SameDigest(have.Digest, nil) {
		after, id, found = now.Born-1, nil, true
	}
	return after, id, found && after < now.Position && now.Position-after <= maxDeltaEntries
}

func isRecent(ms int64) bool { return time.Since(time.UnixMilli(ms)) < protocol.ReadersGrace }

// stepsFrom returns what has changed since the copy's state, or nil unless the history has that state and it is not far back.
func (cp *Copier) stepsFrom(ctx context.Context, now contents, have *regionpb.Summary) ([]*regionpb.Changes, error) {
	watchedFrom := cp.control.WatchedFrom(now.state.Meta)
	after, id, found := startOf(have, now.state, watchedFrom)
	if !found {
		return nil, nil
	}
	d := &delta{updates: map[string]*pb.Update{}, rewinds: map[string]*pb.Rewinds{}, watchedFrom: watchedFrom}
	var entries []*pb.Entry
	var pruned uint64
	for size := 0; after < now.state.Position; id = nil {
		reading, err := router.Entries(ctx, cp.Cluster, now.place, after, now.state.Position-after)
		page := reading.GetEntries()
		if errors.Is(err, router.ErrTrimmed) || err == nil && id != nil && !bytes.Equal(page[0].Parent, id) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for _, entry := range page {
			if after, size = entry.Position, size+entry.SizeVT(); size > maxDeltaBytes {
				return nil, nil
			}
			if slices.ContainsFunc(entry.Pushes, func(v *pb.Voted) bool { return v.Push.Op == pb.Op_OP_PRUNE }) {
				pruned = entry.Position // What only earlier states reach is gone.
			}
		}
		entries = append(entries, page...)
	}
	stepBytes := min(maxStepBytes, uint64(cp.config.Limits.MaxPackBytes))
	for _, entry := range entries {
		if d.last != nil && entry.Position > pruned &&
			(d.last.Position == pruned || d.packBytes >= stepBytes || len(d.steps) < maxSteps && isRecent(entry.TimeMs) && d.displaces(entry)) {
			d.endStep()
		}
		d.add(entry)
		d.carried = append(d.carried, cp.toCarry(now.state, entry, nil)...)
		d.marks = append(d.marks, marksIn(now.state, entry)...)
	}
	d.endStep()
	digest := have.Digest
	for _, step := range d.steps {
		digest = digestAfter(digest, step.Updates)
	}
	if !protocol.SameDigest(digest, now.state.Digest) {
		return nil, nil
	}
	var err error
	if len(types.EventsOf(d.last, false)) == 0 {
		d.steps[len(d.steps)-1].LastEvents, err = cp.lastEvents(ctx, now)
	}
	return d.steps, err
}

// addPacks gives the first steps their objects, where those are few.
func (cp *Copier) addPacks(ctx context.Context, now contents, steps []*regionpb.Changes) {
	// values has the references that change, as the copy has them before each step.
	values := map[string][]byte{}
	for _, step := range slices.Backward(steps) {
		for _, u := range step.Updates {
			values[u.Ref] = u.Old
		}
	}
	unchanged, size := now.values(maxQuickHaves, values), 0
	for _, step := range steps {
		wants, haves := wantsAndHaves(step.Updates, slices.AppendSeq(slices.Clip(unchanged), maps.Values(values)))
		if len(wants) > 0 && len(wants)+len(haves) <= maxQuickIDs && size < maxDeltaBytes {
			// If this fails, the follower asks for the objects by themselves.
			reading, _ := cp.Cluster.Read(ctx, now.place, &pb.Read{What: &pb.Read_Fetch{Fetch: fetchOf(wants, haves)}})
			if reading.GetState().GetMeta().GetGeneration() == now.state.Meta.Generation {
				step.Pack, size = reading.Fetched.GetPack(), size+len(reading.Fetched.GetPack())
			}
		}
		for _, u := range step.Updates {
			values[u.Ref] = u.New
		}
	}
}
