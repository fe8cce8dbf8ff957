// Package roles joins the parts of a node that take part in the protocol, and
// hands each its messages. A real node and a simulated one run the same Set.
package roles

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/coordinator"
	"quorate/internal/consensus/recovery"
	"quorate/internal/consensus/repair"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Loop is an Env into which events can be put.
type Loop interface {
	protocol.Env
	// Do runs fn as an event. It may wait for the event in progress.
	Do(fn func())
	// Post is Do without the wait: fn may run later, but before any event that is brought after it.
	Post(fn func())
}

// Disk is a node's store, as the roles see it.
type Disk interface {
	replica.Store
	repair.Disk
	Promises() map[uint32]*pb.Epoch
	Unfinished() []string
}

// Options is what a Set is made from.
type Options struct {
	Self string
	Map  *protocol.Map
	Log  *slog.Logger
	// The coordinator has a loop of its own, so it works on whatever befalls
	// the replica. A loop may enter only those listed after it.
	CoordinatorLoop, ReplicaLoop, ClientLoop Loop

	Disk  Disk
	Peers replica.Peers
	// Recovery needs no Env, Self, Map, Log or Disk.
	Recovery recovery.Options
	// AwaitedVoters, if set, names nodes that are down and may have rights which this one has lost. It runs on the replica's loop.
	AwaitedVoters func(*recovery.Recovery) []string
	// IsRevoked, NotePush, RepairSlots and BackgroundGap are those of replica.Options.
	IsRevoked     func(*pb.Credential) bool
	NotePush      func()
	RepairSlots   func() int
	BackgroundGap protocol.Gap
	// Clock is that of coordinator.Options.
	Clock func() (earliest, latest time.Time)
	// Listening, if set, is given the set before that asks its first questions. Their answers may come before Start returns.
	Listening func(*Set)
	// Moved and HeardOf are those of coordinator.Options, and Damaged that of replica.Options.
	Moved   func(*pb.Config)
	HeardOf func(node string) *pb.Watermark
	Damaged func(error)
}

// Set is a node's roles. Its methods may be called from any goroutine, and
// its fields only from their loops.
type Set struct {
	Options
	Coordinator *coordinator.Coordinator
	Replica     *replica.Replica
	Finder      *repair.Finder
	Recovery    *recovery.Recovery
	// Client lets the node itself push and read, as a gateway does.
	Client *router.Client
}

// Start starts the roles, once the node's disk has been examined.
func Start(o Options) *Set {
	s := &Set{Options: o, Client: router.New(o.ClientLoop, o.Map)}
	o.Recovery.Env, o.Recovery.Self, o.Recovery.Map, o.Recovery.Log, o.Recovery.Disk = o.ReplicaLoop, o.Self, o.Map, o.Log, o.Disk
	s.Recovery = recovery.New(o.Recovery)
	s.Coordinator = coordinator.New(coordinator.Options{
		Env: o.CoordinatorLoop, Self: o.Self, Disk: o.Disk.Watermark().Disk, Map: o.Map, Log: o.Log, Moved: o.Moved,
		Excluded: s.Recovery.Excluded, HeardOf: o.HeardOf, BackgroundGap: o.BackgroundGap, Clock: o.Clock,
		Holds: func(group uint32) bool { return o.Disk.GroupDigest(group) != 0 },
	})
	o.ReplicaLoop.Do(func() {
		s.Replica = replica.New(replica.Options{
			Env: o.ReplicaLoop, Self: o.Self, Map: o.Map, Log: o.Log, Store: o.Disk, Peers: o.Peers, NotePush: o.NotePush, RepairSlots: o.RepairSlots,
			Promises: o.Disk.Promises(), UnfinishedAtStart: o.Disk.Unfinished(), Damaged: o.Damaged, Recovery: s.Recovery, BackgroundGap: o.BackgroundGap,
			Undecided: s.Coordinator.Undecided.Position, IsRevoked: o.IsRevoked,
			Advance: func(repo string, position uint64) {
				o.ClientLoop.Do(func() { s.Client.Advance(repo, position, func() {}) })
			},
		})
		s.Recovery.Replica = s.Replica
		if o.Listening != nil {
			o.Listening(s)
		}
		s.Recovery.Review()
		s.Finder = repair.NewFinder(repair.Options{
			Env: o.ReplicaLoop, Self: o.Self, Map: o.Map, Log: o.Log, Disk: o.Disk, Replica: s.Replica,
			Awaited: func() (peers []string, groups int) {
				if peers, groups = s.Recovery.Awaited(); len(peers)+groups == 0 && o.AwaitedVoters != nil {
					peers = o.AwaitedVoters(s.Recovery)
				}
				return peers, groups
			},
			HeldGroups: s.Recovery.HeldGroups, IsOld: s.Recovery.IsOld,
		})
	})
	return s
}

// Receive hands a message to its role. Those for the witness are not the set's.
func (s *Set) Receive(from protocol.Peer, m *pb.Message) {
	if relay := m.GetRelay(); relay != nil {
		s.relay(from, relay)
		return
	}
	if refusal := s.refusalOf(m); refusal != nil {
		s.refuse(from.Node, m, refusal)
		return
	}
	switch m.To {
	case pb.Role_COORDINATOR:
		s.CoordinatorLoop.Post(s.deliveryOf(from, m))
	case pb.Role_REPLICA, pb.Role_REPAIR, pb.Role_RECOVERY:
		s.ReplicaLoop.Post(s.deliveryOf(from, m))
	case pb.Role_CLIENT:
		s.ClientLoop.Post(s.deliveryOf(from, m))
	}
}

// refusalOf returns nil for a message that a role may be given. Only a gateway can count other groups than this node does.
func (s *Set) refusalOf(m *pb.Message) *pb.Message {
	switch {
	case !protocol.IsSupported(m):
		return protocol.Unsupported(m)
	case m.From == pb.Role_CLIENT && s.Map.Misdirects(m):
		return protocol.AnswerTo(m, &pb.Message_Refusal{Refusal: &pb.Refusal{
			Why: pb.Why_OUTDATED, Detail: "the groups have been doubled", Doublings: s.Map.Doublings(),
		}})
	}
	return nil
}

// delivery is a message on its way into a role's loop. It is used again, with event bound to it.
type delivery struct {
	set     *Set
	from    protocol.Peer
	message *pb.Message
	event   func()
}

var deliveries sync.Pool

// deliveryOf returns the event in which a role receives m. It may run only once.
func (s *Set) deliveryOf(from protocol.Peer, m *pb.Message) func() {
	d, reused := deliveries.Get().(*delivery)
	if !reused {
		d = &delivery{}
		d.event = d.run
	}
	d.set, d.from, d.message = s, from, m
	return d.event
}

func (d *delivery) run() {
	s, from, m := d.set, d.from, d.message
	*d = delivery{event: d.event}
	deliveries.Put(d)
	switch m.To {
	case pb.Role_COORDINATOR:
		s.Coordinator.Receive(from, m)
	case pb.Role_REPLICA:
		s.Replica.Receive(from, m)
	case pb.Role_REPAIR:
		s.Finder.Receive(from, m)
	case pb.Role_RECOVERY:
		s.Recovery.Receive(from, m)
	case pb.Role_CLIENT:
		s.Client.Receive(from, m)
	}
}

// Flush returns once the roles have handled every message that they have been handed.
func (s *Set) Flush() {
	for _, l := range []Loop{s.CoordinatorLoop, s.ReplicaLoop, s.ClientLoop} {
		l.Do(func() {})
	}
}

// refuse sends the refusal of m, unless nobody waits for an answer. A refusal is never refused, or two nodes could go on for ever.
func (s *Set) refuse(to string, m, refusal *pb.Message) {
	if m.Id != 0 && m.GetRefusal() == nil {
		s.ClientLoop.Do(func() { s.ClientLoop.Send(to, refusal) })
	}
}

// relay carries messages between a client and a coordinator whose link is cut.
// Without it, two gateways with different bad links would depose each other's coordinators.
func (s *Set) relay(from protocol.Peer, relay *pb.Relay) {
	inner := relay.Message
	switch {
	case inner.GetFrom() != pb.Role_CLIENT && inner.GetTo() != pb.Role_CLIENT:
	case !relay.Forwarded:
		s.ClientLoop.Do(func() { s.ClientLoop.Send(relay.Peer, protocol.Relayed(inner, from.Node, true)) })
	case inner == nil:
	case s.refusalOf(inner) != nil:
		s.refuse(from.Node, inner, protocol.Relayed(s.refusalOf(inner), relay.Peer, false))
	case inner.GetTo() == pb.Role_CLIENT:
		s.ClientLoop.Do(func() { s.Client.Receive(protocol.Peer{Node: relay.Peer}, inner) })
	case inner.GetTo() == pb.Role_COORDINATOR:
		s.CoordinatorLoop.Do(func() { s.Coordinator.ReceiveVia(from.Node, protocol.Peer{Node: relay.Peer}, inner) })
	}
}

// Changed tells the roles that a node came up or went down.
func (s *Set) Changed(node string, up bool) {
	s.CoordinatorLoop.Do(func() { s.Coordinator.Changed(node, up) })
	s.ClientLoop.Do(func() { s.Client.Changed(node, up) })
	s.ReplicaLoop.Do(func() {
		s.Replica.Changed(node, up)
		s.Recovery.Changed(node, up)
		s.Finder.Changed(node, up)
	})
}

// Slowed tells the roles that a node turned slow or overdue.
func (s *Set) Slowed(node string) {
	s.CoordinatorLoop.Do(func() { s.Coordinator.Slowed(node) })
	s.ClientLoop.Do(func() { s.Client.Slowed(node) })
	s.ReplicaLoop.Post(func() { s.Recovery.Slowed(node) })
}

// MapChanged tells the roles which groups have a new configuration. Call it for all groups at the start.
func (s *Set) MapChanged(groups []uint32) {
	s.CoordinatorLoop.Do(func() { s.Coordinator.MapChanged(groups) })
	s.ReplicaLoop.Do(func() {
		s.Recovery.MapChanged()
		for _, group := range groups {
			s.Replica.Leave(group, s.Disk.GroupDigest(group) != 0)
		}
	})
}

// Left reports whether the node holds nothing of those groups that it is not in. If it does, it leaves them.
func (s *Set) Left(configs []*pb.Config) bool {
	left := true
	s.ReplicaLoop.Do(func() {
		for _, c := range configs {
			if !slices.Contains(protocol.NodesOf(c), s.Self) {
				left = s.Replica.Leave(c.Group, s.Disk.GroupDigest(c.Group) != 0) && left
			}
		}
	})
	return left
}
