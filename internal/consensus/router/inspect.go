package router

import (
	"bytes"
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// inspectTimeout is how long a replica gets before it is shown as down.
	inspectTimeout = time.Second
	surveyTimeout  = 5 * time.Second
	// surveyGap is the wait before a silent node is looked at again.
	surveyGap = 500 * time.Millisecond
)

// Inspect asks every replica of a repository for its state.
func (c *Client) Inspect(repo string, done func(Inspection, error)) {
	g := c.group(c.cluster.Group(repo))
	config := c.cluster.Config(g.id)
	nodes := protocol.NodesOf(config)
	if len(nodes) == 0 {
		done(Inspection{}, errNoMajority)
		return
	}
	replicas, left := make([]Replica, len(nodes)), len(nodes)
	for i, node := range nodes {
		wait := c.slowAfter(inspectTimeout)
		if c.env.UpFor(node) == 0 {
			wait = probeGap // It may only be that nothing has dialled it yet.
		}
		read := &pb.Message_Read{Read: &pb.Read{What: &pb.Read_Inspect{Inspect: &pb.Done{}}}}
		c.askPatiently(node, c.message(pb.Role_REPLICA, repo, read), wait, func(from protocol.Peer, answer *pb.Message) {
			reading := answer.GetReading()
			// A member that is being added does not count yet, whatever it holds.
			joining := slices.ContainsFunc(protocol.Additions(config), func(m *pb.Member) bool { return m.Node == node })
			replicas[i] = Replica{Node: node, Down: reading == nil, Stale: reading.GetStale() || reading != nil && joining, State: reading.GetState()}
			replicas[i].Member, replicas[i].Diverged = protocol.HasMember(config, from), reading.GetDiverged()
			left--
			if left == 0 {
				inspection := summarize(replicas, g.epoch.GetNode())
				inspection.Lineage = config.GetLineage()
				done(inspection, nil)
			}
		})
	}
}

// askPatiently is Table.Ask for an answer that only this node can give, so it goes on waiting if the node turns slow.
func (c *Client) askPatiently(node string, m *pb.Message, wait time.Duration, done func(protocol.Peer, *pb.Message)) {
	deadline, asked := c.now().Add(wait), &call.Call{Node: node}
	asked.Answer = func(from protocol.Peer, answer *pb.Message) {
		c.calls.Close(asked)
		done(from, answer)
	}
	asked.Late = func() {
		if left := deadline.Sub(c.now()); left > 0 && c.env.UpFor(node) > 0 {
			c.calls.Wait(asked, left)
		} else {
			asked.Answer(protocol.Peer{}, nil)
		}
	}
	m.Id = c.calls.Open(asked, wait)
	c.env.Send(node, m)
}

// liveLag is how many entries a replica on the live stream may be behind when all are asked at once.
const liveLag = 2

func summarize(replicas []Replica, lastCoordinator string) Inspection {
	inspection := Inspection{Replicas: replicas}
	var newest uint64
	for _, r := range replicas {
		newest = max(newest, r.State.GetPosition())
		if !r.Down && (inspection.Coordinator == "" || r.Node == lastCoordinator) {
			inspection.Coordinator = r.Node
		}
	}
	for i, r := range replicas {
		replicas[i].Diverged = r.Diverged || isContradicted(r, replicas)
		replicas[i].Stale = r.Stale || replicas[i].Diverged || !r.Down && r.State.GetPosition()+liveLag < newest
	}
	return inspection
}

// isContradicted reports whether some replica has another entry at r's position, and no majority has r's.
func isContradicted(r Replica, all []Replica) bool {
	same, other := 0, 0
	for _, peer := range all {
		switch {
		case r.State.GetPosition() == 0 || peer.State.GetPosition() != r.State.Position:
		case bytes.Equal(peer.State.Id, r.State.Id):
			same++
		case peer.Member:
			other++
		}
	}
	return other > 0 && 2*same <= len(all)
}

// Survey has a node compare itself with its peers now. One that falls silent
// is not given up on: that may come of the work that a whole fleet was just asked for.
func (c *Client) Survey(node string, survey *pb.Survey, done func(Survey, error)) {
	m := &pb.Message{To: pb.Role_REPAIR, From: pb.Role_CLIENT, Body: &pb.Message_Survey{Survey: survey}}
	deadline, asked := c.now().Add(surveyTimeout), &call.Call{Node: node}
	asked.Answer = func(_ protocol.Peer, answer *pb.Message) {
		c.calls.Close(asked)
		if s := answer.GetSurveyed(); s != nil && s.Doublings == c.cluster.Doublings() { // Otherwise it serves this process nothing.
			done(Survey{
				Disk: s.Disk, Stale: int(s.Stale), Names: s.Names, Unchecked: s.Unchecked, Health: c.env.Health(node), SlowPeers: s.SlowPeers,
				UpFor:         c.env.UpFor(node),
				WaitingGroups: int(s.WaitingGroups), Awaited: s.Awaited, LeftoverGroups: int(s.LeftoverGroups), LeftoverNames: s.LeftoverNames,
				Overruled: s.Overruled, OverruledCount: int(s.OverruledCount), Repaired: int(s.Repaired), OldDisk: s.OldDisk, HeldGroups: s.HeldGroups,
				Peers: s.Peers, SharedDigests: s.SharedDigests,
			}, nil)
		} else {
			done(Survey{}, ErrNoAnswer)
		}
	}
	asked.Late = func() {
		switch left := deadline.Sub(c.now()); {
		case left <= 0:
			asked.Answer(protocol.Peer{}, nil)
		case c.env.UpFor(node) == 0:
			c.calls.Wait(asked, min(left, surveyGap))
		default:
			c.calls.Wait(asked, left)
			c.env.Send(node, m) // The first may have gone with a connection.
		}
	}
	m.Id = c.calls.Open(asked, surveyTimeout)
	c.env.Send(node, m)
}
