package handlers

import (
	"cmp"
	"errors"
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

const (
	tags = "refs/tags/"
	// forkListings is how often a fork may list its parent's references. Two do, unless the hidden files change in between.
	forkListings = 6
)

var errParentNotReady = problem(http.StatusServiceUnavailable,
	"no fork was made, as its parent was being repaired, pruned or purged: try again")

func errNoParent(name string) error {
	return problem(http.StatusNotFound, "there is no repository %s to fork", name)
}

// asReaderOf returns the call as it would be to another repository, which the caller must be able to read.
func (s *Server) asReaderOf(c *call, field, repo string) (*call, error) {
	if err := protocol.ValidRepoName(repo); err != nil {
		return nil, invalid("%s: %v", field, err)
	}
	route, err := s.reach(c, repo, auth.Read)
	if err != nil {
		return nil, err
	}
	other := *c
	other.take(route)
	return &other, nil
}

// startFromParent makes push, which creates a repository, create the fork that request asks for.
func (s *Server) startFromParent(c *call, request types.CreateRequest, push *pb.Push) error {
	which := cmp.Or(request.ForkRefs, "all")
	switch {
	case request.ForkOf == "":
		return invalid("fork_refs needs fork_of")
	case which != "all" && which != "default" && which != "none":
		return invalid(`fork_refs must be "all", "default" or "none"`)
	case request.ForkOf == c.route.Name:
		return invalid("a fork needs a name of its own")
	}
	parent, err := s.asReaderOf(c, "fork_of", request.ForkOf)
	if errors.Is(err, errNoRepo) {
		return errNoParent(request.ForkOf)
	} else if err != nil {
		return err
	}
	meta := push.Meta
	meta.ForkOf = parent.repo
	state, head, forked, err := s.readyRefs(parent, which)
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

// readyRefs is forkedRefs, with a table of Git LFS that keeps the parent's hidden files from the fork, and no others.
func (s *Server) readyRefs(parent *call, which string) (*pb.State, string, []*pb.Ref, error) {
	for range forkListings {
		state, branch, forked, err := s.forkedRefs(parent, which)
		table, ready := slices.IndexFunc(forked, func(ref *pb.Ref) bool { return ref.Name == protocol.LFSFilesRef }), true
		if s.WithholdFiles != nil && table >= 0 {
			ready, err = s.WithholdFiles(parent.Context(), parent.route, state, forked[table].Id)
		}
		if ready || err != nil {
			return state, branch, forked, err
		}
	}
	return nil, "", nil, problem(http.StatusServiceUnavailable, "no fork was made, as its parent's hidden files of Git LFS keep changing: try again")
}

// forkedRefs returns a current state of the parent, its HEAD's branch unless that is hidden from readers, and the references of it that a fork starts with.
func (s *Server) forkedRefs(parent *call, which string) (state *pb.State, branch string, forked []*pb.Ref, _ error) {
	state, head, err := s.headOf(parent.Context(), parent)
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
		later, listed, err = s.refsOf(parent, prefix, "", math.MaxInt, refs.FullSight)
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
		return nil, "", nil, errNoParent(parent.route.Address)
	case settings.GetBlocked(): // Even to an admin, as the fork would not be.
		return nil, "", nil, problem(http.StatusForbidden, "%s is blocked", parent.route.Address)
	}
	for _, ref := range listed {
		wanted := strings.HasPrefix(ref.Name, branches) || strings.HasPrefix(ref.Name, tags)
		if wanted && !protocol.Hides(state.Meta.Settings, ref.Name) || strings.HasPrefix(ref.Name, protocol.InheritedTableRefs) {
			forked = append(forked, ref)
		}
	}
	return state, branch, forked, nil
}
