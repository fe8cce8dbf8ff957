package handlers

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A landing must bring back no commit that was forced off its branch. So whatever copies a branch copies its Rewinds,
// and a branch that comes to be watched is told that it knows nothing of the time before.

func (s *Server) listRewinds(c *call) error {
	after := types.UnescapeRef(c.query("after"))
	state, found, err := router.ReadRewinds(c.Context(), s.Cluster, c.repo, &pb.ReadRewinds{After: after})
	err = c.checked(state, err)
	if err != nil {
		return err
	}
	if !protocol.Exists(state) {
		return errNoRepo
	}
	found = s.withUnknownPast(state.Meta, found, watchedIn(found, after, ownHead(state)))
	// A page must fit one request.
	found = found[:min(len(found), types.MaxPage)]
	page := types.EncodeRewinds(found)
	if len(found) > 0 {
		page.Next = types.EscapeRef(found[len(found)-1].Ref)
	}
	return reply(c, http.StatusOK, page)
}

// watchedIn returns the branches that are always watched and belong in the page after a name, and the record that all others share.
func watchedIn(page []*pb.Rewinds, after, head string) []string {
	return slices.DeleteFunc(append(protocol.AlwaysWatched(head), protocol.Branches), func(ref string) bool {
		return ref <= after || len(page) > 0 && ref > page[len(page)-1].Ref
	})
}

// withUnknownPast returns Rewinds, in order, in which those of refs also doubt what landings on the repository do for its age.
func (s *Server) withUnknownPast(meta *pb.Meta, all []*pb.Rewinds, refs []string) []*pb.Rewinds {
	from := s.Control.WatchedFrom(meta)
	if from == 0 {
		return all
	}
	byRef := map[string]*pb.Rewinds{}
	for _, rewinds := range all {
		byRef[rewinds.Ref] = rewinds
	}
	for _, ref := range refs {
		byRef[ref] = protocol.JoinRewinds(byRef[ref], &pb.Rewinds{Ref: ref, WholeFrom: from})
	}
	return slices.SortedFunc(maps.Values(byRef), func(a, b *pb.Rewinds) int { return cmp.Compare(a.Ref, b.Ref) })
}

func (s *Server) addRewinds(c *call) error {
	page, err := decode[types.RewindsPage](c)
	if err != nil {
		return err
	}
	push := &pb.Push{Op: pb.Op_OP_CONFIGURE}
	if push.Rewinds, err = types.DecodeRewinds(page); err != nil {
		return invalid("%v", err)
	}
	if len(push.Rewinds) > types.MaxPage || push.SizeVT() > maxPageBytes {
		return invalid("rewinds has more than one page")
	}
	_, err = s.write(c, push)
	return c.done(err)
}

// resumeLandings lowers to the present every date in the future up to which a branch doubts commits.
// No rule can do that unasked: the commits that the date stands for have no names, and may have any date before it.
func (s *Server) resumeLandings(c *call) error {
	stored := protocol.RewindsPages(func(after string) ([]*pb.Rewinds, error) {
		state, page, err := router.ReadRewinds(c.Context(), s.Cluster, c.repo, &pb.ReadRewinds{After: after})
		err = c.checked(state, err)
		if err == nil && !protocol.Exists(state) {
			err = errNoRepo
		}
		return page, err
	})
	return c.done(stored.Each(func(page []*pb.Rewinds) error {
		push := &pb.Push{Op: pb.Op_OP_CONFIGURE, ResumesLandings: true}
		for _, rewinds := range page {
			if protocol.StopsLandings(rewinds, time.Now().Unix()) {
				push.Rewinds = append(push.Rewinds, &pb.Rewinds{Ref: rewinds.Ref})
			}
		}
		if len(push.Rewinds) == 0 {
			return nil
		}
		_, err := s.write(c, push)
		return err
	}))
}

// ownHead returns the default branch that a repository has, or had before an earlier release began to restore it.
// It is empty if there is no reference, or if an unfinished replacement has dealt with that branch.
func ownHead(state *pb.State) string {
	switch meta := state.Meta; {
	case !protocol.IsUnfinished(meta) && !hasNoRef(state):
		return meta.Head
	case meta.Settings.GetSuspended() != nil && len(meta.Settings.Protections) > 0:
		return meta.Settings.Protections[0].Pattern
	}
	return ""
}

func hasNoRef(state *pb.State) bool { return protocol.SameDigest(state.Digest, nil) }

// maxPageBytes is more than a page of Rewinds or of rows that was listed has.
const maxPageBytes = 1 << 20

// unwatchedUntilNow returns the Rewinds of a branch from which any commit that exists may have been forced.
func unwatchedUntilNow(ref string) *pb.Rewinds {
	return &pb.Rewinds{Ref: ref, WholeFrom: time.Now().Unix() + 1}
}

// newlyWatched returns the Rewinds for the branches that a change of a repository's own settings starts to watch.
func (s *Server) newlyWatched(c *call, state *pb.State, change *pb.Meta) (added []*pb.Rewinds, _ error) {
	old, oldHead := state.Meta, ownHead(state)
	// Nothing was forced off a repository with no reference. A restore that found none brings the Rewinds that go with its settings.
	if oldHead == "" && (hasNoRef(state) || c.transfer()) {
		return nil, nil
	}
	landing, head := protocol.OwnSettings(old).Landing, cmp.Or(change.Head, old.Head)
	if change.Settings.Landing && !landing {
		added = append(added, unwatchedUntilNow(protocol.Branches))
	}
	if slices.Contains(protocol.AlwaysWatched(oldHead), head) {
		return added, nil
	}
	if !landing || !protocol.Exists(state) { // A deleted repository's Rewinds cannot be read.
		return append(added, unwatchedUntilNow(head)), nil
	}
	// As the default branch, it no longer goes by what the other branches share.
	_, added, err := router.ReadRewinds(c.Context(), s.Cluster, c.repo, &pb.ReadRewinds{Refs: []string{protocol.Branches}})
	if len(added) > 0 {
		added = []*pb.Rewinds{{Ref: head, WholeFrom: added[0].WholeFrom}}
	}
	return added, err
}

// inheritPast gives a push that starts a fork what its parent remembers of the branches that both always watch.
func (s *Server) inheritPast(ctx context.Context, push *pb.Push) error {
	meta := push.Meta
	watched := slices.DeleteFunc(protocol.AlwaysWatched(meta.Head), func(ref string) bool {
		return !slices.ContainsFunc(push.Updates, func(u *pb.Update) bool { return u.Ref == ref })
	})
	var inherited []*pb.Rewinds
	if len(watched) > 0 {
		parent, found, err := router.ReadRewinds(ctx, s.Cluster, meta.ForkOf, &pb.ReadRewinds{Refs: watched})
		if err == nil && parent.GetConsumed() != nil {
			found, err = s.inheritLeftOut(ctx, push, watched, found)
		}
		if err != nil {
			return err
		}
		inherited = s.withUnknownPast(parent.GetMeta(), found, watched)
		if slices.Contains(watched, meta.Head) && !slices.Contains(protocol.AlwaysWatched(parent.GetMeta().GetHead()), meta.Head) {
			inherited = append(slices.DeleteFunc(inherited, func(r *pb.Rewinds) bool { return r.Ref == meta.Head }), unwatchedUntilNow(meta.Head))
		}
	}
	if meta.Settings.Landing && len(push.Updates) > 0 {
		inherited = append(inherited, unwatchedUntilNow(protocol.Branches))
	}
	slices.SortFunc(inherited, func(a, b *pb.Rewinds) int { return cmp.Compare(a.Ref, b.Ref) })
	push.Rewinds = inherited
	return nil
}
