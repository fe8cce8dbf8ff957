package regions_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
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

func TestAPrimaryYieldsToNoFollowerThatItCannotReach(t *testing.T) {
	t.Parallel()
	a, b, back := start(t, small...), prepare(t), new(relay.Link)
	b.Up(slices.Concat([]string{"--controls=1", "--groups=64", "--follow", a.Dir}, through(t, back, "--own-url", b, 1), small)...)
	heal := back.Hold()
	defer heal()
	awaitStatus(t, a, "the primary cannot reach it")
	harness.Eventually(t, func() error {
		_, err := b.API.PromoteRegion(t.Context(), types.PromoteRequest{})
		require.Error(t, err)
		if strings.Contains(err.Error(), "could not follow it") {
			return nil
		}
		return err
	})
	heal()
	promote(t, b)
}
