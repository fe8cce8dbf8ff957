package router

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

const (
	// leadTimeout is how long one node gets to claim a group before the next is asked.
	leadTimeout = 500 * time.Millisecond
	// seekTimeout is how long a search goes on before those who wait are told. They may ask again.
	seekTimeout = time.Second
	// stickFor is how long the first candidate is asked again and again, as the members may be about to
	// find the coordinator silent or slow too. Asking the next at once would have two claims cross.
	stickFor = 100 * time.Millisecond
	// detourFor is how long a detour is used before the members are asked again.
	detourFor = time.Second
)

// detour is the way to a coordinator that this client finds down or slow, but that the members keep.
// The fault is then in the client's own link, so one detour serves all of that node's groups.
type detour struct {
	// via is a relay, or the coordinator if that was the quicker.
	via     string
	checkAt time.Time
}

// group is what the client knows of one group's coordinator.
type group struct {
	client *Client
	id     uint32
	// epoch is the highest heard of, and over one that its node said it does not lead.
	epoch, over *pb.Epoch
	// lost is set once a read has waited in vain for a majority to be up. Later
	// ones are refused sooner, or they would crowd out other groups' work.
	lost bool
	// queuedAt is when a late call last found a long queue on the way to a majority, or a failover held up by one. It is by Client.now.
	queuedAt time.Time
	// abstaining has the members whose last answer declined to say how far they are, as after a restart (rule 20).
	abstaining []protocol.Peer
	// outage is why a call last found too few members that could serve, at outageAt by Client.now.
	outage   error
	outageAt time.Time
	// loyalAt is when a member last said that it keeps a coordinator which this client finds down or slow.
	loyalAt time.Time
	// seekers wait for the search in progress.
	seekers []func(*route)
}

// route is the way to a coordinator.
type route struct {
	epoch *pb.Epoch
	// via is the node that gets the message: the coordinator, or a relay.
	via string
}

func (c *Client) group(id uint32) *group {
	g := c.groups[id]
	if g == nil {
		g = &group{client: c, id: id}
		c.groups[id] = g
	}
	return g
}

func (g *group) note(epoch *pb.Epoch) { g.epoch = protocol.MaxEpoch(g.epoch, epoch) }

// awaitsFailover reports whether a majority is up, and has yet to give up a coordinator that does not answer this client.
// Members wait four of their recent round trips for it, which after an overload takes seconds.
func (g *group) awaitsFailover() bool {
	return g.client.env.Now().Sub(g.loyalAt) < 2*seekTimeout && protocol.Reachable(g.client.cluster.Config(g.id), g.client.env)
}

// mayHaveLostCoordinator reports whether the last known coordinator, or else the group's home, has fallen silent.
func (g *group) mayHaveLostCoordinator() bool {
	_, nodes := g.client.cluster.ConfigAndNodes(g.id)
	return g.client.env.Health(cmp.Or(g.epoch.GetNode(), nodes[0])) <= protocol.Overdue && g.knownRoute() == nil
}

// lead calls done with the way to the group's coordinator, or with nil if none was found for now.
func (g *group) lead(done func(*route)) {
	if r := g.knownRoute(); r != nil {
		done(r)
	} else {
		g.seek(false, done)
	}
}

// knownRoute returns nil if the members must be asked who coordinates.
func (g *group) knownRoute() *route {
	node, config := g.epoch.GetNode(), g.client.cluster.Config(g.id)
	if node == "" || protocol.CompareEpochs(g.epoch, g.over) == 0 || g.epoch.Version != config.GetVersion() {
		return nil
	}
	if !g.client.avoids(config, node) {
		return &route{g.epoch, node}
	}
	d, ok := g.client.detours[node]
	if !ok || g.client.env.UpFor(d.via) == 0 {
		return nil
	}
	if now := g.client.now(); now.After(d.checkAt) {
		g.client.detours[node] = detour{via: d.via, checkAt: now.Add(detourFor)}
		g.client.env.After(0, func() { g.checkDetour(node) })
	}
	return &route{g.epoch, d.via}
}

// checkDetour asks the members again while the detour is in use. They may have found its node slow by now.
func (g *group) checkDetour(node string) {
	g.seek(true, func(r *route) {
		if r == nil || r.epoch.Node != node {
			delete(g.client.detours, node)
		}
	})
}

// seek calls done at the end of the search in progress, or of a new one.
func (g *group) seek(afresh bool, done func(*route)) {
	g.seekers = append(g.seekers, done)
	if len(g.seekers) == 1 {
		(&search{client: g.client, group: g, began: g.client.now(), afresh: afresh}).next()
	}
}

// ask sends m to the coordinator, and calls done with its answer or, if none comes, nil.
func (g *group) ask(r *route, m *pb.Message, wait time.Duration, done func(*pb.Message)) {
	g.send(r, g.client.calls.Expect(r.via, m, wait, func(answer *pb.Message) {
		g.answered(r, answer)
		done(answer)
	}))
}

func (g *group) send(r *route, m *pb.Message) {
	m.Epoch = r.epoch
	if r.via != r.epoch.Node {
		m = protocol.Relayed(m, r.epoch.Node, false)
	}
	g.client.env.Send(r.via, m)
}

// answered gives up a route whose coordinator has gone.
func (g *group) answered(r *route, answer *pb.Message) {
	switch why := answer.GetRefusal().GetWhy(); {
	case answer == nil:
		delete(g.client.detours, r.epoch.Node)
	case why == pb.Why_NOT_COORDINATOR || why == pb.Why_NO_QUORUM || why == pb.Why_UNCERTAIN:
		g.over = protocol.MaxEpoch(g.over, r.epoch)
	}
}

// search asks the members in turn to lead the group. All clients ask in much the same
// order, the last coordinator first unless it is down or slow, so that claims seldom cross.
type search struct {
	client *Client
	group  *group
	began  time.Time
	// asked lists the nodes asked in this round, and trying those through which an answer is awaited on the side.
	asked, trying []string
	// afresh says that a known detour will not do.
	afresh, ended bool
}

func (s *search) next() {
	if s.ended {
		return
	}
	config := s.client.cluster.Config(s.group.id)
	if config == nil || s.client.now().Sub(s.began) > s.client.slowAfter(seekTimeout) {
		s.end(nil)
		return
	}
	nodes := protocol.Candidates(config, &s.client.doubts)
	if last := s.group.epoch.GetNode(); slices.Contains(nodes, last) && !s.client.avoids(config, last) {
		nodes = slices.Insert(nodes, 0, last)
	}
	i := slices.IndexFunc(nodes, func(node string) bool { return !slices.Contains(s.asked, node) })
	if i < 0 {
		s.again()
		return
	}
	node := nodes[i]
	s.asked = append(s.asked, node)
	// An overdue node is not avoided while another is too. But that may end with no event, and the search would wait until this one is down.
	if s.client.avoids(config, node) || s.client.env.Health(node) == protocol.Overdue {
		s.tryOnTheSide(node, node, config)
		s.next()
		return
	}
	s.client.calls.Ask(node, s.group.leadRequest(config), s.client.slowAfter(leadTimeout), func(answer *pb.Message) {
		switch {
		case answer.GetDone() != nil:
			s.end(&route{answer.Epoch, node})
		case answer.GetRefusal().GetWhy() == pb.Why_LOYAL && s.group.epoch != nil && s.client.avoids(config, s.group.epoch.Node):
			s.loyal(config)
		default:
			s.next()
		}
	})
}

// loyal follows a member's word that the group keeps a coordinator which this client finds down or slow.
func (s *search) loyal(config *pb.Config) {
	s.group.loyalAt = s.client.env.Now()
	// Members are that patient only after an overload. Their backlog need not show it, as the group's work waits here.
	if !s.ended && s.client.now().Sub(s.began) > longQueue {
		s.group.queuedAt = s.client.now()
	}
	if r := s.group.knownRoute(); r != nil && !s.afresh || s.ended {
		s.end(r)
		return
	}
	for _, via := range protocol.Candidates(config, &s.client.doubts) { // The quickest way wins.
		s.tryOnTheSide(via, s.group.epoch.Node, config)
	}
	if s.client.now().Sub(s.began) < s.client.slowAfter(stickFor) {
		s.again()
	} else {
		s.next()
	}
}

// tryOnTheSide asks a node that is down or slow to lead, by way of via. The search does not wait for that.
func (s *search) tryOnTheSide(via, node string, config *pb.Config) {
	if slices.Contains(s.trying, via) {
		return
	}
	s.trying = append(s.trying, via)
	m := s.client.calls.Expect(via, s.group.leadRequest(config), s.client.slowAfter(leadTimeout), func(answer *pb.Message) {
		s.trying = slices.DeleteFunc(s.trying, func(other string) bool { return other == via })
		if answer.GetDone() != nil && !s.ended {
			s.client.detours[node] = detour{via: via, checkAt: s.client.now().Add(detourFor)}
			s.end(&route{answer.Epoch, via})
		}
	})
	if via != node {
		m = protocol.Relayed(m, node, false)
	}
	s.client.env.Send(via, m)
}

func (g *group) leadRequest(config *pb.Config) *pb.Message {
	return &pb.Message{
		To: pb.Role_COORDINATOR, From: pb.Role_CLIENT, Group: g.id, Epoch: g.epoch,
		Body: &pb.Message_Campaign{Campaign: &pb.Campaign{Config: config}},
	}
}

func (s *search) again() {
	s.asked = nil
	s.client.env.After(min(max(s.client.now().Sub(s.began)/4, health.Tick), 2*health.SlowTick), s.next)
}

func (s *search) end(r *route) {
	if s.ended {
		return
	}
	s.ended = true
	seekers := s.group.seekers
	s.group.seekers = nil
	for _, done := range seekers {
		done(r)
	}
}

// Advance asks a repository's coordinator to commit up to a position that a
// replica has recorded, and to say so to all of them. It calls done when it has tried.
func (c *Client) Advance(repo string, position uint64, done func()) {
	g := c.group(c.cluster.Group(repo))
	var try func(left int)
	try = func(left int) {
		g.lead(func(r *route) {
			if r == nil {
				done()
				return
			}
			m := c.message(pb.Role_COORDINATOR, repo, &pb.Message_Advance{Advance: &pb.Advance{Position: position}})
			g.ask(r, m, c.slowAfter(leadTimeout), func(answer *pb.Message) {
				if answer.GetFenced() == nil && left > 0 {
					try(left - 1)
				} else {
					done()
				}
			})
		})
	}
	try(1)
}
