package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/allocations"
)

// restAll returns once the repositories that are not in use rest.
func (n *node) restAll() {
	require.NoError(n.t, errors.Join(n.Sync(), n.log.CatchUp()))
	for waiting := true; waiting; time.Sleep(10 * time.Millisecond) {
		n.restIdle(math.MaxInt)
		n.awake.mu.Lock()
		waiting = len(n.awake.line) > 0
		n.awake.mu.Unlock()
	}
}

func TestARepositoryWakesAsItWas(t *testing.T) {
	n, client := started(t, Options{still: true})
	n.grow(demo, client, 3)
	r, _ := n.repos.Peek(demo)
	was := r.state.Load()
	n.restAll()
	require.True(t, was.row.EqualVT(must(n.Row(demo))))
	require.NotNil(t, r.state.Pointer.Load().encoded, "it rests, even through a listing")

	now := n.view(demo).state
	require.True(t, was.row.EqualVT(now.row) && was.ancestors.EqualVT(now.ancestors))
	require.NotNil(t, now.restedEntry)
	for _, logged := range was.newest {
		require.True(t, logged.EqualVT(must(n.view(demo).entry(logged.Entry.Position))))
	}
	n.grow(demo, client, 1)
	require.Nil(t, n.view(demo).state.restedEntry)
	n.requireSound(demo)
}

func TestTheLineKeepsNoRepositoryThatWasEvicted(t *testing.T) {
	n, _ := started(t, Options{still: true})
	n.restAll()
	must(n.Read(demo)).Close()
	n.repos.Remove(demo)
	require.Len(t, n.awake.line, 1)
	require.Nil(t, n.awake.line[0].repo)
}

// Each collection visits what is counted here.
func TestAnIdleRepositoryKeepsFewObjects(t *testing.T) {
	const repos = 200
	n, random := newNode(t, Options{still: true}), rand.NewChaCha8([32]byte{})
	fill := func(folder string) {
		for i := range repos {
			name, meta := fmt.Sprint(folder, "/", i), &pb.Meta{Generation: 1, StorageId: 1, Head: main, Settings: &pb.Settings{}}
			require.NoError(t, n.propose(name, &pb.Push{}, &pb.Outcome{Meta: meta}, nil).publish())
			require.NoError(t, commitEntry(n.Store, name, []madePush{makePush(random, main, git.ID{})}))
		}
		n.restAll()
	}
	fill("first") // These also fill pools and make tables.
	kept := allocations.In("store", "protocol", "git/").Of(func() { fill("counted") }).KeptObjects / repos
	t.Logf("%d objects", kept)
	require.Positive(t, kept)
	require.LessOrEqual(t, kept, int64(14))
}
