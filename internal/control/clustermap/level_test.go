package clustermap

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestOnlyALaterReleasesSavedMapRefusesAStart(t *testing.T) {
	view := viewOf(frozenRows())
	finalized, _ := view.With([]*Row{view.Finalize(protocol.NewestLevel + 1)})
	laterFormat := protowire.AppendBytes(nil, compressor.EncodeAll([]byte(encode(&Snapshot{Format: 99})), nil))
	for contents, want := range map[string]error{
		string(view.Snapshot()): nil, "damaged": nil, string(finalized.Snapshot()): errOutdated, string(laterFormat): errOutdated,
	} {
		file := filepath.Join(t.TempDir(), "map")
		require.NoError(t, os.WriteFile(file, []byte(contents), 0o600))
		require.ErrorIs(t, RefuseOutdated(file), want)
	}
}

func TestRowsKeepWhatALaterReleaseHasAdded(t *testing.T) {
	added := protowire.AppendString(protowire.AppendTag(nil, 999, protowire.BytesType), "later")
	info, cluster, config := &Info{Name: "node1"}, &Cluster{Groups: 1}, &pb.Config{Version: 1, Members: []*pb.Member{{Node: "node1"}}}
	ofANewKind := &Row{Key: "later/1", Version: 1}
	info.ProtoReflect().SetUnknown(added)
	cluster.ProtoReflect().SetUnknown(added)
	config.ProtoReflect().SetUnknown(added)
	ofANewKind.ProtoReflect().SetUnknown(added)
	view := viewOf([]*Row{{Key: ClusterRow, Version: 1, Cluster: cluster}, {Key: NodeRows + "node1", Version: 1, Node: &Node{Info: info}}, GroupRow(config), ofANewKind})

	drained, err := view.EditNodes([]string{"node1"}, func(n *Node) { n.State = State_DRAINING })
	require.NoError(t, err)
	view, _ = view.With(append(drained, view.Finalize(protocol.NewestLevel)))
	saved, err := parseSnapshot(view.Snapshot())
	require.NoError(t, err)
	require.Equal(t, view.Digest(), saved.Digest())
	require.Len(t, saved.all(), 4)
	for _, row := range saved.all() {
		require.Contains(t, encode(row), string(added), row.Key)
	}
}

func TestFinalizingEndsTheDoubtThatAFastClockHasLeft(t *testing.T) {
	view, now := viewOf(frozenRows()), time.Now()
	finalized := func(since time.Time) int64 {
		stored, _ := view.With([]*Row{view.EditCluster(func(c *Cluster) { c.Level, c.WatchedSinceMs = protocol.OldestLevel, since.UnixMilli() })})
		return stored.Finalize(protocol.NewestLevel).Cluster.WatchedSinceMs
	}
	require.Equal(t, now.Add(-time.Hour).UnixMilli(), finalized(now.Add(-time.Hour)))
	lowered := time.UnixMilli(finalized(now.AddDate(10, 0, 0)))
	require.WithinRange(t, lowered, now.Truncate(time.Second), time.Now())
}
