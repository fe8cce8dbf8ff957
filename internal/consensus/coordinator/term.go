package coordinator

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/idle"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// claimTimeout covers an fsync on a struggling majority.
	claimTimeout = 3 * time.Second
	// preVoteTimeout lets a question that was lost be asked again.
	preVoteTimeout = 3 * firstResend
	// maxAskers bounds those who wait for a claim. They ask again.
	maxAskers = 256
)

// term is this node's coordination of one group in one epoch, from the
// pre-vote before its claim until it ends. Nothing of it carries into the next.
type term struct {
	coordinator *Coordinator
	env         protocol.Env
	config      *pb.Config
	nodes       []string
	epoch       *pb.Epoch
	// leading is set once a majority has promised epoch.
	leading bool
	ended   bool
	// successor is the epoch that ended the term, if it is known.
	successor *pb.Epoch
	// overtakenBy, unless nil, is a later epoch that the own replica has promised.
	overtakenBy *pb.Epoch
	// obstacle is what ended it, if the members said.
	obstacle string
	askers   []request
	repos    map[string]*repo
	resting  idle.Shelf
	// banned holds the pushes that were resolved before they arrived.
	banned map[string]bool
	// restarts counts those that its members have told of.
	restarts uint64
	// pushes counts the unanswered submissions.
	pushes int
	// The group is not offered to its home before handoverAt. That has been steady since homeSteadyAt, unless this is zero.
	handoverAt, homeSteadyAt time.Time
	// A stuck poll makes no offer before offerAt.
	offerAt time.Time
	move    move
}

// leading returns the term in which the node may serve req, or refuses it.
func (c *Coordinator) leading(req request, known *pb.Epoch) *term {
	t := c.current(req.Group, known)
	if t == nil || !t.leading {
		c.refuse(req, pb.Why_NOT_COORDINATOR, "")
		return nil
	}
	return t
}

// current returns the group's term, unless known shows that it is over.
func (c *Coordinator) current(group uint32, known *pb.Epoch) *term {
	t := c.terms[group]
	if t == nil {
		return nil
	}
	if t.leading && protocol.CompareEpochs(known, t.epoch) > 0 || c.Map.Config(group).Version > t.config.Version {
		t.end(pb.Why_NOT_COORDINATOR)
		return nil
	}
	return t
}

// lead answers with the node's epoch, claiming one first if it has none.
func (c *Coordinator) lead(req request) {
	c.Map.Learn(req.GetCampaign().Config)
	config := c.Map.Config(req.Group)
	switch t := c.current(req.Group, req.Epoch); {
	case c.Env.UpFor(c.Self) == 0:
		c.refuse(req, pb.Why_NOT_COORDINATOR, "")
	case !c.votes(config):
		if req.from.Node == c.Self { // The others take this node for the first candidate, and a move may be waiting.
			c.abdicate(config, req.Epoch, false)
		}
		c.answer(req, nil, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_OUTDATED, Config: config}})
	case req.From == pb.Role_CLIENT && req.GetCampaign().Config.GetVersion() < config.Version:
		// A gateway must know the lineage of the epoch in which it submits, or it would compare positions of two.
		c.answer(req, nil, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_OUTDATED, Config: config}})
	case !c.reachable(config):
		if req.Epoch.GetNode() == c.Self {
			c.abdicate(config, req.Epoch, true)
		}
		c.refuse(req, pb.Why_NO_QUORUM, "")
	case c.Env.Health(c.Self) == protocol.Overdue: // It is cut off. A yes would keep the gateway here while the members elect another.
		c.refuse(req, pb.Why_NO_QUORUM, "")
	case t == nil:
		t = c.begin(config)
		t.askers = []request{req}
		t.handoverAt = c.Env.Now().Add(handoverGap) // The home may be the one that stepped aside, or that others find slow.
		switch campaign := req.GetCampaign(); {
		case campaign.Stuck != nil:
			t.considerOffer(campaign.Stuck)
		case campaign.Handover:
			t.claim(req.Epoch)
		default:
			t.preVote(req.Epoch)
		}
	case t.leading:
		c.answer(req, t.epoch, protocol.Yes)
	case len(t.askers) < maxAskers:
		t.askers = append(t.askers, req)
	}
}

// votes reports whether the node's disk does. No other may lead, since a member that restarts tells only those (rule 20).
func (c *Coordinator) votes(config *pb.Config) bool {
	return slices.ContainsFunc(protocol.Voters(config), func(m *pb.Member) bool { return m.Node == c.Self && m.Disk == c.Disk })
}

func (c *Coordinator) begin(config *pb.Config) *term {
	t := &term{
		coordinator: c, env: c.Env, config: config, nodes: protocol.NodesOf(config),
		epoch: &pb.Epoch{Version: config.Version, Node: c.Self},
	}
	c.terms[config.Group] = t
	return t
}

// preVote claims the group only if a majority finds its coordinator
// down or slow, so that a node with bad links cannot keep deposing a good one.
func (t *term) preVote(highest *pb.Epoch) {
	var willing, loyal []protocol.Peer
	asker := t.askers[0]
	passedOn := highest.GetNode() == t.coordinator.Self || asker.From == pb.Role_COORDINATOR && asker.Id == 0
	p := t.termPoll(&pb.Message_PreVote{PreVote: &pb.PreVote{}})
	alone := t.mayBeFirst(highest)
	askOthers := func() {
		if alone {
			alone, p.hedge = false, nil
			for _, node := range without(slices.Clone(t.nodes), t.coordinator.Self) {
				p.ask(node)
			}
		}
	}
	p.heard = func(from protocol.Peer, m *pb.Message) bool {
		loyal = slices.DeleteFunc(loyal, func(earlier protocol.Peer) bool { return earlier == from })
		// Loyalty to any epoch but the highest is void, or two failed claims could block each other for ever.
		if protocol.CompareEpochs(m.Epoch, highest) > 0 {
			highest, willing, loyal = m.Epoch, append(willing, loyal...), nil
		}
		if alone && m.GetDone() != nil && highest.GetVersion() < t.config.Version {
			p.close()
			t.claim(highest)
			return true
		}
		askOthers()
		switch refused := m.GetRefusal().GetWhy() == pb.Why_LOYAL; {
		case refused && protocol.CompareEpochs(m.Epoch, highest) == 0:
			loyal = append(loyal, from)
		case refused || m.GetDone() != nil:
			willing = append(willing, from)
		default:
			return false
		}
		mayAgree := func(member *pb.Member) bool {
			// The coordinator's own replica is loyal to it, and may be slow to say so.
			awaited := member.Node != highest.GetNode() && t.env.UpFor(member.Node) > 0
			return protocol.IsAmong(member, willing) || awaited && !protocol.IsAmong(member, loyal)
		}
		if protocol.IsQuorum(t.config, willing) {
			p.close()
			t.claim(highest)
		} else if len(loyal) > 0 && !protocol.HasMajority(t.config, mayAgree) {
			p.expired()
		}
		// A loyal member is asked again. It may be about to notice that the coordinator has gone silent.
		return !slices.Contains(loyal, from)
	}
	p.expired = func() {
		if len(loyal) == 0 {
			if highest.GetNode() == t.coordinator.Self { // Members that are up may not count, as its own does while it waits (rule 20).
				t.coordinator.abdicate(t.config, highest, true)
			}
			t.end(pb.Why_NO_QUORUM)
			return
		}
		if passedOn { // Whoever sent it will not ask the node that they are loyal to, whose claim may have failed.
			t.env.Send(highest.Node, leadRequest(t.config, highest, false))
		}
		t.successor = highest
		t.end(pb.Why_LOYAL)
	}
	p.deadline = t.env.Now().Add(preVoteTimeout)
	if alone {
		t.openTo(p, t.coordinator.Self)
		p.hedgeAfter(minWait, askOthers)
	} else {
		t.open(p)
	}
}

// mayBeFirst reports whether the group has changed its configuration, and may have had no coordinator since. Nobody is loyal then.
// So if the own replica has seen no claim either, the first candidate need not ask the others. Each stage of a move saves a round
// trip by that. A node that has only missed the claim can depose a good coordinator, but just once for each configuration.
func (t *term) mayBeFirst(highest *pb.Epoch) bool {
	return t.config.Version > max(highest.GetVersion(), 1) && t.coordinator.isFirstCandidate(t.config)
}

func (t *term) claim(highest *pb.Epoch) {
	t.epoch = &pb.Epoch{Version: t.config.Version, Round: highest.GetRound() + 1, Node: t.coordinator.Self, Nonce: t.env.Random()}
	t.gather(t.termPoll(&pb.Message_Claim{Claim: &pb.Claim{Config: t.config}}), (*poll).isDurable, func() {
		claims.Inc()
		t.leading = true
		for _, req := range t.askers {
			t.coordinator.answer(req, t.epoch, protocol.Yes)
		}
		t.askers = nil
		if protocol.ReopeningID(t.config) != 0 {
			t.queueResets()
		}
		if protocol.IsMoving(t.config) {
			t.queueMove()
			t.returnMoveLater()
		}
	})
}

// termPoll returns a poll without which the term cannot go on.
func (t *term) termPoll(body protocol.Body) *poll {
	p := &poll{question: always(body), deadline: t.env.Now().Add(claimTimeout)}
	p.expired = p.endTerm
	return p
}

// sound ends the term if it has lost its majority or its configuration, and
// reports whether it goes on.
func (t *term) sound() bool {
	if !t.ended && t.coordinator.current(t.config.Group, nil) != nil && !t.coordinator.reachable(t.config) {
		t.end(pb.Why_NO_QUORUM)
	}
	return !t.ended
}

// end gives up the epoch and answers everyone who waits. An entry in flight
// is left for the next epoch to adopt or to kill.
func (t *term) end(why pb.Why) {
	if t.ended {
		return
	}
	t.ended = true
	delete(t.coordinator.terms, t.config.Group)
	for _, req := range t.askers {
		t.coordinator.answer(req, t.successor, protocol.Refuse(why, t.obstacle))
	}
	for _, name := range slices.Sorted(maps.Keys(t.repos)) {
		t.coordinator.Undecided.remove(t.repos[name])
		t.repos[name].abandon(why)
	}
	t.coordinator.recent.Clear(&t.resting)
	t.leaveMove()
	t.leaveResets()
}

// isStranger reports whether a node is on a disk that is no member. It is sent nothing, so a group whose refill has
// yet to begin costs what it did while that node was down.
func (t *term) isStranger(node string) bool { return protocol.IsStranger(t.config, t.env, node) }

// message returns a request to a replica.
func (t *term) message(repo string, body protocol.Body) *pb.Message {
	return &pb.Message{
		To: pb.Role_REPLICA, From: pb.Role_COORDINATOR,
		Group: t.config.Group, Repo: repo, Epoch: t.epoch, Body: body,
	}
}
