package admission

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/base/minheap"
)

// Call says whom some work is for. The work is a request, one call to the cluster, or a handshake.
type Call struct {
	Repo, Subject string
	// Address is set for a handshake, of which nothing else is known.
	Address string
	// Screened says that the connection was not refused as it was accepted, which would have been far cheaper than now.
	Screened bool
	// Push says that it is a step of a write.
	Push bool
	// Admin says that it administers the repository, which may be what ends a flood there.
	Admin bool
	// Begun says that its command has already cost something, which a refusal would waste.
	Begun bool
	// Waited is how long its request has waited before, which counts toward its limit.
	Waited time.Duration
}

// HandshakeFrom returns the call of a handshake with a client. All of an IPv6 network counts as one address, as any host there has as many as it likes.
func HandshakeFrom(peer net.Addr) Call {
	ip := peer.(*net.TCPAddr).IP
	if v4 := ip.To4(); v4 != nil {
		return Call{Address: string(v4)}
	}
	return Call{Address: string(ip[:8])}
}

// places is how many the work takes. A handshake computes for as long as that many small requests do.
func (c *Call) places() int {
	if c.Address != "" {
		return 8
	}
	return 1
}

// State is where a Ticket stands.
type State int32

// A ticket goes from Idle to Waiting, and from either to Working or Refused. Leave makes it Idle again.
// So does the gate, if the work has waited for something other than a processor.
const (
	Idle State = iota
	Waiting
	Working
	Refused
)

// Ticket is a place in the line, or among the work in hand. Its zero value is Idle, and it can be used again and again.
type Ticket struct {
	// Wake is called once after each Join that returns Waiting, when the state has changed. It must not block.
	Wake func()

	state atomic.Int32
	// The gate's lock guards the rest.
	call Call
	// since is when it began to wait, or last showed that it works.
	since, waited time.Duration
	// Work that began while there was room for anybody has no route until it is slow.
	route
	// number is its place among all arrivals.
	number int64
	standing
	// forGateway says that only the gateway lacked room when it joined the line.
	forGateway bool
	holding
	// unplaced says that the gate has taken its places.
	unplaced      bool
	byAge, byRank minheap.Place
}

// State may be called from anywhere.
func (t *Ticket) State() State { return State(t.state.Load()) }

func (t *Ticket) set(s State) { t.state.Store(int32(s)) }

// Waited returns how long the last Join kept it waiting. It must no longer wait.
func (t *Ticket) Waited() time.Duration { return t.waited }

// Quiet reports whether the last Join found its work to be no part of an overload. It must no longer wait.
func (t *Ticket) Quiet() bool { return t.quiet }

// Permit is a ticket for a caller that blocks until its turn.
type Permit struct {
	ticket  Ticket
	gate    *Gate
	decided loop.Signal
}

var sparePermits = sync.Pool{New: func() any {
	p := new(Permit)
	p.ticket.Wake = p.decided.Set // If the permit has been reused by then, that waiter only looks again.
	return p
}}

// Enter waits until a call may start. It fails with ErrOverloaded, or as ctx ends.
func (g *Gate) Enter(ctx context.Context, c Call) (*Permit, error) {
	p := sparePermits.Get().(*Permit)
	p.gate = g
	state := g.Join(&p.ticket, c)
	for ; state == Waiting && ctx.Err() == nil; state = p.ticket.State() {
		p.decided.WaitContext(ctx)
	}
	switch state {
	case Waiting:
		g.Withdraw(&p.ticket)
		p.Release()
		return nil, context.Cause(ctx)
	case Refused:
		p.Release()
		return nil, ErrOverloaded
	}
	return p, nil
}

// Release ends the call. The permit must not be used again. Nil is no permit.
func (p *Permit) Release() {
	if p != nil {
		p.gate.Leave(&p.ticket)
		sparePermits.Put(p)
	}
}
