package router

import (
	"slices"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

const (
	// leadTimeout is how long one node gets to claim a group before the next is asked.
	leadTimeout = 500 * time.Millisecond
	// seekTimeout is how long a search goes on before those who wait are told. They may ask again.
	seekTimeout = time.Second
	// relayAfter is how long others must go on hearing a coordinator that this
	// client cannot, before the fault is taken to be the client's own link.
	relayAfter = 100 * time.Millisecond
	// relayFor is how long a relay is used before the search is made again.
	relayFor = 2 * time.Second
	seekGap  = 2 * time.Millisecond
)

// group is what the client knows of one group's coordinator.
type group struct {
	*Client
	id uint32
	// epoch is the highest heard of, and over one that its node said it does not lead.
	epoch, over *pb.Epoch
	// relay, until relayUntil, is a node through which epoch's can be reached.
	relay      string
	relayUntil time.Time
	// lost is set once a read has waited in vain for a majority to be up. Later
	// ones are refused sooner, or they would crowd out other groups' work.
	lost bool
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
		g = &group{Client: c, id: id}
		c.groups[id] = g
	}
	return g
}

func (g *group) note(epoch *pb.Epoch) { g.epoch = protocol.MaxEpoch(g.epoch, epoch) }

// lead calls done with the way to the group's coordinator, or with nil if none was found for now.
func (g *group) lead(done func(*route)) {
	node := g.epoch.GetNode()
	if node != "" && protocol.CompareEpochs(g.epoch, g.over) != 0 && g.epoch.Version >= g.cluster.Config(g.id).GetVersion() {
		if g.env.UpFor(node) > 0 {
			done(&route{g.epoch, node})
			return
		}
		if g.relay != "" && g.env.Now().Before(g.relayUntil) && g.env.UpFor(g.relay) > 0 {
			done(&route{g.epoch, g.relay})
			return
		}
	}
	if g.seekers = append(g.seekers, done); len(g.seekers) == 1 {
		g.relay = ""
		(&search{group: g, began: g.env.Now()}).next()
	}
}

// ask sends m to the coordinator, and calls done with its answer or, if none comes, nil.
func (g *group) ask(r *route, m *pb.Message, wait time.Duration, done func(*pb.Message)) {
	g.send(r, g.calls.Expect(r.via, m, wait, func(answer *pb.Message) {
		g.answered(r, answer)
		done(answer)
	}))
}

func (g *group) send(r *route, m *pb.Message) {
	if m.Epoch = r.epoch; r.via != r.epoch.Node {
		m = protocol.Relayed(m, r.epoch.Node, false)
	}
	g.env.Send(r.via, m)
}

// answered gives up a route whose coordinator has gone.
func (g *group) answered(r *route, answer *pb.Message) {
	switch why := answer.GetRefusal().GetWhy(); {
	case answer == nil:
		g.relay = ""
	case why == pb.Why_NOT_COORDINATOR || why == pb.Why_NO_QUORUM || why == pb.Why_UNCERTAIN:
		g.over = protocol.MaxEpoch(g.over, r.epoch)
	}
}

// search asks the members in turn to lead the group. All clients ask in the
// same order, the last coordinator first, so that claims seldom cross.
type search struct {
	*group
	began time.Time
	asked []string
	pause time.Duration
	// loyalSince is when a member first said that it still hears the coordinator.
	loyalSince time.Time
}

func (s *search) next() {
	config := s.cluster.Config(s.id)
	if config == nil || s.env.Now().Sub(s.began) > seekTimeout {
		s.end(nil)
		return
	}
	nodes := protocol.NodesOf(config)
	if slices.Contains(nodes, s.epoch.GetNode()) {
		nodes = slices.Insert(nodes, 0, s.epoch.Node)
	}
	i := slices.IndexFunc(nodes, func(node string) bool { return !slices.Contains(s.asked, node) && s.env.UpFor(node) > 0 })
	if i < 0 {
		s.again()
		return
	}
	node := nodes[i]
	s.asked = append(s.asked, node)
	m := s.request(config)
	m.Epoch = s.epoch
	s.calls.Ask(node, m, leadTimeout, func(answer *pb.Message) {
		switch {
		case answer.GetDone() != nil:
			s.end(&route{answer.Epoch, node})
		case answer.GetRefusal().GetWhy() == pb.Why_LOYAL && s.env.UpFor(s.epoch.GetNode()) == 0:
			s.relayThrough(node, config)
		default:
			s.next()
		}
	})
}

func (s *search) request(config *pb.Config) *pb.Message {
	return &pb.Message{
		To: pb.Role_COORDINATOR, From: pb.Role_CLIENT, Group: s.id,
		Body: &pb.Message_Lead{Lead: &pb.Lead{Config: config}},
	}
}

func (s *search) again() {
	s.asked, s.pause = nil, min(s.pause+seekGap, 10*seekGap)
	s.env.After(s.pause, s.next)
}

// relayThrough tries the coordinator by way of node, which hears it or one who does.
func (s *search) relayThrough(node string, config *pb.Config) {
	if s.loyalSince.IsZero() {
		s.loyalSince = s.env.Now()
	}
	if s.epoch == nil || s.env.Now().Sub(s.loyalSince) < relayAfter {
		s.again()
		return
	}
	s.ask(&route{s.epoch, node}, s.request(config), relayAfter, func(answer *pb.Message) {
		if answer.GetDone() == nil {
			s.next()
			return
		}
		s.relay, s.relayUntil = node, s.env.Now().Add(relayFor)
		s.end(&route{answer.Epoch, node})
	})
}

func (s *search) end(r *route) {
	seekers := s.seekers
	s.seekers = nil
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
			g.ask(r, m, leadTimeout, func(answer *pb.Message) {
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
