package server

import (
	"context"
	"log/slog"
	"time"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/gateway/region"
)

// dropGap is how often a gateway looks, in its own memory, for revocations that are no longer needed.
const dropGap = 5 * time.Second

// keepDroppingRevocations runs until ctx ends. A follower gets its floors from its primary.
func keepDroppingRevocations(ctx context.Context, access *auth.Access, own *region.Region) {
	for wake.After(ctx, wake.OnBeat(dropGap)) == nil {
		if access.DatesIDs() && own.Leads() && !access.InDoubt() {
			if err := access.DropExpired(ctx); err != nil {
				slog.Debug("the revocations of expired tokens are not dropped yet", "error", err)
			}
		}
	}
}
