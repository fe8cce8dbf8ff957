package upgrade_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/test/harness"
)

func TestKeysFromBeforeAnUpgradeOutlastSwitches(t *testing.T) {
	t.Parallel()
	insist := func(c *harness.Cluster, args ...string) {
		harness.Eventually(t, func() error {
			if result := c.Try(args...); result.Code != 0 {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
	}
	east := startRegion(t, earlier(t, protocol.RegionsLevel))
	west := startRegion(t, earlier(t, protocol.RegionsLevel), "--follow", east.Dir)
	east.Quorate("repo", "create", "app")
	commit := func(key string) string {
		body := fmt.Sprintf(`{"branch": %q, "old": "%040d", "orphan": true, "message": "m", "changes": [{"path": "file", "content": "text"}]}`, key, 0)
		answer := east.REST(east.Token, 0).Call("POST repos/app/-/commits", body, "Idempotency-Key", key)
		return harness.Decode[types.Committed](answer.Is(200)).Commit
	}
	switchTo := func(primary, follower *harness.Cluster) {
		insist(primary, "promote")
		insist(follower, "status")
	}
	first := map[string]string{"before-a-failback": commit("before-a-failback")}
	switchTo(west, east)
	commit("at-west")
	switchTo(east, west)
	first["never-carried"] = commit("never-carried")
	west.REST(east.Token, 0).Call("GET repos/app/-/refs", "").Is(200) // It catches up.

	for _, c := range []*harness.Cluster{west, east} {
		c.Kill("gateway1", "node1", "control1")
		c.Up()
		insist(c, "control", "finalize")
	}
	insist(east, "status")
	for key, id := range first {
		require.Equal(t, id, commit(key))
	}
	switchTo(west, east)
	require.Equal(t, first["never-carried"], commit("never-carried"))
}
