package regions_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestLagAndHealthAreNeverBetterThanTheTruth(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	advance(work, b)
	b.REST(b.Token, 0).Call("PUT repos/app/-/protections", `{"pattern": "refs/heads/main", "no_force": true}`).Is(200)
	gitFails(t, work, "protected", "push", "--force", b.Remote(0, "app"), "main~:refs/heads/main")
	for _, outcome := range []string{"accepted", "rejected"} {
		counted := func() bool {
			return b.Metric(`quorate_gateway_push_seconds_count{outcome="`+outcome+`"}`, "gateway1") > 0
		}
		require.Eventually(t, counted, harness.Timeout, 25*time.Millisecond, outcome)
	}

	a.Kill("node1")
	status := awaitStatus(t, b, "this follower refuses clients", "1 refusing pushes, 1 refusing reads too")
	require.NotContains(t, status, "Healthy.")

	killAll(b)
	a.Kill("gateway1")
	a.Up()
	require.Contains(t, a.Try("status").Stdout, "an unknown time behind")
	require.Equal(t, math.Inf(1), a.Metric("quorate_follower_lag_seconds", "gateway1"))
}
