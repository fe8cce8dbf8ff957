package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/api/types"
)

// errUndoes is wrapped by the refusal of an import that might undo what others wrote.
var errUndoes = errors.New("give --force to overwrite")

// spareOthers refuses updates, or a new HEAD, that would undo what anything but an import has written.
func (i *importer) spareOthers(ctx context.Context, from local, updates []update, head string) error {
	risky := slices.DeleteFunc(slices.Clone(updates), isSlice)
	movesHead := head != "" && head != i.head
	if i.Force || i.created || len(risky) == 0 && !movesHead {
		return nil
	}
	others, err := i.othersWrites(ctx)
	if err != nil {
		return err
	}
	if others.forgotten {
		return fmt.Errorf("the feed no longer reaches the last import, so it cannot show that this one undoes nobody's change: %w any",
			errUndoes)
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

// writes is what was done to a repository by others than imports.
type writes struct {
	// updates has each reference's changes since an import last wrote it, in order.
	updates   map[string][]update
	movedHead bool
	// forgotten says that the feed has lost events and has no import after them. An import vouches for all before it.
	forgotten bool
}

func (i *importer) othersWrites(ctx context.Context) (writes, error) {
	w := writes{updates: map[string][]update{}}
	for after := uint64(0); ; {
		page, err := i.Client.Events(ctx, i.name, after, true)
		if e, ok := errors.AsType[*types.Error](err); ok && e.Resume != nil {
			after, w.forgotten = *e.Resume, true
			continue
		}
		for _, event := range page.Events {
			w.add(event)
		}
		if err != nil || page.Next >= page.Position {
			return w, err
		}
		after = page.Next
	}
}

func (w *writes) add(event types.Event) {
	imported := strings.HasSuffix(event.Pusher, types.ImportSuffix)
	// An undelete starts a generation, whose feed has nothing of the one before.
	w.forgotten = event.Op == "undelete" || w.forgotten && !imported
	if event.Head != "" {
		w.movedHead = !imported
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
