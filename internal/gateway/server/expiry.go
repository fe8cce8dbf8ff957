package server

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway/region"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/tenants"
	"quorate/internal/services/tenants/tenantspb"
)

const (
	// dropGap is how often a gateway looks, in its own memory, for revocations that are no longer needed.
	dropGap = 5 * time.Second
	// expiryGap is how often it asks control for repositories that have expired.
	expiryGap = 2 * time.Second
	// Each delete waits out gateway.ReadLease, so this many at once make about 500 a second.
	expiredAtOnce = 256
	// expiryPusher is whom history names for such a delete.
	expiryPusher = "expiry"
)

// keepExpiring deletes the repositories that nodes have found idle, until ctx ends. A gateway does that, and not the node,
// so that it is an ordinary delete: only the primary makes it, the access log has it, and readers' leases are waited out.
func (g *parts) keepExpiring(ctx context.Context, control *clustermap.Client, own *region.Region) {
	for gap := expiryGap; wake.After(ctx, wake.OnBeat(gap)) == nil; {
		if gap = expiryGap; !own.Leads() {
			continue
		}
		// The node offers again whatever is not deleted, so no failure here needs more than that.
		expired := new(tenantspb.IdleRepos)
		if post, _ := control.TakePost(ctx, tenants.ExpiredBoard); post == nil || expired.UnmarshalVT(post) != nil {
			continue
		}
		var deletes errgroup.Group
		deletes.SetLimit(expiredAtOnce)
		for _, repo := range expired.Repos {
			deletes.Go(func() error {
				if ctx.Err() == nil && len(repo.Entry) > 0 {
					push := &pb.Push{Op: pb.Op_OP_DELETE, Pusher: expiryPusher, Meta: &pb.Meta{Owed: true}, IfLastEntry: repo.Entry, Name: protocol.AnyName}
					g.Write(ctx, repo.Name, push, nil)
				}
				return nil
			})
		}
		gap, _ = 0, deletes.Wait()
	}
}

// keepDroppingRevocations runs until ctx ends. A follower gets its floors from its primary.
func keepDroppingRevocations(ctx context.Context, access *auth.Access, relay *clustermap.Relay, own *region.Region) {
	for wake.After(ctx, wake.OnBeat(dropGap)) == nil {
		if own.Leads() && !access.InDoubt() {
			if err := access.DropExpired(ctx, relay.Earliest()); err != nil {
				slog.Debug("the revocations of expired tokens are not dropped yet", "error", err)
			}
		}
	}
}
