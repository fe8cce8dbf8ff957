package protocol

import "time"

// Env is all that a coordinator, replica, repairer or client knows of the
// world, so that the simulator runs the code that ships. Each of them has an
// Env of its own, which calls it one event at a time. No method blocks.
type Env interface {
	// Now measures waits and stamps entries. Safety never depends on it.
	Now() time.Time
	Random() uint64
	// After calls fn as an event once d has passed.
	After(d time.Duration, fn func())
	// Go runs work, which may block and must not touch the caller's state,
	// and then calls done as an event.
	Go(work, done func())
	// Send queues m for a process, which may be this one. It may be lost.
	Send(to string, m *Message)
	// UpFor returns how long node has been serving and answering this process
	// without a break, or zero if it is not. It is a guess, and may be wrong.
	UpFor(node string) time.Duration
}

// Peer is the sender of a message. A gateway has no disk.
type Peer struct {
	Node string
	Disk uint64
}

// Is reports whether p is the member m.
func (p Peer) Is(m *Member) bool { return p.Node == m.Node && p.Disk == m.Disk }

// Body is the content of a message.
type Body = isMessage_Body

// Answer returns the message that answers m with body.
func (m *Message) Answer(body Body) *Message {
	return &Message{Id: m.Id, To: m.From, From: m.To, Group: m.Group, Body: body}
}

// Asks reports whether the sender of m may be waiting for an answer.
func (m *Message) Asks() bool {
	switch m.Body.(type) {
	case *Message_Refusal, *Message_Done, *Message_Standing, *Message_Result, *Message_Vote, *Message_Reading, *Message_Fenced,
		*Message_Settled, *Message_Listed, *Message_Pulled, *Message_Mark, *Message_Surveyed, *Message_Publish, *Message_Dissent:
		return false
	default:
		return true
	}
}

// Refuse returns the body of a refusal.
func Refuse(why Why, detail string) Body {
	return &Message_Refusal{Refusal: &Refusal{Why: why, Detail: detail}}
}

// Yes is the body of a plain yes.
var Yes Body = &Message_Done{Done: &Done{}}

// Relayed wraps m for a relaying node to send to peer or, if forwarded, as that node's copy from peer.
func Relayed(m *Message, peer string, forwarded bool) *Message {
	return &Message{Body: &Message_Relay{Relay: &Relay{Peer: peer, Forwarded: forwarded, Message: m}}}
}
