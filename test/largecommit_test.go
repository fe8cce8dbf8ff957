package test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/knownissue"
	"quorate/test/harness"
)

func TestAnIdleGatewayTakesALargeCommit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	c.NewRepo("app")
	c.Stop("gateway1")
	file := filepath.Join(c.Dir, "config", "gateway1", "config.toml")
	settings, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, append([]byte("memory_bytes = '256MiB'\n"), settings...), 0o600))
	c.Up()

	noise := make([]byte, 8<<20)
	_, _ = rand.Read(noise)
	_, err = c.API.CreateCommit(t.Context(), "app", types.CommitRequest{
		Branch: "large", Old: new(strings.Repeat("0", 40)), Orphan: true, Message: "noise", Changes: []types.Change{{Path: "noise", ContentBase64: &noise}},
	})
	knownissue.Expect(t, "browse4-large-commit-always-busy", "used up this server's room", err)
}
