package handlers

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
	"quorate/internal/services/tenants"
)

func (s *Server) setTenant(c *call) error {
	asked, err := decode[types.TenantRequest](c)
	if err != nil {
		return err
	} else if err := asked.Check(); err != nil {
		return invalid("%v", err)
	}
	limits, err := s.Tenants.Set(c.Context(), asked)
	if err != nil {
		return err
	}
	c.audit("tenant set", "limits", limits)
	return reply(c, http.StatusOK, limits)
}

func (s *Server) removeTenant(c *call) error {
	prefix := c.query("prefix")
	if err := types.CheckTenantPrefix(prefix); err != nil {
		return invalid("%v", err)
	}
	err := s.Tenants.Remove(c.Context(), prefix)
	if err == nil {
		c.audit("tenant removed", "prefix", prefix)
	}
	return c.done(err)
}

// listTenants shows a tenant to the cluster's operators, and to whoever runs all its repositories.
func (s *Server) listTenants(c *call) error {
	operates := c.token.Allows(auth.Everything, auth.Status)
	if !operates && !c.token.AllowsAny(auth.Create) {
		return c.need(auth.Everything, auth.Status)
	}
	list, err := s.Limits.List(c.Context(), slices.DeleteFunc(slices.Clone(s.Tenants.All()), func(t *tenants.Tenant) bool {
		return !strings.HasPrefix(t.Prefix, c.query("prefix")) || !operates && !c.token.Allows(t.Prefix+"*", auth.Create)
	}))
	if err != nil {
		return err
	}
	return reply(c, http.StatusOK, list)
}

// admit holds a call to its tenant's rate. An operator must be able to look at and block a repository whose tenant is flooding the cluster.
func (s *Server) admit(c *call, r route) error {
	record, operator := request.From(c.Context()), c.token.Allows(auth.Everything, auth.Admin)
	record.Unlimited = operator && c.transfer()
	if c.repo == "" && !operator && c.Method != http.MethodGet { // Making and revoking tokens counts toward the tenant of the token's first glob.
		start, _, _ := strings.Cut(c.token.Repo, "*")
		return s.Limits.Admit(start, true)
	}
	return record.Admit(true, c.token.InspectsPush || operator && (c.administers(r) || r.path == repoPath))
}

// claimRoom is for a write that may bring a repository into being. Package push claims room for packs.
func (s *Server) claimRoom(c *call, push *pb.Push) (claim tenancy.Claim, err error) {
	if push.Op != pb.Op_OP_CREATE && push.Op != pb.Op_OP_UNDELETE || policy.IsFence(push) || protocol.IsStage(c.repo) || !s.Limits.Applies(c.route.Name) {
		return claim, nil
	}
	want := tenancy.Amount{Repos: 1}
	if push.Meta.GetNaming() == nil { // Otherwise the caller has just found the name free.
		if state, _, err := s.stateOf(c); err != nil || protocol.Exists(state) { // The replicas will say that it exists.
			return claim, err
		}
	}
	if push.Op == pb.Op_OP_UNDELETE {
		listing := inspect.Listing{Prefix: c.repo, Limit: 1, Deleted: true, Sizes: true}
		_, err = s.listSized(c.Context(), listing, func() {}, func(name string, _ *pb.State, size *inspect.Size) {
			if name == c.repo && size != nil {
				want.Bytes = size.Bytes
			}
		})
	}
	if err == nil {
		claim, err = s.Limits.Take(c.Context(), c.route.Name, want)
	}
	return claim, refusalOfRoom(err)
}

// claimRoomForTransfer holds a rename to the limits of the tenants that gain the repository.
func (s *Server) claimRoomForTransfer(c *call, from, to string) (claim tenancy.Claim, _ error) {
	if !s.Limits.Applies(to) {
		return claim, nil
	}
	size, _, err := router.SizeBytes(c.Context(), s.Cluster, c.repo)
	if err != nil {
		return claim, err
	}
	reading, _, err := s.Repos.Browse(c.Context(), c.repo, tenants.AskFileBytes(c.repo), c.held, c.route.Check)
	if err == nil {
		claim, err = s.Limits.TakeOver(c.Context(), from, to, tenancy.Amount{Repos: 1, Bytes: size + tenants.FileBytesIn(reading.Browsed)})
	}
	return claim, refusalOfRoom(err)
}

func refusalOfRoom(err error) error {
	if full, is := errors.AsType[*tenancy.Full](err); is {
		return problem(http.StatusForbidden, "%v", full)
	}
	return err
}
