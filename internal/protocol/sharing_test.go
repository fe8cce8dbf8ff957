package protocol

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

// One list follows after every few changes, and another so seldom that the map has forgotten them.
func TestWhatFollowsTheChangesOfTheMapEqualsAWalkOverIt(t *testing.T) {
	random, cluster := rand.New(rand.NewPCG(1, 2)), NewMap(40)
	members := func() (chosen []*pb.Member) {
		for _, i := range random.Perm(6)[:3] {
			chosen = append(chosen, &pb.Member{Node: string(rune('a' + i)), Disk: 1})
		}
		return chosen
	}
	check := func(sharing *Sharing[string]) {
		var own []uint32
		shared, moving := map[string][]uint32{}, false
		for group := range cluster.Groups() {
			config := cluster.Config(group)
			if peers := NodesBeside(config, "a"); peers != nil {
				own, moving = append(own, group), moving || IsMoving(config)
				for _, peer := range peers {
					shared[peer] = append(shared[peer], group)
				}
			}
		}
		require.Equal(t, shared, sharing.Groups())
		require.True(t, slices.Equal(slices.Sorted(maps.Keys(shared)), sharing.Peers()))
		require.True(t, slices.Equal(own, cluster.GroupsOf("a")))
		require.Equal(t, moving, cluster.HelpsToMove("a"))
	}
	often, seldom := SharingOf(cluster, "a"), SharingOf(cluster, "a")
	for version := uint64(1); version <= 12*keptChanges; version++ {
		config := &pb.Config{Group: random.Uint32N(cluster.Groups()), Version: version, Members: members()}
		if random.IntN(20) == 0 {
			config.Next = members()
		}
		require.True(t, cluster.Learn(config))
		if random.IntN(10) == 0 {
			check(often)
		}
		if version%(4*keptChanges) == 0 {
			require.Less(t, seldom.seen, cluster.indexes["a"].forgotten)
			check(seldom)
		}
		if version == 6*keptChanges {
			var halves []*pb.Config
			for group := range 2 * cluster.Groups() {
				halves = append(halves, &pb.Config{Group: group, Version: version + 1, Members: members()})
			}
			cluster.Double(1, halves)
			version++
		}
	}
}
