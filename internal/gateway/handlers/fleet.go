package handlers

import (
	"context"
	"errors"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/control/planner"
	"quorate/internal/protocol"
	"quorate/internal/services/inspect"
)

// Admin returns what answers the operator's endpoints.
func (s *Server) Admin() *planner.Admin {
	return &planner.Admin{Client: s.Control, Survey: s.Survey, List: s.heldBy, Rows: s.Inspect.Rows}
}

// heldBy returns the names on one node, or as many as it lists before ctx ends.
func (s *Server) heldBy(ctx context.Context, node string) (names []string, _ error) {
	for listing := (inspect.Listing{Limit: types.MaxPage}); ; {
		page, err := s.Inspect.ListRepos(ctx, node, listing)
		for _, listed := range page.Repos {
			names, listing.After = append(names, listed.Repo), listed.Repo
		}
		if err != nil || len(page.Repos) < listing.Limit {
			return names, err
		}
	}
}

func (s *Server) getStatus(c *call) error {
	return reply(c, http.StatusOK, s.Status(c.Context()))
}

func (s *Server) listDrains(c *call) error {
	drains, err := s.Admin().Drains(c.Context())
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, types.DrainList{Drains: drains})
}

func (s *Server) drainNodes(c *call) error   { return changeNodes(c, s.Admin().Drain) }
func (s *Server) undrainNodes(c *call) error { return changeNodes(c, s.Admin().Undrain) }

func (s *Server) removeNodes(c *call) error {
	switch request, err := decode[types.RemoveRequest](c); {
	case err != nil:
		return err
	case len(request.Nodes) == 0:
		return errNoNode
	case request.Wiped:
		return c.done(s.Admin().RemoveWiped(c.Context(), request.Nodes))
	default:
		return c.done(s.Admin().Remove(c.Context(), request.Nodes))
	}
}

var errNoNode = invalid("name at least one node")

func changeNodes(c *call, change func(context.Context, []string) error) error {
	request, err := decode[types.NodesRequest](c)
	if err != nil {
		return err
	}
	if len(request.Nodes) == 0 {
		return errNoNode
	}
	return c.done(change(c.Context(), request.Nodes))
}

func (s *Server) trustNodes(c *call) error {
	request, err := decode[types.TrustRequest](c)
	if err != nil {
		return err
	}
	if len(request.Nodes) == 0 {
		return errNoNode
	}
	if request.AcceptLoss {
		s.Admin().AwaitReports(c.Context(), request.Nodes, s.HeardOf)
	}
	if err := s.Admin().Trust(c.Context(), request); err != nil {
		return err
	}
	return c.done(s.Admin().AwaitTrusted(c.Context(), request.Nodes, func() bool {
		s.Access.AwaitChanges()
		return s.Access.InDoubt()
	}))
}

func (s *Server) pinRepo(c *call) error {
	request, err := decode[types.PinRequest](c)
	if err != nil {
		return err
	}
	if err := protocol.ValidRepoName(request.Repo); err != nil {
		return invalid("%v", err)
	}
	route, _, err := s.Names.Follow(c.asker(), s.guess(c, request.Repo).Outdated(), auth.Admin)
	if err != nil && !errors.Is(err, router.ErrNoQuorum) { // A pin may be how an operator moves a group that is in trouble.
		return err
	}
	return c.done(s.Admin().Pin(c.Context(), route.Stored, request.Machines))
}

func (s *Server) configureControl(c *call) error {
	settings, err := decode[types.ControlSettings](c)
	if err == nil {
		settings, err = s.Admin().Configure(c.Context(), settings)
	}
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, settings)
}

func (s *Server) reopenGroups(c *call) error {
	request, err := decode[types.ReopenRequest](c)
	if err != nil {
		return err
	}
	reopening, err := s.Admin().Reopen(c.Context(), request)
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, reopening)
}

func (s *Server) snapshotControl(c *call) error {
	data, err := s.Admin().Snapshot(c.Context())
	if err != nil {
		return err
	}
	// Only now, so that the check covers every key that the snapshot has.
	if _, hasKey := proven(s.Access, c.Request); !hasKey && !s.Access.MayReadKeys(c.token) {
		return problem(http.StatusForbidden, "the snapshot has a signing key that would outlive this token's: retire all keys but one and use its token, or %s", giveProof)
	}
	if err := s.needKey(c); err != nil && s.Region.HasOthers() { // It has this region's secret.
		return err
	}
	return reply(c, http.StatusOK, types.Snapshot{Data: data})
}

func (s *Server) forgetProcess(c *call) error {
	return c.done(s.Admin().Forget(c.Context(), c.query("name")))
}

func (s *Server) finalizeUpgrade(c *call) error {
	finalized, err := s.Admin().Finalize(c.Context())
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, finalized)
}

func (s *Server) checkStop(c *call) error {
	names := c.URL.Query()["name"]
	if len(names) == 0 {
		return invalid("name at least one machine, zone or process")
	}
	check, err := s.Admin().CheckStop(c.Context(), names)
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, check)
}
