package handlers

// The create scope runs a tenant's repositories, and lifts nothing that an admin has imposed. Whether an admin or the tenant
// itself set a restriction is not recorded, so the scope may lift none.

import (
	"net/http"
	"slices"

	"quorate/internal/auth"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// administers reports whether an admin is making a call that no writer may make.
func (c *call) administers(r route) bool {
	return r.scope == auth.Admin || r.scope == auth.Create && c.admin()
}

// checkTightens refuses a change of settings that only an admin may make.
func (c *call) checkTightens(before, after *pb.Settings) error {
	if what := needingAdmin(before, after); what != "" && !c.admin() {
		return problem(http.StatusForbidden, "it takes admin scope over %s to %s", c.route.Name, what)
	}
	return nil
}

// needingAdmin names the first part of a change that lifts a restriction, or that sends the repository's contents or its clients elsewhere.
func needingAdmin(before, after *pb.Settings) string {
	raises := func(old, limit uint64) bool { return old != 0 && (limit == 0 || limit > old) }
	weakened := func(old *pb.Protection) bool {
		return !slices.ContainsFunc(after.Protections, func(rule *pb.Protection) bool {
			keepsPushers := len(old.Pushers) == 0 || len(rule.Pushers) > 0 && hasAll(old.Pushers, rule.Pushers)
			return rule.Pattern == old.Pattern && (rule.NoForce || !old.NoForce) && (rule.NoDelete || !old.NoDelete) && keepsPushers
		})
	}
	switch {
	case before.Blocked && !after.Blocked:
		return "lift blocked"
	case before.ReadOnly && !after.ReadOnly:
		return "lift read_only"
	case raises(before.QuotaBytes, after.QuotaBytes):
		return "raise quota_bytes"
	case raises(before.ExpireAfterSeconds, after.ExpireAfterSeconds):
		return "lengthen expire_after"
	case before.ExpireAfterSeconds != 0 && !before.Blocked && !before.ReadOnly && (after.Blocked || after.ReadOnly):
		return "block it or make it read-only, which would stop it from expiring"
	case !hasAll(after.Hidden, before.Hidden), !hasAll(after.HiddenFromFetch, before.HiddenFromFetch):
		return "show hidden references"
	case slices.ContainsFunc(before.Protections, weakened):
		return "weaken a protection rule"
	case before.LandingStrict && !after.LandingStrict:
		return "lift landing_strict"
	case !before.StaleReads && after.StaleReads:
		return "allow stale_reads"
	case before.SignCommits != after.SignCommits, protocol.Signs(before) != protocol.Signs(after):
		return "change what the server signs"
	case before.LfsUrl != after.LfsUrl:
		return "change lfs_url"
	case !before.PreReceive.EqualVT(after.PreReceive), !before.PostReceive.EqualVT(after.PostReceive):
		return "change a webhook"
	}
	return ""
}

func hasAll(list, items []string) bool {
	sorted := slices.Sorted(slices.Values(list))
	return !slices.ContainsFunc(items, func(item string) bool {
		_, found := slices.BinarySearch(sorted, item)
		return !found
	})
}

// holdToSettings keeps the create scope from deleting a repository that is blocked or read-only. The end of its history would free the name, and so lift that.
func (s *Server) holdToSettings(c *call, push *pb.Push) error {
	if c.admin() {
		return nil
	}
	state, _, err := s.stateOf(c)
	switch settings := state.GetMeta().GetSettings(); {
	case err != nil:
		return err
	case !protocol.Exists(state):
		return errNoRepo
	case settings.GetBlocked() || settings.GetReadOnly():
		return problem(http.StatusForbidden, "it takes admin scope over %s to delete it while it is blocked or read-only", c.route.Name)
	default:
		push.OldSettings = protocol.OwnSettings(state.Meta)
		return nil
	}
}
