package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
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

// lackedRewinds returns what a repository must still be told of the commits that were forced off the branches of a saved one.
// There has the settings under which those branches will be.
func (r remote) lackedRewinds(ctx context.Context, f folder, saved manifest, there types.Description) (lacked []types.RewindsPage, _ error) {
	if (manifest{Description: there}).follows(saved) { // It saw all that itself.
		return nil, nil
	}
	pages, err := r.rewinds(ctx)
	if err != nil && !absent(err) {
		return nil, err
	}
	present, err := types.DecodeRewinds(pages...)
	if err != nil {
		return nil, err
	}
	known := map[string]*pb.Rewinds{}
	for _, rewinds := range present {
		known[rewinds.Ref] = rewinds
	}
	if err := f.date(saved); err != nil {
		return nil, err
	}
	for _, page := range append(slices.Clip(saved.Rewinds), saved.unwatched(there.Settings)) {
		more, err := types.DecodeRewinds(page)
		if err != nil {
			return nil, err
		}
		for _, rewinds := range more {
			if !protocol.HasSkipsOf(protocol.JoinRewinds(known[rewinds.Ref], rewinds), rewinds) { // The branch has no room for them.
				rewinds.WholeFrom = max(rewinds.WholeFrom, saved.pastEveryCommit())
			}
		}
		more = slices.DeleteFunc(more, func(more *pb.Rewinds) bool {
			had := known[more.Ref]
			return had != nil && protocol.HasRewinds(had, more)
		})
		if len(more) > 0 {
			lacked = append(lacked, types.EncodeRewinds(more))
		}
	}
	return lacked, nil
}

// unwatched returns Rewinds that doubt every commit from before a backup, for the branches that some settings watch and of which it knows nothing.
// An earlier release saved no Rewinds at all.
func (m manifest) unwatched(under types.Settings) types.RewindsPage {
	always := func(s types.Settings) []string {
		return protocol.AlwaysWatched(branches + types.UnescapeRef(*s.DefaultBranch))
	}
	var refs []string
	if m.Rewinds == nil || *under.Landing && !*m.Settings.Landing {
		refs = append(refs, protocol.Branches)
	}
	if m.Rewinds == nil {
		refs = append(refs, always(under)...)
	} else {
		refs = append(refs, missing(always(under), always(m.Settings))...)
	}
	var doubts []*pb.Rewinds
	for i := 0; i < len(refs) && len(m.Bundles) > 0; i++ {
		doubts = append(doubts, &pb.Rewinds{Ref: refs[i], WholeFrom: m.pastEveryCommit()})
	}
	return types.EncodeRewinds(doubts)
}

// pastEveryCommit returns the WholeFrom that doubts every commit from before a backup.
func (m manifest) pastEveryCommit() int64 { return m.stamp().Saved.Add(time.Second).Unix() }

// addPast gives a repository, which there describes, all that a saved one remembers of landings and forced pushes.
func (r remote) addPast(ctx context.Context, f folder, saved manifest, there types.Description) error {
	rewinds, err := r.lackedRewinds(ctx, f, saved, there)
	if err != nil {
		return err
	}
	landings, err := r.lackedLandings(ctx, f, saved, there)
	if err != nil {
		return err
	}
	return cmp.Or(r.addRewinds(ctx, rewinds), r.addLandings(ctx, f, landings))
}

func (r remote) addRewinds(ctx context.Context, pages []types.RewindsPage) error {
	for _, page := range pages {
		if err := r.Client.AddRewinds(ctx, r.name, page, r.sameGeneration()); err != nil {
			return err
		}
	}
	return nil
}
