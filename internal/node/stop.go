package node

import (
	"context"
	"errors"
	"time"

	"quorate/internal/consensus/recovery"
	"quorate/internal/consensus/roles"
	"quorate/internal/services/reads/readspb"
	"quorate/internal/services/streams"
)

const (
	// readsFor is the most that a stopping node waits for the clones that it serves. systemd gives it a minute and a half.
	readsFor = time.Minute
	// handoverFor is the least time that it then goes on answering, so that others
	// take over its groups, its last entries are published, and its peers declare it absent.
	handoverFor = 400 * time.Millisecond
	// drainFor is the most.
	drainFor = 2 * time.Second
)

// outlastingReads returns a context that ends after ctx. If the node was told to stop, it first finishes the reads that are on
// streams, and takes no others. A clone that is too large for a gateway's spool could not be begun again on another replica.
func outlastingReads(ctx context.Context, server *streams.Server) context.Context {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		if errors.Is(context.Cause(ctx), context.Canceled) {
			server.Drain(readspb.Reads_ServiceDesc.ServiceName, readsFor)
		}
	})
	return working
}

// handOver has the others take the node's groups, answers the pushes that it holds, and leaves nothing for its next start to wait for.
func (n *node) handOver(ctx context.Context, set *roles.Set) {
	n.network.SetServing(false)
	n.withRecovery((*recovery.Recovery).PingMembers)
	for began, idle := time.Now(), false; time.Since(began) < drainFor && !idle; {
		time.Sleep(handoverFor)
		n.coordinatorLoop.Do(func() { idle = set.Coordinator.Idle() })
	}
	n.stopping.Store(true)
	n.declareBeforeStop(ctx)
	if err := n.report(ctx, true); err != nil {
		n.log.Info("control has not heard of this stop", "error", err)
	}
}
