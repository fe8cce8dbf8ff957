package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestAProcessThatStartsInTheMiddleOfARenewalWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1")
	names := []string{"control1", "node1", "gateway1"}
	// halfRenew leaves a process with a new certificate and its old key.
	halfRenew := func(name string) {
		key := filepath.Join(c.Dir, "config", name, "tls.key")
		old, err := os.ReadFile(key)
		require.NoError(t, err)
		c.Quorate("renew")
		require.NoError(t, os.WriteFile(key, old, 0o600))
	}
	for _, name := range names {
		c.Kill(name)
		halfRenew(name)
		log := filepath.Join(t.TempDir(), "log")
		file, err := os.Create(log)
		require.NoError(t, err)
		cmd := harness.Command(t.Context(), string(c.Process(name).Role), "--config", filepath.Join(c.Dir, "config", name, "config.toml"))
		cmd.Stderr = file
		require.NoError(t, errors.Join(cmd.Start(), file.Close()))
		go func() { _ = cmd.Wait() }() // The cluster's status says whether it runs.
		harness.Eventually(t, func() error {
			if text, _ := os.ReadFile(log); !strings.Contains(string(text), "does not match") {
				return errors.New("it has not read its key")
			}
			return nil
		})
		c.Quorate("renew")
		c.Quorate("status", "--wait=1m")
	}

	c.Kill("node1")
	halfRenew("node1")
	harness.Run(t, nil, "node", "--config", filepath.Join(c.Dir, "config", "node1", "config.toml")).Fails(t, "error: "+filepath.Join(c.Dir, "config", "node1", "tls.crt"))
}
