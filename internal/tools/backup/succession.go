package backup

// A chain of bundles goes on, and its old bundles may expire, only while the cluster's history includes all that was saved.
// This file decides whether it does.

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

// series names one unbroken history of a repository: its generation and, once its group has been reopened, its lineage.
func (m manifest) series() string {
	if lineage := reopenings(m.Description); lineage > 0 {
		return fmt.Sprint(m.Generation, ".", lineage)
	}
	return fmt.Sprint(m.Generation)
}

// follows reports whether m's history includes all of last's. If not, last's bundles may be the only copy of some pushes.
func (m manifest) follows(last manifest) bool {
	// A handover keeps the series and raises the position, though it may lose pushes. So does a reopening after a forgotten one.
	if slices.ContainsFunc(m.Reopened, func(at time.Time) bool { return !slices.ContainsFunc(last.Reopened, at.Equal) }) {
		return false
	}
	return !last.undone && !m.lostInSwitch(last) && m.series() == last.series() &&
		m.Position >= last.reached() && (m.Position > last.Position || m.Version == last.Version)
}

// reached returns a position that nothing in m is past. Its references were listed after its description, and may have later pushes.
func (m manifest) reached() uint64 { return max(m.Position, m.stamp().Position) }

func (m manifest) switchedSince(last manifest) bool {
	return m.InheritedThrough != last.InheritedThrough || !m.Promoted.Equal(last.Promoted)
}

// lostInSwitch reports whether regions have been switched since last, and nothing shows that all of last crossed each time.
// A forced switch, too, keeps the series and raises the position.
func (m manifest) lostInSwitch(last manifest) bool {
	// Earlier releases did not record what was inherited, but each switch changes the offset too.
	switch {
	case !m.switchedSince(last), m.PositionOffset == last.PositionOffset, m.InheritedThrough == last.reached():
		return false
	case m.InheritedThrough < last.reached():
		return true
	case len(m.Timelines) == 0: // A gateway of an earlier release tells only of the last switch.
		return false
	}
	i := slices.IndexFunc(m.Timelines, func(t types.Timeline) bool { return t.Through >= last.reached() })
	if n := len(last.Timelines); i >= 0 && n > 0 {
		return m.Timelines[i].ID != last.Timelines[n-1].ID
	}
	// A manifest of an earlier release names no timeline, so its position may lie between two. None lies before timeline zero.
	return i < 0 || m.Timelines[i].Through != last.reached() && m.Timelines[i].ID != "0"
}

// cursor names the state at the position that m has reached. It is empty for a manifest that was made up for stray bundles.
func (m manifest) cursor() string {
	position, version := m.Position, m.Version
	if listed := m.stamp(); listed.Position > position && listed.Version != "" {
		position, version = listed.Position, listed.Version
	}
	id, _ := hex.DecodeString(version) // A version is the state's id.
	return types.FormatCursor(protocol.NewMark(protocol.Position(position), id))
}

// lookUp asks the cluster whether it has lost last's state, where a description of the repository shows no loss. A cluster that was put back
// to a snapshot and then took more pushes has the same generation, no reset and a higher position, so only the state's id tells.
func (t *Transfer) lookUp(ctx context.Context, last *manifest, now types.Description) error {
	present, cursor := manifest{Description: now}, last.cursor()
	if !present.follows(*last) || cursor == "" || cursor == present.cursor() || !now.Deleted.IsZero() { // A tombstone has no feed.
		return nil
	}
	_, err := t.Client.ListEvents(ctx, now.Name, types.ListEventsParams{Cursor: cursor, All: true, Limit: 1})
	switch e, refused := errors.AsType[*types.Error](err); {
	case refused && e.Status == http.StatusGone:
		last.undone, last.forgotten = e.Undone, !e.Undone
		return nil
	case absent(err):
		return fmt.Errorf("it was deleted meanwhile: %w", errTransient)
	}
	return err
}

// keepIfDoubted sets a state that the cluster has forgotten aside for good, unless the next state reaches all that it does. What is missing
// may have been deleted or forced away, or else lost to a snapshot, and nothing can tell which. Only a prune of the repository ends that.
func (t *Transfer) keepIfDoubted(ctx context.Context, f folder, last, next manifest) error {
	if !last.forgotten {
		return nil
	}
	if reaches, err := t.reachesAll(ctx, f, next, last); reaches || err != nil {
		return err
	}
	last.Replaced = time.Now().UTC()
	kept, err := f.putAside(last, fmt.Sprint(last.series(), doubtedMark, last.Replaced.UnixMilli()))
	if err == nil && !last.precedesPruneOf(next) {
		t.note(last.Name, "the cluster's history no longer reaches back to the last run, so it cannot tell whether the commits that are "+
			"gone since were deleted or lost; the bundles that have them stay, with %s", kept)
	}
	return err
}

// reachesAll reports whether the references of next, which the cluster has, are known to reach all those of last.
// It knows of those that have kept their value, gone forward, or been merged into the default branch.
func (t *Transfer) reachesAll(ctx context.Context, f folder, next, last manifest) (bool, error) {
	before, beforeErr := f.refs(last)
	after, err := f.refs(next)
	if isLoss(beforeErr) {
		return false, err
	} else if err = cmp.Or(beforeErr, err); err != nil {
		return false, err
	}
	held := after.ids("")
	for name, id := range before {
		if _, found := slices.BinarySearch(held, id); found {
			continue
		} else if strings.HasPrefix(name, "refs/tags/") { // A list of commits says nothing of the tag's own object.
			return false, nil
		}
		heirs := slices.DeleteFunc([]string{after[name], after[types.UnescapeRef(next.Head)]}, func(id string) bool { return id == "" })
		page, err := t.Client.ListCommits(ctx, next.Name, types.ListCommitsParams{Rev: id, Not: heirs, Limit: 1})
		if status := client.Status(err); status == http.StatusNotFound || status == http.StatusBadRequest || status == http.StatusUnprocessableEntity {
			return false, nil
		} else if err != nil || len(page.Commits) > 0 {
			return false, err
		}
	}
	return true, nil
}

// refsUnder returns references that held together with an earlier description's generation, timeline, names and settings, and their stamp.
// A reset in between, as by a planned switch of regions, would leave a manifest whose stamp is of a timeline that its description lacks.
// The next run would take that position for one that was lost.
func (r remote) refsUnder(ctx context.Context, was types.Description) (refs, stamp, error) {
	all, err := r.refs(ctx)
	if err != nil {
		return nil, stamp{}, err
	}
	now, err := r.Client.Describe(ctx, r.name, types.DescribeRepoParams{Secrets: true})
	if err != nil {
		return nil, stamp{}, err
	}
	before, after := manifest{Description: was}, manifest{Description: now}
	if err := r.lookUp(ctx, &before, now); err != nil {
		return nil, stamp{}, err
	}
	if !after.follows(before) || now.PositionOffset != was.PositionOffset || !reflect.DeepEqual(now.Settings, was.Settings) ||
		!slices.Equal(now.Names, was.Names) {
		return nil, stamp{}, fmt.Errorf("it was deleted, renamed or reset, or its settings changed, meanwhile: %w", errTransient)
	}
	listed := stamp{Saved: time.Now().UTC(), Position: now.Position}
	if now.Version != was.Version {
		listed.Version = now.Version
	}
	return all, listed, nil
}
