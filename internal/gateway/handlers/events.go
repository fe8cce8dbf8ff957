package handlers

import (
	"cmp"
	"errors"
	"net/http"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
)

// pageUpdates ends a page early, so that a run of huge pushes cannot fill memory.
const pageUpdates = 10_000

func (s *Server) listEvents(c *call) error {
	from, fromErr := c.start()
	generation, generationErr := c.number("generation")
	all, allErr := c.flag("all")
	limit, err := c.limit(types.MaxPage)
	if err := cmp.Or(fromErr, generationErr, allErr, err); err != nil {
		return err
	}
	state, place, err := s.stateOf(c)
	if err != nil {
		return err
	}
	if err := c.readable(state); err != nil {
		return err
	}
	if c.query("generation") != "" && generation != state.Meta.Generation {
		return errCursor
	}
	after, err := s.indexOf(c.Context(), place, state, from)
	if err != nil {
		return err
	}
	next, err := s.eventsAfter(c.Context(), place, state, after)
	if err = cmp.Or(err, c.checkNotVoid(state, next)); err != nil {
		return err
	}

	// Reading stops at state's position, so a delete meanwhile lets no later generation in.
	page := types.EventPage{Generation: state.Meta.Generation, Position: shown(state), Events: []types.Event{}}
	page.Next, page.Cursor = page.Position, types.CursorOf(state) // Any entry that follows the cursor is read.
	first, updates := next, 0
	hidden := func(u types.Update) bool {
		// A slice names a commit that only a hidden reference may reach, and its event outlives it.
		return strings.HasPrefix(u.Ref, types.SliceRefs) || protocol.HidesFromReaders(state.Meta.Settings, types.UnescapeRef(u.Ref))
	}
	room := func() bool { // No page ends at a position that would be refused as a cursor.
		return next < state.Position && (len(page.Events) < limit && updates < pageUpdates || place.Timelines.InDoubt(next))
	}
	for room() {
		reading, err := router.Entries(c.Context(), s.Cluster, place, next, min(uint64(limit), state.Position-next))
		if errors.Is(err, router.ErrTrimmed) {
			return s.trimmed(c.Context(), place, next)
		} else if err != nil {
			return err
		}
		for _, entry := range reading.Entries {
			if !room() {
				break
			}
			if err := c.held.TakeUpTo(types.EventBytes(entry)); err != nil {
				if next == first || place.Timelines.InDoubt(next) {
					return err
				}
				limit = 0 // The page ends early.
				break
			}
			if from.mark == nil && from.position > 0 { // The reader gave only a position, and this entry follows it.
				from.mark = protocol.NewMark(from.position, entry.Parent)
			}
			for _, event := range types.EventsIn(c.repo, entry, all) {
				if event.IsReset() && event.Position <= uint64(from.position) { // The cursor is that of this reset.
					continue
				}
				if !c.admin() {
					event.RenamedFrom = ""                   // It may have been another owner's.
					event.Options, event.Settings = nil, nil // Pushers put secrets for CI in options.
					if protocol.HidesFromReaders(state.Meta.Settings, types.UnescapeRef(event.Head)) {
						event.Head = ""
					}
				}
				if c.admin() || leaveOut(&event, hidden) {
					page.Events, updates = append(page.Events, event), updates+len(event.Updates)
				}
			}
			next, page.Next, page.Cursor = entry.Position, uint64(protocol.ShownEntry(entry)), types.FormatCursor(protocol.MarkAfter(entry))
		}
	}
	if !c.token.Allows(c.route.Name, auth.Write) { // A writer needs the old values to undo a push.
		page.Events, err = s.withholdUnreached(c, page.Events)
		if err != nil {
			return err
		}
	}
	chain(page.Events, types.FormatCursor(from.mark))
	return reply(c, http.StatusOK, page)
}

// chain makes each event the child of the one that the reader is shown before it, and the first that of its cursor.
// What was left out between them is then no gap to the reader.
func chain(events []types.Event, parent string) {
	for i := range events {
		if i == 0 {
			parent = cmp.Or(parent, events[i].Parent)
		} else if events[i].ID != events[i-1].ID {
			parent = events[i-1].ID
		}
		events[i].Parent = parent
	}
}
