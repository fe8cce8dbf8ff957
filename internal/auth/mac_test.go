package auth_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/auth/authtest"
)

func TestOnlyAKeyInUseAuthenticatesAMessage(t *testing.T) {
	access, admin := authtest.NewAccess(t)
	foreign, _ := authtest.NewAccess(t)
	message := []byte("west is the primary")
	byFirst := access.MACs(message)
	require.True(t, access.VerifyMACs(message, byFirst))
	require.False(t, access.VerifyMACs([]byte("north is the primary"), byFirst))
	require.False(t, access.VerifyMACs(message, foreign.MACs(message)))
	require.False(t, access.VerifyMACs(message, [][]byte{nil}))

	rotated, err := access.Rotate(t.Context(), &admin.Token)
	require.NoError(t, err)
	require.NoError(t, access.Retire(t.Context(), &rotated.Token, admin.Key))
	require.False(t, access.VerifyMACs(message, byFirst))
	require.True(t, access.VerifyMACs(message, access.MACs(message)))
	require.Contains(t, access.MACs(message), byFirst[0], "a region that missed the rotation knows only that key")
}
