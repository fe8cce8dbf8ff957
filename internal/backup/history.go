package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"quorate/internal/api/client"
	"quorate/internal/api/types"
)

// errNotKept is wrapped by the reason why a repository's history cannot give an earlier state.
var errNotKept = errors.New("the kept history does not reach back that far")

// refsAt returns the references as of a position, given a listing of them that is older than the call.
// A reference that was first changed after that listing comes out as it was listed, so a restore leaves it alone.
func (r remote) refsAt(ctx context.Context, there types.Summary, listed refs, position uint64) (refs, error) {
	before := refs{}
	for end := uint64(0); end == 0 || position < end; {
		params := types.ListEventsParams{After: position, Generation: there.Generation, Limit: types.MaxPage}
		page, err := r.Client.ListEvents(ctx, r.name, params)
		if client.Status(err) == http.StatusGone {
			return nil, errNotKept
		} else if err != nil {
			return nil, err
		}
		for _, event := range page.Events {
			for _, u := range event.Updates {
				ref := types.UnescapeRef(u.Ref)
				if _, seen := before[ref]; !seen {
					before[ref] = valueOf(u.Old)
				}
			}
		}
		position, end = page.Next, cmp.Or(end, page.Position)
	}
	goal := maps.Clone(listed)
	maps.Copy(goal, before)
	maps.DeleteFunc(goal, func(_, id string) bool { return id == "" })
	return goal, nil
}

// requireObjects fails if a prune has destroyed any of ids. The cluster has all that a stored object reaches.
func (r remote) requireObjects(ctx context.Context, ids []string) error {
	err := r.fetch(ctx, ids, ids, "filter tree:0", io.Discard)
	if errors.Is(err, errNoObject) {
		return fmt.Errorf("%w, as a prune has destroyed objects of that time", errNotKept)
	}
	return err
}

// positionAt returns the position that a repository had at a time.
func (r remote) positionAt(ctx context.Context, there types.Summary, at time.Time) (uint64, error) {
	// next returns the first position with events after another, unless one of them is later than at.
	next := func(after uint64) (position uint64, found bool, _ error) {
		params := types.ListEventsParams{After: after, Generation: there.Generation, All: true, Limit: 1}
		page, err := r.Client.ListEvents(ctx, r.name, params)
		if len(page.Events) == 0 || slices.ContainsFunc(page.Events, func(e types.Event) bool { return e.Time.After(at) }) {
			return 0, false, err
		}
		return page.Events[0].Position, true, err
	}
	low, found, err := next(0)
	if gone, ok := errors.AsType[*types.Error](err); ok && gone.Resume != nil {
		low, found, err = next(*gone.Resume)
		if !found && !gone.KeptSince.IsZero() && !at.Before(gone.KeptSince) { // All that was dropped is older still.
			return *gone.Resume, err
		}
	}
	if !found {
		return 0, cmp.Or(err, errNotKept)
	}
	for high := there.Position; low < high; {
		middle := low + (high-low)/2
		switch position, found, err := next(middle); {
		case err != nil:
			return 0, err
		case found:
			low = position
		default:
			high = middle
		}
	}
	return low, nil
}
