package handlers

// This file takes a call to the repository that it means. Handlers read states only through it, so that
// none answers from a repository that has passed to another owner since the caller's rights were checked.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const renamePath = repoPath + "/-/rename"

// asStored reports whether an admin of everything goes by stored names.
func (c *call) asStored() bool {
	return c.Header.Get(types.StoredNamesHeader) == "true" && c.token.Allows(auth.Everything, auth.Admin)
}

func (c *call) asker() gateway.Asker { return gateway.Asker{Ctx: c.Context(), Grant: &c.token.Grant} }

// guess returns the first route to try for a name. Once one has failed, the call guesses no more.
func (s *Server) guess(c *call, name string) gateway.Route {
	if c.asStored() {
		return gateway.AsStored(name)
	} else if c.rerouted {
		return s.Names.Guess(name).Outdated()
	}
	return s.Names.Guess(name)
}

// follow gives the call a route for an address, and checks the caller's rights by that.
func (s *Server) follow(c *call, address string, r route) error {
	guess := s.guess(c, address)
	if r.scope == auth.Admin && !c.token.Allows(auth.Everything, auth.Admin) { // Some of these touch a stage or a node before any state.
		guess = guess.Outdated()
	}
	found, hidden, err := s.Names.Follow(c.asker(), guess, r.scope)
	// A repository that is too damaged to be read can still be purged. Its replicas then check the name.
	if err != nil && (r.path != repoPath+"/-/purge" || !errors.Is(err, router.ErrNoQuorum) || c.rerouted) {
		return err
	}
	c.take(found)
	request.From(c.Context()).Repo = found.Name
	creates := r.path == repoPath && r.method == http.MethodPut
	switch err := c.need(found.Name, r.scope); {
	case err != nil:
		return err
	case hidden && creates:
		return errNameTaken(address)
	case hidden:
		return errNoRepo
	case !found.Redirects() || r.path == renamePath:
		return nil
	case creates:
		return problem(http.StatusConflict, "the name %s is taken, as it still leads to %s", address, found.Name)
	}
	rest := strings.TrimPrefix(r.path, repoPath)
	c.w.Header().Set("Location", (&url.URL{Path: types.Prefix + "repos/" + found.Name + rest, RawQuery: c.URL.RawQuery}).String())
	return problem(http.StatusTemporaryRedirect, "%s is now named %s", address, found.Name)
}

func errNameTaken(name string) error {
	return problem(http.StatusConflict, "the name %s is taken", name)
}

func (c *call) take(route gateway.Route) { c.route, c.repo = route, route.Stored }

// answer runs a call's handler, and again if it finds that a name has another meaning by now. It has changed nothing then.
func (s *Server) answer(c *call, address string, r route) error {
	for reroutes, held := 0, c.held.Bytes(); ; reroutes++ {
		answered, err := s.inRegion(c, r)
		if !answered {
			if err = c.accept(r.takes); err == nil {
				err = s.handleBound(c, r)
			}
		}
		if !errors.Is(err, gateway.ErrRenamed) || reroutes == gateway.MaxReroutes || c.rerouted && s.Names == nil {
			return err
		}
		c.held.ShrinkTo(held)
		if c.rerouted = true; address != "" {
			if err := s.follow(c, address, r); err != nil {
				return err
			}
		}
	}
}

// reach returns the route to another repository that a call names, over which the caller needs a scope.
func (s *Server) reach(c *call, name string, scope auth.Scope) (gateway.Route, error) {
	route, hidden, err := s.Names.Follow(c.asker(), s.guess(c, name), scope)
	switch {
	case err != nil:
	case !c.token.Allows(route.Name, scope):
		err = problem(http.StatusForbidden, "this needs a token that may also %s %s", scope, name)
	case hidden:
		err = errNoRepo
	}
	return route, err
}

// stateOf returns a current state of the call's repository.
func (s *Server) stateOf(c *call) (*pb.State, router.Place, error) {
	state, place, err := s.state(c.Context(), c.repo)
	if from := request.From(c.Context()).Sender; from != nil && err == nil {
		from.Saw(c.repo, place.Position)
	}
	return state, place, c.checked(state, err)
}

// headOf is Repos.Head for the call's repository.
func (s *Server) headOf(ctx context.Context, c *call) (*pb.State, *pb.Ref, error) {
	state, head, err := s.Repos.Head(ctx, c.repo)
	return state, head, c.checked(state, err)
}

// refsOf is Repos.Refs for the call's repository.
func (s *Server) refsOf(c *call, prefix, after string, limit int, sight refs.Sight) (*pb.State, []*pb.Ref, error) {
	state, found, err := s.Repos.Refs(c.Context(), c.repo, prefix, after, limit, sight)
	return state, found, c.checked(state, err)
}

func (c *call) checked(state *pb.State, err error) error {
	if err != nil {
		return err
	}
	return c.route.Check(state)
}

// describe is summarize for the caller, who is told the names that it goes by.
func (c *call) describe(stored string, state *pb.State, head string) types.Summary {
	name := protocol.PresentName(stored, state.GetMeta())
	if c.asStored() {
		summary := summarize(stored, state, head, true)
		if naming := state.GetMeta().GetNaming(); naming.GetName() != "" || len(naming.GetFormer()) > 0 {
			summary.Names = append(slices.Clip(naming.Former), cmp.Or(naming.Name, stored))
		}
		return summary
	}
	if stored == c.repo {
		name = c.route.Name // That of a stage or an unsent fork is not in its state.
	}
	admin := c.token.Allows(name, auth.Admin)
	summary := summarize(name, state, head, admin)
	if name != stored && admin {
		summary.StoredName = stored
	}
	return summary
}

// describeWhole is describe for the call's repository, with its parent's present name.
func (s *Server) describeWhole(c *call, state *pb.State, head string) types.Summary {
	summary := c.describe(c.repo, state, head)
	if summary.ForkOf != "" && !c.asStored() {
		parent, _, err := s.state(c.Context(), summary.ForkOf)
		if summary.ForkOf = c.nameOfParent(summary.ForkOf, parent.GetMeta()); err != nil {
			summary.ForkOf = "" // It is of the same group, so the repository has no quorum either.
		}
	}
	return summary
}

// nameOfParent returns a fork's fork_of. A parent's new name is only for those whom its old address would redirect.
func (c *call) nameOfParent(stored string, parent *pb.Meta) string {
	name := cmp.Or(parent.GetNaming().GetName(), stored)
	if name != stored && !c.token.Allows(name, auth.Read) {
		return ""
	}
	return name
}
