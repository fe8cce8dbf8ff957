package reads

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/nodetest"
)

// checkOutNew pushes one more file, and returns how many objects a shallow clone then has.
func (c *cluster) checkOutNew() uint32 {
	tip := c.Commit(100)
	c.Push(nodetest.Main, c.A)
	return c.objectsIn(c.fetchOf(shallowCloneOf(tip), "a"))
}

func shallowCloneOf(id git.ID) *pb.Fetch {
	return &pb.Fetch{Wants: [][]byte{id.Bytes()}, Shallows: [][]byte{id.Bytes()}, Done: true}
}

func (ps *pools) kept() *pool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.ofFamily[nodetest.Repo]
}

func TestAPoolLastsUntilARepositoryThatGaveToItIsForgotten(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	service := c.services[c.A]
	require.EqualValues(t, 3, c.checkOutNew())
	first := service.pools.kept()
	require.NotNil(t, first)
	service.Forget(nodetest.Repo + "~fork")
	require.EqualValues(t, 4, c.checkOutNew())
	require.Same(t, first, service.pools.kept())

	service.Forget(nodetest.Repo)
	require.Nil(t, service.pools.kept())
	require.Nil(t, first.file.file.Load(), "its file is closed")
	require.EqualValues(t, 5, c.checkOutNew())
}

func TestAPurgeDropsAPoolThatAnOlderViewMayYetAddTo(t *testing.T) {
	ps := &pools{maxMemoryBytes: 1 << 20, ofFamily: map[string]*pool{}}
	p := ps.open("app~fork")
	ps.forget("app~fork")
	p.givers["app~fork"] = true
	ps.release(p, "app~fork")
	require.Empty(t, ps.ofFamily)
}

type fullDisk struct{ scratchDisk }

func (fullDisk) TakeSpare(uint64) error { return errors.New("full") }

func TestACheckoutThatNoPoolCanHoldIsServedAllTheSame(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]func(*pools){
		"memory": func(ps *pools) { ps.maxMemoryBytes = 100 },
		"disk":   func(ps *pools) { ps.disk = fullDisk{ps.disk} },
	} {
		c := newCluster(t)
		ps := c.services[c.A].pools
		limit(ps)
		for objects := range uint32(2) {
			require.Equal(t, 3+objects, c.checkOutNew(), name)
			p := ps.kept()
			require.True(t, p == nil || p.Pool == nil, name)
		}
	}
}

func TestACheckoutThatFindsItsPoolFullBeginsTheNext(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	ps := c.services[c.A].pools
	ps.maxMemoryBytes = 1500 // Room for a few of these checkouts.
	pools := map[*pool]bool{}
	for objects := range uint32(5) {
		require.Equal(t, 3+objects, c.checkOutNew())
		p := ps.kept()
		require.NotNil(t, p.Pool)
		pools[p] = true
	}
	require.Greater(t, len(pools), 1)
}

func TestThePoolsThatWereUsedLongestAgoMakeRoom(t *testing.T) {
	ps := &pools{maxMemoryBytes: 1 << 20, ofFamily: map[string]*pool{}}
	defer ps.close()
	use := func(repo string, fileBytes int64) {
		p := ps.open(repo)
		p.givers[repo] = true
		p.file.size.Store(fileBytes)
		ps.release(p, repo)
	}
	for _, repo := range []string{"a", "b", "a~fork", "c"} {
		use(repo, maxPooledBytes/2)
	}
	require.Equal(t, []string{"a", "c"}, slices.Sorted(maps.Keys(ps.ofFamily)))
	for i := range 2 * maxPools {
		use(fmt.Sprint(i), 1)
	}
	require.Len(t, ps.ofFamily, maxPools)
}

func TestAFamilysShallowClonesGoToOneReplica(t *testing.T) {
	firsts := map[string]bool{}
	for i := range 20 {
		id := git.IDOf(fmt.Appendf(nil, "%020d", i))
		firsts[Fetch{From: Source{Repo: fmt.Sprint("app~", i), Nodes: []string{"a", "b", "c"}}, Request: shallowCloneOf(id)}.order()[0]] = true
	}
	require.Len(t, firsts, 1)
}
