package sim

import (
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// This file stands for the transport's measurements. The monitor that takes them is the one that ships.

// lags is the faults that slow a machine or a link and lose nothing.
type lags struct {
	// delay is added to all that one machine sends to another.
	delay [maxMachines][maxMachines]time.Duration
	// lastTook is how long the last message from one machine to another took. With the next in return, it is a round trip.
	lastTook [maxMachines][maxMachines]time.Duration
	// unechoed is the longest that any took since the last in return. The transport echoes the oldest stamp, so a stall is never overlooked.
	unechoed [maxMachines][maxMachines]time.Duration
	pipes    [maxMachines]pipe
}

func (l *lags) arrived(from, to *machine, took time.Duration) {
	l.lastTook[from.index][to.index], l.unechoed[from.index][to.index] = took, max(l.unechoed[from.index][to.index], took)
}

// echo returns the first half of the round trip that a message in return ends.
func (l *lags) echo(from, to *machine) time.Duration {
	took := max(l.lastTook[from.index][to.index], l.unechoed[from.index][to.index])
	l.unechoed[from.index][to.index] = 0
	return took
}

// pipe is a machine's own link, through which all that it sends and receives goes in turn.
type pipe struct {
	// bytesPerSecond is unlimited if zero.
	bytesPerSecond int
	freeAt         time.Duration
}

// packetBytes stands for the headers around a message.
const packetBytes = 150

// pass returns how long a message waits in the pipe.
func (p *pipe) pass(now time.Duration, m *pb.Message) time.Duration {
	if p.bytesPerSecond == 0 {
		return 0
	}
	const maxQueue = time.Second // Beyond it the sender's TCP would hold back.
	p.freeAt = min(max(p.freeAt, now)+time.Duration(m.SizeVT()+packetBytes)*time.Second/time.Duration(p.bytesPerSecond), now+maxQueue)
	return p.freeAt - now
}

// measuring is a process's measurements of the nodes.
type measuring struct {
	monitor *health.Monitor
	peers   [maxMachines]measured
	// told is the trouble that the process last reported unasked, and watching says that it will look for a change.
	told     health.Trouble
	watching bool
}

type measured struct {
	verdict   health.Verdict
	sampledAt time.Duration
	// sampling says that a ping for a sample is due, and pinged that one awaits its answer.
	sampling, pinged bool
}

func (p *process) report() health.Report {
	if p.disk == nil || p.set == nil {
		return health.Report{}
	}
	monitor := p.measuring.monitor
	repairing := p.hasRepairs || p.set.Replica.Repairing()
	return health.Report{SyncDelay: p.disk.syncDelay(), PeerRoundTrip: monitor.PeerRoundTrip(), Repairing: repairing, CutOff: monitor.CutOff()}
}

// watchTrouble has a node report its trouble as the transport's sweep does, until it has none.
func (p *process) watchTrouble() {
	if p.measuring.watching {
		return
	}
	p.measuring.watching = true
	p.after(health.StalledAfter, func() {
		p.measuring.watching = false
		if p.tellTrouble(); p.report().SyncDelay > 0 || p.report().Repairing {
			p.watchTrouble()
		}
	})
}

func (p *process) tellTrouble() {
	report, sentAt := p.report(), p.now
	if report.Trouble() == p.measuring.told {
		return
	}
	p.measuring.told = report.Trouble()
	for _, m := range p.machines {
		p.carry(m, func() { m.process.measure(p.machine, sentAt, report) })
	}
}

func (p *process) setLiveness(node *machine, liveness health.Liveness) {
	if node == p.machine {
		return
	}
	monitor := p.measuring.monitor
	wasCutOff := monitor.CutOff()
	if monitor.SetLiveness(p.now, node.name, liveness); monitor.CutOff() != wasCutOff {
		p.tellTrouble()
	}
}

// awaitAcrossACut pings a node that a request will never reach, as the transport does once that is late.
func (p *process) awaitAcrossACut(to *machine, m *pb.Message) {
	if !p.linked(p.machine, to) && protocol.AwaitsAnswer(m) && p.upFor(to.name) > 0 {
		p.after(p.measuring.peers[to.index].verdict.PingAfter+health.LateAfter, func() { p.ping(to) })
	}
}

// measure takes in a message, or the answer to a ping, that left its sender at sentAt.
func (p *process) measure(sender *machine, sentAt time.Duration, report health.Report) {
	took := p.now - sentAt
	p.lags.arrived(sender, p.machine, took)
	if sender.disk == nil || sender == p.machine {
		return
	}
	peer := &p.measuring.peers[sender.index]
	was := peer.verdict
	report.CutOff = report.CutOff && p.disk == nil
	is := p.measuring.monitor.Observe(p.now, sender.name, took+p.lags.echo(p.machine, sender), report)
	peer.verdict, peer.sampledAt = is, p.now
	if is.Slow.IsSlow() && !was.Slow.IsSlow() {
		p.tracef(p.name, "finds that %s has a %v", sender.name, is.Slow)
		p.counts["nodes found with a "+is.Slow.String()]++
	}
	if is.Worse(&was) {
		p.announceSlow(sender)
	}
	p.sampleLater(sender)
}

func (p *process) sampleLater(node *machine) {
	peer := &p.measuring.peers[node.index]
	if peer.sampling || peer.verdict.PingGap == 0 {
		return
	}
	peer.sampling = true
	p.after(peer.verdict.PingGap, func() {
		peer.sampling = false
		if p.now-peer.sampledAt >= peer.verdict.PingGap {
			p.ping(node)
		}
		p.sampleLater(node)
	})
}

// ping has a node be overdue from when its answer is late until that comes, or the node is found down.
func (p *process) ping(node *machine) {
	peer := &p.measuring.peers[node.index]
	if peer.pinged || node == p.machine || p.upFor(node.name) == 0 {
		return
	}
	peer.pinged = true
	ended, sentAt, other := false, p.now, node.process
	end := func() {
		if !ended && p.upFor(node.name) > 0 {
			p.setLiveness(node, health.Answering)
		}
		ended, peer.pinged = true, peer.pinged && ended
	}
	p.after(max(peer.verdict.OverdueAfter, health.Defaults().OverdueAfter), func() {
		if !ended && p.upFor(node.name) > 0 {
			p.setLiveness(node, health.Overdue)
			if p.disk != nil {
				for _, other := range p.measuring.monitor.RollCall(p.now) {
					p.ping(p.named[other])
				}
			}
			p.counts["nodes found overdue"]++
			p.announceSlow(node)
			p.after(health.Defaults().DownAfter, func() {
				if p.unwatched[p.index][node.index] {
					p.unwatched[p.index][node.index] = false
					p.notice(node)
				}
				end()
			})
		} else {
			end()
		}
	})
	p.carry(node, func() {
		p.lags.arrived(p.machine, node, p.now-sentAt)
		answeredAt, report := p.now, other.report()
		other.carry(p.machine, func() {
			if !p.dead {
				end()
				p.measure(node, answeredAt, report)
			}
		})
	})
}

// carry calls arrive in another machine's process, unless a message to it would be lost.
func (p *process) carry(to *machine, arrive func()) {
	if delay, lost := p.route(to, &pb.Message{}); !lost && p.cuts[p.index][to.index] == 0 {
		to.process.after(delay, arrive)
	}
}

func (p *process) announceSlow(node *machine) {
	p.after(10*time.Microsecond, func() {
		if p.disk == nil {
			p.clientLoop.Do(func() { p.client.Slowed(node.name) })
		} else if p.set != nil {
			p.set.Slowed(node.name)
		}
	})
}

func (l *loop) Health(node string) protocol.Health {
	switch {
	case l.upFor(node) == 0:
		return protocol.Down
	case node != l.name:
		return l.measuring.monitor.Health(l.now, node)
	case l.report().CutOff:
		return protocol.Overdue
	case l.report().Repairing:
		return protocol.Recovering
	default:
		return protocol.Steady
	}
}

func (l *loop) Ping(node string) {
	if m := l.named[node]; m != nil {
		l.ping(m)
	}
}

func (l *loop) RoundTrip() time.Duration { return l.measuring.monitor.RoundTrip() }

func (l *loop) Disk(node string) uint64 { return l.heardOf[l.named[node].index].GetDisk() }

// Backlog is zero, as simulated work never waits for a thread.
func (*loop) Backlog(string) time.Duration { return 0 }

// lag delays one link, or all of a machine's.
func (b blow) lag() {
	others := b.machines
	if b.chance(0.3) {
		others = []*machine{pick(b.world, b.machines...)}
	}
	delay := b.between(5*time.Millisecond, 500*time.Millisecond)
	b.tracef(b.name, "lags by %v", delay)
	b.slowLinks(b.machine, others, delay)
	b.during(b.while(), func() { b.during(delay, nil, &b.troubles); b.slowLinks(b.machine, others, -delay) }, &b.troubles)
}

// slowLinks adds delay to the round trips between m and the others.
func (w *world) slowLinks(m *machine, others []*machine, delay time.Duration) {
	for _, other := range others {
		w.lags.delay[m.index][other.index] += delay / 2
		w.lags.delay[other.index][m.index] += delay / 2
	}
}

// stutter pauses a process for most of the time, but never for long enough that it is found down.
func (b blow) stutter() {
	const period, paused = 100 * time.Millisecond, 80 * time.Millisecond
	d := b.while()
	for at := time.Duration(0); at+paused < d; at += period {
		b.after(at, func() { b.process.pausedUntil = max(b.process.pausedUntil, b.now+paused) })
	}
	b.during(d, nil, &b.troubles)
}

// slowDisk has each durable write take longer.
func (b blow) slowDisk() {
	b = b.onNode()
	extra := b.between(20*time.Millisecond, 500*time.Millisecond)
	d := b.disk // The node may have another by the end.
	d.fsync += extra
	b.during(b.while(), func() { b.during(2*extra, nil, &b.troubles); d.fsync -= extra }, &b.troubles)
}

// pleadAsOldRelease has a replica ask for fewer pushes, as one of release 0.8.0 does during a rolling upgrade.
func (b blow) pleadAsOldRelease() {
	r, p := pick(b.world, b.repos...), b.onNode().process
	for _, node := range b.nodes {
		if !p.dead {
			p.send(node.name, &pb.Message{
				To: pb.Role_COORDINATOR, From: pb.Role_REPLICA, Group: r.group, Repo: r.name, Body: &pb.Message_Lagging{Lagging: &pb.Lagging{}},
			})
		}
	}
}
