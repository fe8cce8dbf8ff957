package handlers

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/policy"
	"quorate/internal/gateway"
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
	payer := gateway.PayerOf(c.token, c.Header)
	if payer == request.Tenant && operator && (c.repo == "" || c.administers(r) || r.path == repoPath) {
		payer = request.TenantAtAnyRate
	}
	if c.repo == "" && payer == request.Tenant && !record.PassedOn() {
		if err := s.Limits.AdmitCall(c.Context(), c.payingPrefixes()); err != nil {
			return err
		}
	}
	return record.Admit(request.WholeCommand, 0, payer)
}

// payingPrefixes returns those whose tenants answer for a call that names no repository, such as a listing or the making of a token.
// They are the starts of all the globs that the token runs, or else of all that it has, so their order does not matter.
func (c *call) payingPrefixes() (prefixes []string) {
	permissions := c.token.Permissions()
	if c.token.AllowsAny(auth.Create) {
		permissions = slices.DeleteFunc(permissions, func(p auth.Permission) bool { return !c.token.Allows(p.Repo, auth.Create) })
	}
	for _, p := range permissions {
		start, _, _ := strings.Cut(p.Repo, "*")
		prefixes = append(prefixes, start)
	}
	if listed := c.query("prefix"); listed != "" && c.token.Allows(listed+"*", auth.Read) {
		prefixes = append(prefixes, listed)
	}
	return prefixes
}

// claimRoom is for a write that may bring a repository into being. Package push claims room for packs.
func (s *Server) claimRoom(c *call, push *pb.Push) (claim tenancy.Claim, err error) {
	if push.Op != pb.Op_OP_CREATE && push.Op != pb.Op_OP_UNDELETE || policy.IsFence(push) || protocol.IsStage(c.repo) || !s.Limits.Applies(c.route.Name) {
		return claim, nil
	}
	if push.Meta.GetNaming() == nil { // Otherwise the caller has just found the name free.
		state, _, err := s.stateOf(c)
		if err != nil || protocol.Exists(state) { // The replicas will say that it exists.
			return claim, err
		} else if push.Op == pb.Op_OP_UNDELETE && state.GetMeta().GetStorageId() != 0 {
			return s.claimRoomToAdopt(c, "", c.route.Name)
		}
	}
	claim, err = s.Limits.Take(c.Context(), c.route.Name, tenancy.Amount{Repos: 1})
	return claim, refusalOfRoom(err)
}

// claimRoomToAdopt holds a transfer, or an undelete if there is no name from, to the limits of the tenants that gain the repository.
func (s *Server) claimRoomToAdopt(c *call, from, to string) (tenancy.Claim, error) {
	claim, err := s.Limits.Adopt(c.Context(), c.repo, to)
	if !errors.Is(err, tenancy.ErrNoGain) || s.Control.Level() >= protocol.Level14 {
		return claim, refusalOfRoom(err)
	}
	// Nodes of release 0.8.0 can only tell the size of its own packs.
	want := tenancy.Amount{Repos: 1}
	listing := inspect.Listing{Prefix: c.repo, Limit: 1, Deleted: from == "", Sizes: true}
	_, err = s.listSized(c.Context(), listing, func() {}, func(name string, _ *pb.State, size *inspect.Size) {
		if name == c.repo && size != nil {
			want.Bytes = size.Bytes
		}
	})
	if err == nil {
		claim, err = s.Limits.TakeOver(c.Context(), from, to, want)
	}
	return claim, refusalOfRoom(err)
}

func refusalOfRoom(err error) error {
	if full, is := errors.AsType[*tenancy.Full](err); is {
		return problem(http.StatusForbidden, "%v", full)
	}
	return err
}
