package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Advance moves a's clock on.
func (a *Access) Advance(d time.Duration) {
	now := a.now
	a.now = func() time.Time { return now().Add(d) }
}

// WithRevoked returns a copy of a whose revocations are only these, in an empty table.
func (a *Access) WithRevoked(t *testing.T, empty Table[Revocation], keys []string) *Access {
	other := *a
	other.tables.Revoked = empty
	require.NoError(t, other.revoke(t.Context(), keys...))
	return &other
}
