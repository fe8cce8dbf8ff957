package httploop

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"strconv"
	"sync/atomic"

	"quorate/internal/base/admission"
	"quorate/internal/base/loop"
)

// The door puts the gate's line in front of the parser. A request that waits there is only the bytes that have come:
// it has no task, record or timer. In an overload it is refused with fixed bytes, if possible as its connection is accepted.
//
// Invariant: no place is held while the client is awaited.

// Doorman says whom a request is for, from its head alone. No method may block or keep the head, which may be malformed.
type Doorman interface {
	// Waits reports whether a request is of a kind that waits at the door. It must be quick.
	Waits(head []byte) bool
	// Identify returns false if that cannot be told yet. The request is then parsed, and its handler must ask the gate.
	Identify(head []byte) (admission.Call, bool)
	// TurnedAway is told of each command that the door has refused.
	TurnedAway(admission.Call)
}

// Door is safe for concurrent use. Until it is given a gate, it lets everybody pass.
type Door struct{ keeper atomic.Pointer[keeper] }

type keeper struct {
	Doorman
	gate *admission.Gate
}

// Keep has requests and handshakes pass gate from now on.
func (d *Door) Keep(gate *admission.Gate, doorman Doorman) { d.keeper.Store(&keeper{doorman, gate}) }

// TicketOf returns what the request of w got at the door, or nil if it has passed unasked. It is valid until the handler returns.
// A request that has been refused is still handled if its client would not understand the fixed answer.
func TicketOf(w http.ResponseWriter) *admission.Ticket {
	if own, ok := w.(*response); ok && own.conn.visit.keeper != nil {
		return &own.conn.visit.ticket
	}
	return nil
}

func busyAnswer(headers string) []byte {
	text := admission.ErrOverloaded.Error() + "\n"
	return []byte("HTTP/1.1 503 Service Unavailable\r\nContent-Type: text/plain; charset=utf-8\r\nCache-Control: no-cache\r\nRetry-After: 1\r\n" +
		headers + "Content-Length: " + strconv.Itoa(len(text)) + "\r\n\r\n" + text)
}

var (
	busy, busyAndLast = busyAnswer(""), busyAnswer("Connection: close\r\n")
	headEnd           = []byte("\r\n\r\n")
)

// visit is the business of a connection's present request with the door.
type visit struct {
	// keeper is nil unless the request has asked the gate.
	keeper *keeper
	ticket admission.Ticket
	call   admission.Call
	// waits is set from when the request joins the line until its task has ended.
	waits bool
	// left says that it has given up its place. A handler may read and write from two goroutines.
	left atomic.Bool
	// steps counts the end of that task, and the end of the wait. Whichever comes second starts the next task.
	steps atomic.Int32
}

// resume is called for both of those steps.
func (c *conn) resume() {
	if c.visit.steps.Add(1)%2 == 0 {
		loop.GoFor(c.visit.call.Repo, c.task)
	}
}

// wholeHead returns the head that data begins with, or nil if its end has yet to come.
func wholeHead(data []byte) []byte {
	if end := bytes.Index(data, headEnd); end >= 0 {
		return data[:end+len(headEnd)]
	}
	return nil
}

// waitsAtDoor asks the gate for the next request, and reports whether it has joined the line.
func (c *conn) waitsAtDoor() bool {
	v, k := &c.visit, c.server.door.keeper.Load()
	if k == nil || v.keeper != nil {
		return false
	}
	data, _ := c.in.Peek(c.in.Buffered())
	head := wholeHead(data)
	if head == nil || !k.Waits(head) {
		return false
	}
	if k.gate.Take(&v.ticket) {
		v.keeper = k
		return false
	}
	var known bool
	if v.call, known = k.Identify(head); !known {
		return false
	}
	v.keeper = k
	if v.waits = k.gate.Join(&v.ticket, v.call) == admission.Waiting; v.waits {
		c.answering.Store(true) // So Shutdown waits for it.
	}
	return v.waits
}

// turnsAway answers a request that the gate has refused, if it is a command's first and all of it is here. One that was withdrawn needs no answer.
func (c *conn) turnsAway() (answered, reusable bool) {
	v := &c.visit
	if v.keeper == nil || v.ticket.State() != admission.Refused {
		return false, false
	}
	if c.hasHungUp() {
		c.answering.Store(false)
		return true, false
	}
	data, _ := c.in.Peek(c.in.Buffered())
	if v.call.Begun || len(wholeHead(data)) < len(data) {
		return false, false
	}
	v.keeper.TurnedAway(v.call)
	c.endVisit()
	_, _ = c.in.Discard(len(data))
	c.used = true
	answer, last := busy, c.server.turnsAway.Load()
	if last {
		answer = busyAndLast
	}
	c.writeWithin(c.server.settings.ReadHeaderTimeout)
	_, err := c.stream.Write(answer)
	c.rest()
	c.answering.Store(false)
	return true, err == nil && !last
}

// leavePlace is called before the request waits for its client. It may need another place for its next call.
func (c *conn) leavePlace() {
	if v := &c.visit; v.keeper != nil && v.ticket.State() != admission.Refused && !v.left.Swap(true) {
		v.keeper.gate.Leave(&v.ticket)
	}
}

func (c *conn) endVisit() {
	v := &c.visit
	if v.keeper != nil && !v.left.Swap(false) {
		v.keeper.gate.Leave(&v.ticket)
	}
	v.keeper, v.call = nil, admission.Call{}
}

// withdraw takes the request or the handshake of a client that has left out of the line.
func (c *conn) withdraw() {
	if k := c.server.door.keeper.Load(); k != nil {
		k.gate.Withdraw(&c.visit.ticket)
	}
}

// handshakeAccount has the loop run handshakes after the requests of light repositories. No repository has a space in its name.
const handshakeAccount = "the handshakes"

type connKey struct{}

// gated returns settings under which a handshake waits for its turn, once the client's hello is whole and before anything is computed.
func (d *Door) gated(settings *tls.Config) *tls.Config {
	if settings == nil {
		return nil
	}
	gated := settings.Clone()
	gated.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := d.awaitHandshake(hello.Context()); err != nil || settings.GetConfigForClient == nil {
			return nil, err
		}
		return settings.GetConfigForClient(hello)
	}
	return gated
}

// awaitHandshake holds its places only until the loop runs it again. From there it computes without a pause, and then awaits the client.
func (d *Door) awaitHandshake(ctx context.Context) error {
	k := d.keeper.Load()
	if k == nil {
		return nil
	}
	c := ctx.Value(connKey{}).(*conn)
	var turn loop.Signal
	t := &c.visit.ticket
	t.Wake = turn.Set
	defer func() { t.Wake = c.resume }()
	defer k.gate.Leave(t)
	call := admission.HandshakeFrom(c.socket.RemoteAddr())
	call.Screened = true
	if k.gate.Join(t, call) == admission.Waiting {
		turn.Wait()
	}
	if t.State() == admission.Refused {
		return admission.ErrOverloaded
	}
	// It goes through the loop's queue while it holds its places. If it ran at once, the excess would wait where the gate cannot see it.
	if !t.Quiet() {
		loop.Charge(handshakeAccount)
	}
	loop.Go(turn.Set)
	turn.Wait()
	loop.Charge("")
	if c.hasHungUp() {
		return admission.ErrOverloaded
	}
	c.handshakeWithinLimit() // The wait was not the client's fault.
	return nil
}
