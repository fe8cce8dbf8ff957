package backup

// A restore to a point in time is one push, which expects each reference to be as it was at the start.
// So it is atomic, obeys the repository's rules, and fails where it would undo a push that came after the start.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

// offeredCommits is how many of a backup's newest commits are offered to the cluster, to learn which need not be sent.
const offeredCommits = "10000"

// Point is a position of a repository's present generation or, if that is zero, a time.
type Point struct {
	Position uint64
	Time     time.Time
}

// Rollback is what a restore to a point in time changes.
type Rollback struct {
	// From is the repository's position at the start.
	From uint64 `json:"from"`
	// Position is that of the state which is restored. A backup of an earlier generation or release gives none.
	Position uint64 `json:"position,omitempty"`
	// Saved is set if the state is a backup's.
	Saved   time.Time      `json:"saved,omitzero"`
	Updates []types.Update `json:"updates"`
	// Warnings, in a dry run, name the settings that may refuse the updates.
	Warnings []string `json:"warnings,omitempty"`
}

// rollback is one attempt at that.
type rollback struct {
	remote
	Rollback
	there   types.Description
	present refs
}

// RestoreTo puts a repository's references back as they were at a point. It goes by the repository's
// history if that reaches the point. Otherwise it takes the last state before the point from dir, unless that is empty.
func (t *Transfer) RestoreTo(ctx context.Context, name string, at Point, dir string) (Rollback, error) {
	if dir != "" { // A wrong one is refused even if it is not needed today.
		f, err := t.openFolder(ctx, dir)
		if err != nil {
			return Rollback{}, err
		}
		f.Close()
	}
	there, err := t.resolve(ctx, name)
	switch {
	case absent(err), err == nil && !there.Deleted.IsZero():
		return Rollback{}, errors.New("no such repository: first bring it back with `quorate repo undelete` or `quorate restore`")
	case err != nil:
		return Rollback{}, err
	case there.Head == protocol.RestoringHead:
		return Rollback{}, errors.New("its restore has not finished: run quorate restore again")
	case at.Position > there.Position:
		return Rollback{}, fmt.Errorf("the repository is only at position %d", there.Position)
	}
	r := rollback{there: there, Rollback: Rollback{From: there.Position, Updates: []types.Update{}}}
	r.remote, err = t.remote(name, there.ObjectFormat)
	if err == nil {
		r.generation = there.Generation
		r.present, err = r.refs(ctx)
	}
	if err == nil { // The listing may be past From, and the undo would not bring back what came between.
		r.present, err = r.refsAt(ctx, there.Summary, r.present, r.From)
		if errors.Is(err, errNotKept) {
			return Rollback{}, errors.New("the repository was made anew or reopened meanwhile: run this again")
		}
	}
	if err == nil {
		err = r.fromHistory(ctx, at)
	}
	if _, gap := errors.AsType[*gapError](err); !gap && !errors.Is(err, errNotKept) {
		return r.Rollback, err
	} else if dir == "" {
		return r.Rollback, fmt.Errorf("%w: give --backup and a backup's folder", err)
	}
	err = r.fromBackup(ctx, at, dir, err)
	return r.Rollback, err
}

func (r *rollback) fromHistory(ctx context.Context, at Point) (err error) {
	r.Position = at.Position
	if at.Position == 0 {
		r.Position, err = r.positionAt(ctx, r.there, at.Time)
		if err != nil {
			return err
		}
	}
	goal, err := r.refsAt(ctx, r.there.Summary, r.present, r.Position)
	if err != nil {
		return err
	}
	updates := r.present.changes(goal.withoutSlices())
	if !r.there.Pruned.IsZero() {
		if err := r.requireObjects(ctx, newValues(updates)); err != nil {
			return err
		}
	}
	return r.apply(updates, func() error { return r.push(ctx, updates, nil) })
}

// fromBackup is given the reason why the history would not do.
func (r *rollback) fromBackup(ctx context.Context, at Point, dir string, why error) error {
	f, err := r.openFolder(ctx, dir)
	if err != nil {
		return err
	}
	defer f.Close()
	states, doubt, err := r.ownStates(ctx, f)
	if err != nil {
		return fmt.Errorf("%w, and %w", why, err)
	}
	state, err := stateAt(states, r.there.Summary, at)
	if err != nil && doubt != "" {
		return fmt.Errorf("%w, and %w, apart from the states of %s, which may be another repository's: "+
			"if it is the same, rename it back for the restore", why, err, doubt)
	} else if err != nil {
		return fmt.Errorf("%w, and %w", why, err)
	}
	if gap, ok := errors.AsType[*gapError](why); ok && state.stamp().Saved.Before(gap.since) {
		return fmt.Errorf("%w, and the backup has nothing newer than that", why)
	}
	if raisedBetween(r.there, state.stamp().Position, at.Position) {
		return fmt.Errorf("position %d may be another cluster's, and the backup's state before it is from before a restore: give --time", at.Position)
	}
	if state.stamp().Position < at.Position && hidesJumps(r.there, state.stamp().Saved) {
		return fmt.Errorf("a reopening hides whether a restore came between the backup's state and position %d: give --time", at.Position)
	}
	r.Position, r.Saved = 0, state.stamp().Saved
	if state.Generation == r.there.Generation {
		r.Position = state.stamp().Position
	}
	goal, err := f.refs(state)
	if err == nil && r.DryRun {
		err = f.rehearse(ctx, state.withoutPast())
	} else if err == nil { // An earlier state's verdict does not stop it, as this one may not need what that lacks.
		err = f.checker(state.Name, Checked)(state.withoutPast())
	}
	if err != nil {
		return err
	}
	goal = goal.withoutSlices().withoutTables() // Files that were uploaded since must be there if this is undone.
	updates := r.present.withoutTables().changes(goal)
	if !r.DryRun { // These come first, so that no landing finds the branches without them.
		if err := r.addPast(ctx, f, state, r.there); err != nil {
			return fmt.Errorf("nothing was restored: %w", err)
		}
	}
	err = r.apply(updates, func() error {
		return f.withUnbundled(ctx, state, r.format, func(scratch local) error { return r.sendLacking(ctx, scratch, goal, updates) })
	})
	if err == nil {
		_, err = restorer{to: r.remote, from: f, saved: state}.restoreLFS(ctx)
	}
	return err
}

// ownStates returns the saved states of the repository. A purge frees a stored name, so its folder may have another owner's too.
// A generation that ended with another name counts only if the repository still has all the branches that it ended with,
// as after an undelete or a restore. Doubt is the name of one that is left out, if any.
func (r *rollback) ownStates(ctx context.Context, f folder) (states []manifest, doubt string, _ error) {
	states, err := f.states(cmp.Or(r.there.StoredName, r.there.Name))
	if err != nil {
		return nil, "", err
	}
	own, last := map[uint64]bool{r.there.Generation: true}, map[uint64]manifest{}
	for _, m := range states {
		if !m.stamp().Saved.Before(last[m.Generation].stamp().Saved) {
			last[m.Generation] = m
		}
	}
	for generation, m := range last {
		if own[generation] = own[generation] || presentName(m.Summary) == r.there.Name; !own[generation] {
			if own[generation], err = r.continues(ctx, f, m); err != nil {
				return nil, "", err
			} else if !own[generation] {
				doubt = presentName(m.Summary)
			}
		}
	}
	return slices.DeleteFunc(states, func(m manifest) bool { return !own[m.Generation] }), doubt, nil
}

// continues reports whether a saved state has branches, and the repository has the commits of them all.
func (r *rollback) continues(ctx context.Context, f folder, m manifest) (bool, error) {
	saved, err := f.refs(m)
	tips := saved.ids(branches)
	if isLoss(err) || m.ObjectFormat != r.there.ObjectFormat || err == nil && len(tips) == 0 {
		return false, nil
	} else if err != nil {
		return false, err
	}
	held, err := r.common(ctx, tips)
	return len(missing(tips, held)) == 0, err
}

// stateAt returns the last of a repository's states that was saved at a point or before it.
func stateAt(states []manifest, there types.Summary, at Point) (manifest, error) {
	all := states
	states = slices.DeleteFunc(slices.Clone(all), func(m manifest) bool {
		return m.ObjectFormat != there.ObjectFormat || at.Position != 0 && (m.Generation != there.Generation || m.stamp().Position == 0)
	})
	if len(states) == 0 && at.Position != 0 {
		return manifest{}, errors.New("the backup knows no position of this generation of the repository: give --time")
	} else if len(states) == 0 {
		return manifest{}, errors.New("the backup does not have this repository")
	}
	slices.SortFunc(states, func(a, b manifest) int { return a.stamp().Saved.Compare(b.stamp().Saved) })
	var gone, newest time.Time
	for _, m := range slices.Backward(states) {
		switch s := m.stamp(); {
		case at.Position != 0 && s.Position > at.Position, at.Position == 0 && s.Saved.After(at.Time):
		case at.Position != 0 && s.Saved.Before(newest):
		case m.Replaced.IsZero(), at.Position == 0 && !at.Time.After(m.Replaced):
			return m, nil
		case at.Position != 0 && (s.Position == at.Position || slices.ContainsFunc(all, m.isFollowedBy)): // Or the next may have expired.
			return m, nil
		default:
			gone, newest = cmp.Or(gone, m.Replaced), s.Saved
		}
	}
	if !gone.IsZero() {
		return manifest{}, fmt.Errorf("the backup no longer has the states that it saved from %s to that point", gone.Format(time.RFC3339Nano))
	}
	return manifest{}, fmt.Errorf("the backup's oldest state is of %s", states[0].stamp().Saved.Format(time.RFC3339Nano))
}

// isFollowedBy reports whether other was saved after a state of a chain that has been replaced, and no later than what replaced that.
func (m manifest) isFollowedBy(other manifest) bool {
	saved := other.stamp().Saved
	return saved.After(m.stamp().Saved) && !saved.After(m.Replaced)
}

// sendLacking makes all the updates in one push, with the objects that the cluster lacks.
func (r *rollback) sendLacking(ctx context.Context, from local, goal refs, updates []update) error {
	wants := newValues(updates)
	newest, err := from.Output(ctx, revisions(wants, nil), "rev-list", "--max-count="+offeredCommits, "--stdin")
	if err != nil {
		return err
	}
	held, err := r.common(ctx, append(strings.Fields(string(newest)), wants...))
	if err != nil {
		return err
	}
	return r.send(ctx, from, append(held, r.present.ids("")...), goal, updates, atomically)
}

// apply reports the updates, and has push make them unless this is a dry run.
func (r *rollback) apply(updates []update, push func() error) error {
	none := types.HexID(nil, r.format.Size())
	for _, u := range updates {
		r.Updates = append(r.Updates, types.Update{Ref: types.EscapeRef(u.ref), Old: cmp.Or(u.old, none), New: new(cmp.Or(u.new, none))})
	}
	if r.DryRun {
		r.Warnings = obstacles(r.there, updates)
	}
	if r.DryRun || len(updates) == 0 {
		return nil
	}
	switch err := push(); {
	case errors.Is(err, errMoved):
		return fmt.Errorf("nothing was restored, so as not to undo a push that came meanwhile (%w)", err)
	case transient(err):
		return fmt.Errorf("the references are restored all or none, and running this again settles which: %w", err)
	case err != nil:
		return fmt.Errorf("nothing was restored: %w", err)
	}
	return nil
}

// obstacles names the settings by which the cluster will or may refuse updates.
func obstacles(there types.Description, updates []update) (found []string) {
	if *there.Settings.Blocked || *there.Settings.ReadOnly {
		found = append(found, "the repository is blocked or read-only")
	}
	if slices.ContainsFunc(updates, func(u update) bool { return u.new == "" && u.ref == types.UnescapeRef(there.Head) }) {
		found = append(found, there.Head+" did not exist then, and HEAD's branch may not be deleted")
	}
	for _, rule := range *there.Settings.Protections {
		warn := func(set bool, applies func(update) bool, restriction string) {
			hit := slices.DeleteFunc(slices.Clone(updates), func(u update) bool {
				return !set || !applies(u) || !protocol.Glob(types.UnescapeRef(rule.Pattern), u.ref)
			})
			if len(hit) > 0 {
				found = append(found, fmt.Sprintf("the rule %s %s: %s", rule.Pattern, restriction, naming(hit)))
			}
		}
		warn(rule.NoDelete, func(u update) bool { return u.new == "" }, "forbids deletes")
		warn(rule.NoForce, func(u update) bool { return u.old != "" && u.new != "" }, "allows only fast-forwards")
		warn(len(rule.Pushers) > 0, func(update) bool { return true }, fmt.Sprintf("allows only the pushers %q", rule.Pushers))
	}
	return found
}
