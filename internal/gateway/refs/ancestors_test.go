package refs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAncestorsThatLagAreAskedForAgainAtTheSamePosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica().fill(3)
		c := New(r, r, 1<<30)
		r.tracing = true
		require.Empty(t, r.view(t, c).Haves())
		require.Empty(t, r.view(t, c).Haves())
		r.tracing = false
		time.Sleep(ancestorsRest)
		require.NotEmpty(t, r.view(t, c).Haves())
		reads := r.reads.Load()
		time.Sleep(ancestorsRest)
		require.NotEmpty(t, r.view(t, c).Haves())
		require.Equal(t, reads, r.reads.Load(), "once they are whole they cost nothing")
	})
}
