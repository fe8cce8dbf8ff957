package admission

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/base/minheap"
)

// Work in hand holds a place wherever it may be queueing for a processor: one at the gateway, and one at each node of its repository.
// A newcomer needs room at the gateway and at its own nodes, and at no others. So requests that wait for busy or silent nodes,
// as thousands do when a zone is cut off, hold back nobody whose nodes are sound.

const (
	// There are calmPlaces, which is enough for the largest batches. In a heavy overload there are only floodPlaces,
	// which costs about a tenth of what is served, and halves the slowest waits of quiet commands (journal/one-line.md).
	calmPlaces, floodPlaces = 512, 96
	// Behind a long line nobody is quick, so there is then a place for each waitersPerPlace, up to calmPlaces.
	waitersPerPlace = 8
	// Below shortBacklog, the places grow as the backlog shrinks. But that is known late, so they stop at mostPlaces.
	shortBacklog, mostPlaces = 4 * time.Millisecond, 1024
	// Costly work gets only as many as make placesTimesBacklog, or all the gateways together would keep its nodes behind for minutes.
	placesTimesBacklog, fewestPlaces = 50 * time.Second, 8
	// One more place for each reservedPer is kept for requests whose rank is lower by reservedLead than that of one that waits.
	// Otherwise a quiet request would wait for a flood's to end, which takes long if those are costly.
	reservedPer, reservedLead = 4, 2 * perDoubling
	// Nodes whose backlog is soundLead times shorter than that of the first in line keep calmPlaces. The overload is not theirs,
	// though they seem fuller for it: a request counts at all of its nodes, even if it waits for only two.
	soundLead = 16
	// All busy nodes together have fleetPlaces. In an overload of a thousand nodes, their own places would
	// let each gateway use up its connections before it had a line, and every node would be a second behind.
	fleetPlaces = 4096
	// Work that has taken workTime and workBacklogs times a backlog waits for something other than the processors that have that backlog.
	workTime, workBacklogs = 20 * time.Millisecond, 4
	// Nodes are counted by a hash of their names. Among a thousand, one in fifteen shares its count with another, which only makes both seem fuller.
	nodeSlots = 1 << 14
	// A backlog is remembered for backlogLasts. Asking for each request and at each tick took 6% of an overloaded gateway, mostly under the gate's lock.
	backlogLasts, backlogSlots = 2 * time.Millisecond, 64
)

// nodeSet has the slots of a repository's first three nodes, and otherwise zero.
type nodeSet [3]uint16

func (g *Gate) nodesOf(c *Call) (set nodeSet) {
	if c.Repo == "" {
		return set
	}
	names := g.Nodes(c.Repo)
	for i, name := range names[:min(len(names), len(set))] {
		set[i] = uint16(1 + xxhash.Sum64String(name)%(nodeSlots-1))
	}
	return set
}

// route is where a call's work queues.
type route struct {
	nodes nodeSet
	// backlog is the longest on the way, which may be the gateway's own.
	backlog time.Duration
	// yields says that it passes nobody. A handshake needs no node, but takes its time from the requests in line unless processors are idle.
	// If they are, even a flood gets its handshakes, so that its clients are told why, and a quiet one at the same address is served.
	yields bool
}

type knownBacklog struct {
	nodes          nodeSet
	backlog, until time.Duration
}

// holding is what a working ticket holds: either a reserved place, or a place at its nodes and perhaps one at the gateway.
type holding struct {
	reserved, atGateway bool
	// ownBacklog is the longest that the gateway has been seen to have since the work began.
	ownBacklog time.Duration
	inHand     minheap.Place
}

// places counts what the working tickets hold.
type places struct {
	working             minheap.Heap[*Ticket]
	atGateway, reserved int
	atNode              [nodeSlots]int32
	// anywhere counts the requests whose nodes have not been looked up, which may be any.
	anywhere int
}

func (p *places) take(t *Ticket, reserved bool) {
	t.reserved, t.atGateway = reserved, !reserved
	p.count(t, t.call.places())
	p.working.Set(&t.inHand, t, 0)
}

func (p *places) giveUp(t *Ticket) {
	p.count(t, -t.call.places())
	p.working.Remove(&t.inHand)
}

// move has a working ticket hold other places.
func (p *places) move(t *Ticket, atGateway bool, nodes nodeSet) {
	p.count(t, -t.call.places())
	t.atGateway, t.nodes = atGateway, nodes
	p.count(t, t.call.places())
}

func (p *places) count(t *Ticket, change int) {
	if t.reserved {
		p.reserved += change
		return
	}
	if t.atGateway {
		p.atGateway += change
	}
	if t.nodes == (nodeSet{}) && t.call.Address == "" {
		p.anywhere += change
	}
	for _, slot := range t.nodes {
		if slot != 0 {
			p.atNode[slot] += int32(change)
		}
	}
}

// at returns how many places are held at the middle one of some nodes. A majority can do without the fullest.
func (p *places) at(nodes nodeSet) int {
	if nodes == (nodeSet{}) {
		return 0
	}
	a, b, c := p.atNode[nodes[0]], p.atNode[nodes[1]], p.atNode[nodes[2]]
	if nodes[2] == 0 {
		return p.anywhere + int(max(a, b))
	}
	return p.anywhere + int(max(min(a, b), min(max(a, b), c)))
}

func (p *places) isEmptier(nodes, others nodeSet) bool { return p.at(nodes) < p.at(others)/2 }

// The methods below need the gate's lock.

func (g *Gate) routeOf(c *Call, nodes nodeSet, now time.Duration) route {
	if nodes == (nodeSet{}) {
		return route{backlog: g.ownBacklog, yields: c.Address != "" && !g.HasIdleProcessors()}
	}
	known := &g.backlogs[(nodes[0]+3*nodes[1]+9*nodes[2])%backlogSlots]
	if known.nodes != nodes || now >= known.until {
		*known = knownBacklog{nodes, g.Backlog(c.Repo), now + backlogLasts}
	}
	return route{nodes: nodes, backlog: known.backlog}
}

// placesAt returns how many places a gateway or a node with that backlog has.
func (g *Gate) placesAt(backlog time.Duration) int {
	places := time.Duration(max(g.detector.places(), min(g.line.len()/waitersPerPlace, calmPlaces)))
	if backlog < shortBacklog {
		return int(min(places*shortBacklog/max(backlog, 1), mostPlaces))
	}
	return int(min(places, max(placesTimesBacklog/backlog, fewestPlaces)))
}

func (g *Gate) hasRoom(r route) bool {
	return !g.isFull() && !g.nodesAreFull(r)
}

func (g *Gate) nodesAreFull(r route) bool {
	places := g.placesAt(r.backlog)
	if r.backlog < min(g.firstBacklog/soundLead, placesTimesBacklog/calmPlaces) {
		places = max(places, calmPlaces)
	} else if r.backlog >= shortBacklog && r.nodes != (nodeSet{}) && g.held.working.Len() >= fleetPlaces {
		return true
	}
	return g.held.at(r.nodes) >= places
}

func (g *Gate) isFull() bool { return g.held.atGateway >= g.placesAt(g.ownBacklog) }

func (g *Gate) needsOnlyGateway(r route) bool { return !r.yields && g.isFull() && !g.nodesAreFull(r) }

// passes reports whether a call has a place that the first in line could not take, as that waits for other nodes.
func (g *Gate) passes(r route) bool {
	elsewhere := r.backlog < g.firstBacklog/2 || g.held.isEmptier(r.nodes, g.fullNodes)
	return g.hasRoom(r) && (g.line.len() == 0 || elsewhere && !r.yields)
}

// unplaceSlowWork takes the places of work that has taken longer than the backlog there explains.
func (g *Gate) unplaceSlowWork(now time.Duration) {
	var slow []*Ticket
	g.slowest /= 2
	for t := range g.held.working.All {
		took := now - t.since
		if took <= workTime {
			continue
		}
		// A backlog that has just ended still explains the wait.
		nodes := t.nodes
		if nodes == (nodeSet{}) {
			nodes = g.nodesOf(&t.call)
		}
		r := g.routeOf(&t.call, nodes, now)
		g.slowest, t.backlog, t.ownBacklog = max(g.slowest, r.backlog), max(t.backlog, r.backlog), max(t.ownBacklog, g.ownBacklog)
		g.held.move(t, t.atGateway && took <= workTime+workBacklogs*t.ownBacklog, r.nodes)
		if took > workTime+workBacklogs*t.backlog {
			slow = append(slow, t)
		}
	}
	for _, t := range slow {
		g.held.giveUp(t)
		t.unplaced = true
		t.set(Idle)
	}
	g.unplaced += len(slow)
}
