package bulk

import (
	"bytes"
	"os"
	"quorate/internal/admission"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/wire"
	"quorate/internal/reads/spool"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func cloneOf(id git.ID) *pb.Fetch { return &pb.Fetch{Wants: [][]byte{id.Bytes()}, Done: true} }

func (c *cluster) fetchOf(request *pb.Fetch, nodes ...string) Fetch {
	return Fetch{From: c.source(nodes...), Generation: 1, Request: request}
}

// firstTo adds haves that no repository holds, until the request is one that goes to node first.
func (c *cluster) firstTo(node string, request *pb.Fetch, nodes ...string) Fetch {
	f := c.fetchOf(request, nodes...)
	for f.order()[0] != node {
		request.Haves = append(request.Haves, bytes.Repeat([]byte{1}, 20))
	}
	return f
}

func (c *cluster) packIn(packs *spool.Spool, f Fetch) (data []byte, _ error) {
	r, err := c.gateway.Pack(c.t.Context(), f, packs)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	err = r.Each(c.t.Context(), make([]byte, 4096), func(piece []byte) error {
		data = append(data, piece...)
		return nil
	})
	return data, err
}

func (c *cluster) spool(room int64) *spool.Spool { return spool.InDir(c.t.TempDir(), time.Hour, room) }

// objectsIn fetches a pack through a gateway that has none, and has Git check it.
func (c *cluster) objectsIn(f Fetch) uint32 {
	data, err := c.packIn(c.spool(unlimited), f)
	require.NoError(c.t, err)
	c.work.Pipe(data, "unpack-objects", "-n")
	n, err := wire.PackObjects(data)
	require.NoError(c.t, err)
	return n
}

func TestTipThatWasForcedAwayIsStillServed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	old := c.commit(100)
	c.push(main, c.a)
	c.work.Git("commit", "--amend", "-m", "again")
	c.push(main, c.a)
	require.EqualValues(t, 3, c.objectsIn(c.fetchOf(cloneOf(old), "a")))
}

func TestBadRequestsAreRefusedAndCastNoSuspicion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	tip := [][]byte{c.commit(100).Bytes()}
	c.push(main, c.a)
	for _, request := range []*pb.Fetch{
		cloneOf(c.commit(100)),
		{Wants: tip, Deepen: &pb.Deepen{Excluded: []string{"nowhere"}}},
		{Wants: tip, Deepen: &pb.Deepen{Since: 4_000_000_000}},
		{Wants: tip, Shallows: [][]byte{c.work.ID("main~^{tree}").Bytes()}},
	} {
		fetched, err := c.gateway.Round(t.Context(), c.fetchOf(request, "a"))
		require.NoError(t, err, "%v", request)
		require.NotEmpty(t, fetched.Refusal+string(fetched.Unknown), "%v", request)
		require.Nil(t, fetched.Rest)
	}
	require.Zero(t, c.a.server.service.suspects.Len())
}

func TestReadMovesToAnotherNode(t *testing.T) {
	for name, scenario := range map[string]struct {
		harm    func(*cluster)
		reports bool
	}{
		"down":              {func(c *cluster) { require.NoError(c.t, c.b.port.Close()) }, false},
		"silent":            {func(c *cluster) { c.b.allowance.Store(0) }, false},
		"silent halfway":    {func(c *cluster) { c.b.allowance.Store(c.b.sent.Load() + 500<<10) }, false},
		"stalled":           {func(c *cluster) { c.b.stalled.Store(true) }, false},
		"behind":            {func(c *cluster) { c.commit(1); c.push(main, c.a) }, false},
		"diverged":          {func(c *cluster) { require.NoError(c.t, c.b.store.MarkDiverged(repo)) }, false},
		"altered reference": {func(c *cluster) { c.alterRef(c.b) }, true},
		"damaged pack":      {func(c *cluster) { c.spoil(c.b) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, git.SHA1)
			tip := c.commit(1 << 20)
			c.push(main, c.a, c.b)
			scenario.harm(c)
			require.EqualValues(t, 3, c.objectsIn(c.firstTo("b", cloneOf(tip), "a", "b")))
			state, refs, err := c.gateway.Refs(t.Context(), c.source("b", "a"))
			require.NoError(t, err)
			require.Equal(t, c.row(c.a).State.Id, state.Id)
			require.Len(t, refs, 1)
			require.Eventually(t, func() bool { return c.b.damaged.Load() == scenario.reports }, timeout, time.Millisecond)
		})
	}
}

func TestEqualFetchesShareOnePackWhileItIsRight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	request := cloneOf(c.commit(1 << 20))
	request.IncludeTag = true
	c.push(main, c.a)
	requirePacks := func(packs int64, objects uint32) {
		t.Helper()
		require.Equal(t, objects, c.objectsIn(c.fetchOf(request, "a")))
		require.InDelta(t, packs<<20, c.a.server.service.packs.Bytes(), 1<<19)
	}
	var clones errgroup.Group
	packs := c.spool(unlimited)
	for range 20 {
		f := c.fetchOf(request, "a")
		clones.Go(func() error { _, err := c.packIn(packs, f); return err })
	}
	require.NoError(t, clones.Wait())
	require.Less(t, c.a.sent.Load(), int64(3<<20), "a gateway takes a pack once")
	requirePacks(1, 3)

	c.commit(100)
	c.push(main, c.a)
	requirePacks(1, 3)

	c.work.Git("tag", "-am", "release", "v1", "main~")
	c.push("refs/tags/v1", c.a)
	requirePacks(2, 4)

	purged := c.meta(1)
	purged.PurgedMs = 1
	c.setMeta(repo, purged, c.a)
	requirePacks(3, 4)

	c.setMeta(repo, c.meta(2), c.a)
	_, err := c.packIn(packs, c.fetchOf(request, "a"))
	require.ErrorIs(t, err, ErrGeneration)
}

// oneTurn gives a node one turn for packing.
func oneTurn(o *ServerOptions) {
	policies := admission.NodePolicies()
	policies.Pack.Least, policies.Pack.Most = 1, 1
	o.Queue = admission.NewQueue(&admission.Load{}, policies)
}

func TestAPackThatFitsNowhereHoldsNoTurnWhileItsClientWaits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1, oneTurn, func(o *ServerOptions) { o.CacheBytes = 300 << 10 })
	small := c.commit(100)
	large := c.commit(8 << 20)
	c.push(main, c.a)
	waiting, err := c.gateway.Pack(t.Context(), c.fetchOf(cloneOf(large), "a"), c.spool(300<<10))
	require.NoError(t, err)
	require.EqualValues(t, 3, c.objectsIn(c.fetchOf(cloneOf(small), "a")))

	var data bytes.Buffer
	require.NoError(t, waiting.Each(t.Context(), make([]byte, 4096), func(piece []byte) error { _, err := data.Write(piece); return err }))
	waiting.Close()
	c.work.Pipe(data.Bytes(), "unpack-objects", "-n")
	c.a.server.Close()
	require.Zero(t, c.a.server.service.packs.Bytes())
	left, err := os.ReadDir(c.a.store.TempDir())
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAFetchWaitsForItsTurnAndLeavesANodeThatGoesSilentMeanwhile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1, oneTurn)
	tip := c.commit(100)
	c.push(main, c.a, c.b)
	var turns []*admission.Turn
	for _, n := range []*node{c.a, c.b} {
		turn, err := n.server.service.Queue.Acquire(t.Context(), admission.Work{Class: admission.Pack, Repo: "other"})
		require.NoError(t, err)
		defer turn.Release()
		turns = append(turns, turn)
	}
	var read errgroup.Group
	f, packs, before := c.firstTo("a", cloneOf(tip), "a", "b"), c.spool(unlimited), c.b.sent.Load()
	read.Go(func() error { _, err := c.packIn(packs, f); return err })
	time.Sleep(3 * hurriedTimeout)
	c.a.allowance.Store(0)
	require.Eventually(t, func() bool { return c.b.sent.Load() > before }, timeout, time.Millisecond)
	turns[1].Release()
	require.NoError(t, read.Wait())
}

func TestLongListingWithNamesThatAreNotUTF8(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	tip := c.commit(1)
	c.push(main, c.a)
	push := &pb.Push{}
	for i := range 2*refsPerPart + 1 {
		name := "refs/tags/\xff" + git.IDOf(append(make([]byte, 18), byte(i>>8), byte(i))).String()
		push.Updates = append(push.Updates, &pb.Update{Ref: name, New: tip.Bytes()})
	}
	c.publish(repo, push, &pb.Outcome{}, nil, []*node{c.a})
	state, refs, err := c.gateway.Refs(t.Context(), c.source("a"))
	require.NoError(t, err)
	require.Len(t, refs, len(push.Updates)+1)
	require.True(t, protocol.MatchesDigest(state, refs))
}
