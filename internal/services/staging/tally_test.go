package staging

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
	"quorate/internal/tools/knownissue"
)

// attempt is how long a node takes, and how it then fails, if it does.
type attempt struct {
	takes time.Duration
	err   error
}

// tallyOf tallies three nodes that make those attempts. A node's last attempt repeats.
func tallyOf(t *testing.T, a, b, c []attempt) error {
	config := &pb.Config{Members: []*pb.Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 1}, {Node: "c", Disk: 1}}}
	script := map[string][]attempt{"a": a, "b": b, "c": c}
	_, err := tally(t.Context(), config, new(streams.Client).AwaitsRestart, func(node string, results chan<- result) {
		next := script[node][0]
		script[node] = script[node][min(1, len(script[node])-1):]
		time.AfterFunc(next.takes, func() { results <- result{node, &stagingpb.Staged{Disk: 1}, next.err} })
	})
	return err
}

func TestNodesThatFailedAreTriedAgainOnceTheyAreNeeded(t *testing.T) {
	check, refused, silent := attempt{takes: time.Minute}, attempt{err: io.EOF}, attempt{5 * time.Second, streams.ErrSilent}
	for name, test := range map[string]struct {
		a, b, c []attempt
		err     error
		within  time.Duration
	}{
		"a rolling restart": {
			[]attempt{refused, check}, []attempt{{10 * time.Second, io.EOF}, refused, check}, []attempt{{20 * time.Second, io.EOF}, refused}, nil, 2 * time.Minute,
		},
		"a pause, and later a restart": {[]attempt{silent, check}, []attempt{{10 * time.Second, io.EOF}, refused}, []attempt{check}, nil, 2 * time.Minute},
		"one down, and one reset":      {[]attempt{refused}, []attempt{refused, check}, []attempt{check}, nil, 2 * time.Minute},
		"two down":                     {[]attempt{refused}, []attempt{refused}, []attempt{check}, streams.ErrUnavailable, 2 * time.Second},
		"two silent":                   {[]attempt{silent}, []attempt{silent}, []attempt{check}, streams.ErrUnavailable, silent.takes},
		"two busy":                     {[]attempt{{err: streams.ErrBusy}}, []attempt{{err: streams.ErrBusy}}, []attempt{check}, streams.ErrBusy, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				err := tallyOf(t, test.a, test.b, test.c)
				require.ErrorIs(t, err, test.err)
				require.LessOrEqual(t, time.Since(start), test.within)
			})
		})
	}
}

// A firewall has forgotten the connections that were open. Each is found silent and dropped, and a new one would work.
func TestAPackIsStagedOverNewConnectionsOnceTheOldOnesAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reset := []attempt{{5 * time.Second, io.EOF}, {}}
		require.NoError(t, tallyOf(t, reset, reset, reset))
		forgotten := []attempt{{5 * time.Second, streams.ErrSilent}, {}}
		refusal := tallyOf(t, forgotten, forgotten, forgotten)
		knownissue.Expect(t, "core-forgotten-connections-stop-clones", streams.ErrUnavailable.Error(), refusal)
	})
}
