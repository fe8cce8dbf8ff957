package auth_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
)

func TestTheCreateScopeMakesOnlyNarrowerTokens(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	own := grant("acme/*", auth.Create)
	own.Also = []auth.Permission{{Repo: "open/lib", Scope: auth.Read}, {Repo: "other/app", Scope: auth.Write}}
	tenant := issue(t, access, admin, own, 0)
	for _, g := range []auth.Grant{grant("acme/*", auth.Create), grant("acme/app", auth.Write), grant("open/lib", auth.Read)} {
		require.Equal(t, "ada", issue(t, access, tenant, g, 0).Subject)
	}
	for _, g := range []auth.Grant{
		grant("acme/app", auth.Admin), grant("acme*", auth.Read), grant("open/lib", auth.Write), grant("other/app", auth.Write), grant("*", auth.Status),
	} {
		_, err := access.Issue(&tenant.Token, g, 0)
		require.ErrorIs(t, err, auth.ErrForbidden, "%v", g)
	}
	for asked, given := range map[string]string{"release-bot": "ada/release-bot", "ada/bot": "ada/bot", "adam": "ada/adam"} {
		require.Equal(t, given, issue(t, access, tenant, auth.Grant{Subject: asked, Repo: "acme/app", Scope: auth.Write}, 0).Subject)
	}
}

func TestATenantRevokesOnlyWhatDescendsFromItsToken(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	tenant, rival := issue(t, access, admin, grant("a/*", auth.Create), 0), issue(t, access, admin, grant("a/*", auth.Create), 0)
	child := issue(t, access, tenant, grant("a/*", auth.Create), 0)
	grandchild := issue(t, access, child, grant("a/b", auth.Write), 0)
	revoke := func(by *auth.Issued, which string) error {
		_, err := access.Revoke(t.Context(), &by.Token, which)
		return err
	}
	for _, which := range []string{child.ID, child.Secret, tenant.ID, tenant.Secret, strings.Repeat("A", 26)} {
		require.ErrorIs(t, revoke(rival, which), auth.ErrForbidden)
	}
	require.ErrorIs(t, revoke(grandchild, child.ID), auth.ErrForbidden)
	require.Empty(t, access.Rights().Revoked)
	require.NoError(t, revoke(tenant, grandchild.Secret))
	requireRefused(t, access, grandchild.Secret, "revoked")
	require.NoError(t, revoke(tenant, child.ID))
	requireRefused(t, access, child.Secret, "revoked")
}

func TestNoClockRevivesATokenWhoseRevocationWasDropped(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	brief, long := issue(t, access, admin, grant("a", auth.Read), time.Hour), issue(t, access, admin, grant("a", auth.Read), 48*time.Hour)
	kept := issue(t, access, admin, grant("a", auth.Read), 2*time.Hour)
	for _, token := range []*auth.Issued{brief, long} {
		_, err := access.Revoke(t.Context(), &admin.Token, token.ID)
		require.NoError(t, err)
	}
	before := access.Rights()
	require.NoError(t, access.DropExpired(t.Context(), access.Now()))
	require.Equal(t, before, access.Rights())

	access.Advance(24 * time.Hour)
	require.NoError(t, access.DropExpired(t.Context(), access.Now()))
	after := access.Rights()
	require.Len(t, after.Revoked, 2)
	require.True(t, auth.IsFloor(after.Revoked[0]))
	require.Equal(t, long.ID, after.Revoked[1])
	require.Equal(t, after, before.Union(after), "a backup drops it too")
	require.Empty(t, after.Lacks(before).Revoked, "and a restore does not bring it back")

	// Another copy has only what is left, and a clock that is a day behind.
	access.Advance(-24 * time.Hour)
	other := access.WithRevoked(t, authtest.NewTable[auth.Revocation](), after.Revoked)
	requireRefused(t, other, brief.Secret, "revoked")
	requireValid(t, other, kept)
	issue(t, other, admin, grant("a", auth.Read), time.Minute) // It expires before the floor, and works all the same.
}
