package types

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A position alone cannot name a state: a cluster that is put back to a snapshot uses it again, and so may one whose clock is wrong.
// So an event's id, which is also a cursor of its repository's feed, is a pb.Mark as text, such as 9-3f2a9c1e5b7d0a44.
// A regional one is 9-r3f2a9c1e5b7d0a44.
//
// It tells a reader nothing of a write that it may not see. The id hashes the random id of every push before it, so no guess can be tested.

var errCursor = errors.New("cursor must be the id of an event, or the cursor of a page of events or of references")

// FormatCursor returns a mark as text. It is empty for nil.
func FormatCursor(m *pb.Mark) string {
	if m == nil {
		return ""
	} else if m.Regional {
		return fmt.Sprintf("%d-r%016x", m.Position, m.Id)
	}
	return fmt.Sprintf("%d-%016x", m.Position, m.Id)
}

// ParseCursor takes only what FormatCursor gives, so that a cursor which was cut short is not taken for that of a lost push.
func ParseCursor(text string) (*pb.Mark, error) {
	position, id, _ := strings.Cut(text, "-")
	m := new(pb.Mark)
	id, m.Regional = strings.CutPrefix(id, "r")
	m.Position, _ = strconv.ParseUint(position, 10, 64) // After an error the texts differ.
	m.Id, _ = strconv.ParseUint(id, 16, 64)
	if m.Position == 0 || FormatCursor(m) != text {
		return nil, errCursor
	}
	return m, nil
}

// CursorOf returns the cursor from which a repository's feed gives all that follows a state.
func CursorOf(state *pb.State) string { return FormatCursor(protocol.MarkOf(state)) }
