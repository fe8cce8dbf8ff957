// Package coordinator orders a group's pushes, tallies the replicas' votes and
// commits entries. It lives in memory, does no I/O, and treats the replica on
// its own node as one voter like the others.
//
// A push walks through these files:
//
//	term.go    the node has claimed the group in an epoch   (rule 1)
//	settle.go  and settled the repository                   (rule 2)
//	turns.go   the push waits for its references            (rule 5)
//	ballot.go  the replicas run it and vote                 (rules 6, 7, 10)
//	entry.go   a majority records it, and it is answered    (rules 8, 9)
//
// When nothing contends, oneround.go has the last three steps share one round trip (rule 18).
// acks.go says which acknowledgements count (rule 20),
// resolve.go tells what became of a push whose answer was lost (rule 11),
// move.go brings new members up to date (rule 15), lines.go says when, and reset.go begins a timeline
// after a reopening (rule 17). The rules are those of docs/protocol.md.
package coordinator

import (
	"log/slog"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/consensus/idle"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Options is what a coordinator is made from.
type Options struct {
	Env  protocol.Env
	Self string
	// Disk is the id of the node's disk.
	Disk uint64
	Map  *protocol.Map
	Log  *slog.Logger
	// Moved reports, perhaps repeatedly, that the new members of a moving
	// configuration hold everything durably. It must not block.
	Moved func(*pb.Config)
	// BackgroundGap returns the time between the repositories that moves begin with. It must not block.
	BackgroundGap protocol.Gap
	// Clock, unless nil, bounds the time by several machines' clocks. It must not block.
	Clock func() (earliest, latest time.Time)
	// Holds reports whether the node's replica has any repository of a group. It must not block.
	Holds func(group uint32) bool
	// Excluded returns the members that the node has declared absent. It must not block.
	Excluded func(*pb.Config) []protocol.Peer
	// HeardOf returns the last watermark that came from a node, or nil. It must not block.
	HeardOf func(node string) *pb.Watermark
}

// Coordinator coordinates some of a node's groups. Call it only from its Env's events.
type Coordinator struct {
	Options
	Undecided Undecided

	calls *call.Table
	terms map[uint32]*term
	// arrivals counts submissions, so that a round knows which came before it.
	arrivals uint64
	// heldBytes is the size of all unanswered submissions.
	heldBytes int
	// recent lists the repositories of all terms.
	recent *idle.List
	// unadopted is the id of the last entry that too few replicas could record again, as when its only pack is damaged.
	unadopted []byte
	// packless is the id of the last such entry of whose packs every member lacked one.
	packless []byte
	moves    moves
	claims   claimQueue
	resets   resetQueue
	pace     pace
}

// New returns a coordinator that leads nothing until it is asked to.
func New(o Options) *Coordinator {
	c := &Coordinator{
		Options: o, calls: call.NewTable(o.Env), terms: map[uint32]*term{}, recent: idle.NewList(o.Env),
		claims: claimQueue{held: map[uint32]*pb.Epoch{}, doubted: map[string]bool{}},
		moves:  moves{groups: map[uint32]bool{}, pacer: protocol.NewPacer(o.Env, o.BackgroundGap)}, pace: pace{late: map[string]bool{}},
	}
	c.claims.pacer = protocol.NewPacer(o.Env, c.idleClaimGap)
	return c
}

// request is a message that awaits an answer.
type request struct {
	from protocol.Peer
	// via is the node that relayed it, if one did.
	via string
	*pb.Message
}

// Receive handles a message addressed to the coordinator.
func (c *Coordinator) Receive(from protocol.Peer, m *pb.Message) { c.ReceiveVia("", from, m) }

// ReceiveVia handles a message whose answer must go back through the node that relayed it.
func (c *Coordinator) ReceiveVia(via string, from protocol.Peer, m *pb.Message) {
	req := request{from, via, m}
	switch m.Body.(type) {
	case *pb.Message_Campaign:
		c.lead(req)
	case *pb.Message_Submit:
		c.submit(req)
	case *pb.Message_Resolve:
		c.resolve(req)
	case *pb.Message_Advance:
		c.advance(req)
	case *pb.Message_Restarted:
		c.restarted(req)
	default:
		switch {
		case m.Id != 0 || m.GetRefusal().GetWhy() != pb.Why_OUTDATED:
		case m.From == pb.Role_REPLICA && from.Node == c.Self:
			c.overtaken(m.Group, m.Epoch)
		case c.claims.held[m.Group].GetNode() == from.Node: // It has lost its disk, so reminding it of the move leads nowhere.
			delete(c.claims.held, m.Group)
		}
		c.calls.Deliver(from, m)
	}
}

// Changed tells the coordinator that a node came up or went down.
func (c *Coordinator) Changed(node string, up bool) {
	c.calls.Changed(node, up)
	c.takeOverLater(node)
	c.claimAheadLater()
}

// Idle reports whether no push awaits its answer.
func (c *Coordinator) Idle() bool { return c.heldBytes == 0 }

func (c *Coordinator) answer(req request, epoch *pb.Epoch, body protocol.Body) {
	m := protocol.AnswerTo(req.Message, body)
	m.Epoch = epoch
	if req.via == "" {
		c.Env.Send(req.from.Node, m)
	} else {
		c.Env.Send(req.via, protocol.Relayed(m, req.from.Node, false))
	}
}

func (c *Coordinator) refuse(req request, why pb.Why, detail string) {
	c.answer(req, nil, protocol.Refuse(why, detail))
}

// latestMs returns the date from which history is kept. It is a time that has not passed, as the node's own clock and
// the gateway's may be one machine's. If that were weeks behind, the other replicas would soon end what it had dated.
func (c *Coordinator) latestMs() int64 {
	if c.Clock == nil {
		return c.Env.Now().UnixMilli()
	}
	_, latest := c.Clock()
	return latest.UnixMilli()
}
