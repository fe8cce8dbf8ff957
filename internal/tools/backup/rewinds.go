package backup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// rewinds returns what the branches remember of the commits that were forced off them.
func (r remote) rewinds(ctx context.Context) protocol.RewindsPages {
	return func(after string) ([]*pb.Rewinds, error) {
		page, err := r.Client.ListRewinds(ctx, r.name, types.ListRewindsParams{After: types.EscapeRef(after)})
		if err != nil {
			return nil, err
		}
		return types.DecodeRewinds(page)
	}
}

// eachLackedRewinds calls each for pages of what a repository must still be told of the commits that were forced off the branches of a saved one.
// There has the settings under which those branches will be.
func (r remote) eachLackedRewinds(ctx context.Context, f folder, saved manifest, there types.Description, each func(types.RewindsPage) error) error {
	if (manifest{Description: there}).follows(saved) { // It saw all that itself.
		return nil
	}
	if err := f.date(saved); err != nil {
		return err
	}
	find := protocol.RewindsPages(func(after string) ([]*pb.Rewinds, error) {
		page, err := r.rewinds(ctx)(after)
		if absent(err) {
			return nil, nil
		}
		return page, err
	}).Finder()
	sift := func(page []*pb.Rewinds) error {
		var lacked []*pb.Rewinds
		for _, more := range page {
			had, err := find(more.Ref)
			if err != nil {
				return err
			}
			if !protocol.HasSkipsOf(protocol.JoinRewinds(had, more), more) { // The branch has no room for them.
				more.WholeFrom = max(more.WholeFrom, saved.pastEveryCommit())
			}
			if had == nil || !protocol.HasRewinds(had, more) {
				lacked = append(lacked, more)
			}
		}
		if len(lacked) == 0 {
			return nil
		}
		return each(types.EncodeRewinds(lacked))
	}
	if err := f.eachSavedRewinds(saved, sift); err != nil {
		return err
	}
	return sift(saved.unwatched(there.Settings))
}

var errLacksRewinds = errors.New("the repository lacks some rewinds")

// lacksRewinds reports whether eachLackedRewinds has any page.
func (r remote) lacksRewinds(ctx context.Context, f folder, saved manifest, there types.Description) (bool, error) {
	err := r.eachLackedRewinds(ctx, f, saved, there, func(types.RewindsPage) error { return errLacksRewinds })
	if errors.Is(err, errLacksRewinds) {
		return true, nil
	}
	return false, err
}

// unwatched returns Rewinds that doubt every commit from before a backup, for the branches that some settings watch and of which it knows nothing.
// An earlier release saved no Rewinds at all, and a file that is lost may have been about any branch.
func (m manifest) unwatched(under types.Settings) []*pb.Rewinds {
	always := func(s types.Settings) []string {
		return protocol.AlwaysWatched(branches + types.UnescapeRef(*s.DefaultBranch))
	}
	var refs []string
	knowsNone := !m.hasRewinds() || m.lost != nil
	if knowsNone || *under.Landing && !*m.Settings.Landing {
		refs = append(refs, protocol.Branches)
	}
	if knowsNone {
		refs = append(refs, always(under)...)
	} else {
		refs = append(refs, missing(always(under), always(m.Settings))...)
	}
	var doubts []*pb.Rewinds
	for _, ref := range refs {
		if m.lost != nil { // A commit that came and went between two runs is in no state, so no state's time bounds it.
			doubts = append(doubts, &pb.Rewinds{Ref: ref, WholeFrom: max(time.Now().Unix()+1, m.pastEveryCommit())})
		} else if len(m.Bundles) > 0 {
			doubts = append(doubts, &pb.Rewinds{Ref: ref, WholeFrom: m.pastEveryCommit()})
		}
	}
	return doubts
}

// pastEveryCommit returns the WholeFrom that doubts every commit from before a backup.
func (m manifest) pastEveryCommit() int64 { return m.stamp().Saved.Add(time.Second).Unix() }

// addPast gives a repository, which there describes, all that a saved one remembers of landings and forced pushes.
func (r remote) addPast(ctx context.Context, f folder, saved manifest, there types.Description) error {
	past, err := r.lackedPast(ctx, f, saved, there)
	if err != nil {
		return err
	}
	err = cmp.Or(r.eachLackedRewinds(ctx, f, past, there, r.rewindsAdder(ctx)), r.addLandings(ctx, f, past))
	if err == nil && past.lost != nil {
		r.note(r.name, "%v, so %s", past.lost, doubtsAll)
	}
	return err
}

func (r remote) rewindsAdder(ctx context.Context) func(types.RewindsPage) error {
	return func(page types.RewindsPage) error { return r.Client.AddRewinds(ctx, r.name, page, r.sameGeneration()) }
}
