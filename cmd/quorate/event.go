package main

import (
	"encoding/json"
	"fmt"
	"io"

	"quorate/internal/api/types"
)

// eventTime is as exact as an event's time is, so that a restore to the time shown includes the event.
const eventTime = "2006-01-02T15:04:05.000Z07:00"

// forUser returns what follows the pusher's name.
func forUser(e types.Event) string {
	if e.OnBehalfOf == "" {
		return ""
	}
	return fmt.Sprintf(" for %q", e.OnBehalfOf)
}

// printEvent gives each change of an event a line that begins with the same columns.
func printEvent(w io.Writer, columns string, e types.Event) {
	for _, change := range changesOf(e, func(u types.Update) string { return fmt.Sprintf("%s %s %s", u.Old, *u.New, u.Ref) }) {
		fmt.Fprintf(w, "%s\t%s\n", columns, change)
	}
}

// changesOf returns a text for each change of an event, or one empty text if it has none.
func changesOf(e types.Event, describe func(types.Update) string) (changes []string) {
	for _, u := range e.Updates {
		change := describe(u)
		if u.Forced != nil && *u.Forced {
			change += " (forced)"
		}
		changes = append(changes, change)
	}
	if e.Head != "" {
		changes = append(changes, "default branch "+e.Head)
	}
	if e.Settings != nil {
		was, _ := json.Marshal(e.Settings.Old) // Both came from JSON.
		is, _ := json.Marshal(e.Settings.New)
		changes = append(changes, fmt.Sprintf("%s -> %s", was, is))
	}
	if len(changes) == 0 {
		return []string{""}
	}
	return changes
}
