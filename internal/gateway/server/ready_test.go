package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// withConditions returns a gateway of four groups on three nodes that are up. Node3 is sound, and the others answer with say.
func withConditions(say func(context.Context) (inspect.Condition, error)) *parts {
	g := &parts{options: options{Map: protocol.NewMap(4), Up: func(string) bool { return true }}}
	g.Condition = func(ctx context.Context, node string) (inspect.Condition, error) {
		if node == "node3" {
			return inspect.Condition{Disk: 1}, nil
		}
		return say(ctx)
	}
	for group := range g.Map.Groups() {
		config := &pb.Config{Group: group, Version: 1}
		for i := range 3 {
			config.Members = append(config.Members, &pb.Member{Node: fmt.Sprint("node", i+1), Disk: 1})
		}
		g.Map.Learn(config)
	}
	return g
}

func TestReadinessCountsOnlyMembersThatServe(t *testing.T) {
	for name, c := range map[string]struct {
		said      inspect.Condition
		most, all bool
	}{
		"sound":               {inspect.Condition{Disk: 1}, true, true},
		"one group waits":     {inspect.Condition{Disk: 1, HeldGroups: []uint32{2}}, true, false},
		"most groups wait":    {inspect.Condition{Disk: 1, HeldGroups: []uint32{0, 2, 3}}, false, false},
		"of another doubling": {inspect.Condition{Disk: 1, HeldGroups: []uint32{0, 2, 3}, Doublings: 1}, true, true},
		"other disks":         {inspect.Condition{Disk: 2}, false, false},
		"full disks":          {inspect.Condition{Disk: 1, ReadOnly: true}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := withConditions(func(context.Context) (inspect.Condition, error) { return c.said, nil })
				require.Equal(t, c.most, g.unready(false) == nil)
				require.Equal(t, c.all, g.unready(true) == nil)
			})
		})
	}
}

func TestSlowNodesTakeNoGatewayOutOfUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		g := withConditions(func(ctx context.Context) (inspect.Condition, error) {
			asked.Add(1)
			<-ctx.Done()
			return inspect.Condition{}, ctx.Err()
		})
		const probes, gap = 1000, 10 * time.Millisecond
		began := time.Now()
		for range probes {
			require.NoError(t, g.unready(false))
			time.Sleep(gap)
		}
		require.Equal(t, probes*gap+probePatience, time.Since(began), "only the first probe waits")
		require.LessOrEqual(t, asked.Load(), 2*int64(1+time.Since(began)/askGap))
		time.Sleep(askTimeout)
	})
}

func TestAGatewayIsReadyOnceAWaitHasEnded(t *testing.T) {
	for _, gap := range []time.Duration{2 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			said := inspect.Condition{Disk: 1, HeldGroups: []uint32{0, 1, 2, 3}}
			g := withConditions(func(context.Context) (inspect.Condition, error) { return said, nil })
			require.Error(t, g.unready(false))
			said.HeldGroups = nil
			time.Sleep(gap)
			if gap < believedGaps*askGap {
				require.Error(t, g.unready(false), "a frequent probe waits for no node")
				synctest.Wait()
			}
			require.NoError(t, g.unready(false))
		})
	}
}
