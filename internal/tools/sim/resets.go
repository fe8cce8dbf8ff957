package sim

import (
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// reset sends a push that begins a timeline, as a restore does, among others.
func (r *repo) reset() {
	if r.head().Reopening != protocol.ReopeningID(r.w.control.config(r.group)) { // A real group takes no push before its handover.
		return
	}
	r.w.counts["resets asked for"]++
	pushed := r.child(nil)
	reset := protocol.NewReset(r.w.rng.Uint64(), origin.Add(r.w.now), 0)
	r.submit(&pb.Push{Updates: []*pb.Update{update(refY, r.seen().refs[refY], pushed)}, NewTimeline: reset}, pushed)
	r.race()
}

// reopeningClock is often wrong. Only a reset that every survivor has missed needs it to be right.
func (w *world) reopeningClock() time.Time {
	now := origin.Add(w.now)
	if w.clockless {
		return time.Time{}
	} else if w.counts["resets asked for"] > 0 {
		return now
	}
	return pick(w, now, now, now.Add(-time.Hour), time.Time{})
}

// handOver gives a group to its own members, as control does once it has forgotten who they are.
func (w *world) handOver(old *pb.Config) {
	if w.closing || w.control.down > 0 || protocol.IsMoving(old) {
		return
	}
	w.counts["handovers"]++
	next := old.CloneVT()
	next.Version, next.Reopening = old.Version+1, protocol.HandedOver(old, old.Version%2 == 0, w.rng.Uint64(), w.reopeningClock())
	w.control.publish(next)
}

// checkShown demands that a committed state and its reset have positions past those of every earlier state, lost or not.
// Only an entry that is adopted after a handover may have a lost one's, which must then be refused as a cursor.
func (r *repo) checkShown(state *pb.State, e *pb.Entry) {
	shown := protocol.Shown(state)
	least := shown
	if timelines := state.Timelines; len(timelines) > 0 && timelines[len(timelines)-1].First == e.Position {
		least--
		r.w.counts["resets"]++
	}
	if _, accepted := protocol.TimelinesOf(state).IndexOf(r.repeated); accepted && r.repeated > 0 {
		r.w.failf("rule 17: position %d of %s has named two entries, and is still a cursor", r.repeated, r.name)
	}
	config := r.w.control.config(r.group)
	if salvaged := e == r.salvaged; least <= r.shown && !salvaged && config.GetReopening().GetHandovers() > 0 && config.Lineage == 0 &&
		protocol.OwesReset(config, state.Position, state.Reopening) && shown == protocol.ShownEntry(e) && r.w.counts["reopenings that lost pushes"] > 0 {
		r.repeated = shown
	} else if least <= r.shown && !salvaged || shown != protocol.ShownEntry(e) {
		r.w.failf("rule 17: entry %d of %s is shown at position %d, but clients may have seen %d", e.Position, r.name, least, r.shown)
	}
	r.shown = max(r.shown, shown)
}

// checkNotFallen demands that a read shows no position below one that a client may have seen, unless the repository was lost whole.
func (o *op) checkNotFallen(state *pb.State) {
	if shown := protocol.Shown(state); state.GetPosition() > 0 && shown < o.shownFloor {
		o.w.failf("rule 17: %s read %s at position %d, but clients may have seen %d", o.name, o.repo.name, shown, o.shownFloor)
	}
}
