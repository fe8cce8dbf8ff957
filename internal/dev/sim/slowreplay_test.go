package sim

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/dev/knownissue"
)

// Each piece of the replica's work takes a second, as a landing from far behind does. A snapshot is a few pieces.
func TestAReplicaThatIsSlowToReplayLandingsTakesASnapshot(t *testing.T) {
	const landings = 20
	s := newScene(t)
	s.create(s.a)
	tip := s.objects.add(nil, 1)
	s.accepted(s.push(s.g1, pushOf(update(refMain, nil, tip)), tip))
	s.c.process.kill()
	s.wait(time.Second)
	for range landings {
		tip = s.objects.add(tip, 2)
		s.accepted(s.push(s.g1, &pb.Push{Op: pb.Op_OP_LAND, Updates: []*pb.Update{update(refMain, nil, tip)}}, tip))
	}
	s.startWithControl(s.c)
	s.c.process.sluggish = time.Second
	s.withControl(landings * time.Second)
	var broken error
	if at := s.c.disk.copyOf(s.r.name).position(); at < s.r.head().Position && s.counts["snapshots"] == 0 {
		broken = fmt.Errorf("it is still replaying, at position %d", at)
	}
	knownissue.Expect(t, "slow-replay-keeps-replica-stale", "still replaying", broken)
}
