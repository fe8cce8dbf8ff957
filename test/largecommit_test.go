package test

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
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

	commit := func(branch string, bytes int) error {
		noise := make([]byte, bytes)
		_, _ = rand.Read(noise)
		_, err := c.API.CreateCommit(t.Context(), "app", types.CommitRequest{
			Branch: branch, Old: new(strings.Repeat("0", 40)), Orphan: true, Message: "noise", Changes: []types.Change{{Path: "noise", ContentBase64: &noise}},
		})
		return err
	}
	require.NoError(t, commit("large", 8<<20))

	var refusal *types.Error
	require.ErrorAs(t, commit("larger", 12<<20), &refusal, "its body fits, but not with its pack")
	require.Equal(t, http.StatusRequestEntityTooLarge, refusal.Status)
	require.Contains(t, refusal.Message, "limits.request_memory_bytes")
}
