package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const diskBytes = 1_000_000

// stored is a fleet whose disks hold just their groups.
type stored struct {
	nodes  []Node
	groups []Group
}

func newStored(nodes []Node, groups int, each int64) *stored {
	s := &stored{nodes, placed(nodes, groups, 3)}
	for g := range s.groups {
		s.groups[g].Bytes = each
	}
	return s
}

// measure returns the bytes on the fullest disk.
func (s *stored) measure() (most int64) {
	for i := range s.nodes {
		s.nodes[i].UsedBytes, s.nodes[i].TotalBytes = 0, diskBytes
	}
	for _, group := range s.groups {
		for _, n := range group.Members {
			s.nodes[n].UsedBytes += group.Bytes
			most = max(most, s.nodes[n].UsedBytes)
		}
	}
	return most
}

// follow carries out a plan, and returns the replicas and the bytes that it copied.
func (s *stored) follow(size int) (replicas int, bytes int64) {
	s.measure()
	for g, members := range Plan(s.nodes, s.groups, size) {
		for _, n := range members {
			if !slices.Contains(s.groups[g].Members, n) {
				replicas, bytes = replicas+1, bytes+s.groups[g].Bytes
			}
		}
		s.groups[g].Members = members
	}
	return replicas, bytes
}

func TestADiskOverTheMarkGivesUpLittleMoreThanItsExcess(t *testing.T) {
	s := newStored(fleetOf(12, 3), 200, diskBytes/100)
	s.groups[0].Bytes += diskBytes * 35 / 100
	excess := s.measure() - HighMark*diskBytes
	require.Positive(t, excess)
	_, bytes := s.follow(3)
	require.LessOrEqual(t, s.measure(), int64(HighMark*diskBytes))
	require.LessOrEqual(t, bytes, 3*(excess+diskBytes/100))

	s.groups[0].Bytes -= diskBytes * 9 / 100
	replicas, _ := s.follow(3)
	require.Zero(t, replicas, "nothing returns to a disk that is still over the low mark")
	s.groups[0].Bytes = diskBytes / 100
	s.follow(3)
	requireFair(t, s.nodes, s.groups)
}

func TestTheNeighboursLeaveAGroupThatFillsAnyDisk(t *testing.T) {
	s := newStored(fleetOf(6, 1), 100, 1)
	s.groups[0].Bytes = diskBytes * 95 / 100
	filled := slices.Clone(s.groups[0].Members)
	for _, n := range filled {
		s.nodes[n].State = Absent // It refuses pushes.
	}
	s.follow(3)
	require.Equal(t, filled, s.groups[0].Members)
	loads, _ := tally(s.nodes, s.groups)
	for _, n := range filled {
		require.EqualValues(t, 1, loads[n])
	}
}

func TestADrainSendsALargeGroupWhereItHasRoom(t *testing.T) {
	s := newStored(fleetOf(6, 1), 0, 0)
	s.groups = []Group{{Members: []int{0, 1, 2}, Bytes: diskBytes * 0.38}, {Members: []int{1, 3, 4}, Bytes: diskBytes * 0.38, Fixed: true}}
	s.groups = append(s.groups, slices.Repeat([]Group{{Members: []int{1, 2, 5}, Fixed: true}}, 9)...)
	s.nodes[0].State = Leaving
	s.follow(3)
	require.ElementsMatch(t, []int{5, 1, 2}, s.groups[0].Members, "though that node has the most groups")
}

func TestNothingMovesToAndFroAsGroupsGrow(t *testing.T) {
	const mostPlans = 10
	for seed := range 300 {
		s, random := newStored(rapid.Custom(anyFleet).Example(seed), 60, 0), rand.New(rand.NewPCG(uint64(seed), 0))
		for range 4 {
			for g := range s.groups[:40] {
				s.groups[g].Bytes += random.Int64N(diskBytes / int64(1+g) / 2)
			}
			for plans, copied := 0, 1; copied > 0; plans++ {
				require.Less(t, plans, mostPlans, "seed %d", seed)
				copied, _ = s.follow(3)
			}
		}
	}
}
