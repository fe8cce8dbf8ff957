package coordinator

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

const (
	// claimTimeout covers an fsync on a struggling majority.
	claimTimeout = 3 * time.Second
	// steadyFor is how long a group's home must be up before it is given the group back.
	steadyFor = 5 * time.Second
	// handoverGap spaces the offers to a home that does not take the group.
	handoverGap = 10 * time.Second
	// maxAskers bounds those who wait for a claim. They ask again.
	maxAskers = 256
)

// term is this node's coordination of one group in one epoch, from the
// pre-vote before its claim until it ends. Nothing of it carries into the next.
type term struct {
	*Coordinator
	config *pb.Config
	nodes  []string
	epoch  *pb.Epoch
	// leading is set once a majority has promised epoch.
	leading bool
	ended   bool
	// successor is the epoch that ended the term, if it is known.
	successor *pb.Epoch
	askers    []request
	repos     map[string]*repo
	// banned holds the pushes that were resolved before they arrived.
	banned map[string]bool
	// pushes counts the unanswered submissions.
	pushes     int
	handoverAt time.Time
	move       moveState
}

// leading returns the term in which the node may serve req, or refuses it.
func (c *Coordinator) leading(req request, known *pb.Epoch) *term {
	g := c.current(req.Group, known)
	if g == nil || !g.leading {
		c.refuse(req, pb.Why_NOT_COORDINATOR, "")
		return nil
	}
	return g
}

// current returns the group's term, unless known shows that it is over.
func (c *Coordinator) current(group uint32, known *pb.Epoch) *term {
	g := c.terms[group]
	if g == nil {
		return nil
	}
	if g.leading && protocol.CompareEpochs(known, g.epoch) > 0 || c.Map.Config(group).Version > g.config.Version {
		g.end(pb.Why_NOT_COORDINATOR)
		return nil
	}
	return g
}

// lead answers with the node's epoch, claiming one first if it has none.
func (c *Coordinator) lead(req request) {
	c.Map.Learn(req.GetLead().Config)
	config := c.Map.Config(req.Group)
	switch g := c.current(req.Group, req.Epoch); {
	case c.Env.UpFor(c.Self) == 0:
		c.refuse(req, pb.Why_NOT_COORDINATOR, "")
	case !slices.Contains(protocol.NodesOf(config), c.Self):
		c.answer(req, nil, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_OUTDATED, Config: config}})
	case !protocol.Reachable(config, c.Env):
		if req.Epoch.GetNode() == c.Self {
			c.abdicate(config, req.Epoch)
		}
		c.refuse(req, pb.Why_NO_QUORUM, "")
	case g == nil:
		g = c.begin(config)
		g.askers = []request{req}
		if req.GetLead().Handover {
			g.handoverAt = c.Env.Now().Add(handoverGap) // The home may be the one that stepped aside.
			g.claim(req.Epoch)
		} else {
			g.preVote(req.Epoch)
		}
	case g.leading:
		c.answer(req, g.epoch, protocol.Yes)
	case len(g.askers) < maxAskers:
		g.askers = append(g.askers, req)
	}
}

// abdicate offers a group that this node cannot lead to a member that it still reaches.
// Those members stay loyal to it, and there may be no majority without them.
func (c *Coordinator) abdicate(config *pb.Config, epoch *pb.Epoch) {
	heirs := slices.DeleteFunc(slices.Clone(protocol.NodesOf(config)), func(node string) bool { return node == c.Self || c.Env.UpFor(node) == 0 })
	if len(heirs) > 0 {
		c.Env.Send(heirs[c.Env.Random()%uint64(len(heirs))], leadRequest(config, epoch, true))
	}
}

func (c *Coordinator) begin(config *pb.Config) *term {
	g := &term{
		Coordinator: c, config: config, nodes: protocol.NodesOf(config),
		epoch: &pb.Epoch{Version: config.Version, Node: c.Self},
	}
	c.terms[config.Group] = g
	return g
}

// pre-vote claims the group only if a majority no longer hears its
// coordinator, so that a node with bad links cannot keep deposing a good one.
func (g *term) preVote(highest *pb.Epoch) {
	var willing, loyal []protocol.Peer
	p := g.termPoll(&pb.Message_PreVote{PreVote: &pb.PreVote{}})
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		loyal = slices.DeleteFunc(loyal, func(earlier protocol.Peer) bool { return earlier == from })
		// Loyalty to any epoch but the highest is void, or two failed claims could block each other for ever.
		if protocol.CompareEpochs(m.Epoch, highest) > 0 {
			highest, willing, loyal = m.Epoch, append(willing, loyal...), nil
		}
		switch refused := m.GetRefusal().GetWhy() == pb.Why_LOYAL; {
		case refused && protocol.CompareEpochs(m.Epoch, highest) == 0:
			loyal = append(loyal, from)
		case refused || m.GetDone() != nil:
			willing = append(willing, from)
		default:
			return false
		}
		mayAgree := func(member *pb.Member) bool {
			return g.Env.UpFor(member.Node) > 0 && !protocol.IsAmong(member, loyal)
		}
		if protocol.IsQuorum(g.config, willing) {
			p.close()
			g.claim(highest)
		} else if len(loyal) > 0 && !protocol.HasMajority(g.config, mayAgree) {
			p.expired()
		}
		// A loyal member is asked again. It may be about to notice that the coordinator has gone silent.
		return !slices.Contains(loyal, from)
	}
	p.expired = func() {
		if len(loyal) == 0 {
			g.end(pb.Why_NO_QUORUM)
			return
		}
		g.successor = highest
		g.end(pb.Why_LOYAL)
	}
	p.deadline = g.Env.Now().Add(3 * firstResend)
	g.open(p)
}

func (g *term) claim(highest *pb.Epoch) {
	g.epoch = &pb.Epoch{Version: g.config.Version, Round: highest.GetRound() + 1, Node: g.Self, Nonce: g.Env.Random()}
	g.gather(g.termPoll(&pb.Message_Claim{Claim: &pb.Claim{Config: g.config}}), func(yes []protocol.Peer) bool { return protocol.IsQuorum(g.config, yes) }, func() {
		claims.Inc()
		g.leading = true
		for _, req := range g.askers {
			g.answer(req, g.epoch, protocol.Yes)
		}
		g.askers = nil
		if protocol.IsJoint(g.config) {
			g.queueMove()
		}
	})
}

// termPoll returns a poll without which the term cannot go on.
func (g *term) termPoll(body protocol.Body) *poll {
	return &poll{
		question: always(body), deadline: g.Env.Now().Add(claimTimeout),
		expired: func() { g.end(pb.Why_NO_QUORUM) },
	}
}

// sound ends the term if it has lost its majority or its configuration, and
// reports whether it goes on.
func (g *term) sound() bool {
	if !g.ended && g.current(g.config.Group, nil) != nil && !protocol.Reachable(g.config, g.Env) {
		g.end(pb.Why_NO_QUORUM)
	}
	return !g.ended
}

// end gives up the epoch and answers everyone who waits. An entry in flight
// is left for the next epoch to adopt or to kill.
func (g *term) end(why pb.Why) {
	if g.ended {
		return
	}
	g.ended = true
	delete(g.terms, g.config.Group)
	for _, req := range g.askers {
		g.answer(req, g.successor, protocol.Refuse(why, ""))
	}
	for _, name := range slices.Sorted(maps.Keys(g.repos)) {
		g.repos[name].abandon(why)
	}
	g.leaveMove()
}

// offerHome spreads coordination out again after a failover. It waits for a
// quiet moment, but not for ever: a handover costs the pushes in flight a resolve.
func (g *term) offerHome() {
	home := g.nodes[0]
	if home == g.Self || protocol.IsJoint(g.config) {
		return
	}
	steady := g.Env.UpFor(home)
	if steady < steadyFor || g.pushes > 0 && steady < steadyFor+handoverGap || g.Env.Now().Before(g.handoverAt) {
		return
	}
	g.handoverAt = g.Env.Now().Add(handoverGap)
	g.Env.Send(home, leadRequest(g.config, g.epoch, true))
}

func leadRequest(config *pb.Config, epoch *pb.Epoch, handover bool) *pb.Message {
	return &pb.Message{
		To: pb.Role_COORDINATOR, From: pb.Role_COORDINATOR, Group: config.Group, Epoch: epoch,
		Body: &pb.Message_Lead{Lead: &pb.Lead{Handover: handover, Config: config}},
	}
}

// message returns a request to a replica.
func (g *term) message(repo string, body protocol.Body) *pb.Message {
	return &pb.Message{
		To: pb.Role_REPLICA, From: pb.Role_COORDINATOR,
		Group: g.config.Group, Repo: repo, Epoch: g.epoch, Body: body,
	}
}
