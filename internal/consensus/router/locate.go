package router

import (
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// This file finds the position from which a repository may be read (rule 12).
//
// Invariants:
//   - An acknowledged push is recorded or published on a majority, so it is no later than the
//     furthest that any majority reaches. A probe ends when some replica has published that far.
//   - A recorded entry is left out of that only if nobody had been told of it when the probe was sent.
//   - A caller waits for a probe that was sent after its call, as an earlier one may miss a push.

const (
	// probeGap is the wait before silent replicas are asked again.
	probeGap = 100 * time.Millisecond
	// widenAfter, and four usual round trips, is how long a bare majority gets before the other replicas are asked too.
	widenAfter = 2 * health.Tick
	// advanceAfter is how long a read waits for a recorded entry before it has the coordinator look into it.
	advanceAfter = 25 * time.Millisecond
	// failoverGrace is added to the wait for a recorded entry, or for a coordinator, while a majority answers.
	// On a slow network, finding the coordinator gone takes seconds.
	failoverGrace = 5 * time.Second
	// maxStranded bounds the calls that wait for a majority to come up. In a wide
	// outage they would fill the gateway, and leave no room for sound repositories.
	maxStranded = 2048
)

// probe is one round of asking a repository's replicas how far they are.
type probe struct {
	client *Client
	call   call.Call
	repo   string
	group  uint32
	sentAt time.Time
	config *pb.Config
	began  time.Time
	// healths is as of the last time that the probe was opened or late, which it is whenever one of its nodes fails.
	healths healths
	// waiting is in order of arrival.
	waiting []locator
	// strands is the probe's part of Client.stranded.
	strands int

	// spared lists the nodes that have not been asked, as the others may be enough.
	spared []string
	// coordinator, unless empty, is the node that was asked because it coordinated the group.
	coordinator string
	// early is the piggybacked read, and its answer once that has come.
	early   Early
	replies []standing
	// room holds the lists of one caller and an ordinary group.
	room struct {
		waiting [1]locator
		nodes   [3]string
		replies [3]standing
	}
	// quorate is set once a majority has answered, and the next probe may start.
	quorate bool
	// awaited is the position that would end the probe, once a majority has answered.
	awaited   uint64
	advancing bool
	// catchingUpAt is when a replica last said that it is on its way to that position.
	catchingUpAt time.Time
	// split is set once two replicas have shown different entries at one position, and outvoted lists those that a majority contradicts.
	split    bool
	outvoted []string
}

// locator is one call of Locate.
type locator struct {
	done     func(Place, error)
	patience patience
	next     *pb.Read
}

type standing struct {
	protocol.Peer
	// When it first answered, it had published as far as least or may once have come that far. Recorded, unless it is zero, may have committed too.
	least, recorded uint64
	// promised and undecided are from its last answer.
	promised  *pb.Epoch
	undecided uint64
	// published is how far it has published, and id the start of that entry's id.
	published, id     uint64
	stale, unwritable bool
}

func (s *standing) reach() uint64 { return max(s.least, s.recorded) }

// Locate finds a position that includes every push acknowledged before the call.
// Next, if not nil, is the read that the caller expects to make there.
func (c *Client) Locate(repo string, next *pb.Read, done func(Place, error)) {
	caller := locator{done, patience{deadline: c.now().Add(readTimeout)}, next}
	if queued, busy := c.locating[repo]; busy {
		c.locating[repo] = append(queued, caller)
		return
	}
	p := c.newProbe(repo, nil)
	p.room.waiting[0], p.waiting = caller, p.room.waiting[:]
	p.startLean()
}

func (c *Client) newProbe(repo string, waiting []locator) *probe {
	p := &probe{client: c, repo: repo, group: c.cluster.Group(repo), began: c.now(), waiting: waiting}
	c.locating[repo] = nil
	p.call.Answer, p.call.Late = p.heard, p.late
	return p
}

func (p *probe) open(wait time.Duration) {
	p.client.calls.Close(&p.call)
	p.config, p.call.Among = p.client.cluster.ConfigAndNodes(p.group)
	p.healths.measure(&p.client.doubts, p.call.Among)
	p.replies, p.awaited, p.early = p.room.replies[:0], 0, Early{}
	p.split, p.outvoted, p.sentAt = false, nil, p.client.env.Now()
	p.client.calls.Open(&p.call, wait)
}

func (p *probe) start() {
	p.open(p.client.slowAfter(probeGap))
	p.early.Read = p.changesAsked() // All are asked, as any two may end the probe.
	p.ask(0, p.early.Read)
}

// changesAsked returns a caller's read of what has changed, or nil. That is cheap to tell, and of use to every caller.
func (p *probe) changesAsked() *pb.Read {
	if i := slices.IndexFunc(p.waiting, func(l locator) bool { return asksChanges(l.next) }); i >= 0 {
		return p.waiting[i].next
	}
	return nil
}

func asksChanges(read *pb.Read) bool { return read.GetRefs().GetHave() > 0 }

// startLean asks a bare majority, the healthiest, and has the first of them serve a piggybacked read as it
// answers. A read then takes one round trip and four messages.
func (p *probe) startLean() {
	p.open(widenAfter + min(4*p.client.roundTrip, time.Second))
	need, turn := len(p.config.GetMembers())/2+1, int(p.client.env.Random()>>33)%max(len(p.call.Among), 1)
	nodes := append(append(p.room.nodes[:0], p.call.Among[turn:]...), p.call.Among[:turn]...)
	// The coordinator's replica is the first to publish, and alone knows that an entry is undecided.
	p.coordinator = p.client.group(p.group).epoch.GetNode()
	moveToFront(nodes, slices.Index(nodes, p.coordinator))
	if p.coordinator != "" && p.healths.Health(p.coordinator) <= protocol.Overdue { // This group's members may not know yet.
		p.client.doubts.share(p.coordinator, nodes)
	}
	protocol.SortByHealth(nodes, p.config, &p.healths)
	if len(nodes) == 0 || p.healths.Health(nodes[need-1]) < protocol.Recovering {
		p.start()
		return
	}
	if p.early.Read = p.changesAsked(); p.early.Read == nil {
		p.early.Read = p.waiting[0].next
		moveToFront(nodes, p.server(nodes, need))
	} else {
		p.client.nearFirst(p.config, nodes[1:])
	}
	for need < len(nodes) && !p.suffice(nodes[:need]) {
		need++
	}
	p.spared = nodes[need:]
	p.client.env.Send(nodes[0], p.question(0, p.early.Read))
	plain := p.question(0, nil)
	for _, node := range nodes[1:need] {
		p.client.env.Send(node, plain)
	}
}

// suffice reports whether some nodes are well, and their answers would make a majority. A learner's or a stranger's would not count.
func (p *probe) suffice(nodes []string) bool {
	return protocol.HasMajority(p.config, func(m *pb.Member) bool {
		disk := p.healths.Disk(m.Node)
		return slices.Contains(nodes, m.Node) && p.healths.Health(m.Node) >= protocol.Recovering &&
			(disk == m.Disk || disk == 0 && !protocol.IsReplaced(p.config, m))
	})
}

// server returns which of nodes is to serve a read that may be large: a near one, or else any of the first few that is well.
func (p *probe) server(nodes []string, few int) int {
	if near := slices.IndexFunc(nodes, func(node string) bool { return p.client.isNear(p.config, node) }); near >= 0 {
		return near
	}
	if i := int(p.client.env.Random()>>33) % few; p.healths.Health(nodes[i]) > protocol.Recovering {
		return i
	}
	return 0
}

// widen asks those that were spared.
func (p *probe) widen() {
	for _, node := range p.spared {
		p.client.env.Send(node, p.question(0, nil))
	}
	p.spared = nil
}

// ask probes the replicas that have not answered or, given a position to wait for, all.
func (p *probe) ask(position uint64, piggyback *pb.Read) {
	m := p.question(position, piggyback)
	for _, node := range p.call.Among {
		if position > 0 || p.unheard(node) {
			p.client.env.Send(node, m)
		}
	}
	p.spared = nil
}

func (p *probe) unheard(node string) bool {
	return !slices.ContainsFunc(p.replies, func(s standing) bool { return s.Node == node })
}

// awaitsFormerCoordinator reports whether the bare majority needs a node that the members have replaced. It may never answer.
func (p *probe) awaitsFormerCoordinator() bool {
	return len(p.spared) > 0 && p.coordinator != "" && p.unheard(p.coordinator) && p.coordinator != p.client.group(p.group).epoch.GetNode()
}

func (p *probe) question(position uint64, piggyback *pb.Read) *pb.Message {
	all := &struct {
		message pb.Message
		body    pb.Message_Probe
		probe   pb.Probe
	}{probe: pb.Probe{MapVersion: p.config.GetVersion(), Min: position, Piggyback: piggyback}}
	all.body.Probe = &all.probe
	all.message = pb.Message{Id: p.call.ID(), To: pb.Role_REPLICA, From: pb.Role_CLIENT, Group: p.group, Repo: p.repo, Body: &all.body}
	return &all.message
}

func (p *probe) heard(from protocol.Peer, m *pb.Message) {
	answer := m.GetProbeReply()
	if m.GetRefusal().GetCatchingUp() {
		p.catchingUpAt = p.client.now()
	}
	if answer == nil || !protocol.HasMember(p.config, from) {
		if m.GetRefusal().GetWhy() == pb.Why_ABSTAIN {
			p.client.noteAbstention(p.group, from)
		}
		if p.outdated() {
			p.start()
		} else {
			p.widen()
		}
		return
	}
	if answer.Unwritable { // A refusal must be able to say whether the others can write.
		p.widen()
	}
	if p.awaitsFormerCoordinator() {
		p.client.env.Ping(p.coordinator)
		p.widen()
	}
	p.early.Reading = later(p.early.Reading, answer.Reading)
	i := slices.IndexFunc(p.replies, func(s standing) bool { return s.Peer == from })
	if i < 0 {
		i, p.replies = len(p.replies), append(p.replies, standing{Peer: from, least: max(answer.Position, answer.MayHaveHeld)})
		if answer.Recorded {
			p.replies[i].recorded = answer.Position + 1
		}
	}
	s := &p.replies[i]
	s.published, s.id, s.stale, s.unwritable = answer.Position, answer.Id, answer.Stale, answer.Unwritable
	s.promised, s.undecided = m.Epoch, answer.Undecided
	if protocol.OwesReset(p.config, answer.Position, answer.Reopening) { // Clients may have seen later positions (rule 17).
		s.published, s.id, s.least = 0, 0, max(s.least, answer.Position+1)
	}
	if p.isSplit() {
		return
	}
	p.passUndecided()

	var published, reach uint64
	for _, s := range p.replies {
		published, reach = max(published, s.published), max(reach, s.reach())
	}
	if !p.quorate && p.covered(reach) {
		p.client.observe(p.client.env.Now().Sub(p.sentAt))
	}
	switch {
	case p.covered(published):
		p.found(published)
	case p.awaited == 0 && p.covered(reach):
		p.awaited = reach
		p.widen() // They may show that no majority has that entry.
		if asksChanges(p.early.Read) {
			p.ask(reach, p.early.Read)
		} else {
			p.ask(reach, nil)
		}
		p.client.calls.Wait(&p.call, p.client.slowAfter(advanceAfter))
		if p.client.group(p.group).mayHaveLostCoordinator() {
			p.advance()
		}
		p.makeWay()
	}
}

// covered reports whether some majority reached no further than position.
func (p *probe) covered(position uint64) bool {
	return protocol.HasMajority(p.config, func(m *pb.Member) bool {
		return slices.ContainsFunc(p.replies, func(s standing) bool { return s.Is(m) && s.reach() <= position })
	})
}

func (p *probe) outdated() bool {
	return p.client.cluster.Config(p.group) != p.config
}

// advance has the coordinator, or a new one, commit the awaited entry.
func (p *probe) advance() {
	p.advancing = true
	p.client.Advance(p.repo, p.awaited, func() { p.advancing = false })
}

func (p *probe) late() {
	p.healths.measure(&p.client.doubts, p.call.Among)
	p.group = p.client.cluster.Group(p.repo) // The groups may have been doubled.
	p.client.noteWait(p.group, &p.call)
	// A newer configuration may have a majority.
	g, reachable := p.client.group(p.group), p.outdated() || protocol.Reachable(p.config, p.client.env)
	// The failure detector lags behind a quorum that returns, so the probe itself must have gone unanswered.
	p.strand(!reachable)
	hopeless := (g.lost || p.client.stranded > maxStranded) && !reachable && !p.quorate && p.client.now().Sub(p.began) >= probeGap
	now, otherwise := p.client.now(), errNoMajority
	if p.quorate && reachable {
		otherwise = errUncommitted
		now = now.Add(-failoverGrace - min(max(p.catchingUpAt.Sub(p.began), 0), protocol.MaxCatchUp))
	}
	for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
		if hopeless {
			p.waiting[0].patience = patience{}
		}
		err := p.client.exhausted(&p.waiting[0].patience, g.id, now, otherwise)
		if err == nil {
			break
		}
		g.lost = !reachable
		p.waiting[0].done(Place{}, err)
	}
	switch {
	case len(p.waiting) == 0:
		p.end(Place{})
		return
	case p.outdated() || p.split:
		p.start()
		return
	case p.awaited > 0 && !p.advancing:
		p.advance()
		p.ask(p.awaited, nil)
	}
	spared := p.spared
	p.ask(0, nil)
	for _, node := range p.call.Among {
		if p.unheard(node) && !slices.Contains(spared, node) {
			p.client.doubt(node, p.call.Among)
		}
	}
	p.client.calls.Wait(&p.call, p.client.slowAfter(probeGap))
}

// strand says whether the probe's callers are waiting for a majority to come up.
func (p *probe) strand(is bool) {
	p.client.stranded -= p.strands
	p.strands = 0
	if is {
		p.strands = len(p.waiting)
	}
	p.client.stranded += p.strands
}

// makeWay starts the next probe, if anyone waits for one.
func (p *probe) makeWay() {
	switch {
	case p.quorate:
	case len(p.client.locating[p.repo]) > 0:
		p.client.newProbe(p.repo, p.client.locating[p.repo]).startLean()
	default:
		delete(p.client.locating, p.repo)
	}
	p.quorate = true
}

func (p *probe) found(position uint64) {
	place := Place{Repo: p.repo, Position: position, Nodes: slices.Clone(p.call.Among), Early: p.early}
	place.Lineage, place.Reopening = p.config.GetLineage(), protocol.ReopeningID(p.config)
	if p.split {
		place.Early, place.Nodes = Early{}, slices.DeleteFunc(place.Nodes, func(node string) bool { return slices.Contains(p.outvoted, node) })
	}
	first := 0
	for _, s := range p.replies {
		if s.published == position {
			place.ID = s.id
		}
		// In a move from one of its disks to another, a node may have answered from each.
		if i := slices.Index(place.Nodes, s.Node); i >= first && s.published == position && !s.stale {
			place.Nodes[first], place.Nodes[i] = place.Nodes[i], place.Nodes[first]
			first++
		}
	}
	protocol.SortByHealth(place.Nodes[:first], p.config, &p.healths)
	if first < len(place.Nodes) && p.healths.Health(place.Nodes[0]).IsSlow() { // Another that is a moment behind will be quicker.
		protocol.SortByHealth(place.Nodes, p.config, &p.healths)
	}
	p.client.nearFirst(p.config, place.Nodes[:first])
	if place.Lineage > 0 { // Streams go by name, and a node that has not answered may be on a disk from before the reopening.
		place.Nodes = slices.DeleteFunc(place.Nodes, p.unheard)
	}
	for _, node := range place.Nodes {
		isStale := slices.ContainsFunc(p.replies, func(s standing) bool { return s.Node == node && s.stale })
		if isStale || protocol.HealthIn(p.config, &p.healths, node) != protocol.Steady {
			place.Avoid = append(place.Avoid, node)
		} else if p.client.isNear(p.config, node) {
			place.Near = append(place.Near, node)
		}
	}
	p.client.group(p.group).lost = false
	sound := protocol.HasMajority(p.config, func(m *pb.Member) bool {
		return slices.ContainsFunc(p.replies, func(s standing) bool {
			return s.Is(m) && !s.stale && !s.unwritable && max(s.reach(), s.published) >= position
		})
	})
	p.client.located.put(p.client.env.Now(), p.repo, knownPosition{position: position, lineage: place.Lineage, sound: sound})
	p.end(place)
}

func (p *probe) end(place Place) {
	p.client.calls.Close(&p.call)
	p.strand(false)
	p.makeWay()
	for _, l := range p.waiting {
		l.done(place, nil)
	}
}
