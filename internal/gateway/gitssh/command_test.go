package gitssh

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/panics"
	"quorate/internal/gateway"
)

func TestAPanicFailsOnlyItsCommand(t *testing.T) {
	broken := &command{session: new(gateway.Session)} // It has no server.
	require.ErrorIs(t, broken.run(t.Context(), "git-upload-pack app.git"), panics.ErrRecovered)
}
