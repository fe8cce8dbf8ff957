package handlers

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway/refs"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const tags = "refs/tags/"

var errParentNotReady = problem(http.StatusServiceUnavailable,
	"no fork was made, as its parent was being repaired, pruned or purged: try again")

// asReaderOf returns the call as it would be to another repository, which the caller must be able to read.
func (c *call) asReaderOf(field, repo string) (*call, error) {
	if err := protocol.ValidRepoName(repo); err != nil {
		return nil, invalid("%s: %v", field, err)
	}
	if !c.token.Allows(repo, auth.Read) {
		return nil, problem(http.StatusForbidden, "this needs a token that may also read %s", repo)
	}
	other := *c
	other.repo = repo
	return &other, nil
}

// startFromParent makes push, which creates a repository, create the fork that request asks for.
func (s *Server) startFromParent(c *call, request types.CreateRequest, push *pb.Push) error {
	which, family := cmp.Or(request.ForkRefs, "all"), protocol.FamilyOf(request.ForkOf)
	switch {
	case request.ForkOf == "":
		return invalid("fork_refs needs fork_of")
	case which != "all" && which != "default" && which != "none":
		return invalid(`fork_refs must be "all", "default" or "none"`)
	case !protocol.MayBeForkOf(c.repo, request.ForkOf):
		return invalid("a fork of %s needs a name of its own that starts with %s~, which keeps it on the same nodes", request.ForkOf, family)
	}
	parent, err := c.asReaderOf("fork_of", request.ForkOf)
	if err != nil {
		return err
	}
	meta := push.Meta
	meta.ForkOf = parent.repo
	state, head, forked, err := s.forkedRefs(parent, which)
	if err != nil {
		return err
	}
	if request.ObjectFormat != "" && meta.Format != state.Meta.Format {
		return invalid("a fork has its parent's object_format, which is %s", git.Format(state.Meta.Format))
	}
	meta.Format, meta.ForkPosition = state.Meta.Format, state.Position
	meta.Settings.LfsUrl = state.Meta.Settings.GetLfsUrl() // The fork's commits point to files on that server.
	if !c.admin() {                                        // Otherwise a fork would lift the quota.
		meta.Settings.QuotaBytes = state.Meta.Settings.GetQuotaBytes()
	}
	if request.DefaultBranch == "" {
		meta.Head = cmp.Or(head, meta.Head)
	}
	for _, ref := range forked {
		push.Updates = append(push.Updates, &pb.Update{Ref: ref.Name, New: ref.Id})
	}
	return nil
}

// forkedRefs returns a current state of the parent, its HEAD's branch unless that is hidden from readers, and the references of it that a fork starts with.
func (s *Server) forkedRefs(parent *call, which string) (state *pb.State, branch string, forked []*pb.Ref, _ error) {
	state, head, err := s.Repos.Head(parent.Context(), parent.repo)
	if !protocol.HidesFromReaders(state.GetMeta().GetSettings(), head.GetName()) { // Even from an admin, as the fork would show it to all.
		branch = head.GetName()
	}
	// The tables are listed with the branches or after them, so they have the rows for all that those point to.
	prefix := protocol.InheritedTableRefs
	if which == "all" {
		prefix = "refs/"
	}
	var listed []*pb.Ref
	if err == nil {
		var later *pb.State
		later, listed, err = s.Repos.Refs(parent.Context(), parent.repo, prefix, "", math.MaxInt, refs.FullSight)
		if which == "all" || len(listed) > 0 {
			state = later
		}
	}
	if which == "default" && len(head.GetId()) > 0 {
		listed = slices.Insert(listed, 0, head)
	}
	if err != nil {
		return nil, "", nil, err
	}
	switch settings := state.GetMeta().GetSettings(); {
	case !protocol.Exists(state):
		return nil, "", nil, problem(http.StatusNotFound, "there is no repository %s to fork", parent.repo)
	case settings.GetBlocked(): // Even to an admin, as the fork would not be.
		return nil, "", nil, problem(http.StatusForbidden, "%s is blocked", parent.repo)
	}
	for _, ref := range listed {
		wanted := strings.HasPrefix(ref.Name, branches) || strings.HasPrefix(ref.Name, tags)
		if wanted && !protocol.Hides(state.Meta.Settings, ref.Name) || strings.HasPrefix(ref.Name, protocol.InheritedTableRefs) {
			forked = append(forked, ref)
		}
	}
	return state, branch, forked, nil
}
