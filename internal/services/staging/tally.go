package staging

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/base/wake"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
)

const (
	// When too many nodes have failed, they are tried again after retryRest, up to maxRetries times. A check may outlast a restart of each.
	maxRetries = 4
	retryRest  = 250 * time.Millisecond
	// For so long a node that was silent or busy is taken to be so still.
	troubleLasts = time.Second
)

type result struct {
	node   string
	staged *stagingpb.Staged
	err    error
}

type failure struct {
	result
	at time.Time
}

// mayHavePassed reports whether a failure is worth another try, which takes seconds if the node is silent, and adds to its load if it is busy.
func (f failure) mayHavePassed() bool {
	return time.Since(f.at) > troubleLasts || !errors.Is(f.err, streams.ErrSilent) && !errors.Is(f.err, streams.ErrBusy)
}

// tally asks a group's nodes, and returns as soon as a majority agrees, or none can. Ask must not block, and leads to one result.
// It returns the most that any node of the majority will store.
func tally(
	ctx context.Context, config *pb.Config, awaitsRestart func(context.Context) bool, ask func(node string, results chan<- result),
) (storedBytes uint64, _ error) {
	pending := protocol.NodesOf(config)
	results := make(chan result, len(pending))
	for _, node := range pending {
		ask(node, results)
	}
	var staged, rejected []protocol.Peer
	var failures []failure
	possible := func(peers []protocol.Peer) bool {
		return protocol.HasMajority(config, func(m *pb.Member) bool {
			return slices.Contains(pending, m.Node) || slices.Contains(peers, protocol.Peer{Node: m.Node, Disk: m.Disk})
		})
	}
	for retries := 0; ; {
		if !possible(staged) && !possible(rejected) {
			var again []string
			for _, f := range failures {
				if f.mayHavePassed() {
					again = append(again, f.node)
				}
			}
			pending = append(pending, again...)
			if retries++; retries > maxRetries || !possible(staged) && !possible(rejected) {
				if len(failures) == 0 || !awaitsRestart(ctx) {
					return 0, unavailable(failures)
				}
			}
			if err := wake.After(ctx, retryRest); err != nil {
				return 0, err
			}
			failures = slices.DeleteFunc(failures, func(f failure) bool { return slices.Contains(again, f.node) })
			for _, node := range again {
				ask(node, results)
			}
			continue // Those that were silent may have to rest longer.
		}
		var r result
		select {
		case r = <-results:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		pending = slices.DeleteFunc(pending, func(node string) bool { return node == r.node })
		switch peer := (protocol.Peer{Node: r.node, Disk: r.staged.GetDisk()}); {
		case r.err != nil:
			failures = append(failures, failure{r, time.Now()})
		case r.staged.Verdict == pb.Verdict_VERDICT_NONE:
			staged, storedBytes = append(staged, peer), max(storedBytes, r.staged.StoredBytes)
			if protocol.IsQuorum(config, staged) {
				return storedBytes, nil
			}
		default:
			rejected = append(rejected, peer)
			if protocol.IsQuorum(config, rejected) {
				return 0, &git.Rejection{Verdict: r.staged.Verdict, Reason: r.staged.Reason}
			}
		}
	}
}

func unavailable(failures []failure) error {
	reasons := make([]error, len(failures))
	for i, f := range failures {
		reasons[i] = f.err
	}
	return streams.Unavailable(reasons)
}
