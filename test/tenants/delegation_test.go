package tenants_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/test/harness"
)

func TestTheCreateScopeRunsATenantAndLiftsNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, small...)
	c.Quorate("tenant", "set", "acme/", "--max-repos=4")
	token := c.Quorate("token", "create", "--repo=acme/*", "--scope=create", "--subject=acme")
	own, admin := c.REST(token, 0), c.REST(c.Token, 0)
	work := c.NewRepo("other/app")

	as(t, c, token, "repo", "create", "acme/app").OK(t)
	require.NoError(t, pushNoise(work, c.RemoteAs(token, 0, "acme/app"), 10))
	as(t, c, token, "repo", "create", "other/new").Fails(t, "create scope over other/new")
	as(t, c, token, "repo", "delete", "other/app").Fails(t, "create scope")
	as(t, c, token, "tenant", "set", "acme/", "--max-repos=0").Fails(t, "admin scope")
	as(t, c, token, "tenant", "remove", "acme/").Fails(t, "admin scope")
	require.Contains(t, as(t, c, token, "tenant", "list").OK(t), "acme/")

	const restricted = `{"quota_bytes": 1000000, "read_only": true, "landing_strict": true, "hidden": ["refs/pull/"], "hidden_from_fetch": ["refs/keep/"],
		"protections": [{"pattern": "refs/heads/main", "no_force": true, "pushers": ["ada", "bob"]}],
		"pre_receive": {"url": "http://127.0.0.1:1/", "secret": "s"}, "blocked": true}`
	admin.Call("PUT repos/acme/held", restricted).Is(http.StatusCreated)
	settings := own.Call("GET repos/acme/held/-/settings", "").Is(http.StatusOK, "refs/keep/", "1000000", "127.0.0.1:1").Body
	for _, change := range []string{
		`"blocked": false`, `"read_only": false`, `"quota_bytes": 0`, `"quota_bytes": 1000001`, `"landing_strict": false`, `"hidden": []`,
		`"hidden_from_fetch": []`, `"protections": []`, `"protections": [{"pattern": "refs/heads/main", "pushers": ["ada"]}]`,
		`"protections": [{"pattern": "refs/heads/main", "no_force": true, "pushers": ["ada", "acme"]}]`,
		`"protections": [{"pattern": "refs/heads/main", "no_force": true}]`, `"pre_receive": {"url": ""}`, `"stale_reads": true`,
		`"post_receive": {"url": "http://127.0.0.1:1/", "secret": "s"}`, `"lfs_url": "https://127.0.0.1:1"`, `"sign_commits": true`,
	} {
		own.Call("PATCH repos/acme/held/-/settings", "{"+change+"}").Is(http.StatusForbidden, "it takes admin scope")
	}
	own.Call("PUT repos/acme/held/-/protections", `{"pattern": "refs/heads/main", "no_delete": true}`).Is(http.StatusForbidden, "weaken")
	own.Call("DELETE repos/acme/held", "").Is(http.StatusForbidden, "blocked or read-only")
	own.Call("PUT repos/acme/held~copy", `{"fork_of": "acme/held"}`).Is(http.StatusForbidden, "blocked")
	for _, line := range []string{"POST repos/acme/held/-/purge", "POST repos/acme/held/-/prune", "DELETE repos/acme/held/-/protections?pattern=refs/heads/main"} {
		own.Call(line, "").Is(http.StatusForbidden, "admin scope")
	}
	require.Equal(t, settings, own.Call("GET repos/acme/held/-/settings", "").Body)
	own.Call("PATCH repos/acme/held/-/settings", `{"quota_bytes": 5, "default_branch": "trunk"}`).Is(http.StatusOK)

	c.Quorate("repo", "settings", "acme/app", "--quota=10KB")
	own.Call("PUT repos/acme/app~1", `{"fork_of": "acme/app", "quota_bytes": 0}`).Is(http.StatusForbidden, "raise quota_bytes")
	as(t, c, token, "repo", "fork", "acme/app", "acme/app~1").OK(t)
	c.Quorate("repo", "protect", "acme/app", "refs/heads/*", "--pusher=release")
	agent := as(t, c, token, "token", "create", "--grant=write:acme/app", "--grant=write:acme/app~1", "--subject=release").OK(t)
	require.ErrorContains(t, pushNoise(work, c.RemoteAs(agent, 0, "acme/app"), 10), `"acme/release" may not push`)
	require.NoError(t, pushNoise(work, c.RemoteAs(agent, 0, "acme/app~1"), 10))
	require.ErrorContains(t, pushNoise(work, c.RemoteAs(agent, 0, "acme/app~1"), 50_000), "over quota")
	as(t, c, token, "token", "create", "--repo=acme/app", "--scope=admin").Fails(t, "may not give admin scope")

	as(t, c, token, "token", "revoke", c.Quorate("token", "create", "--repo=acme/app", "--scope=read")).Fails(t, "has not made")
	as(t, c, token, "token", "revoke", decode[auth.Token](t, as(t, c, agent, "token", "show", "--json").OK(t)).ID).OK(t)
	c.REST(agent, 0).Call("GET tokens/self", "").Is(http.StatusUnauthorized, "revoked")
	as(t, c, token, "repo", "delete", "acme/app~1").OK(t)
	as(t, c, token, "repo", "undelete", "acme/app~1").OK(t)
}

func TestARevocationIsDroppedEverywhereOnceItsTokenHasExpired(t *testing.T) {
	t.Parallel()
	primary := harness.Start(t, small...)
	follower := harness.Start(t, slices.Concat(small, []string{"--follow", primary.Dir})...)
	live := primary.Quorate("token", "create", "--repo=a", "--scope=read")
	primary.Quorate("token", "revoke", live)
	var expired []string // These are the ids of tokens that expired in 2001.
	for i := range 100 {
		expired = append(expired, fmt.Sprintf("t10000000%02d-%s", i, strings.Repeat("A", 26)))
	}
	revoked := func(c *harness.Cluster) []string {
		return harness.Decode[types.Access](c.REST(c.Token, 0).Call("GET access", "").Is(http.StatusOK)).Rights.Revoked
	}
	require.NoError(t, primary.API.RestoreRights(t.Context(), auth.Rights{Revoked: expired}))
	harness.Eventually(t, func() error {
		if left := revoked(primary); len(left) != 2 {
			return fmt.Errorf("%d are left", len(left))
		}
		return nil
	})
	left := revoked(primary)
	follower.Quorate("promote")
	require.NoError(t, follower.API.RestoreRights(t.Context(), auth.Rights{Revoked: expired}), "as from an old backup")
	require.Equal(t, left, revoked(follower))
	follower.REST(live, 0).Call("GET tokens/self", "").Is(http.StatusUnauthorized, "revoked")
}
