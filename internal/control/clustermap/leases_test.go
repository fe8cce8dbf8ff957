package clustermap

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/protocol"
)

// through returns a relay for which one client answers as every node.
func through(c, node *Client) *Relay {
	return &Relay{Client: c, Up: func(string) bool { return true }, Ask: func(_ context.Context, name string, digest uint64, offered []byte) ([]byte, error) {
		return node.Tables(plainVoter(protocol.Peer{Node: name, Disk: node.View().Node(name).GetDisk()}), digest, offered), nil
	}}
}

// The gateway has never reached control, so it is not on the roll.
func TestAChangeOutlastsALeaseThatTheNodesGranted(t *testing.T) {
	t.Parallel()
	writer, node, gateway := startEtcd(t)(), withoutControl(t, 3), withoutControl(t, 3)
	writer.AnnounceThrough(through(writer, node))
	revoked, copied, relay := NewTable[bool](writer, "revoked"), NewTable[bool](gateway, "revoked"), through(gateway, node)
	require.NoError(t, revoked.Put(t.Context(), "first", true)) // This one waits for what may have been granted before the start.
	relay.Await()
	require.False(t, relay.InDoubt())
	require.NoError(t, revoked.Put(t.Context(), "second", true))
	relay.Await()
	require.False(t, relay.InDoubt())
	require.Contains(t, copied.All(), "second")
}

func TestAChangeOutlastsTheLeaseOfAGatewayWhoseNameAnotherHasTaken(t *testing.T) {
	t.Parallel()
	writer := startEtcd(t)()
	revoked := NewTable[bool](writer, "revoked")
	start := func() *Client {
		options := writer.options
		options.File, options.Process = filepath.Join(t.TempDir(), "map"), types.Process{Name: "gateway2", Role: string(auth.Gateway)}
		gateway, err := Open(options)
		require.NoError(t, err)
		eventually(t, "listed", func() bool {
			s, _ := gateway.standing(t.Context())
			return s.listed
		})
		return gateway
	}
	first := start()
	require.NoError(t, revoked.Put(t.Context(), "first", true))
	renewed := time.Now()
	first.Close() // The writer cannot tell this from a partition.
	defer start().Close()
	require.NoError(t, revoked.Put(t.Context(), "second", true))
	require.GreaterOrEqual(t, time.Since(renewed), tablesLease)
}

func TestANodeThatCannotSaveAChangeIsNotCountedAsHavingIt(t *testing.T) {
	t.Parallel()
	connect := startEtcd(t)
	writer, node := connect(), connect()
	writer.AnnounceThrough(through(writer, node))
	state := filepath.Dir(node.options.File)
	require.NoError(t, os.RemoveAll(state))
	revoked, rows := NewTable[bool](writer, "revoked"), map[string]bool{"token": true}
	require.ErrorIs(t, revoked.Add(t.Context(), rows), auth.ErrNotEverywhere)

	require.NoError(t, os.Mkdir(state, 0o700))
	require.NoError(t, revoked.Add(t.Context(), rows))
	saved, err := node.readFile()
	require.NoError(t, err)
	require.NotNil(t, saved.Row(valueRows+"revoked/token"))
}
