package handlers

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
	"quorate/internal/tools/knownissue"
)

func TestATenantsForksWaitOnlyForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns forkTurns
		began := time.Now()
		take := func(name string) (end func()) {
			end, err := turns.take(t.Context(), name, time.Second)
			require.NoError(t, err)
			return end
		}
		for range forksAtOnce {
			take("acme/app~stuck")
		}
		take("other/app~1")()
		require.Zero(t, time.Since(began))
		_, err := turns.take(t.Context(), "acme/lib~1", forkTurn/2)
		require.ErrorIs(t, err, admission.ErrBusy)
		take("acme/lib~1")()
		require.Equal(t, forkTurn, time.Since(began), "forks that hang must not stop their tenant's others")
		synctest.Wait()
		require.Empty(t, turns.lines)
	})
}

// Nothing tells the turns how busy the nodes are.
func TestATenantsFourthForkNeedNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns forkTurns
		var refusal error
		for range 4 {
			_, refusal = turns.take(t.Context(), "acme/app~job", forkTurn/2)
		}
		knownissue.Expect(t, "floods-refuse-quiet-requests", "more forks than can be served", refusal)
		time.Sleep(forkTurn)
	})
}
