package feed_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/webhook"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
)

// repo is a cluster of one repository, whose history can be trimmed.
type repo struct {
	router.Cluster
	deliverer *feed.Deliverer
	heard     chan feed.Delivery

	mu      sync.Mutex
	state   *pb.State
	entries []*pb.Entry
	trimmed uint64
	config  *pb.Config
	// frozen refuses to save the webhook's progress.
	frozen bool
}

func newRepo(t *testing.T) *repo {
	r := &repo{config: &pb.Config{}, heard: make(chan feed.Delivery, 100)}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var delivery feed.Delivery
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&delivery))
		r.heard <- delivery
	}))
	t.Cleanup(server.Close)
	hooks := webhook.New([]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, time.Minute)
	r.deliverer = feed.New(hooks, func(string) bool { return true }, slog.New(slog.DiscardHandler))
	r.commit(&pb.Push{Op: pb.Op_OP_CREATE}, &pb.Meta{
		Generation: 1, Settings: &pb.Settings{PostReceive: &pb.Webhook{Url: server.URL}},
	})
	return r
}

func (r *repo) commit(push *pb.Push, meta *pb.Meta) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.add(protocol.NextEntry(r.state, []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: meta}}}, 1))
}

func (r *repo) add(entry *pb.Entry, next *pb.State) {
	r.state, r.entries = next, append(r.entries, entry)
	r.deliverer.Note("app", next)
}

// reopen commits the reset of a reopening at a position.
func (r *repo) reopen(position int64) {
	r.config = protocol.Reopened(r.config, 0, nil, nil, uint64(position), time.UnixMicro(position))
	r.add(protocol.NextEntryWith(r.state, protocol.ResetAfter(r.config, r.state), nil, 1))
}

func (r *repo) pushTimes(n int) {
	for range n {
		r.commit(&pb.Push{Updates: []*pb.Update{{Ref: "refs/heads/main", New: make([]byte, 20)}}}, nil)
	}
}

func (r *repo) current() *pb.State {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

func (r *repo) Push(_ string, push *pb.Push, _ []byte) router.Answer {
	if r.frozen {
		return router.Answer{Status: router.Refused}
	}
	meta := r.current().Meta.CloneVT()
	meta.Delivered = max(meta.Delivered, push.Meta.Delivered)
	r.commit(push, meta)
	return router.Answer{Status: router.Decided}
}

func (r *repo) Locate(_ context.Context, name string, _ *pb.Read) (router.Place, error) {
	return router.Place{Repo: name, Position: r.current().Position}, nil
}

func (r *repo) Read(_ context.Context, _ router.Place, read *pb.Read) (*pb.Reading, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	asked := read.GetEntries()
	if asked != nil && asked.After < r.trimmed {
		return nil, router.ErrTrimmed
	}
	return &pb.Reading{State: r.state, Entries: r.entries[asked.GetAfter():][:asked.GetLimit()]}, nil
}

// deliver runs the deliverer until the cursor is at the repository's position, and returns the calls.
func (r *repo) deliver(t *testing.T) (calls []feed.Delivery) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.deliverer.Run(ctx, r) })
	assert.Eventually(t, func() bool { return !protocol.HasUndelivered(r.current()) }, time.Minute, time.Millisecond)
	stop()
	running.Wait()
	for len(r.heard) > 0 {
		calls = append(calls, <-r.heard)
	}
	return calls
}

func TestABacklogGoesInBatchesAndThenTheRepositoryRests(t *testing.T) {
	t.Parallel()
	r := newRepo(t)
	require.False(t, protocol.HasUndelivered(r.current()))
	r.pushTimes(250)
	calls, position := r.deliver(t), uint64(1)
	require.Len(t, calls, 3)
	for _, call := range calls {
		for _, event := range call.Events {
			position++
			require.Equal(t, position, event.Position)
		}
	}
	require.EqualValues(t, 251, position)
}

func TestAWebhookIsToldOfEventsThatLeftHistory(t *testing.T) {
	t.Parallel()
	r := newRepo(t)
	r.pushTimes(10)
	r.trimmed = 8
	calls := r.deliver(t)
	require.Len(t, calls, 2)
	require.EqualValues(t, 8, calls[0].LostThrough)
	require.Empty(t, calls[0].Events)
	require.Len(t, calls[1].Events, 3)
	require.EqualValues(t, 9, calls[1].Events[0].Position)
}

func TestAWebhookIsToldOfEveryReopening(t *testing.T) {
	t.Parallel()
	r := newRepo(t)
	r.pushTimes(1)
	const first, second = 1 << 50, 1<<50 + 1<<30
	r.reopen(first)
	told := r.deliver(t)
	require.Len(t, told, 2, "it is told though no push follows")
	require.EqualValues(t, 2, told[0].Events[0].Position)
	resetID := types.FormatCursor(protocol.NewMark(first, r.entries[1].Id))
	reset := feed.Delivery{Repository: "app", StoredSum: protocol.StoredSum("app"), Generation: 1, ID: resetID, LostThrough: first, Events: []types.Event{}}
	require.Equal(t, reset, told[1])

	r.reopen(second)
	r.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE}, r.current().Meta.CloneVT())
	r.pushTimes(1)
	calls := r.deliver(t)
	require.Len(t, calls, 2)
	require.EqualValues(t, second, calls[0].LostThrough)
	require.EqualValues(t, second+3, calls[1].Events[0].Position)

	r.pushTimes(1)
	require.Len(t, r.deliver(t), 1, "it is told once")
}

func TestAWebhookIsToldOfARestoreThatUndeletes(t *testing.T) {
	t.Parallel()
	r := newRepo(t)
	deleted, back := r.current().Meta.CloneVT(), r.current().Meta.CloneVT()
	deleted.DeletedMs, back.Generation = 1, 2
	r.commit(&pb.Push{Op: pb.Op_OP_DELETE}, deleted)
	back.Delivered = r.current().Position
	updates := []*pb.Update{{Ref: "refs/heads/main", New: make([]byte, 20)}}
	r.commit(&pb.Push{Op: pb.Op_OP_UNDELETE, Updates: updates, NewTimeline: &pb.Reset{Id: 1, Position: 1000}}, back)
	calls := r.deliver(t)
	require.Len(t, calls, 2)
	require.EqualValues(t, 1000, calls[0].LostThrough)
	require.EqualValues(t, 1001, calls[1].Events[0].Position)
}

func TestAnUndeleteHidesNoReopeningFromAWebhook(t *testing.T) {
	t.Parallel()
	for op, calls := range map[pb.Op]int{pb.Op_OP_UNDELETE: 2, pb.Op_OP_CREATE: 1} { // A new repository has lost nothing.
		for _, whileDeleted := range []bool{false, true} {
			r := newRepo(t)
			r.pushTimes(1)
			r.deliver(t)
			for _, want := range []int{calls, 1} {
				if r.config.Lineage == 0 && !whileDeleted {
					r.reopen(1 << 50)
				}
				deleted := r.current().Meta.CloneVT()
				deleted.DeletedMs = 1
				r.commit(&pb.Push{Op: pb.Op_OP_DELETE}, deleted)
				if r.config.Lineage == 0 {
					r.reopen(1 << 50)
				}
				back := r.current().Meta.CloneVT()
				back.DeletedMs, back.Generation, back.Owed = 0, back.Generation+1, back.Owed && op == pb.Op_OP_UNDELETE
				r.commit(&pb.Push{Op: op}, back)
				r.pushTimes(1)
				told := r.deliver(t)
				require.Len(t, told, want, op)
				require.Equal(t, want == 2, told[0].LostThrough > 0, op)
			}
		}
	}
}

func TestRaisingTheCursorSkipsNoPushOfTheSameEntry(t *testing.T) {
	t.Parallel()
	r := newRepo(t)
	r.pushTimes(1)
	raised := r.current().Meta.CloneVT()
	raised.Delivered = r.current().Position
	raise := &pb.Voted{Push: &pb.Push{Op: pb.Op_OP_DELIVERED}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: raised}}
	_, alone := protocol.NextEntry(r.current(), []*pb.Voted{raise}, 1)
	require.False(t, protocol.HasUndelivered(alone))
	_, shared := protocol.NextEntry(r.current(), []*pb.Voted{raise, r.entries[1].Pushes[0]}, 1)
	require.True(t, protocol.HasUndelivered(shared))
}

func TestACallsParentIsTheLastCallsIDWhateverCameBetween(t *testing.T) {
	t.Parallel()
	r := newRepo(t)
	r.pushTimes(150)
	calls := r.deliver(t)
	for _, silent := range []int{0, 1, 300} {
		for range silent {
			r.commit(&pb.Push{Op: pb.Op_OP_UPDATE, Updates: []*pb.Update{{Ref: protocol.TableRefs + "locks", New: make([]byte, 20)}}}, nil)
		}
		r.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE}, r.current().Meta.CloneVT())
		r.pushTimes(1)
		calls = append(calls, r.deliver(t)...)
	}
	require.Len(t, calls, 5)
	for i, call := range calls[1:] {
		require.NotEmpty(t, call.Parent)
		require.Equal(t, calls[i].ID, call.Parent)
	}

	// Once the last event has left history, the parent is the earliest state that is known.
	r.trimmed = r.current().Position
	kept := types.CursorOf(r.current())
	r.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE}, r.current().Meta.CloneVT())
	r.pushTimes(1)
	require.Equal(t, kept, r.deliver(t)[0].Parent)
}

func TestAWebhookHearsOfAPushThatItMissedByTheParent(t *testing.T) {
	t.Parallel()
	r := newRepo(t)
	r.pushTimes(1)
	r.commit(&pb.Push{OldSettings: new(pb.Settings), Updates: []*pb.Update{{Ref: "refs/heads/while-off", New: make([]byte, 20)}}}, nil)
	missed := types.CursorOf(r.current())
	r.pushTimes(1)
	calls := r.deliver(t)
	require.Len(t, calls, 2, "no call spans a gap")
	require.Equal(t, missed, calls[1].Parent)
}

func TestAWebhookHearsOfAReopeningThatTakesPositionsDown(t *testing.T) {
	t.Parallel()
	r := newRepo(t)
	r.pushTimes(1)
	survivor, survived := r.current(), len(r.entries)
	r.commit(&pb.Push{Op: pb.Op_OP_CONFIGURE, NewTimeline: &pb.Reset{Id: 1, Position: 1 << 51}}, r.current().Meta.CloneVT())
	r.frozen = true // So the deliverer remembers how far it has come, as on a node that is behind the others.
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.deliverer.Run(ctx, r) })
	defer running.Wait()
	defer stop()
	awaitLoss := func(through uint64) {
		require.Eventually(t, func() bool { return len(r.heard) > 0 && (<-r.heard).LostThrough == through }, 20*time.Second, time.Millisecond)
	}
	awaitLoss(1 << 51)
	r.mu.Lock()
	r.state, r.entries = survivor, r.entries[:survived:survived]
	r.reopen(1 << 50)
	r.mu.Unlock()
	awaitLoss(1 << 50)
}
