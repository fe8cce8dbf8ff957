package coordinator

import (
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A handover asks another member to claim the group at once, without a
// pre-vote. Who coordinates bears only on speed and progress: the claim is an
// ordinary one, so a handover that is lost, late or repeated does no harm.

const (
	// slowClaimsAfter gives the other members time to find a node slow too, or they would stay loyal to it.
	slowClaimsAfter = 2 * time.Second
	// handoverGap spaces the offers to a home that does not take the group.
	handoverGap = 10 * time.Second
)

// isFirstCandidate reports whether a group that needs a coordinator should get this one.
func (c *Coordinator) isFirstCandidate(config *pb.Config) bool {
	return slices.Index(c.candidates(config), c.Self) == 0
}

func (c *Coordinator) candidates(config *pb.Config) []string {
	return slices.DeleteFunc(protocol.Candidates(config, c.Env), func(node string) bool { return !protocol.MayCoordinate(config, node) })
}

// Slowed tells the coordinator that a node turned slow or overdue. Others are asked in its place and, if that lasts, its idle groups are claimed.
func (c *Coordinator) Slowed(node string) {
	c.calls.Changed(node, false)
	c.takeOverLater(node)
	c.Env.After(slowClaimsAfter, func() {
		if c.Env.Health(node).IsSlow() {
			c.claimAheadLater()
		}
	})
}

// offerHome spreads coordination out again once a group's home is steady. It waits
// for a quiet moment, but not for ever: a handover costs the pushes in flight a resolve.
func (t *term) offerHome() {
	home, now := t.nodes[0], t.env.Now()
	if home == t.coordinator.Self || protocol.IsMoving(t.config) {
		return
	}
	if t.env.Health(home) != protocol.Steady {
		t.homeSteadyAt = time.Time{}
		return
	}
	if t.homeSteadyAt.IsZero() {
		t.homeSteadyAt = now
	}
	if t.pushes > 0 && now.Sub(t.homeSteadyAt) < handoverGap || now.Before(t.handoverAt) {
		return
	}
	t.handoverAt = now.Add(handoverGap)
	t.env.Send(home, leadRequest(t.config, t.epoch, true))
}

// returnMoveLater gives a move that has stopped back to the home. This node may be cut off from control,
// which must hear of each stage's end, and control sees to it that a moving group's home is not.
func (t *term) returnMoveLater() {
	home := t.nodes[0]
	if home == t.coordinator.Self {
		return
	}
	t.env.After(handoverGap, func() {
		switch {
		case !t.sound():
		case t.move.state == moveQueued || t.move.state == moveRunning || protocol.HealthIn(t.config, t.env, home) != protocol.Steady:
			t.returnMoveLater()
		default:
			t.env.Send(home, leadRequest(t.config, t.epoch, true))
			t.end(pb.Why_NOT_COORDINATOR)
		}
	})
}

// abdicate offers a group that this node cannot lead to a member that it still reaches.
// If it has led, those members stay loyal to it, and there may be no majority without them.
func (c *Coordinator) abdicate(config *pb.Config, epoch *pb.Epoch, hasLed bool) {
	heirs := without(c.candidates(config), c.Self)
	if len(heirs) > 0 {
		c.Env.Send(heirs[c.Env.Random()%uint64(len(heirs))], leadRequest(config, epoch, hasLed))
	}
}

func leadRequest(config *pb.Config, epoch *pb.Epoch, handover bool) *pb.Message {
	return &pb.Message{
		To: pb.Role_COORDINATOR, From: pb.Role_COORDINATOR, Group: config.Group, Epoch: epoch,
		Body: &pb.Message_Campaign{Campaign: &pb.Campaign{Handover: handover, Config: config}},
	}
}
