package placement_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/knownissue"
	"quorate/test/harness"
)

func TestPositionsRiseThoughEveryMapOfAReopeningIsLost(t *testing.T) {
	f := newForge(t)
	f.requireWhole()
	for _, name := range f.names {
		f.Converge(name)
	}
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	f.Quorate("control", "snapshot", snapshot)
	until := func(args ...string) {
		harness.Eventually(t, func() error {
			if result := f.Try(args...); result.Code != 0 {
				return errors.New(result.Stderr)
			}
			return nil
		})
	}
	f.Kill("node2", "node3")
	f.empty("node2", "node3")
	f.TryUp("--timeout=1ms")
	until("control", "reopen", "--accept-loss")
	f.requireWhole()
	f.push()
	was := f.Converge("repo0").Position

	f.loseControl()
	for _, name := range []string{"node1", "node2", "node3"} {
		require.NoError(t, os.Remove(filepath.Join(f.Process(name).Data, "map-copy")))
	}
	f.restore(snapshot)
	f.TryUp("--timeout=1ms")
	until("nodes", "trust", "node1", "node2", "node3", "--accept-loss")
	f.requireWhole()
	f.push()

	var broken error
	if now := f.Show("repo0").Position; now <= was {
		broken = fmt.Errorf("positions fell from %d to %d", was, now)
	}
	knownissue.Expect(t, "trust-forgets-reopening", "positions fell", broken)
}
