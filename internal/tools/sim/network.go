package sim

import (
	"reflect"
	"slices"
	"time"

	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

const maxMachines = 9

type network struct {
	// encodes has messages go through their encoding, which turns some nils into empties and back.
	encodes bool
	// twoRounds takes from every submission what would let it take one round.
	twoRounds bool
	// cuts counts the faults that lose all that one machine sends to another.
	cuts [maxMachines][maxMachines]int
	// lies makes one machine believe that another is up, if positive, or down.
	lies [maxMachines][maxMachines]int
	// unwatched has one machine notice that another is gone only once it has pinged it.
	unwatched [maxMachines][maxMachines]bool
	lags      lags
	storms    []*storm
	jams      []*jam
}

// traffic matches messages. Each field matches anything if nil.
type traffic struct {
	from, to *machine
	kind     reflect.Type
	// only, unless nil, narrows it further.
	only func(*pb.Message) bool
}

func (t traffic) matches(from, to *machine, m *pb.Message) bool {
	return (t.from == nil || t.from == from) && (t.to == nil || t.to == to) && (t.kind == nil || t.kind == reflect.TypeOf(m.Body)) &&
		(t.only == nil || t.only(m))
}

// storm loses or delays some messages.
type storm struct {
	traffic
	loss float64
	// A message takes least, and up to delay more. No round trip shows least, as the median of many peers would not.
	least, delay time.Duration
}

// jam keeps messages from arriving until it is cleared, as a connection does while it retransmits.
type jam struct {
	traffic []traffic
	held    []func()
}

func (w *world) jam(matching ...traffic) (release func()) {
	j := &jam{traffic: matching}
	w.jams = append(w.jams, j)
	return func() {
		w.jams = slices.DeleteFunc(w.jams, func(other *jam) bool { return other == j })
		for _, arrive := range j.held {
			w.after(w.hiccup(), arrive)
		}
		j.held = nil
	}
}

func (n *network) jamOf(from, to *machine, m *pb.Message) *jam {
	for _, j := range n.jams {
		if slices.ContainsFunc(j.traffic, func(t traffic) bool { return t.matches(from, to, m) }) {
			return j
		}
	}
	return nil
}

func (n *network) linked(a, b *machine) bool {
	return n.cuts[a.index][b.index] == 0 && n.cuts[b.index][a.index] == 0
}

// send delivers m at most once, with the sender's watermark, to whichever process then runs under that name.
func (p *process) send(name string, m *pb.Message) {
	to := p.named[name]
	if to == nil {
		return
	}
	if publish := m.GetPublish(); publish != nil {
		p.repoNamed(m.Repo).commit(publish.Position, publish.Id)
	}
	if p.set == nil && (m.From == pb.Role_RECOVERY || m.From == pb.Role_REPAIR) {
		p.failf("%s asks a question before it can hear the answer", p.name)
	}
	p.checkTestimony(to, m)
	if submit := m.GetSubmit(); submit != nil && p.twoRounds {
		submit.SeenAt = nil
	}
	if to != p.machine {
		p.counts["messages"]++
	}
	p.countRounds(m)
	p.noteRun(m.GetRun())
	p.awaitAcrossACut(to, m)
	p.tempt(p.machine, to, m)
	delay, lost := p.route(to, m)
	if lost {
		p.traceMessage(p.machine, "loses to", to, m)
		return
	}
	if p.encodes && to != p.machine {
		m = p.recode(m)
	}
	watermark, sentAt, report := p.watermark(), p.now, p.report()
	if report.Repairing {
		p.watchTrouble()
	}
	for _, s := range p.storms {
		if s.least > 0 && s.matches(p.machine, to, m) {
			sentAt += s.least
		}
	}
	if p.set == nil && m.To == pb.Role_WITNESS { // The disk has not been examined.
		watermark = nil
	}
	var arrive func()
	arrive = func() {
		switch receiver, j := to.process, p.jamOf(p.machine, to, m); {
		case receiver.dead || p.muted || p.cuts[p.index][to.index] > 0 || receiver.hasHeardFromSuccessorOf(p):
			p.traceMessage(p.machine, "loses to", to, m)
		case j != nil:
			j.held = append(j.held, arrive)
		case receiver.paused():
			receiver.after(0, arrive)
		default:
			p.traceMessage(to, "gets from", p.machine, m)
			receiver.latest[p.index] = p
			receiver.measure(p.machine, sentAt, report)
			receiver.receive(p.machine, watermark, m)
		}
	}
	p.world.after(delay, arrive)
}

// hasHeardFromSuccessorOf reports whether a later process on the sender's machine has replaced its connection.
func (p *process) hasHeardFromSuccessorOf(sender *process) bool {
	latest := p.latest[sender.index]
	return latest != nil && latest.run > sender.run
}

func (w *world) countRounds(m *pb.Message) {
	switch {
	case len(m.GetCompare().GetGroups()) > 0:
		w.counts["comparisons"]++
		if !m.GetCompare().OnlyRecent {
			w.counts["comparisons in full"]++
		}
	case m.GetDeclare() != nil:
		w.counts["declarations"]++
	case m.GetRecord().GetUnsettled():
		w.counts["unsettled records"]++
	case m.GetRecord().GetUnvoted():
		w.counts["unvoted records"]++
	case m.GetRefusal().GetWhy() == pb.Why_DISAGREES:
		w.counts["records not confirmed"]++
	}
}

func (p *process) route(to *machine, m *pb.Message) (delay time.Duration, lost bool) {
	if p.inOrder {
		return 200 * time.Microsecond, false
	}
	if to == p.machine {
		return p.hiccup(), false
	}
	delay = 50*time.Microsecond + p.upTo(400*time.Microsecond) + p.hiccup() + p.lags.delay[p.index][to.index]
	delay += p.lags.pipes[p.index].pass(p.now, m) + p.lags.pipes[to.index].pass(p.now, m)
	for _, s := range p.storms {
		if s.matches(p.machine, to, m) {
			delay, lost = delay+s.least+p.upTo(s.delay), lost || p.chance(s.loss)
		}
	}
	return delay, lost
}

func (w *world) recode(m *pb.Message) *pb.Message {
	decoded := &pb.Message{}
	data, err := m.MarshalVT()
	if err == nil {
		err = decoded.UnmarshalVT(data)
	}
	if err != nil {
		w.failf("a message does not survive its encoding: %v", err)
	}
	return decoded
}

// belief is what a process's failure detector says of a node.
type belief struct {
	// up is the node's process, or nil if it seems down.
	up       *process
	since    time.Duration
	checking bool
}

func (p *process) upFor(node string) time.Duration {
	if m := p.named[node]; m != nil && p.beliefs[m.index].up != nil {
		return max(p.now-p.beliefs[m.index].since, 1)
	}
	return 0
}

// sees returns what p's belief about a node will come to.
func (p *process) sees(node *machine) *process {
	other, lie := node.process, p.lies[p.index][node.index]
	if lie > 0 || p.unwatched[p.index][node.index] || lie == 0 && other.serving && !other.dead && (other == p || !other.paused() && p.linked(p.machine, node)) {
		return other
	}
	return nil
}

// changed follows any change in who is up or reachable. Failure detectors notice it a little later.
func (w *world) changed() {
	w.excuse()
	w.checkWaitsLater()
	for _, m := range w.machines {
		for _, node := range w.nodes {
			p := m.process
			if b := &p.beliefs[node.index]; !p.dead && !b.checking && b.up != p.sees(node) {
				b.checking = true
				p.after(w.between(200*time.Microsecond, 250*time.Millisecond), func() { p.notice(node) })
			}
		}
	}
}

func (p *process) notice(node *machine) {
	b, truth := &p.beliefs[node.index], p.sees(node)
	b.checking = false
	if b.up == truth {
		return
	}
	if b.up != nil { // Even a quick restart shows as a break.
		b.up = nil
		p.setLiveness(node, health.Down)
		p.announce(node, false)
	}
	if truth != nil {
		b.up, b.since = truth, p.now
		p.setLiveness(node, health.Answering)
		p.announce(node, true)
	}
}
