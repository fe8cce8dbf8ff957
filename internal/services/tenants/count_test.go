package tenants

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/tenants/tenantspb"
	"quorate/internal/store"
)

// countOf counts one group of three, whose nodes give these answers. One that has none hangs, unless it is listed as down.
func countOf(t *testing.T, answers map[string]*tenantspb.Census) (Holdings, bool) {
	placement := protocol.NewMap(1)
	placement.Learn(&pb.Config{Version: 1, Members: []*pb.Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 1}, {Node: "c", Disk: 1}}})
	held, whole := count(t.Context(), placement, 1, func(ctx context.Context, node string) *tenantspb.Census {
		if _, listed := answers[node]; !listed {
			<-ctx.Done()
		}
		return answers[node]
	})
	return held[0], whole
}

func saying(disk, progress, repos uint64) *tenantspb.Census {
	return &tenantspb.Census{Disk: disk, Groups: []uint32{0}, Tallies: []*tenantspb.Tally{{Progress: progress, Repos: repos}}}
}

func TestACountTakesTheFurthestMemberAndWaitsOnlyForAMajority(t *testing.T) {
	held, whole := countOf(t, map[string]*tenantspb.Census{"a": saying(1, 5, 5), "b": saying(1, 7, 3)})
	require.True(t, whole)
	require.EqualValues(t, 3, held.Repos, "the other has missed two deletes")

	held, whole = countOf(t, map[string]*tenantspb.Census{"a": saying(1, 5, 5), "b": saying(2, 9, 9), "c": nil})
	require.False(t, whole, "one is down, and one has a disk that is no member")
	require.EqualValues(t, 5, held.Repos)
}

func TestADeletedParentCountsUntilItsLastForkIsDeleted(t *testing.T) {
	c := new(Service).censuses([]string{"a"})[0]
	set := func(name string, size store.Size) [3]uint64 {
		r := c.replica(name, 0)
		c.change(name, r, func() { r.Size = size })
		return [3]uint64{c.groups[0].GetRepos(), c.groups[0].GetBytes(), c.groups[0].GetDeletedBytes()}
	}
	set("a~2", store.Size{Position: 1, Exists: true, ForkOf: "a~1", Bytes: 1})
	set("a~1", store.Size{Position: 1, Exists: true, ForkOf: "a", Bytes: 10})
	require.Equal(t, [3]uint64{3, 111, 0}, set("a", store.Size{Position: 1, Exists: true, Bytes: 100}))
	require.Equal(t, [3]uint64{2, 111, 0}, set("a", store.Size{Position: 2, Bytes: 100}))
	require.Equal(t, [3]uint64{1, 111, 0}, set("a~1", store.Size{Position: 2, ForkOf: "a", Bytes: 10}))
	require.Equal(t, [3]uint64{0, 0, 111}, set("a~2", store.Size{Position: 2, ForkOf: "a~1", Bytes: 1}))
	for _, name := range []string{"a", "a~1", "a~2"} { // The group leaves the node.
		set(name, store.Size{})
	}
	require.Empty(t, c.repos)
	require.Empty(t, c.groups)
}
