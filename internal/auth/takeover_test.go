package auth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
)

func TestReplacementsGetNoKeyThatALeakedTokenAdded(t *testing.T) {
	access, leaked := authtest.NewAccess(t)
	rotate := func(by *auth.Issued) *auth.Issued {
		rotated, err := access.Rotate(t.Context(), &by.Token)
		require.NoError(t, err)
		access.Advance(2 * time.Minute)
		return rotated
	}
	mine := rotate(leaked)
	child := issue(t, access, leaked, grant("*", auth.Admin), 0)
	require.Equal(t, mine.Key, child.Key)
	rotate(child)
	rotate(rotate(leaked))
	require.Equal(t, mine.Key, issue(t, access, mine, grant("*", auth.Write), 0).Key)
	next := rotate(mine)
	require.Equal(t, next.Key, issue(t, access, mine, grant("*", auth.Write), 0).Key)
}

func TestAWebhooksTokenGetsTheNewestKeyThatHasSpread(t *testing.T) {
	access, first := authtest.NewAccess(t)
	requireKey := func(wanted string) {
		t.Helper()
		token, err := access.IssueForPush("app", nil, time.Minute, false)
		require.NoError(t, err)
		require.Equal(t, wanted, token.Key)
	}
	_, err := access.Rotate(t.Context(), &first.Token)
	require.NoError(t, err)
	newer, err := access.Rotate(t.Context(), &first.Token)
	require.NoError(t, err)
	requireKey(first.Key)
	access.Advance(2 * time.Minute)
	require.NoError(t, access.Retire(t.Context(), &newer.Token, first.Key))
	requireKey(newer.Key)
}
