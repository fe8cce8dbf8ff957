// The model has one goroutine, and would take minutes under the race detector.

//go:build !race

package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	step = time.Millisecond
	// capacity is how many commands, of two calls each, the model's cluster serves in a second.
	capacity = 5000
)

// model is a gate on a made-up clock, before a cluster that serves its calls in order.
type model struct {
	*Gate
	at, timerAt time.Duration
	rng         *rand.Rand
	crowds      []*crowd
	// perStep is how many calls the cluster serves in a step, and credit what is left of that.
	perStep, credit float64
	// A refusal costs as much as refusalCost calls. The calls in progress share one round, which costs roundCost more.
	refusalCost, roundCost float64
	// idle says that the gateway has processors to spare.
	idle bool
	// handshakesApart has the gateway make a handshake in one step, before both calls. Otherwise it takes the place of the first.
	handshakesApart bool
	// paused stops the gateway and the cluster, but not the clients.
	paused bool
	// Calls to the stalled repository get no answer, and those to the remote one are answered by other nodes.
	stalled, remote     string
	inLine, sent, stuck []*command
}

// crowd is some clients, and what became of their commands.
type crowd struct {
	Call
	// repos, unless zero, spreads the commands over that many repositories, or addresses if there is an Address. Subjects does likewise.
	repos, subjects int
	// uneven has their shares follow Zipf's law.
	uneven bool
	// rate is in commands a second. A closed crowd instead begins one whenever one ends.
	rate   float64
	closed bool
	// patience, unless zero, is how long a client waits for its command to begin.
	patience time.Duration
	// connections, unless zero, bounds the commands in progress.
	connections int

	due                          float64
	unsent                       []time.Duration
	open                         int
	served, refused, refusedLate int
	// wasted counts those of refusedLate that had begun, and shaken the handshakes that were made apart.
	wasted, shaken int
	slowest        time.Duration
	// waits has those of the served.
	waits []time.Duration
}

type command struct {
	crowd *crowd
	call  Call
	dueAt time.Duration
	// next, unless nil, is the call that follows a handshake.
	next   *Call
	ticket Ticket
	// waits follows the ticket, and spares each step an atomic read of every one in line.
	waits bool
}

func newModel(crowds ...*crowd) *model {
	m := &model{crowds: crowds, rng: rand.New(rand.NewPCG(1, 2)), perStep: 2 * capacity * step.Seconds()}
	m.Gate = NewGate(GateOptions{Backlog: m.backlog, Nodes: m.nodesOf, HasIdleProcessors: func() bool { return m.idle }, MaxWaiting: 12_288, MaxWait: 5 * time.Second, Refusals: prometheus.NewCounter(prometheus.CounterOpts{})})
	m.clock, m.timer = func() time.Duration { return m.at }, m
	return m
}

func (m *model) Reset(gap time.Duration) { m.timerAt = m.at + gap }

func (m *model) nodesOf(repo string) []string {
	if repo == m.remote {
		return []string{"far"}
	}
	return []string{"near"}
}

func (m *model) backlog(repo string) time.Duration {
	if repo == "" || repo == m.remote {
		return 0
	}
	return time.Duration(float64(len(m.sent)) / m.perStep * float64(step))
}

// run forgets what became of earlier commands.
func (m *model) run(length time.Duration) {
	for _, c := range m.crowds {
		c.served, c.refused, c.refusedLate, c.slowest, c.waits = 0, 0, 0, 0, nil
	}
	for end := m.at + length; m.at < end; m.at += step {
		for _, c := range m.crowds {
			for c.due += c.rate * step.Seconds(); c.due >= 1; c.due-- {
				c.unsent = append(c.unsent, m.at)
			}
		}
		if !m.paused {
			m.work()
		}
	}
}

func (m *model) work() {
	if m.timerAt != 0 && m.at >= m.timerAt {
		m.timerAt = 0
		m.tick()
	}
	for _, c := range m.crowds {
		for ; len(c.unsent) > 0 && (c.connections == 0 || c.open < c.connections); c.unsent = c.unsent[1:] {
			call := c.Call
			switch {
			case c.Address != "" && !m.handshakesApart:
				call.Address += strconv.Itoa(m.rng.IntN(max(c.repos, 1)))
			case c.uneven:
				call.Repo += strconv.Itoa(int(math.Pow(float64(c.repos), m.rng.Float64())))
			case c.repos > 0:
				call.Repo += strconv.Itoa(m.rng.IntN(c.repos))
			}
			if c.subjects > 0 {
				call.Subject += strconv.Itoa(m.rng.IntN(c.subjects))
			}
			c.open++
			first := &command{crowd: c, call: call, dueAt: c.unsent[0]}
			if c.Address != "" && m.handshakesApart {
				call.Address, first.call, first.next = "", Call{Address: c.Address}, &call
			}
			m.enter(first)
		}
	}
	var answered []*command
	m.inLine = slices.DeleteFunc(m.inLine, func(c *command) bool {
		if c.crowd.patience > 0 && !c.call.Begun && m.at-c.dueAt > c.crowd.patience {
			m.Withdraw(&c.ticket)
		}
		switch {
		case c.waits:
			return false
		case c.ticket.State() == Refused:
			m.refuseLate(c)
		case c.next != nil:
			answered = append(answered, c)
		case c.call.Repo == m.stalled:
			m.stuck = append(m.stuck, c)
		case c.call.Repo == m.remote:
			answered = append(answered, c)
		default:
			m.sent = append(m.sent, c)
		}
		return true
	})
	if m.stalled == "" {
		answered, m.stuck = append(answered, m.stuck...), nil
	}
	batch := float64(max(len(m.sent), 1))
	for m.credit = min(m.credit, 1) + m.perStep*batch/(batch+m.roundCost); m.credit >= 1 && len(m.sent) > 0; m.credit-- {
		answered, m.sent = append(answered, m.sent[0]), m.sent[1:]
	}
	for _, c := range answered {
		if m.Leave(&c.ticket); c.call.Begun {
			c.crowd.waits = append(c.crowd.waits, m.at-c.dueAt)
			m.end(c, &c.crowd.served)
		} else if c.next != nil {
			c.call, c.next = *c.next, nil
			c.crowd.shaken++
			m.enter(c)
		} else {
			c.call.Begun, c.call.Address = true, ""
			m.enter(c)
		}
	}
}

func (m *model) enter(c *command) {
	c.ticket.Wake = func() { c.waits = false }
	switch state := m.Join(&c.ticket, c.call); {
	case state != Refused:
		c.waits, m.inLine = state == Waiting, append(m.inLine, c)
	case c.call.Begun:
		m.refuseLate(c)
	default:
		m.credit -= m.refusalCost
		m.end(c, &c.crowd.refused)
	}
}

func (m *model) refuseLate(c *command) {
	if c.call.Begun {
		c.crowd.wasted++
	}
	m.end(c, &c.crowd.refusedLate)
}

func (m *model) end(c *command, count *int) {
	*count++
	c.crowd.open--
	c.crowd.slowest = max(c.crowd.slowest, m.at-c.dueAt)
	if c.crowd.closed {
		c.crowd.due++
	}
}

func (c *crowd) failed() int { return c.refused + c.refusedLate }

func (c *crowd) medianWait() time.Duration {
	return slices.Sorted(slices.Values(c.waits))[len(c.waits)/2]
}
