package placement_test

import (
	"fmt"
	"testing"

	"quorate/internal/dev/knownissue"
	"quorate/test/harness"
)

func TestPositionsRiseThroughAReopeningThatMissedAFailback(t *testing.T) {
	f := newForge(t)
	standby, dir := harness.Start(t), t.TempDir()
	f.Quorate("backup", dir)
	standby.Quorate("restore", dir)
	standby.Quorate("backup", dir)
	f.requireWhole()
	f.Stop("node1")
	f.Quorate("restore", dir, "--force")
	was := f.Show("repo0").Position
	f.Kill("node2", "node3")
	f.empty("node2", "node3")
	f.TryUp("--timeout=1ms")
	harness.Eventually(t, func() error {
		if result := f.Try("control", "reopen", "--accept-loss"); result.Code != 0 {
			return fmt.Errorf("not reopened: %s", result.Stderr)
		}
		return nil
	})
	f.requireWhole()
	var broken error
	if is := f.Show("repo0").Position; is <= was {
		broken = fmt.Errorf("positions fall from %d to %d", was, is)
	}
	knownissue.Expect(t, "positions-fall-after-missed-failback", "positions fall", broken)
}
