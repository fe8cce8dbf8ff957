package handlers

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/authtest"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// reopen takes a repository back to one of its entries, and commits the reset.
func (w *world) reopen(repo string, survived int) {
	before := w.groups.Config(w.groups.Group(repo))
	w.reset(repo, survived, protocol.Reopened(before, before.Version+1, before.Members, nil, 0xabc, time.Now()))
}

func (w *world) reset(repo string, survived int, config *pb.Config) {
	h := w.repos[repo]
	w.groups.Learn(config)
	entry, state := protocol.NextEntryWith(h.states[survived], protocol.ResetAfter(config, h.states[survived]), nil, 0)
	w.put(repo, &history{append(h.states[:survived+1:survived+1], state), append(h.entries[:survived:survived], entry)})
}

func (w *world) events(after uint64) types.EventPage {
	return ask[types.EventPage](w, fmt.Sprint("GET repos/a/-/events?limit=1000&after=", after), "", http.StatusOK)
}

// withoutParents drops what depends on where a page began.
func withoutParents(events []types.Event) (bare []types.Event) {
	for _, e := range events {
		e.Parent = ""
		bare = append(bare, e)
	}
	return bare
}

// overtaken is a world in which a repository's group is reopened just after its state has been read.
type overtaken struct{ *world }

func (w overtaken) Read(ctx context.Context, place router.Place, read *pb.Read) (*pb.Reading, error) {
	if read.What == nil {
		defer func() {
			w.reopen(place.Repo, 2)
			w.repos[place.Repo].push(9)
		}()
	}
	return w.world.Read(ctx, place, read)
}

func (w overtaken) Head(ctx context.Context, repo string) (*pb.State, *pb.Ref, error) {
	state, _, err := router.Current(ctx, w, repo)
	return state, nil, err
}

func (w overtaken) Refs(ctx context.Context, repo, _, _ string, _ int, _ refs.Sight) (*pb.State, []*pb.Ref, error) {
	state, _, err := w.Head(ctx, repo)
	return state, nil, err
}

func TestAReadThatAReopeningOvertakesMixesNoTimelines(t *testing.T) {
	for path, want := range map[string]string{"refs": `"position":7,`, "events?after=5": "reopened", "description": "reopened"} {
		w := overtaken{newWorld(t, 3)}
		w.put("a", newHistory(6))
		access, admin := authtest.NewAccess(t)
		request, recorder := httptest.NewRequest(http.MethodGet, types.Prefix+"repos/a/-/"+path, nil), httptest.NewRecorder()
		request.SetBasicAuth("", admin.Secret)
		New(Options{Access: access, Cluster: w, Repos: w, Inspect: w, Map: w.groups, Memory: gateway.NewBudget("test", 1<<30)}).ServeHTTP(recorder, request)
		require.Contains(t, recorder.Body.String(), want, path)
		require.Equal(t, want == "reopened", recorder.Code == http.StatusServiceUnavailable, path)
	}
}

func TestOnlyACursorOfAnAbandonedTimelineIsGone(t *testing.T) {
	w := newWorld(t, 3)
	w.put("a", newHistory(6))
	w.reopen("a", 4)
	w.repos["a"].push(1)

	page := w.events(3)
	require.Len(t, page.Events, 3)
	kept, reset, pushed := page.Events[0], page.Events[1], page.Events[2]
	require.EqualValues(t, 4, kept.Position)
	require.Equal(t, types.Event{
		Op: types.Reset, Position: reset.Position, ID: pushed.Parent, Parent: kept.ID, Time: reset.Time, Timeline: "0000000000000abc", Reopened: true,
		Updates: []types.Update{},
	}, reset)
	require.Equal(t, pushed.Position, page.Next)
	for _, lost := range []uint64{5, 7, reset.Position - 1} {
		require.Equal(t, page.Position, *ask[types.Error](w, fmt.Sprint("GET repos/a/-/events?after=", lost), "", http.StatusGone).Resume)
	}
	require.Equal(t, []types.Event{pushed}, w.events(reset.Position).Events)
}

func TestACursorThatAHandoverMayHaveGivenToAnotherPushIsGone(t *testing.T) {
	for recorded, status := range map[bool]int{false: http.StatusOK, true: http.StatusGone} {
		w := newWorld(t, 3)
		w.put("a", newHistory(6))
		config := w.groups.Config(w.groups.Group("a")).CloneVT()
		config.Version, config.Reopening = config.Version+1, protocol.HandedOver(config, recorded, 0xabc, time.Now())
		w.reset("a", 4, config)
		w.repos["a"].push(1)
		ask[map[string]any](w, "GET repos/a/-/events?after=4", "", status)
		require.Len(t, w.eventsAt(types.CursorOf(w.repos["a"].states[4])).Events, 2, "an id names only one of them")
		w.refuses("4-0000000000000001")

		var paged []types.Event
		for page := (types.EventPage{Position: 1}); page.Next < page.Position; {
			page = ask[types.EventPage](w, fmt.Sprint("GET repos/a/-/events?limit=1&after=", page.Next), "", http.StatusOK)
			paged = append(paged, page.Events...)
		}
		require.Len(t, paged, 5)
		require.Equal(t, withoutParents(w.events(0).Events), withoutParents(paged), "a reader that comes afterwards is never refused")
		require.Equal(t, withoutParents(paged[4:]), withoutParents(w.events(paged[3].Position).Events), "the reset's position names the state that survived")
	}
}

func TestEventsKeepTheirPositionsThroughMoreResetsThanAStateKeeps(t *testing.T) {
	w, h := newWorld(t, 3), newHistory(1)
	for i := range 2 * protocol.MaxTimelines {
		h.add(&pb.Push{Op: pb.Op_OP_CONFIGURE, Generation: 1, NewTimeline: &pb.Reset{Id: 1, Position: uint64(100 * (i + 1))}}, nil)
		h.push(1)
	}
	w.put("a", h)
	all := w.events(0).Events
	require.Len(t, all, 1+4*protocol.MaxTimelines)
	for i, e := range all {
		require.EqualValues(t, 100*((i+1)/2)+2*(1-i%2), e.Position)
		require.Equal(t, all[i+1:], w.events(e.Position).Events)
	}
	ask[types.Error](w, "GET repos/a/-/events?after=150", "", http.StatusGone)

	w.trimmed = 5
	resume := *ask[types.Error](w, "GET repos/a/-/events?after=102", "", http.StatusGone).Resume
	require.Equal(t, withoutParents(all[4:]), withoutParents(w.events(resume).Events))
}

func TestShowKeepsTheJumpOfAnEarlierReleasesReopening(t *testing.T) {
	w := newWorld(t, 3)
	w.put("a", newHistory(6))
	config := w.groups.Config(w.groups.Group("a")).CloneVT()
	config.Version, config.Lineage = 2, 1
	w.groups.Learn(config)
	delete(w.held, "node3")
	repo, want := ask[types.Repo](w, "GET repos/a", "", http.StatusOK), uint64(protocol.PositionIn(1, 7))
	require.Equal(t, []uint64{want, want, 0}, []uint64{repo.Position, repo.Replicas[0].Position, repo.Replicas[2].Position})
}
