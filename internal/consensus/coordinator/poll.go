package coordinator

import (
	"slices"
	"strings"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// A lost message is rare, and a second copy of a large one is costly.
	firstResend = 100 * time.Millisecond
	lastResend  = 2 * time.Second
	// An abstention usually ends within an fsync or two.
	firstRetry = 2 * time.Millisecond
	lastRetry  = 100 * time.Millisecond
	// A member that is still running the pushes puts the deadline off until after it has been asked twice more, for maxRunning in all.
	runningLasts = 2*lastResend + firstResend
	maxRunning   = 10 * time.Minute
)

// poll puts one question to every member of a group, and asks those again
// that are silent or abstain, until it is closed or the term ends.
type poll struct {
	call.Call
	term *term
	repo string
	// question returns what to send to a node now.
	question func(node string) protocol.Body
	// heard takes a member's answer, and reports whether to stop asking it.
	heard func(from protocol.Peer, m *pb.Message) bool
	// expired is called, with the poll closed, if it is still open at deadline.
	expired  func()
	deadline time.Time
	// hedge, if set, is called once: when its wait is over, or sooner if a member abstains, comes or goes.
	hedge func()

	// acks are from after the coordinator had heard of so many restarts.
	acks     []ack
	restarts uint64

	awaited  []string
	inFlight []string // The awaited nodes that have not abstained since they were asked.
	resendAt time.Time
	// resend is the wait before a silent member is asked again. It may be set before the poll opens.
	resend time.Duration
	retry  time.Duration
	// runningSince is when a member first said that it is still running the pushes, and runningAt when one last did.
	runningSince, runningAt time.Time
	// offerAt is when such a member should have said so again. Until then no failover may start its run afresh.
	offerAt time.Time
	// excluding lists the members whose last answer was that they have declared this node absent.
	excluding []string

	// reason is the last that a member gave for abstaining, and hindered lists those whose last answer gave one.
	reason   string
	hindered []string
	// room holds the lists of a group of three.
	room struct {
		awaited, inFlight [3]string
		acks              [2]ack
	}
}

func always(body protocol.Body) func(string) protocol.Body {
	return func(string) protocol.Body { return body }
}

func (t *term) open(p *poll) { t.openTo(p, t.nodes...) }

// openTo starts a poll of only some members.
func (t *term) openTo(p *poll, nodes ...string) {
	p.term, p.Among, p.awaited = t, t.nodes, append(p.room.awaited[:0], nodes...)
	p.inFlight, p.acks = append(p.room.inFlight[:0], p.inFlight...), append(p.room.acks[:0], p.acks...)
	p.resend, p.retry, p.restarts = max(p.resend, firstResend), firstRetry, t.restarts
	p.resendAt = t.env.Now().Add(p.resend)
	p.Answer, p.Late = p.receive, p.late
	t.coordinator.calls.Open(&p.Call, p.resend)
	for _, node := range p.awaited {
		p.ask(node)
	}
}

func (p *poll) close() { p.term.coordinator.calls.Close(&p.Call) }

// hedgeAfter has hedge called unless the poll closes first. It replaces any earlier hedge.
func (p *poll) hedgeAfter(wait time.Duration, hedge func()) {
	p.hedge = hedge
	p.term.coordinator.calls.Hurry(&p.Call, wait)
}

func (p *poll) ask(node string) {
	if p.await(node); p.term.isStranger(node) || p.repo != "" && p.term.awaitsItsTurn(node) { // A later retry asks it, if that has changed.
		return
	}
	if !slices.Contains(p.inFlight, node) {
		p.inFlight = append(p.inFlight, node)
	}
	m := p.term.message(p.repo, p.question(node))
	m.Id = p.ID()
	p.term.env.Send(node, m)
}

// await has node asked again at the next retry.
func (p *poll) await(node string) {
	if !slices.Contains(p.awaited, node) {
		p.awaited = append(p.awaited, node)
	}
}

func (p *poll) receive(from protocol.Peer, m *pb.Message) {
	t := p.term
	switch {
	case t.ended:
		p.close()
	case m.GetRefusal().GetWhy() == pb.Why_OUTDATED:
		t.coordinator.Map.Learn(m.GetRefusal().Config)
		t.successor = m.Epoch
		t.passResetsOn()
		t.end(pb.Why_NOT_COORDINATOR)
	case m.GetRefusal().GetWhy() == pb.Why_RUNNING:
		p.stillRunning(from.Node, m.GetRefusal().CatchingUp)
	case m.GetDone() != nil && p.startAfresh():
	case protocol.HasMember(t.config, from):
		p.inFlight = without(p.inFlight, from.Node)
		p.noteRefusal(from.Node, m.GetRefusal())
		if p.heard(from, m) {
			p.awaited = without(p.awaited, from.Node)
		} else {
			p.retrySoon()
		}
	}
}

// noteRefusal takes a member's refusal, or nil for any other answer, in place of its last.
func (p *poll) noteRefusal(node string, refusal *pb.Refusal) {
	p.hindered, p.excluding = without(p.hindered, node), without(p.excluding, node)
	if refusal.GetDetail() != "" {
		p.reason, p.hindered = refusal.Detail, append(p.hindered, node)
	}
	if refusal.GetExcludes() {
		p.excluding = append(p.excluding, node)
	}
}

// obstacle returns what has stopped some members, or "". Whoever waits for the poll is told that if it expires.
func (p *poll) obstacle() string {
	if len(p.hindered) == 0 {
		return ""
	}
	return strings.Join(slices.Sorted(slices.Values(p.hindered)), ", ") + ": " + p.reason
}

// endTerm follows the expiry of a poll without which the term cannot go on.
func (p *poll) endTerm() {
	p.term.obstacle = p.obstacle()
	p.term.end(pb.Why_NO_QUORUM)
}

// stillRunning gives more time to a member whose run is long, but is getting further.
func (p *poll) stillRunning(node string, catchingUp bool) {
	now := p.term.env.Now()
	if !slices.Contains(p.awaited, node) {
		return
	}
	if p.runningSince.IsZero() {
		p.runningSince = now
	}
	if p.runningAt = now; !catchingUp {
		p.offerAt = p.resendAt.Add(stuckAfter)
	}
	if !p.outlasted() {
		p.deadline = later(p.deadline, now.Add(runningLasts))
	}
	if r := p.term.repos[p.repo]; r != nil && catchingUp && p.resend > firstResend { // The others have made no majority.
		r.catchingUpAt = now
	}
}

// isRunning reports whether a member has lately said that its run is getting further.
func (p *poll) isRunning(now time.Time) bool { return now.Sub(p.runningAt) <= runningLasts }

// outlasted reports whether a run has been given all the time that it may have.
func (p *poll) outlasted() bool {
	return !p.runningSince.IsZero() && p.term.env.Now().Sub(p.runningSince) >= maxRunning
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (p *poll) retrySoon() {
	p.term.coordinator.calls.Hurry(&p.Call, p.retry)
	p.retry = min(2*p.retry, lastRetry)
}

func (p *poll) late() {
	t, now := p.term, p.term.env.Now()
	switch {
	case !t.sound():
		p.close()
		return
	case !now.Before(p.deadline):
		p.close()
		p.expired()
		return
	case !now.Before(p.resendAt):
		p.resend = min(2*p.resend, lastResend)
		p.resendAt, p.inFlight = now.Add(p.resend), nil
	}
	if hedge := p.hedge; hedge != nil {
		p.hedge = nil
		hedge()
		if !t.coordinator.calls.IsOpen(&p.Call) {
			return
		}
	}
	if p.resend > stuckAfter && !now.Before(p.offerAt) {
		p.giveWay()
	}
	p.awaitBetterAcks()
	for _, node := range p.awaited {
		if t.env.UpFor(node) == 0 {
			p.inFlight = without(p.inFlight, node) // Ask as soon as it is back.
		} else if !slices.Contains(p.inFlight, node) {
			p.ask(node)
		}
	}
	wait := min(p.resendAt.Sub(now), p.deadline.Sub(now))
	if now.Before(p.offerAt) {
		wait = min(wait, p.offerAt.Sub(now))
	}
	t.coordinator.calls.Wait(&p.Call, wait)
}

// gather asks every member to make something durable, and calls done once enough have.
func (t *term) gather(p *poll, enough func(*poll) bool, done func()) {
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		if m.GetDone() == nil {
			return false
		}
		p.acknowledge(from, m.GetDone())
		if enough(p) {
			p.close()
			done()
		}
		return true
	}
	t.open(p)
}

func without(nodes []string, node string) []string {
	if i := slices.Index(nodes, node); i >= 0 {
		return slices.Delete(nodes, i, i+1)
	}
	return nodes
}
