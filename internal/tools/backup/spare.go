package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
)

// errUndoes is wrapped by the refusal of an import that might undo what others wrote.
var errUndoes = errors.New("give --force to overwrite")

// spareOthers refuses updates, or a new HEAD, that would undo what anything but an import has written.
func (i *importer) spareOthers(ctx context.Context, from local, updates []update, head string) error {
	risky := slices.Clone(updates)
	movesHead := head != "" && head != i.head
	if i.Force || len(risky) == 0 && !movesHead {
		return nil
	}
	others, err := i.othersWrites(ctx, 0)
	if err != nil {
		return err
	}
	if others.forgotten {
		return fmt.Errorf("the feed no longer reaches the last import, or a restore has come since, "+
			"so it cannot show that this one undoes nobody's change: %w any", errUndoes)
	}
	// Others' work on a reference survives if they only added commits, and the source has them all.
	risky = slices.DeleteFunc(risky, func(u update) bool {
		theirs := others.updates[u.ref]
		return len(theirs) == 0 || !slices.ContainsFunc(append(theirs, u), func(step update) bool {
			return step.new == "" || step.old != "" && !from.forward(ctx, step)
		})
	})
	if movesHead && others.movedHead {
		risky = append(risky, update{ref: "HEAD"})
	}
	if len(risky) > 0 {
		return fmt.Errorf("the cluster has changes that the source lacks, in %s: %w them", naming(risky), errUndoes)
	}
	return nil
}

// requireRelated refuses updates that would put another project in the repository's place, as from a mistyped path.
// A source is the same project if it has the value of any reference, or starts from a commit that the repository has.
func (i *importer) requireRelated(ctx context.Context, from local, goal refs, updates []update) error {
	overwrites := slices.IndexFunc(updates, func(u update) bool { return u.old != "" })
	had := i.present.ids("")
	if i.Force || overwrites < 0 || len(missing(had, goal.ids(""))) < len(had) || from.forward(ctx, updates[overwrites]) {
		return nil
	}
	roots, err := from.Output(ctx, revisions(goal.ids(""), nil), "rev-list", "--max-parents=0", "--stdin")
	if err != nil {
		return err
	}
	if held, err := i.common(ctx, strings.Fields(string(roots))); err != nil || len(held) > 0 {
		return err
	}
	return fmt.Errorf("the source has no commit in common with it: check that it is the right one, and then %w it", errUndoes)
}

// writes is what was done to a repository by others than imports.
type writes struct {
	// updates has each reference's changes since an import last wrote it, in order.
	updates   map[string][]update
	movedHead bool
	// head is the last default branch that they set, even if an import has set another since.
	head string
	// forgotten says that there were writes whose events the feed lacks, and no import after them. An import vouches for all before it.
	forgotten bool
	// restoring says that the events have reached the start of a restore, and not its end.
	restoring bool
}

func (i *importer) othersWrites(ctx context.Context, after uint64) (writes, error) {
	w := writes{updates: map[string][]update{}}
	for last := (types.EventPage{Next: after}); ; {
		page, err := i.Client.NextEvents(ctx, i.name, last)
		if e, ok := errors.AsType[*types.Error](err); ok && e.Resume != nil {
			last, w.forgotten = types.EventPage{Next: *e.Resume}, true
			continue
		}
		for _, event := range page.Events {
			w.add(event)
		}
		if err != nil || page.Next >= page.Position {
			return w, err
		}
		last = page
	}
}

func isImported(e types.Event) bool { return strings.HasSuffix(e.Pusher, types.ImportSuffix) }

// endsRestore reports whether an event is the last of an earlier release's restore. An import never sets nothing but the default branch and other settings.
func endsRestore(e types.Event) bool {
	return isImported(e) && e.Head != "" && e.Head != protocol.RestoringHead && e.Settings != nil && len(e.Updates) == 0
}

func (w *writes) add(event types.Event) {
	imported := isImported(event)
	// A restore has an import's pusher. Those of earlier releases began and ended by setting the default branch.
	restored := event.Restored || w.restoring || event.Head == protocol.RestoringHead && len(event.Updates) == 0 || endsRestore(event)
	// A restore brings back anyone's writes without their events. So does an undelete, at which an earlier release's feed starts afresh.
	// An import that only hides references may have been refused, so that vouches for nothing.
	vouches := imported && (len(event.Updates) > 0 || event.Head != "")
	w.forgotten = restored || startsHistory(event) || w.forgotten && !vouches
	if event.Head != "" {
		w.movedHead, w.restoring = !imported, restored && event.Head == protocol.RestoringHead
	}
	if event.Head != "" && !imported {
		w.head = event.Head
	}
	for _, u := range event.Updates {
		ref := types.UnescapeRef(u.Ref)
		if imported {
			delete(w.updates, ref)
		} else {
			w.updates[ref] = append(w.updates[ref], update{ref, valueOf(u.Old), valueOf(*u.New)})
		}
	}
}
