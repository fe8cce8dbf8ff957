package handlers

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (w *world) eventsAt(cursor string) types.EventPage {
	w.Helper()
	return ask[types.EventPage](w, "GET repos/a/-/events?limit=1000&cursor="+cursor, "", http.StatusOK)
}

func (w *world) refuses(cursor string) types.Error {
	w.Helper()
	return ask[types.Error](w, "GET repos/a/-/events?cursor="+cursor, "", http.StatusGone)
}

func (h *history) cursor() string { return types.CursorOf(h.states[len(h.entries)]) }

// through returns the history as a snapshot or a backup has it.
func (h *history) through(entries int) *history {
	return &history{slices.Clone(h.states[:entries+1]), slices.Clone(h.entries[:entries])}
}

func (h *history) restore(clock time.Time) {
	h.add(&pb.Push{Op: pb.Op_OP_CONFIGURE, Generation: 1, NewTimeline: protocol.NewReset(rand.Uint64(), clock, 0)}, nil)
}

func (h *history) create(refs ...string) {
	for _, ref := range refs {
		h.add(&pb.Push{Updates: []*pb.Update{{Ref: ref, New: make([]byte, 20)}}}, nil)
	}
}

func TestACursorOfALostHistoryIsGoneWhateverTheClocks(t *testing.T) {
	now := time.Now()
	for _, ahead := range []time.Duration{-time.Hour, -2 * time.Microsecond, 0, time.Hour} {
		for _, how := range []string{"restored", "reopened", "put back"} {
			w, lost := newWorld(t, 3), newHistory(2)
			shared := lost.cursor()
			lost.restore(now)
			lost.create("refs/heads/lost")
			switch w.put("a", lost.through(3)); how {
			case "restored":
				w.repos["a"].restore(now.Add(ahead))
			case "reopened":
				before := w.groups.Config(w.groups.Group("a"))
				w.reset("a", 3, protocol.Reopened(before, before.Version+1, before.Members, nil, 0xabc, now.Add(ahead)))
			default:
				w.put("a", lost.through(4))
			}
			for i := range 6 { // The new history is behind the cursor, then at its very position, and then past it.
				require.True(t, w.refuses(lost.cursor()).Undone, "%s with a clock %v ahead", how, ahead)
				w.repos["a"].create(fmt.Sprint("refs/heads/new", i))
			}
			page := w.eventsAt(shared)
			require.Len(t, page.Events, 7, "a reset and the pushes")
			require.Equal(t, w.repos["a"].cursor(), page.Cursor)
		}
	}
}

func TestEachEventIsACursorAndTheParentOfTheNext(t *testing.T) {
	w, h := newWorld(t, 3), newHistory(1)
	for i := range protocol.MaxTimelines + 2 {
		h.restore(time.UnixMicro(int64(100 * (i + 1))))
		h.create("refs/heads/main", protocol.TableRefs+"locks")
		h.add(&pb.Push{Op: pb.Op_OP_DELIVERED}, nil)
	}
	w.put("a", h)
	all := w.events(0).Events
	require.Len(t, all, 1+2*(protocol.MaxTimelines+2))
	for i, e := range all {
		require.Equal(t, all[i+1:], w.eventsAt(e.ID).Events)
		if i > 0 {
			require.Equal(t, all[i-1].ID, e.Parent)
		}
	}
	require.Empty(t, w.eventsAt(h.cursor()).Events)

	w.trimmed = 4
	require.Equal(t, all[3:], w.eventsAt(all[2].ID).Events, "the cursor's own entry need not be kept")
	forgotten := w.refuses(all[0].ID)
	require.False(t, forgotten.Undone)
	require.Equal(t, all[2].Position, *forgotten.Resume)
}

func TestADamagedCursorIsNotTakenForALostPush(t *testing.T) {
	w := newWorld(t, 3)
	w.put("a", newHistory(2))
	cursor := w.repos["a"].cursor()
	for _, bad := range []string{"", "3", "now", cursor[:len(cursor)-1], cursor + "0", "0" + cursor, "0" + cursor[1:], cursor + "&after=3"} {
		ask[types.Error](w, "GET repos/a/-/events?cursor="+bad, "", http.StatusBadRequest)
	}
}
