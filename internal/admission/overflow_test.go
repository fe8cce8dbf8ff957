package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACallThatCouldNotStartInTimeIsRefusedAtOnce(t *testing.T) {
	const maxWait = time.Hour
	g, crowd := newTestGate(t, oneAtATime, maxWait, 100), Call{Repo: "r", Subject: "crowd"}
	g.enter(crowd)
	g.join(t.Context(), crowd)
	g.join(t.Context(), crowd)
	g.mu.Lock()
	g.repos["r"].fresh.bySubject["crowd"].waiters.Front().Value.(*waiter).began = time.Now().Add(-maxWait / 2)
	g.mu.Unlock()

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := g.Enter(ctx, crowd)
	require.ErrorIs(t, err, ErrBusy)
	require.ErrorIs(t, (<-g.ended).err, ErrBusy, "the second in line would not have started in time either")

	g.join(t.Context(), Call{Repo: "r", Subject: "quiet"})
	g.join(t.Context(), Call{Repo: "r", Subject: "crowd", Begun: true})
	require.Equal(t, 3, g.waiters(), "another subject, and a command that has begun, still get their turn")
}

func TestAnOverloadedLineKeepsItsWaitShortAndNeverRunsDry(t *testing.T) {
	const most, perStart = time.Second, 10 * time.Millisecond
	var r rotation
	began := time.Unix(1e9, 0)
	for now := began; now.Sub(began) < time.Minute; now = now.Add(perStart) {
		for range 3 {
			if !r.isFull("crowd", now, most) {
				r.add(&waiter{subject: "crowd", began: now})
			}
		}
		w := r.next()
		r.remove(w)
		require.Positive(t, r.length)
		if now.Sub(began) > 30*time.Second {
			require.InDelta(t, most, now.Sub(w.began), float64(most/4))
		}
	}
}
