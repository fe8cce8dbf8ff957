package clustermap

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// largeView has a fleet in which one group of a hundred is moving.
func largeView(nodes, groups int) *View {
	random := rand.New(rand.NewPCG(1, 1))
	rows := []*Row{{Key: ClusterRow, Version: 1, Cluster: &Cluster{Format: Format, Level: protocol.NewestLevel, Groups: uint32(groups)}}}
	var disks []*pb.Member
	for n := range nodes {
		m := &pb.Member{Node: fmt.Sprint("node", n), Disk: random.Uint64N(1 << 53)}
		disks, rows = append(disks, m), append(rows, &Row{Key: NodeRows + m.Node, Version: 1, Node: &Node{Info: &Info{Name: m.Node}, Disk: m.Disk}})
	}
	draw := func() []*pb.Member {
		return []*pb.Member{disks[random.IntN(nodes)], disks[random.IntN(nodes)], disks[random.IntN(nodes)]}
	}
	for group := range uint32(groups) {
		c := &pb.Config{Group: group, Version: 1 + random.Uint64N(9), Members: draw()}
		if group%100 == 0 {
			c.Planned = draw()
		}
		rows = append(rows, GroupRow(c))
	}
	return viewOf(rows)
}

func TestACompactMapReadsBackAsItWas(t *testing.T) {
	view := largeView(50, 1000)
	first, _ := parseFrame(view.Snapshot())
	require.EqualValues(t, compactFormat, first.Format)
	read, err := parseSnapshot(view.Snapshot())
	require.NoError(t, err)
	require.Equal(t, view.Digest(), read.Digest())
}

func TestACompactMapMustNameItsMembers(t *testing.T) {
	_, err := parseSnapshot(frameOf(&Snapshot{Format: compactFormat, Settled: []*SettledGroup{{Members: []uint32{0}}}}))
	require.ErrorIs(t, err, errNoSnapshot)
}

func BenchmarkReadMap(b *testing.B) {
	for _, size := range [][2]int{{1100, 16384}, {10000, 65536}} {
		b.Run(fmt.Sprintf("nodes=%d", size[0]), func(b *testing.B) {
			data := largeView(size[0], size[1]).Snapshot()
			b.ReportAllocs()
			for b.Loop() {
				_, err := parseSnapshot(data)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(data)), "bytes")
		})
	}
}
