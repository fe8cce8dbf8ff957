package push

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/git"
)

// checkQuota returns a *git.Rejection if w's pack would take the repository past its quota. Replicas
// pack differently, so they cannot vote on a size: the gateway asks one, before the push takes its turn.
func (svc *Service) checkQuota(ctx context.Context, w *write, view *refs.View) error {
	quota, added := view.State.GetMeta().GetSettings().GetQuotaBytes(), w.pack.about.GetSize()
	if quota == 0 || added == 0 || w.transfer {
		return nil
	}
	size, err := router.SizeBytes(ctx, svc.Repos.Cluster, w.repo)
	if err != nil || size+added <= quota {
		return err
	}
	used := fmt.Sprintf("the repository has %s of its %s", humanize.IBytes(size), humanize.IBytes(quota))
	if protocol.StoresUnreadable(view.State.Meta) { // The size would tell whether an earlier push's objects were stored already.
		used = "the repository may hold " + humanize.IBytes(quota)
	}
	return &git.Rejection{Verdict: pb.Verdict_DENIED, Reason: fmt.Sprintf(
		"over quota: %s, and this push would add %s; push less, or have an admin raise the quota or prune deleted branches",
		used, humanize.IBytes(added))}
}
