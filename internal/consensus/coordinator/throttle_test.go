package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

func TestAThrottleSpacesPushesButHoldsNoneForLong(t *testing.T) {
	var th throttle
	now := time.Unix(1e9, 0)
	for range 3000 {
		now = now.Add(time.Millisecond)
		require.Zero(t, th.delay(now, 4*time.Second))
	}
	th.until = now.Add(throttleFor)
	for i := range 1000 {
		require.Equal(t, min(time.Duration(i)*4*time.Millisecond, time.Second), th.delay(now, 4*time.Second))
	}
	require.Zero(t, th.delay(th.until, 4*time.Second))
}

// Clients that do not wait for each other go on sending 500 pushes a second, however long each is held.
func TestAThrottleLowersTheRateOfClientsThatDoNotWait(t *testing.T) {
	const perSecond = 500
	var th throttle
	now, taken := time.Unix(1e9, 0), map[int64]int{}
	offer := func(seconds int) {
		for range seconds * perSecond {
			now = now.Add(time.Second / perSecond)
			taken[now.Add(th.delay(now, 4*time.Second)).Unix()]++
		}
	}
	offer(3)
	th.until = now.Add(maxThrottle)
	first := now.Unix()
	offer(10)
	require.InDelta(t, perSecond/throttleFactor, taken[first], 2, "it works until the waits reach their cap")

	var unslowed error
	if last := taken[first+9]; last > perSecond/2 {
		unslowed = fmt.Errorf("a throttled repository takes %d of %d pushes a second", last, perSecond)
	}
	knownissue.Expect(t, "hot-throttle-only-delays", "takes 500 of 500", unslowed)
}

// throttledFor has a node say that it cannot catch up, and reports whether the repository is then throttled.
func (b bench) throttledFor(node string) bool {
	lagging := &pb.Message{Repo: "demo", Body: &pb.Message_Lagging{Lagging: &pb.Lagging{}}}
	b.term.coordinator.Receive(protocol.Peer{Node: node}, lagging)
	return b.now.Before(b.term.repo("demo").throttle.until)
}

func TestALearnerThrottlesNoPush(t *testing.T) {
	b := newBenchIn(&pb.Config{Version: 1, Members: members("a", "b", "c"), Planned: members("a", "b", "d")})
	require.False(t, b.throttledFor("stranger"))
	var held error
	if b.throttledFor("d") {
		held = errors.New("pushes are held for a learner")
	}
	knownissue.Expect(t, "hot-drain-holds-pushes", "held for a learner", held)
}

func TestAThrottleRestsThroughANewTerm(t *testing.T) {
	b := newBench()
	require.True(t, b.throttledFor("c"))
	b.now = b.now.Add(maxThrottle + time.Second)
	require.False(t, b.throttledFor("c"), "it rests")

	b.term.end(pb.Why_NOT_COORDINATOR)
	b.term = leadSettled(b.term.coordinator, &pb.Config{Version: 2, Members: members("a", "b", "c")})
	var held error
	if b.throttledFor("c") {
		held = errors.New("a new term throttles again with no rest")
	}
	knownissue.Expect(t, "hot-drain-holds-pushes", "with no rest", held)
}
