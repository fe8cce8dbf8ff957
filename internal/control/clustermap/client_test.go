package clustermap

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/config"
	member "quorate/internal/control/etcd"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/local/localtest"
)

// placed returns the rows of a cluster whose groups are all placed.
func placed(nodes, groups int) *View {
	rows := []*Row{{Key: ClusterRow, Version: 1, Cluster: &Cluster{Format: Format, Groups: uint32(groups), Replicas: 3}}}
	var members []*pb.Member
	for n := range nodes {
		m := &pb.Member{Node: fmt.Sprint("node", n+1), Disk: uint64(n+1) * 0x9e3779b97f4a7c15}
		members = append(members, m)
		rows = append(rows, &Row{Key: NodeRows + m.Node, Version: 1, Node: &Node{Info: &Info{Name: m.Node, Machine: m.Node}, Disk: m.Disk}})
	}
	for g := range groups {
		rows = append(rows, GroupRow(&pb.Config{
			Group: uint32(g), Version: 1, Members: []*pb.Member{members[g%nodes], members[(g+1)%nodes], members[(g+2)%nodes]},
		}))
	}
	return viewOf(rows)
}

func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 10*time.Millisecond, what)
}

// startEtcd runs an etcd that holds a placed cluster and has no planner. It returns a way to get a ready client.
func startEtcd(t *testing.T) (connect func() *Client) {
	addresses := localtest.Addresses(t, 2)
	cfg := config.DefaultControl()
	cfg.Name, cfg.Data, cfg.TLS = "control1", t.TempDir(), authtest.NewCA(t).Files("control1", auth.Control)
	cfg.Listen, cfg.Advertise, cfg.PeerListen = addresses[0], addresses[0], addresses[1]
	cfg.Peers, cfg.Controls = map[string]string{cfg.Name: cfg.PeerListen}, addresses[:1]
	var running sync.WaitGroup
	running.Go(func() {
		assert.NoError(t, member.Run(t.Context(), cfg, func(ctx context.Context, _ *config.Control, _ func(context.Context) error) error {
			<-ctx.Done()
			return nil
		}))
	})
	t.Cleanup(running.Wait)
	eventually(t, "placed", func() bool { return Restore(t.Context(), &cfg.Process, placed(3, 256).Snapshot()) == nil })
	return func() *Client {
		own := cfg.Process
		own.State = t.TempDir()
		c, err := Connect(&own, types.Process{})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		require.NoError(t, c.Ready(t.Context()))
		return c
	}
}

func TestTablesReachEveryClientThroughACompaction(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	ctx, reader := t.Context(), connect()
	ours, theirs := NewTable[string](connect(), "keys"), NewTable[string](reader, "keys")
	require.NoError(t, ours.Put(ctx, "a", "1"))
	eventually(t, "put", func() bool { _, ok := theirs.Get("a"); return ok })

	// Hold the reader where it has loaded the rows but not begun to watch.
	stale := reader.synced.Load()
	reader.syncing <- struct{}{}
	conn, err := reader.link.current()
	require.NoError(t, err)
	reader.link.drop(conn)
	eventually(t, "watch ended", func() bool { return reader.synced.Load() == nil })
	require.NoError(t, ours.Put(ctx, "a", "0"))
	require.NoError(t, ours.Put(ctx, "b", "2"))
	_, revision, err := reader.link.Get(ctx, etcd.OpGet(HeadKey))
	require.NoError(t, err)
	conn, err = reader.link.current()
	require.NoError(t, err)
	_, err = kv(conn).Compact(ctx, revision)
	require.NoError(t, err)
	reader.synced.Store(stale)
	<-reader.syncing

	eventually(t, "reloaded", func() bool { _, ok := theirs.Get("b"); return ok })
	require.Equal(t, map[string]string{"a": "0", "b": "2"}, theirs.All())
}

func TestATableIsExtendedByOneWriterAtATime(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	ours, theirs := NewTable[int](connect(), "counts"), NewTable[int](connect(), "counts")
	interrupt := sync.OnceFunc(func() { require.NoError(t, theirs.Add(t.Context(), map[string]int{"key theirs": 0})) })
	require.NoError(t, ours.Extend(t.Context(), "key", func() (map[string]int, error) {
		seen := len(ours.All())
		interrupt()
		return map[string]int{"key ours": seen}, nil
	}))
	require.NoError(t, theirs.Add(t.Context(), map[string]int{"key ours": 7}))
	require.Equal(t, map[string]int{"key theirs": 0, "key ours": 1}, theirs.All())
}

func TestAClientThatReconnectsLoadsNoRowsUnlessSomeChanged(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	ctx, reader := t.Context(), connect()
	resync := func() error {
		reader.syncing <- struct{}{}
		defer func() { <-reader.syncing }()
		reader.agreedIn = 0 // A member of control has started since.
		_, err := reader.agree(ctx)
		return err
	}
	require.NoError(t, resync())
	// With this checkpoint, any load fails.
	spoil := etcd.OpPut(CheckpointKey, "spoilt")
	_, err := reader.link.Txn(ctx, nil, spoil)
	require.NoError(t, err)
	require.NoError(t, resync())

	_, err = reader.link.Txn(ctx, nil, spoil, TouchHead())
	require.NoError(t, err)
	require.ErrorIs(t, resync(), errNoSnapshot)
}

func TestMoreLargeRowsThanFitOneRequestAreRestored(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	ctx, n := t.Context(), connect()
	var rows []*Row
	for i := range batchRows {
		rows = append(rows, &Row{Key: fmt.Sprint(valueRows, "keys/", i), Version: 1, Value: make([]byte, maxValueBytes)})
	}
	saved, _ := n.View().With(rows)
	_, err := n.link.reconcile(ctx, saved)
	require.NoError(t, err)
	view, err := n.Fresh(ctx)
	require.NoError(t, err)
	require.Len(t, maps.Collect(view.Under(valueRows+"keys/")), len(rows))
}

func TestAFullQuotaRefusesWritesButEndsNoWatch(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	ctx, l := t.Context(), connect().link
	conn, err := l.current()
	require.NoError(t, err)
	alarms := func(action etcdserverpb.AlarmRequest_AlarmAction) int {
		reply, err := etcdserverpb.NewMaintenanceClient(conn).Alarm(ctx, &etcdserverpb.AlarmRequest{Action: action, Alarm: etcdserverpb.AlarmType_NOSPACE})
		require.NoError(t, err)
		return len(reply.Alarms)
	}
	for range 3 { // The member has room, so it clears the alarm at its next look. It then rests.
		alarms(etcdserverpb.AlarmRequest_ACTIVATE)
		_, writeErr := l.Txn(ctx, nil, TouchHead())
		_, readErr := kv(conn).Get(ctx, HeadKey)
		if alarms(etcdserverpb.AlarmRequest_GET) > 0 {
			require.ErrorContains(t, writeErr, "space exceeded")
			require.NoError(t, readErr)
			return
		}
	}
	t.Fatal("the alarm never stood for long enough")
}

// Or a gateway could serve before its table of revoked tokens is filled.
func TestAClientIsReadyOnlyOnceItsSubscribersHaveHeard(t *testing.T) {
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	c, view := &Client{}, placed(3, 6)
	c.subscribers = append(c.subscribers, func(Change) { require.Error(t, c.Ready(impatient)) })
	c.install(view, view.all())
	require.NoError(t, c.Ready(impatient))
}
