package node

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestANodeIsNeededOnceAnyOfItsGroupsLacksAMajorityThatListens(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer port.Close()
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			conn.Close()
		}
	}()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	addresses := map[string]string{"a": port.Addr().String(), "b": port.Addr().String()}
	groups := protocol.NewMap(3)
	needed := func(group uint32, one, two, three string) bool {
		groups.Learn(&pb.Config{Group: group, Version: 1, Members: []*pb.Member{{Node: one}, {Node: two}, {Node: three}}})
		return isNeeded(t.Context(), groups, "self", func(node string) string { return addresses[node] })
	}
	needed(0, "a", "gone", "lost")
	require.Eventually(t, func() bool { return !needed(1, "self", "a", "b") }, time.Minute, 10*time.Millisecond)
	require.True(t, needed(2, "self", "a", "gone"))
	addresses["gone"] = paused.Addr().String()
	require.True(t, needed(2, "self", "a", "gone"), "only that node's kernel listens")
}
