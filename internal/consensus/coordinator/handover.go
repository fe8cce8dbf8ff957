package coordinator

import (
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"slices"
	"time"
)

// A handover asks another member to claim the group at once, without a
// pre-vote. Who coordinates bears only on speed and progress: the claim is an
// ordinary one, so a handover that is lost, late or repeated does no harm.

const (
	// steadyFor is how long a group's home must be up before it is given the group back.
	steadyFor = 5 * time.Second
	// handoverGap spaces the offers to a home that does not take the group.
	handoverGap = 10 * time.Second
	// stuckAfter is the gap between resends from which a coordinator looks for an heir.
	stuckAfter = 500 * time.Millisecond
)

// offerHome spreads coordination out again after a failover. It waits for a
// quiet moment, but not for ever: a handover costs the pushes in flight a resolve.
func (t *term) offerHome() {
	home := t.nodes[0]
	if home == t.coordinator.Self || protocol.IsJoint(t.config) {
		return
	}
	steady := t.env.UpFor(home)
	if steady < steadyFor || t.pushes > 0 && steady < steadyFor+handoverGap || t.env.Now().Before(t.handoverAt) {
		return
	}
	t.handoverAt = t.env.Now().Add(handoverGap)
	t.env.Send(home, leadRequest(t.config, t.epoch, true))
}

// abdicate offers a group that this node cannot lead to a member that it still reaches.
// Those members stay loyal to it, and there may be no majority without them.
func (c *Coordinator) abdicate(config *pb.Config, epoch *pb.Epoch) {
	heirs := slices.DeleteFunc(slices.Clone(protocol.NodesOf(config)), func(node string) bool { return node == c.Self || c.Env.UpFor(node) == 0 })
	if len(heirs) > 0 {
		c.Env.Send(heirs[c.Env.Random()%uint64(len(heirs))], leadRequest(config, epoch, true))
	}
}

// stepAside offers the group to a member that has answered, if this node can
// count neither on its own disk nor on its link to a third. The others would
// stay loyal to it, though they may be a majority without it.
func (p *poll) stepAside() {
	t := p.term
	down := func(node string) bool { return t.env.UpFor(node) == 0 }
	heir := slices.IndexFunc(t.nodes, func(node string) bool { return !down(node) && !slices.Contains(p.awaited, node) })
	if heir >= 0 && slices.Contains(p.awaited, t.coordinator.Self) && slices.ContainsFunc(p.awaited, down) {
		t.env.Send(t.nodes[heir], leadRequest(t.config, t.epoch, true))
	}
}

func leadRequest(config *pb.Config, epoch *pb.Epoch, handover bool) *pb.Message {
	return &pb.Message{
		To: pb.Role_COORDINATOR, From: pb.Role_COORDINATOR, Group: config.Group, Epoch: epoch,
		Body: &pb.Message_Lead{Lead: &pb.Lead{Handover: handover, Config: config}},
	}
}
