package handlers

import (
	"cmp"
	"context"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

// Status is the cluster's, with its regions.
func (s *Server) Status(ctx context.Context) *types.Status {
	status := s.Admin().Status(ctx)
	s.Region.AddStatus(ctx, status)
	s.addLostNames(ctx, status)
	return status
}

// ListStates implements copying.Catalog.
func (s *Server) ListStates(ctx context.Context, listing inspect.Listing, each func(string, *pb.State)) (next string, _ error) {
	return s.listPage(ctx, listing, each)
}

// WithUnknownPast implements copying.Catalog.
func (s *Server) WithUnknownPast(meta *pb.Meta, after string, page []*pb.Rewinds) []*pb.Rewinds {
	return s.withUnknownPast(meta, page, watchedIn(page, after, meta.GetHead()))
}

// needKey refuses a caller who has only a token. A region holds every signing key, so its access outlives any token.
func (s *Server) needKey(c *call) error {
	if _, hasKey := proven(s.Access, c.Request); !hasKey {
		return problem(http.StatusForbidden, "a region's access outlives any token, so %s", giveProof)
	}
	return nil
}

func (s *Server) enrolFollower(c *call) error {
	request, err := decode[types.EnrolRequest](c)
	if err := cmp.Or(s.needKey(c), err); err != nil {
		return err
	}
	enrolment, err := s.Region.Enrol(c.Context(), request)
	if err != nil {
		return err
	}
	c.audit("follower added", "region", enrolment.Self, "urls", request.Follower.URLs)
	return reply(c, http.StatusCreated, enrolment)
}

func (s *Server) readdressRegion(c *call) error {
	member, err := decode[types.Member](c)
	if err = cmp.Or(s.needKey(c), err); err == nil {
		err = s.Region.Readdress(c.Context(), member)
	}
	if err == nil {
		c.audit("a region's addresses changed", "region", member.Name, "urls", member.URLs)
	}
	return c.done(err)
}

func (s *Server) removeRegion(c *call) error {
	err := s.Region.Remove(c.Context(), c.query("name"))
	if err == nil {
		c.audit("follower removed", "region", c.query("name"))
	}
	return c.done(err)
}

func (s *Server) promoteRegion(c *call) error {
	request, err := decode[types.PromoteRequest](c)
	if err != nil {
		return err
	}
	done, err := s.Region.Promote(c.Context(), request)
	if err != nil {
		return err
	}
	c.audit("region promoted", "former", done.Former, "forced", done.Forced)
	return reply(c, http.StatusOK, done)
}

func (s *Server) listUnsent(c *call) error {
	unsent, err := s.Region.Copier().Unsent(c.Context())
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, types.UnsentList{Unsent: unsent})
}
