package protocol

import (
	"errors"
	"time"

	"quorate/internal/protocol/pb"
)

// Env is all that a coordinator, replica, repairer or client knows of the
// world, so that the simulator runs the code that ships. Each of them has an
// Env of its own, which calls it one event at a time. No method blocks.
type Env interface {
	// Now measures waits and stamps entries. Safety never depends on it.
	Now() time.Time
	Random() uint64
	// After calls fn as an event once d has passed.
	After(d time.Duration, fn func())
	// NewTimer is After for a call that may be put off or taken back.
	NewTimer(fn func()) Timer
	// Go runs work, which may block and must not touch the caller's state,
	// and then calls done as an event. The work waits for a repository's share of the time, unless that is "".
	Go(repo string, work, done func())
	// Send queues m for a process, which may be this one. It may be lost.
	Send(to string, m *pb.Message)
	// UpFor returns how long node has been serving and answering this process
	// without a break, or zero if it is not. It is a guess, and may be wrong.
	UpFor(node string) time.Duration
	// Health returns how well node has been answering this process. It is a guess too.
	Health(node string) Health
	// Disk returns the id of the disk from which node was last heard, or zero. It is a guess too: the node may have restarted since.
	Disk(node string) uint64
	// Ping has node show that it is there, so that its silence is soon seen in Health and UpFor.
	Ping(node string)
	// Backlog returns how long work waits for a thread on node, as far as this process has heard.
	Backlog(node string) time.Duration
	// RoundTrip returns how long a slow round trip to an ordinary node takes.
	RoundTrip() time.Duration
}

// Timer calls a function as an event. A call that was due already may still come after Reset or Stop.
type Timer interface {
	// Reset has the call come once d has passed, and not when it would have.
	Reset(d time.Duration)
	Stop() bool
}

// Peer is the sender of a message. A gateway has no disk.
type Peer struct {
	Node string
	Disk uint64
}

// Is reports whether p is the member m.
func (p Peer) Is(m *pb.Member) bool { return p.Disk == m.Disk && p.Node == m.Node }

// Body is the content of a message.
type Body = pb.Body

// AnswerTo returns the message that answers m with body.
func AnswerTo(m *pb.Message, body Body) *pb.Message {
	return &pb.Message{Id: m.Id, To: m.From, From: m.To, Group: m.Group, Body: body, Quiet: m.Quiet}
}

// AwaitsAnswer reports whether the sender of m may be waiting for an answer.
func AwaitsAnswer(m *pb.Message) bool {
	switch m.Body.(type) {
	case *pb.Message_Refusal, *pb.Message_Done, *pb.Message_ProbeReply, *pb.Message_Result, *pb.Message_Vote, *pb.Message_Reading, *pb.Message_Fenced,
		*pb.Message_Settled, *pb.Message_Listed, *pb.Message_Pulled, *pb.Message_Recalled, *pb.Message_Surveyed, *pb.Message_Publish, *pb.Message_Dissent,
		*pb.Message_Lagging, *pb.Message_Attested, *pb.Message_Holdings, *pb.Message_PurgeWaits, *pb.Message_Noted, *pb.Message_Untold, *pb.Message_Silent:
		return false
	default:
		return true
	}
}

// MayRide reports whether m can wait a moment for other messages to the same node. A publish can, as the
// push has been answered and the coordinator's own replica has it, so no read needs the others.
func MayRide(m *pb.Message) bool { return m.GetPublish() != nil }

// Refuse returns the body of a refusal.
func Refuse(why pb.Why, detail string) Body {
	return &pb.Message_Refusal{Refusal: &pb.Refusal{Why: why, Detail: detail}}
}

// ErrFull is wrapped by a write that was refused for lack of space.
var ErrFull = errors.New("the disk is full")

// Yes is the body of a plain yes.
var Yes Body = &pb.Message_Done{Done: &pb.Done{}}

// Relayed wraps m for a relaying node to send to peer or, if forwarded, as that node's copy from peer.
func Relayed(m *pb.Message, peer string, forwarded bool) *pb.Message {
	return &pb.Message{Body: &pb.Message_Relay{Relay: &pb.Relay{Peer: peer, Forwarded: forwarded, Message: m}}}
}
