package gitssh

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/panics"
	"quorate/internal/gateway"
)

func TestAnLFSCommandsNameMayHaveSpaces(t *testing.T) {
	for arguments, name := range map[string]string{
		"/app.git download": "/app.git", "/Web Team/app.git upload": "/Web Team/app.git", "/an upload test download 4d7a": "/an upload test",
	} {
		require.Equal(t, name, lfsCommand.FindStringSubmatch("git-lfs-authenticate " + arguments)[1])
	}
}

func TestAPanicFailsOnlyItsCommand(t *testing.T) {
	broken := &command{session: new(gateway.Session)} // It has no server.
	require.ErrorIs(t, broken.run(t.Context(), "git-upload-pack app.git"), panics.ErrRecovered)
}
