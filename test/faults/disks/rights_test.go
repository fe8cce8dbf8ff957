package disks_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/client"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// snapshotFolders copies the folders of stopped processes, and returns how to put them back.
func snapshotFolders(c *trial.Trial, folders ...string) (putBack func()) {
	snapshot := c.T.TempDir()
	for _, folder := range folders {
		require.NoError(c.T, os.CopyFS(filepath.Join(snapshot, folder), os.DirFS(filepath.Join(c.Dir, folder))))
	}
	return func() {
		for _, folder := range folders {
			require.NoError(c.T, os.RemoveAll(filepath.Join(c.Dir, folder)))
			require.NoError(c.T, os.CopyFS(filepath.Join(c.Dir, folder), os.DirFS(filepath.Join(snapshot, folder))))
		}
	}
}

// Node3 misses a revocation, node2 dies with it, and the machine of node1, control and the gateway goes back to before it.
func TestAMachineThatIsPutBackRevivesNoRevokedToken(t *testing.T) {
	c := trial.New(t, "--controls=1", "--gateways=1")
	token := c.Quorate("token", "create", "--repo=*", "--scope=admin")
	harness.Eventually(t, func() error { // Until then node2 has only just started too, and rightly cannot vouch for the machine.
		if log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "node2.log")); !strings.Contains(string(log), "has all the rights") {
			return errors.Join(errors.New("node2 has not compared its rights"), err)
		}
		return nil
	})
	c.Kill("node3")
	machine := []string{"gateway1", "node1", "control1"}
	c.Stop(machine...)
	putBack := snapshotFolders(c, "node1", "control1", "state/node1", "state/control1", "state/gateway1")
	restart(c, machine...)
	harness.Eventually(t, func() error {
		if result := c.Try("token", "revoke", token); result.Code != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})

	c.Kill(append(machine, "node2")...)
	putBack()
	restart(c, append(machine, "node3")...)
	awaitRefusal := func(status int) {
		harness.Eventually(t, func() error {
			_, err := client.New(c.URLs, token, nil).OwnToken(t.Context())
			require.Error(t, err, "the revoked token is accepted")
			if client.Status(err) != status {
				return err
			}
			return nil
		})
	}
	harness.Eventually(t, func() error {
		awaitRefusal(http.StatusServiceUnavailable)
		if said := c.Try("status").Stdout; !strings.Contains(said, "nodes trust") {
			return errors.New(said)
		}
		return nil
	})
	awaitRefusal(http.StatusServiceUnavailable)
	c.Up()
	awaitRefusal(http.StatusUnauthorized)
}
