package backup

import (
	"context"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// rewinds returns what the branches remember of the commits that were forced off them. It is never nil.
func (r remote) rewinds(ctx context.Context) ([]types.RewindsPage, error) {
	pages := []types.RewindsPage{}
	for after := ""; ; {
		page, err := r.Client.ListRewinds(ctx, r.name, types.ListRewindsParams{After: after})
		if err != nil || page.Next == "" {
			return pages, err
		}
		pages, after = append(pages, types.RewindsPage{Rewinds: page.Rewinds}), page.Next
	}
}

// restoreRewinds adds the backup's to those that the repository has. It may be repeated.
// An earlier release saved none, so a repository that knows nothing itself must doubt every commit from before the backup.
func (r restorer) restoreRewinds(ctx context.Context, created bool) error {
	pages := r.saved.Rewinds
	if pages == nil && created && len(r.saved.Bundles) > 0 {
		r.from.date(r.saved)
		saved := r.saved.stamp().Saved.Add(time.Second).Unix()
		unknown := []*pb.Rewinds{{Ref: protocol.Branches, WholeFrom: saved}}
		for _, branch := range protocol.AlwaysWatched(branches + types.UnescapeRef(*r.saved.Settings.DefaultBranch)) {
			unknown = append(unknown, &pb.Rewinds{Ref: branch, WholeFrom: saved})
		}
		pages = append(pages, types.EncodeRewinds(unknown))
	}
	for _, page := range pages {
		if err := r.to.Client.AddRewinds(ctx, r.to.name, page); err != nil {
			return err
		}
	}
	return nil
}
