package handlers

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (s *Server) describeRepo(c *call) error {
	secrets, err := c.flag("secrets")
	if err == nil && secrets {
		err = c.need(auth.Everything, auth.Admin)
	}
	deleted, flagErr := c.flag("deleted")
	if err := cmp.Or(err, flagErr); err != nil {
		return err
	}
	state, head, err := s.headOf(c.Context(), c)
	if err != nil {
		return err
	}
	if !protocol.Exists(state) && (!deleted || state.GetMeta().GetDeletedMs() == 0 || protocol.IsBare(state.Meta)) {
		return errNoRepo
	}
	d := types.Description{
		Summary: s.describeWhole(c, state, head.GetName()), Version: versionOf(state), Settings: describedSettings(state.Meta),
	}
	origin := state.Meta.Origin
	d.InheritedThrough = origin.GetShown()
	d.Uncrossed = protocol.IsUncrossed(state)
	if ms := protocol.PrunedMs(state.Meta); ms != 0 {
		d.Pruned = time.UnixMilli(ms).UTC()
	}
	if origin := state.Meta.Origin; origin.GetTerm() != 0 && !origin.Follows {
		d.Promoted = time.UnixMilli(int64(origin.Term)).UTC()
	}
	if err := describeResets(&d, s.Map.Config(s.Map.Group(c.repo)), state); err != nil {
		return err
	}
	if settings := protocol.OwnSettings(state.Meta); secrets {
		d.Settings.PreReceive.Secret, d.Settings.PostReceive.Secret = settings.GetPreReceive().GetSecret(), settings.GetPostReceive().GetSecret()
	}
	return reply(c, http.StatusOK, d)
}

// describedSettings leaves out the block that a restore under way has set.
func describedSettings(meta *pb.Meta) types.Settings {
	settings := types.SettingsOf(meta)
	settings.Blocked = &protocol.OwnSettings(meta).Blocked
	return settings
}

func (s *Server) showAccess(c *call) error {
	// The last change may have been made through another gateway. If control is down, a backup takes the cached copy.
	ctx, cancel := context.WithTimeout(c.Context(), clustermap.AttemptTimeout)
	defer cancel()
	_, _ = s.Control.Fresh(ctx)
	access := types.Access{Rights: s.Access.Rights(), Tenants: s.Tenants.Saved()}
	if hooks, set := s.Hooks.Lookup(); set {
		whole := func(hook *pb.Webhook) *types.Webhook {
			return &types.Webhook{URL: hook.GetUrl(), Secret: hook.GetSecret()}
		}
		access.Webhooks = &types.Webhooks{PreReceive: whole(hooks.PreReceive), PostReceive: whole(hooks.PostReceive)}
		if hooks.PostReceiveUnset {
			access.Webhooks.PostReceive = nil
		}
	}
	return reply(c, http.StatusOK, access)
}

func (s *Server) restoreRights(c *call) error {
	saved, err := decode[auth.Rights](c)
	if err == nil {
		err = s.Access.Restore(c.Context(), c.token, saved)
	}
	if err == nil {
		c.audit("rights restored", "ssh_keys", len(saved.KeyChanges)+len(saved.SSHKeys), "revoked", len(saved.Revoked), "retired_keys", saved.RetiredKeys)
	}
	return c.done(err)
}
