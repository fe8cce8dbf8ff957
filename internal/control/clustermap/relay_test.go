package clustermap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
)

// withoutControl opens the client of a gateway that has so many nodes in its saved map, and whose control hangs up.
func withoutControl(t *testing.T, nodes int) *Client {
	control, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { control.Close() })
	go func() {
		for conn, err := control.Accept(); err == nil; conn, err = control.Accept() {
			conn.Close()
		}
	}()
	file := filepath.Join(t.TempDir(), "map")
	require.NoError(t, os.WriteFile(file, placed(nodes, 6).Snapshot(), 0o600))
	c, err := Open(Options{Endpoints: []string{control.Addr().String()}, File: file, Process: types.Process{Role: string(auth.Gateway)}})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// relayOf returns a relay whose nodes, in the order in which they are asked, answer with these rows. Nil is no answer.
func relayOf(c *Client, answers ...[]*Row) *Relay {
	var asked atomic.Int32
	return &Relay{Client: c, Up: func(string) bool { return true }, Ask: func(context.Context, string, uint64, []byte) ([]byte, error) {
		rows := answers[int(asked.Add(1)-1)%len(answers)]
		if rows == nil {
			return nil, errors.New("down")
		}
		return frame(rows), nil
	}}
}

func clockAt(skew time.Duration) []*Row {
	return []*Row{{Key: clockRow, Version: uint64(time.Now().Add(skew).UnixMilli())}}
}

// Two nodes of four are a quorum of half the groups, or of all if one of the others has been drained.
func TestHalfOfTheNodesConfirmRightsAndNoChangeIsAnsweredWithoutThem(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		nodes, up          int
		confirms, answered bool
	}{{3, 1, false, false}, {3, 2, true, true}, {4, 1, false, false}, {4, 2, true, false}, {4, 3, true, true}, {5, 2, false, false}, {5, 3, true, true}} {
		t.Run(fmt.Sprint(c.up, " of ", c.nodes), func(t *testing.T) {
			t.Parallel()
			client := withoutControl(t, c.nodes)
			relay := reaching(client, client.View().wantedVoters()[:c.up]...)
			relay.Await()
			require.Equal(t, c.confirms, !relay.InDoubt())
			_, err := relay.spread(t.Context())
			require.Equal(t, c.answered, err == nil)
		})
	}
}

func TestOneOfTheNodesThatWaitConfirmsNoRights(t *testing.T) {
	t.Parallel()
	sure, waits := clockAt(0), append(clockAt(0), &Row{Key: waitsRow})
	for i, c := range []struct {
		answers  [][]*Row
		confirms bool
	}{{[][]*Row{sure, sure, nil}, true}, {[][]*Row{sure, waits, nil}, false}, {[][]*Row{waits, waits, waits}, true}} {
		relay := relayOf(withoutControl(t, 3), c.answers...)
		relay.Await()
		require.Equal(t, c.confirms, !relay.InDoubt(), i)
	}
}

func TestAChangeDoesNotRestOnTwoNodesThatWouldNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	for _, thirdIsUp := range []bool{true, false} {
		client := withoutControl(t, 3)
		nodes := client.View().wantedVoters()
		relay := &Relay{Client: client, Ask: func(_ context.Context, node string, _ uint64, _ []byte) ([]byte, error) {
			switch {
			case node == nodes[0]:
				return frame([]*Row{{Key: absentRows + nodes[1]}}), nil
			case node == nodes[1] || thirdIsUp:
				return frame(clockAt(0)), nil
			default:
				return nil, errors.New("down")
			}
		}}
		relay.Up = func(node string) bool { return thirdIsUp || node != nodes[2] }
		_, err := relay.spread(t.Context())
		require.Equal(t, thirdIsUp, err == nil, err)
	}
}

func TestOneWrongClockDecidesNoExpiry(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for _, c := range []struct {
		nodes [][]*Row
		skew  time.Duration
	}{
		{[][]*Row{clockAt(-day), clockAt(-day), clockAt(-day)}, -day},
		{[][]*Row{clockAt(day), clockAt(day), nil}, day},
		{[][]*Row{clockAt(day), clockAt(0), clockAt(0)}, 0},
		{[][]*Row{clockAt(-day), clockAt(0), nil}, 0},
		{[][]*Row{clockAt(day), nil, nil}, 0},
	} {
		relay := relayOf(withoutControl(t, 3), c.nodes...)
		eventually(t, "compared", func() bool {
			relay.join()
			return time.Until(relay.Now()).Round(day) == c.skew
		})
	}
}

func TestAGatewayWithAStalledDiskStillLearnsOfARevocation(t *testing.T) {
	t.Parallel()
	c := withoutControl(t, 3)
	// Opening a pipe that has no reader blocks, as a write to a stalled disk does.
	stalled := c.options.File + ".new"
	require.NoError(t, syscall.Mkfifo(stalled, 0o600))
	defer func() {
		reader, err := os.OpenFile(stalled, os.O_RDWR, 0)
		require.NoError(t, err)
		c.Close()
		reader.Close()
	}()
	revoked := NewTable[auth.Revocation](c, "revoked")
	alone := relayOf(c, nil)
	alone.Await()
	require.True(t, alone.InDoubt())
	// An earlier version deleted this revocation.
	relayOf(c, []*Row{{Key: valueRows + "revoked/token", Version: 2}}).Await()
	require.Contains(t, revoked.All(), "token")
}

func TestAGatewayAndOneNodeThatAreAheadDecideNoExpiry(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	var c clock
	now := time.Now().Round(0)
	c.compare([]time.Time{now, now.Add(-day), now.Add(-day)}, 3)
	agreed, _ := c.now()
	require.Equal(t, -day, time.Until(agreed).Round(day))
}

// This machine is a day ahead, and so is its node. The third node is down.
func TestAMachineThatIsAheadDoesNotVoteTwice(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	own := time.Now().Round(0)
	right := own.Add(-day)
	var running clock
	running.compare([]time.Time{right, right, right}, 3)
	running.compare([]time.Time{own, right}, 3)
	agreed, _ := running.now()
	require.Equal(t, -day, time.Until(agreed).Round(day))

	var started clock
	started.compare([]time.Time{own, right}, 3)
	require.True(t, started.due(), "only the third node can tell")

	var sound clock
	sound.compare([]time.Time{own, own}, 3)
	require.False(t, sound.due())
}

// Each of three machines has three nodes. One is down, another is a day ahead, and a node of this one is slow once.
func TestAnotherMachinesNodesDoNotOutvoteTheTimeForGood(t *testing.T) {
	t.Parallel()
	right := time.Now().Round(0)
	told := func(c *clock, ahead, sound int) time.Duration {
		c.compare(append(slices.Repeat([]time.Time{right.Add(24 * time.Hour)}, ahead), slices.Repeat([]time.Time{right}, sound)...), 9)
		now, _ := c.now()
		return time.Until(now).Round(time.Hour)
	}
	var running, started clock
	require.Zero(t, told(&running, 3, 6))
	require.Zero(t, told(&running, 3, 2))
	told(&started, 3, 2)
	require.Zero(t, told(&started, 3, 3))
}

func TestAClockThatIsSetWhileTheGatewayRunsIsReportedOnce(t *testing.T) {
	t.Parallel()
	var c clock
	own := time.Now().Round(0)
	require.False(t, c.compare([]time.Time{own, own, own}, 3))
	right := own.Add(time.Hour)
	c.last.Store(&comparison{at: time.Now(), agreed: right, settled: true}) // So it seems once the own clock has been set back.
	require.True(t, c.compare([]time.Time{right, right, right}, 3))
	require.False(t, c.compare([]time.Time{right, right, right}, 3))
}
