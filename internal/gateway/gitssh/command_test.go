package gitssh

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnLFSCommandsNameMayHaveSpaces(t *testing.T) {
	for arguments, name := range map[string]string{
		"/app.git download": "/app.git", "/Web Team/app.git upload": "/Web Team/app.git", "/an upload test download 4d7a": "/an upload test",
	} {
		require.Equal(t, name, lfsCommand.FindStringSubmatch("git-lfs-authenticate " + arguments)[1])
	}
}
