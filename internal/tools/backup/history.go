package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

// longestWrite is well over the time for which a write can wait while others overtake it.
const longestWrite = time.Hour

// clockSkew is how far control's clock may be ahead of a gateway's.
const clockSkew = time.Minute

// errNotKept is wrapped by the reason why a repository's history cannot give an earlier state.
var errNotKept = errors.New("the kept history does not reach back that far")

// refsAt returns the references as of a position, given a listing of them that is older than the call.
// A reference that was first changed after that listing comes out as it was listed, so a restore leaves it alone.
func (r remote) refsAt(ctx context.Context, there types.Summary, listed refs, position uint64) (refs, error) {
	before := refs{}
	page := types.EventPage{Generation: there.Generation, Next: position}
	for end := uint64(0); end == 0 || page.Next < end; {
		var err error
		page, err = r.Client.NextEvents(ctx, r.name, page)
		if client.Status(err) == http.StatusGone {
			return nil, errNotKept
		} else if err != nil {
			return nil, err
		}
		for _, event := range page.Events {
			if startsHistory(event) {
				return nil, errNotKept
			}
			for _, u := range event.Updates {
				ref := types.UnescapeRef(u.Ref)
				if _, seen := before[ref]; !seen {
					before[ref] = valueOf(u.Old)
				}
			}
		}
		end = cmp.Or(end, page.Position)
	}
	goal := maps.Clone(listed)
	maps.Copy(goal, before)
	maps.DeleteFunc(goal, func(_, id string) bool { return id == "" })
	return goal, nil
}

// startsHistory reports whether the events before one are of an earlier generation, or stand for another region's
// without their times and positions. Only a backup goes back past it.
func startsHistory(e types.Event) bool { return e.Op == "undelete" || e.Op == types.Copy }

// isAdoption reports whether a reset and the event after it are how a promoted region has begun its first write to the repository.
func isAdoption(e types.Event, reset *types.Event) bool {
	return e.Pusher == types.RegionPusher && len(e.Updates) == 0 && reset != nil && reset.IsReset() && !reset.Reopened && reset.Position+1 == e.Position
}

// requireObjects fails if a prune has destroyed any of ids. The cluster has all that a stored object reaches.
func (r remote) requireObjects(ctx context.Context, ids []string) error {
	err := inBatches(ids, maxFetchIDs/2, func(some []string) error { return r.fetch(ctx, some, some, "filter tree:0", io.Discard) })
	if errors.Is(err, errNoObject) {
		return fmt.Errorf("%w, as a prune has destroyed objects of that time", errNotKept)
	}
	return err
}

// positionAt returns the position before the first event that is later than a time. An event has the time
// at which its write was sent, so those of writes that overlap can be out of order, and all are read.
func (r remote) positionAt(ctx context.Context, there types.Description, at time.Time) (position uint64, _ error) {
	var later *types.Event
	var since time.Time
	var restore restoreUnderWay
	nextPush := uint64(math.MaxUint64)
	for last := (types.EventPage{Generation: there.Generation}); last.Next < there.Position; {
		page, err := r.Client.NextEvents(ctx, r.name, last)
		if gone, ok := errors.AsType[*types.Error](err); ok && gone.Resume != nil && last.Next == 0 {
			if last.Next = *gone.Resume; !gone.KeptSince.IsZero() && !at.Before(gone.KeptSince) { // All that was dropped is older still.
				position = last.Next
			}
			restore.unknown = true
			continue
		} else if err != nil {
			return 0, err
		}
		later = cmp.Or(later, firstAfter(page.Events, at))
		for i, e := range page.Events {
			switch {
			case isAdoption(e, later) && !there.Promoted.IsZero() && !at.Before(there.Promoted): // Nothing changed from the promotion until then.
				return e.Position, nil
			case startsHistory(e) && e.Time.After(at):
				return 0, errNotKept
			case startsHistory(e): // Events of the earlier generation may have later times.
				restore.after = 0
				position, since, later, nextPush = e.Position, e.Time, firstAfter(page.Events[i:], at), math.MaxUint64
			case later == nil || e.Position < later.Position: // The events of one position apply together.
				restore.add(e, position, since)
				position, since = e.Position, e.Time
			case e.Time.Equal(at):
				return 0, fmt.Errorf("the event of that time is at position %d, but position %d has a later one: give --position", e.Position, later.Position)
			default:
				restore.addLater(e, raisedBetween(there, position, e.Position))
				if len(e.Updates) > 0 {
					nextPush = min(nextPush, e.Position)
				}
			}
		}
		if nextPush <= there.Position && !restore.unknown && len(page.Events) > 0 && page.Events[len(page.Events)-1].Time.After(at.Add(longestWrite)) {
			break
		}
		last = page
	}
	if position == 0 || restore.began && restore.after == 0 {
		return 0, errNotKept
	}
	if restore.began {
		return 0, &gapError{"the repository was being restored at that time, and another cluster may have served it", restore.after, restore.since}
	}
	// The map may have forgotten a reopening that the history shows. A reset with no jump only repeats one of an earlier release.
	if mayHaveLost(there, at, later) || later != nil && later.Reopened && later.Position > position+1 {
		if later != nil && later.Reopened { // Its position names the same state, and a handover cannot have repeated it.
			position = later.Position
		}
		return 0, &gapError{"a reopening may have lost pushes of that time", position, since}
	}
	if raisedBetween(there, position, nextPush) { // A restore raises the positions before it changes any reference.
		return 0, &gapError{"another cluster may have served the repository at that time", position, since}
	}
	return position, nil
}

// restoreUnderWay follows the events up to a time, to tell whether a restore had begun by then, and not ended.
type restoreUnderWay struct {
	began bool
	// after is the position before it, if history has that, and since is its time.
	after uint64
	since time.Time
	// unknown says that it may have begun in events that are no longer kept.
	unknown bool
}

// add takes the event that follows a position.
func (u *restoreUnderWay) add(e types.Event, position uint64, since time.Time) {
	switch {
	case e.Head == protocol.RestoringHead && !u.began:
		*u = restoreUnderWay{began: true, after: position, since: since}
	case e.Head != "" && e.Head != protocol.RestoringHead, isClientsPush(e):
		*u = restoreUnderWay{}
	}
}

// addLater takes an event after the time. If it ends a restore whose jump is not after the time, that had begun.
func (u *restoreUnderWay) addLater(e types.Event, jumped bool) {
	if u.unknown && (jumped || e.Head != "" || isClientsPush(e)) {
		*u = restoreUnderWay{began: !jumped && endsRestore(e)}
	}
}

// isClientsPush reports whether an event is one that no repository has while it is restored.
func isClientsPush(e types.Event) bool { return len(e.Updates) > 0 && !isImported(e) }

// firstAfter returns the first event that is later than a time, or nil.
func firstAfter(events []types.Event, at time.Time) *types.Event {
	if i := slices.IndexFunc(events, func(e types.Event) bool { return e.Time.After(at) }); i >= 0 {
		return &events[i]
	}
	return nil
}

// raisedBetween reports whether positions jumped between two of them, as they do when another cluster's backup is restored.
func raisedBetween(there types.Description, from, to uint64) bool {
	if len(there.RaisedAfter) == protocol.MaxEarlierOffsets && from < min(to, there.RaisedAfter[0]) {
		return true // Earlier jumps are forgotten.
	}
	return slices.ContainsFunc(there.RaisedAfter, func(last uint64) bool { return from <= last && last < to })
}

// hidesJumps reports whether a reopening since a time has renumbered some jumps, which then cannot be compared with positions of that time.
func hidesJumps(there types.Description, since time.Time) bool {
	return len(there.RaisedAfter) > 0 && slices.ContainsFunc(there.Reopened, func(reopened time.Time) bool { return since.Before(reopened.Add(clockSkew)) })
}

// gapError says that the history may lack writes between a position, whose time is since, and the time that was asked for.
type gapError struct {
	why      string
	position uint64
	since    time.Time
}

func (e *gapError) Error() string {
	return fmt.Sprintf("%s (the last state that survived is --position %d)", e.why, e.position)
}

// mayHaveLost reports whether the group may have been reopened between a time and the next event, which is nil if there is none.
func mayHaveLost(there types.Description, at time.Time, next *types.Event) bool {
	between := func(reopened time.Time) bool {
		return reopened.After(at) && (next == nil || reopened.Before(next.Time.Add(clockSkew)))
	}
	// Earlier releases recorded no time, so all that is known of their reopenings is that they came before the others.
	undated := reopenings(there)+there.Handovers > uint64(len(there.Reopened))
	return slices.ContainsFunc(there.Reopened, between) || undated && (len(there.Reopened) == 0 || there.Reopened[0].After(at))
}

// reopenings returns how often a repository's group has been reopened.
func reopenings(there types.Description) uint64 {
	return protocol.Position(there.Position - there.PositionOffset).Lineage()
}
