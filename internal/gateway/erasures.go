package gateway

import (
	"context"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/reads"
	"quorate/internal/wake"
)

// pruneLasts is how long after a prune the replicas may still be carrying it out. A repository that was pruned earlier costs no look at its objects.
const pruneLasts = 24 * time.Hour

// Erasures ends the long answers whose objects a prune or a purge has destroyed. A slow client
// would otherwise keep a copy of them in the gateway's spool. It is safe for concurrent use.
type Erasures struct {
	Cluster router.Cluster
	Streams PackStreams
}

// Watch calls withdraw, on another goroutine, if any of roots is destroyed before ctx ends. The answer must hold only what
// they reach, in that generation of repo. A prune that keeps an object keeps all that it reaches.
func (e Erasures) Watch(ctx context.Context, repo string, generation uint64, roots [][]byte, withdraw func()) {
	// It has none of the values of ctx, as a request's record is for one goroutine.
	watching, stop := context.WithCancel(context.Background())
	context.AfterFunc(ctx, stop)
	go func() {
		for wake.After(watching, types.GatewayRecheck) == nil {
			if e.destroyed(watching, repo, generation, roots) {
				withdraw()
				return
			}
		}
	}()
}

// destroyed says no if it cannot tell, so an answer that has begun needs no quorum.
func (e Erasures) destroyed(ctx context.Context, repo string, generation uint64, roots [][]byte) bool {
	state, place, err := router.Current(ctx, e.Cluster, repo)
	switch meta := state.GetMeta(); {
	case err != nil:
		return false
	case meta.GetStorageId() == 0 || meta.StorageId > generation: // A storage id is the generation that created it.
		return true
	case !protocol.Exists(state) || time.Since(time.UnixMilli(meta.PurgedMs)) > pruneLasts:
		return false
	}
	fetched, err := e.Streams.Round(ctx, reads.Fetch{
		From: refs.Source(place), Generation: state.Meta.Generation, Request: &pb.Fetch{Wants: roots, WaitForDone: true, SeeHidden: true},
	})
	return err == nil && len(fetched.Unknown) > 0
}
