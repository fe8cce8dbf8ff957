package auth_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
)

func grant(repo string, scope auth.Scope) auth.Grant {
	return auth.Grant{Subject: "ada", Repo: repo, Scope: scope}
}

func issue(t testing.TB, access *auth.Access, parent *auth.Issued, g auth.Grant, ttl time.Duration) *auth.Issued {
	t.Helper()
	// As the API does, act on what the parent's text proves.
	verified, err := access.Verify(parent.Secret)
	require.NoError(t, err)
	issued, err := access.Issue(verified, g, ttl)
	require.NoError(t, err)
	requireValid(t, access, issued)
	return issued
}

func requireValid(t testing.TB, access *auth.Access, token *auth.Issued) {
	t.Helper()
	verified, err := access.Verify(token.Secret)
	require.NoError(t, err)
	require.Equal(t, token.Token, *verified)
}

func requireRefused(t *testing.T, access *auth.Access, secret, why string) {
	t.Helper()
	_, err := access.Verify(secret)
	require.ErrorIs(t, err, auth.ErrUnauthenticated)
	require.ErrorContains(t, err, why)
}

func TestGrantCoversItsGlobAndLesserScopes(t *testing.T) {
	g := grant("team/*", auth.Write)
	require.True(t, g.Allows("team/a/b", auth.Read))
	require.True(t, g.Allows("team/a", auth.Write))
	require.False(t, g.Allows("team/a", auth.Admin))
	require.False(t, g.Allows("teammate", auth.Read))
	require.False(t, g.Allows(auth.Everything, auth.Read))
}

func TestTokenIsABearerOrAPassword(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	r := httptest.NewRequest(http.MethodGet, "/", nil)
	_, err := access.Authenticate(r)
	require.ErrorIs(t, err, auth.ErrUnauthenticated)
	for _, header := range []string{"Bearer " + admin.Secret, "bearer " + admin.Secret, "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+admin.Secret))} {
		r.Header.Set("Authorization", header)
		token, err := access.Authenticate(r)
		require.NoError(t, err)
		require.Equal(t, admin.ID, token.ID)
	}
}

func TestAlteredAndForeignTokensAreRefused(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	_, foreign := authtest.NewAccess(t)
	wide, narrow := strings.Split(admin.Secret, "."), strings.Split(issue(t, access, admin, grant("a", auth.Read), 0).Secret, ".")
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none","kid":"` + admin.Key + `"}`))

	requireRefused(t, access, foreign.Secret, "not of this cluster")
	requireRefused(t, access, narrow[0]+"."+wide[1]+"."+narrow[2], "not valid")
	requireRefused(t, access, unsigned+"."+wide[1]+".", "not valid")
	requireRefused(t, access, "hunter2", "not valid")
}

func TestCachedTokenStillExpires(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	token := issue(t, access, admin, grant("a", auth.Read), time.Hour)
	access.Advance(time.Hour + time.Second)
	requireRefused(t, access, token.Secret, "expired")
}

func TestTokenCannotMakeAWiderOrLongerLivedOne(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	lead := issue(t, access, admin, grant("team/*", auth.Admin), time.Hour)
	require.Equal(t, lead.Expires, issue(t, access, lead, grant("team/*/docs", auth.Admin), 0).Expires)

	for _, glob := range []string{"*", "team*", "*/a", "other"} {
		_, err := access.Issue(&lead.Token, grant(glob, auth.Read), 0)
		require.ErrorIs(t, err, auth.ErrForbidden, glob)
	}
	_, err := access.Issue(&lead.Token, grant("team/a", auth.Read), 2*time.Hour)
	require.ErrorIs(t, err, auth.ErrForbidden)
	_, err = access.Issue(&issue(t, access, admin, grant("*", auth.Write), 0).Token, grant("a", auth.Read), 0)
	require.ErrorIs(t, err, auth.ErrForbidden)
}

func TestMalformedGrantsAreRefused(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	for _, g := range []auth.Grant{grant("", auth.Read), grant("a[bc]", auth.Read), grant("a", "root"), {Subject: "a\nb", Repo: "a", Scope: auth.Read}} {
		_, err := access.Issue(&admin.Token, g, 0)
		require.ErrorIs(t, err, auth.ErrInvalid, "%+v", g)
	}
}

func TestLongestTokenIsAccepted(t *testing.T) {
	access, token := authtest.NewAccess(t)
	// JSON spends six bytes on each of these.
	g := auth.Grant{Subject: strings.Repeat("<", 200), Repo: strings.Repeat("a", 200), Scope: auth.Admin}
	for range 8 {
		token = issue(t, access, token, g, 0)
	}
	_, err := access.Issue(&token.Token, g, 0)
	require.ErrorIs(t, err, auth.ErrForbidden)
}

func TestRevocationEndsACachedTokenAndItsDescendants(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	parent, sibling := issue(t, access, admin, grant("*", auth.Admin), 0), issue(t, access, admin, grant("*", auth.Read), 0)
	child := issue(t, access, parent, grant("a", auth.Read), 0)

	_, err := access.Revoke(t.Context(), &admin.Token, parent.ID)
	require.NoError(t, err)
	requireRefused(t, access, parent.Secret, "revoked")
	requireRefused(t, access, child.Secret, "revoked")
	requireValid(t, access, sibling)

	_, err = access.Revoke(t.Context(), &admin.Token, sibling.Secret)
	require.NoError(t, err)
	requireRefused(t, access, sibling.Secret, "revoked")
}

func TestAdminCannotLockItselfOut(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	child := issue(t, access, admin, grant("*", auth.Admin), 0)
	for _, by := range []*auth.Issued{admin, child} {
		_, err := access.Revoke(t.Context(), &by.Token, admin.ID)
		require.ErrorIs(t, err, auth.ErrInvalid)
	}
	require.ErrorIs(t, access.Retire(t.Context(), &admin.Token, admin.Key), auth.ErrInvalid)
	requireValid(t, access, admin)
}

func TestRotationKeepsOldTokensUntilTheirKeyIsRetired(t *testing.T) {
	access, old := authtest.NewAccess(t)
	rotated, err := access.Rotate(t.Context(), &old.Token)
	require.NoError(t, err)
	require.Len(t, access.Keys(), 2)

	// Other gateways may not know the new key yet, so it signs only for those who use it.
	require.Equal(t, old.Key, issue(t, access, old, grant("a", auth.Read), 0).Key)
	require.Equal(t, rotated.Key, issue(t, access, rotated, grant("a", auth.Read), 0).Key)
	access.Advance(time.Minute)
	later, replacement := issue(t, access, old, grant("*", auth.Admin), 0), issue(t, access, rotated, grant("a", auth.Read), 0)
	require.Equal(t, rotated.Key, later.Key)
	requireValid(t, access, later)
	require.ErrorIs(t, access.Retire(t.Context(), &later.Token, old.Key), auth.ErrInvalid, "that would end the token in use")

	require.ErrorIs(t, access.Retire(t.Context(), &rotated.Token, "unknown"), auth.ErrNotFound)
	require.NoError(t, access.Retire(t.Context(), &rotated.Token, old.Key))
	requireRefused(t, access, old.Secret, "retired")
	requireRefused(t, access, later.Secret, "retired")
	requireValid(t, access, replacement)
	require.Len(t, access.Keys(), 1)
}

func TestNothingMadeWithALeakedTokenOutlivesTheOtherKeys(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	leaked := issue(t, access, admin, grant("*", auth.Admin), 0)
	before, err := access.Rotate(t.Context(), &leaked.Token)
	require.NoError(t, err)
	mine, err := access.Rotate(t.Context(), &admin.Token)
	require.NoError(t, err)
	access.Advance(time.Hour)
	replacement := issue(t, access, mine, grant("*", auth.Write), 0)
	held := []*auth.Issued{leaked, before}
	for i := range 4 { // Children and grandchildren.
		held = append(held, issue(t, access, held[i], grant("*", auth.Admin), 0))
	}
	forWebhook, err := access.IssueForPush("app", nil, time.Hour, false)
	require.NoError(t, err)

	for _, key := range access.Keys() {
		if key.ID != mine.Key {
			require.NoError(t, access.Retire(t.Context(), &mine.Token, key.ID))
		}
	}
	for _, token := range held {
		requireRefused(t, access, token.Secret, "retired")
	}
	requireValid(t, access, replacement)
	requireValid(t, access, forWebhook) // It descends from no token, and its push must not fail.
	_, err = access.Issue(&leaked.Token, grant("*", auth.Admin), 0)
	require.ErrorIs(t, err, auth.ErrUnauthenticated, "a request that was admitted just before")
	forWebhook, err = access.IssueForPush("app", nil, time.Hour, false)
	require.NoError(t, err)
	requireValid(t, access, forWebhook)

	next, err := access.Rotate(t.Context(), &mine.Token)
	require.NoError(t, err)
	access.Advance(time.Minute)
	require.Equal(t, next.Key, issue(t, access, mine, grant("a", auth.Read), 0).Key)
}

func BenchmarkAuthenticate(b *testing.B) {
	access, admin := authtest.NewAccess(b)
	r := httptest.NewRequest(http.MethodGet, "/", nil)
	r.SetBasicAuth("git", issue(b, access, admin, grant("team/*", auth.Write), 0).Secret)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if token, err := access.Authenticate(r); err != nil || !token.Allows("team/app", auth.Write) {
				b.Error("refused", err)
			}
		}
	})
}
