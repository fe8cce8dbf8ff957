package store

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/visible"
)

func TestAConfinedReaderGetsWhatWasReplacedOnlyWithinTheGrace(t *testing.T) {
	t.Parallel()
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	n.now = time.Now().Add(-2 * protocol.ReadersGrace)
	n.create(demo, git.SHA1)
	base := n.grow(demo, client, 1)
	forceAway := func() (parent, tip git.ID) {
		parent, tip = n.grow(demo, client, 1), n.grow(demo, client, 1)
		client.Git("reset", "--hard", base.String())
		n.run(demo, main, base, nil).commit()
		return parent, tip
	}
	oldParent, old := forceAway()
	client.Git("tag", "--message=deleted", "v1", base.String())
	tag := client.ID("v1")
	n.run(demo, "refs/tags/v1", tag, client.Pack("v1", "^"+base.String())).commit()
	n.run(demo, "refs/tags/v1", git.ID{}, nil).commit()
	n.now = time.Now().Add(-protocol.ReadersGrace / 2)
	recentParent, recent := forceAway()
	n.now = time.Now()
	tip := n.grow(demo, client, 2)

	ask := func(request *pb.Fetch) *pb.Fetched {
		request.Done = true
		whole := must(n.view(demo).Round(t.Context(), request, fetch.Budget{Objects: 1000, Bytes: 1 << 20}))
		if small, err := n.view(demo).Fetch(request); err != nil {
			require.ErrorIs(t, err, git.ErrLarge)
		} else {
			require.True(t, whole.EqualVT(small))
		}
		return whole
	}
	serves := func(id git.ID, confined bool) bool {
		return len(ask(&pb.Fetch{Wants: git.RawIDs([]git.ID{id}), Confined: confined}).Pack) > 0
	}
	check := func(served, refused []git.ID) {
		t.Helper()
		for _, id := range served {
			require.True(t, serves(id, true), "%s", id)
		}
		for _, id := range refused {
			require.False(t, serves(id, true), "%s", id)
			require.True(t, serves(id, false), "%s", id)
		}
	}
	withContents := func(commits ...git.ID) (ids []git.ID) {
		for _, id := range commits {
			ids = append(ids, id, client.ID(id.String()+":"), client.ID(id.String()+":file"))
		}
		return ids
	}
	served, refused := withContents(tip, base, recent, recentParent), append(withContents(old, oldParent), tag)
	check(served, refused)
	n.restart()
	check(served, refused)

	absent := gittest.Hash(git.SHA1, gittest.Blob("never stored"))
	for _, id := range refused[1:3] { // A folder and a file.
		require.Equal(t, absent.Bytes(), ask(&pb.Fetch{Wants: git.RawIDs([]git.ID{absent, id}), Confined: true}).Unknown)
		require.Empty(t, ask(&pb.Fetch{Wants: git.RawIDs([]git.ID{tip}), Haves: git.RawIDs([]git.ID{id})}).Common)
	}

	unshallowed := ask(&pb.Fetch{
		Wants: git.RawIDs([]git.ID{tip}), Shallows: git.RawIDs([]git.ID{old, tip}), Deepen: &pb.Deepen{Depth: math.MaxInt32}, Confined: true,
	})
	require.Equal(t, git.RawIDs([]git.ID{tip}), unshallowed.Unshallow)
	reader := gittest.New(t, git.SHA1)
	reader.Pipe(unshallowed.Pack, "unpack-objects", "-q")
	require.NotContains(t, reader.Git("cat-file", "--batch-all-objects", "--batch-check"), oldParent.String())

	n.now = time.Now().Add(24 * time.Hour)
	_, ahead := forceAway()
	check([]git.ID{base}, []git.ID{ahead})
}

func TestAConfinedReadersHavesCountOnlyIfReached(t *testing.T) {
	n, client := started(t, Options{})
	base, gone := n.grow(demo, client, 1), n.grow(demo, client, 1)
	n.run(demo, main, base, nil).commit()
	request := &pb.Fetch{Haves: git.RawIDs([]git.ID{gone, base}), WaitForDone: true}
	require.Len(t, must(n.view(demo).Fetch(request)).Common, 2)
	request.Confined = true
	require.Equal(t, git.RawIDs([]git.ID{base}), must(n.view(demo).Fetch(request)).Common)
}

func TestARefusalTakesTheSameWorkForADeletedCommit(t *testing.T) {
	t.Parallel()
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	n.now = time.Now().Add(-2 * protocol.ReadersGrace)
	n.create(demo, git.SHA1)
	base, gone := n.grow(demo, client, 1), n.grow(demo, client, 1)
	n.run(demo, main, base, nil).commit()
	for _, id := range []git.ID{gone, gittest.Hash(git.SHA1, gittest.Blob("never stored"))} {
		request := &pb.Fetch{Wants: git.RawIDs([]git.ID{id}), Done: true, Confined: true}
		_, err := n.view(demo).Fetch(request)
		require.ErrorIs(t, err, git.ErrLarge)
		require.Contains(t, string(must(rawAt(id.String(), "file")(n.view(demo)))), "no such revision")
		require.Equal(t, id.Bytes(), must(n.view(demo).Round(t.Context(), request, fetch.Budget{Commits: 100})).Unknown)
	}
}

// SmallUnreached starts no process, and returns git.ErrLarge if it would need one.
func TestAShallowCommitThatAForkLacksNeedsNoListOfObjects(t *testing.T) {
	n, client := started(t, Options{})
	n.proposeFork().commit()
	want, later := n.ref(demoFork, main), n.grow(demo, client, 1)
	for _, depth := range []uint32{1, math.MaxInt32} {
		answer, err := visible.Round(seen{n.view(demoFork)}, &pb.Fetch{
			Wants: [][]byte{want.Bytes()}, Shallows: [][]byte{later.Bytes()}, Deepen: &pb.Deepen{Depth: depth}, Done: true, Confined: true,
		}, inProcess, (*browse.Repo).SmallUnreached)
		require.NoError(t, err)
		require.Nil(t, answer.Unknown)
		require.Empty(t, answer.Unshallow)
	}
}

func TestACopyCountsTheGraceFromItsPrimarysWrite(t *testing.T) {
	t.Parallel()
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	n.now = time.Now()
	n.create(demo, git.SHA1)
	base := n.grow(demo, client, 1)
	for _, age := range []time.Duration{0, 2 * protocol.ReadersGrace} {
		replaced := n.grow(demo, client, 1)
		client.Git("reset", "--hard", base.String())
		push := n.pushOf(demo, main, base, nil)
		push.Updates[0].ReplacedMs = time.Now().Add(-age).UnixMilli()
		must(n.check(demo, push, nil)).commit()
		request := &pb.Fetch{Wants: git.RawIDs([]git.ID{replaced}), Confined: true, Done: true}
		fetched := must(n.view(demo).Round(t.Context(), request, fetch.Budget{Objects: 1000, Bytes: 1 << 20}))
		require.Equal(t, age == 0, len(fetched.Pack) > 0, "replaced %v ago", age)
	}
}
