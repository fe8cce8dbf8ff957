package etcd

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMemberLooksAtItselfOnceItAppliesNothingOrTheLeaderChanges(t *testing.T) {
	const busy, never = 5 * time.Minute, time.Hour
	for name, c := range map[string]struct{ stopsAt, newLeaderAt, least, most time.Duration }{
		"it stops under the same leader": {busy, never, busy, busy + 3*stuckAfter},
		"the leader changes":             {never, busy, busy, busy},
		"all is well":                    {never, never, never / 2, never / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), never/2)
				defer cancel()
				began, newLeader := time.Now(), make(chan struct{})
				defer time.AfterFunc(c.newLeaderAt, func() { close(newLeader) }).Stop()
				awaitDoubt(ctx, func() uint64 { return 1 + uint64(min(time.Since(began), c.stopsAt)/time.Second) }, newLeader)
				require.GreaterOrEqual(t, time.Since(began), c.least)
				require.LessOrEqual(t, time.Since(began), c.most)
			})
		})
	}
}
