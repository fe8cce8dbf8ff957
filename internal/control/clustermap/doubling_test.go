package clustermap

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestADoublingTakesEffectWithItsLastRow(t *testing.T) {
	members := []*pb.Member{{Node: "node1", Disk: 1}}
	whole := &pb.Config{Version: 7, Members: members, Lineage: 1}
	repo := "a"
	for protocol.GroupOf(repo, 2) == 0 {
		repo += "a"
	}
	v := viewOf([]*Row{
		{Key: ClusterRow, Version: 1, Cluster: &Cluster{Groups: 1, Level: protocol.NewestLevel}}, GroupRow(whole),
		{Key: PinRows + "0", Version: 1, Pin: &Pin{Repo: repo, Machines: []string{"db1"}}},
	})
	v, _ = v.With(v.unprepared())
	require.Empty(t, v.unprepared())
	require.Equal(t, [][]*pb.Config{{whole}, {whole}}, [][]*pb.Config{v.Configs(), v.Reopened()})
	require.EqualValues(t, 1, v.Reopenings())

	v, _ = v.With([]*Row{GroupRow(v.Successor(whole, members, nil))})
	require.Len(t, v.unprepared(), 1, "the group has changed since")
	v, _ = v.With(append(v.unprepared(), &Row{Key: DoublingsRow, Version: 1}))
	v, err := parseSnapshot(v.Snapshot())
	require.NoError(t, err)
	require.Len(t, v.Configs(), 2)
	require.EqualValues(t, 2, v.Reopenings())
	pins := slices.Collect(v.Pins())
	require.Len(t, pins, 1)
	require.EqualValues(t, 1, pins[0].Group)

	late, lowerHalf := protocol.NewMap(1), v.Successor(v.Config(0), nil, nil)
	require.True(t, late.Learn(v.Config(0)))
	require.False(t, late.Learn(lowerHalf), "it would take that for both halves")
	require.Equal(t, []uint32{0}, late.GroupsOf("node1"))
	require.True(t, late.Misdirects(&pb.Message{Group: 1}))
	v.double(late)
	require.True(t, late.Misdirects(&pb.Message{Group: 0, Repo: repo}))
	require.True(t, late.Learn(lowerHalf))
	require.Equal(t, []uint32{1}, late.GroupsOf("node1"))
}

func TestWordOfADoublingMakesUpNoConfiguration(t *testing.T) {
	whole := &pb.Config{Version: 7, Members: []*pb.Member{{Node: "node1", Disk: 1}}}
	before := viewOf([]*Row{
		{Key: ClusterRow, Version: 1, Cluster: &Cluster{Groups: 1}}, GroupRow(whole), {Key: PinRows + "0", Version: 1, Pin: &Pin{Repo: "a"}},
	})
	after, _ := before.With(before.nextDoubling())
	require.Len(t, after.Configs(), 2)
	require.Equal(t, whole.Members, after.Config(1).Members)
	require.Nil(t, after.Row(PinRows+"1"))

	moved := GroupRow(after.Successor(whole, []*pb.Member{{Node: "node2", Disk: 2}}, nil))
	halfRestored, _ := before.With([]*Row{moved})
	require.Empty(t, halfRestored.nextDoubling(), "only the lower half has moved")
}
