package replica

import (
	"slices"
	"time"

	"quorate/internal/consensus/idle"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// group is the replica's promise to one group.
type group struct {
	replica *Replica
	env     protocol.Env
	id      uint32
	// Work from an epoch below promised is refused. Work from promised waits
	// until durable has caught up, which it does only after every record from
	// earlier epochs has ended. So a new coordinator sees all such records.
	promised, durable *pb.Epoch
	waiting           []request
	promising         bool
	recording         int
	// longRunAt is when the replica last said that it is still running a push.
	longRunAt time.Time

	// loaded holds the repositories in memory, and writes counts those that are being written or repaired.
	loaded map[string]*repo
	writes int
	// resting has the repositories that have left loaded for being idle.
	resting idle.Shelf
	// securing is the last SecureAll, until the replica holds all that it names.
	securing *securing
	departure
}

func (r *Replica) group(id uint32) *group {
	g := r.groups[id]
	if g == nil {
		g = &group{replica: r, env: r.Env, id: id}
		r.groups[id] = g
	}
	return g
}

// obeys reports whether req may be handled now. If not, it is refused, or
// handled again once its epoch is durably promised.
func (g *group) obeys(req request) bool {
	switch {
	case protocol.CompareEpochs(req.Epoch, g.promised) < 0, req.Epoch.Version < g.replica.Map.Config(g.id).GetVersion():
		g.replica.refuse(req, pb.Why_OUTDATED)
	case g.leaving:
		g.replica.abstain(req)
	case !g.replica.mayAcknowledge(req):
		g.replica.withhold(req)
	case protocol.CompareEpochs(req.Epoch, g.durable) == 0:
		return true
	default:
		if self := g.replica.Self; g.promised.GetNode() == self && req.Epoch.Node != self { // Its coordinator may ask nothing for long.
			g.env.Send(self, &pb.Message{
				To: pb.Role_COORDINATOR, From: pb.Role_REPLICA, Group: g.id, Epoch: req.Epoch, Body: protocol.Refuse(pb.Why_OUTDATED, ""),
			})
		}
		g.promised = req.Epoch
		g.waiting = g.replica.postpone(g.waiting, req)
		g.proceed()
	}
	return false
}

// mayConfirm reports whether this disk is the member that the sender of an unvoted entry means by the node's name (rule 18).
// A new disk is sent such entries in its predecessor's place. If it recorded one, that could outrank a committed entry
// once the disk had become a member. The map may lag: no other disk of this node joins the group while this one runs.
func (r *Replica) mayConfirm(req request) bool {
	config, self := r.Map.Config(req.Group), protocol.Peer{Node: r.Self, Disk: r.Recovery.Disk.Watermark().Disk}
	isOtherDisk := func(m *pb.Member) bool { return m.Node == self.Node && m.Disk != self.Disk }
	return !slices.ContainsFunc(config.GetMembers(), isOtherDisk) && !slices.ContainsFunc(protocol.Target(config), isOtherDisk) &&
		protocol.HasMember(config, self)
}

// proceed takes the group's next step, if nothing in progress forbids it.
func (g *group) proceed() {
	switch {
	case g.promising || g.recording > 0:
	case protocol.CompareEpochs(g.promised, g.durable) != 0:
		g.promising = true
		epoch := g.promised
		g.replica.write(func() error { return g.replica.Store.Promise(g.id, epoch) }, func(err error) {
			if err != nil {
				g.replica.failed("promise", "", err)
				g.replica.resume(&g.waiting, g.replica.abstain)
				g.left(err)
				g.env.After(failurePause, g.promiseAgain)
				return
			}
			protocol.Assert(protocol.CompareEpochs(epoch, g.durable) >= 0, "a promise is never taken back")
			protocol.Assert(g.recording == 0, "no record overlaps a promise")
			g.promising, g.durable = false, epoch
			g.replica.resume(&g.waiting, g.replica.redeliver)
			g.proceed()
		})
	case g.leaving && !g.dropping && g.writes == 0:
		g.drop()
	}
}

// promiseAgain ends the pause after a promise that could not be written.
func (g *group) promiseAgain() {
	g.promising = false
	if len(g.waiting) > 0 || g.leaving {
		g.proceed()
	}
}

// pre-vote says whether the replica would welcome a new coordinator.
func (g *group) preVote(req request) {
	present, config := g.promised.GetNode(), g.replica.Map.Config(g.id)
	switch {
	case req.Epoch.Version < g.promised.GetVersion():
		g.replica.refuse(req, pb.Why_OUTDATED)
	case req.Epoch.Version == g.promised.GetVersion() && present != "" && present != req.from.Node &&
		protocol.CompareEpochs(g.promised, req.GetPreVote().Offered) > 0 && !g.givesUp(config, present) && g.replica.Recovery.IsOnItsDisk(config, present):
		g.env.Ping(present) // The asker may have noticed a silence first, and will ask again.
		g.replica.refuse(req, pb.Why_LOYAL)
	default:
		g.replica.acknowledge(req)
	}
}

func (g *group) list(req request) {
	if g.replica.Recovery.IsIncomplete(g.id) {
		g.replica.abstain(req)
		return
	}
	work(g.replica, "", func() ([]*pb.Summary, error) { return g.replica.Store.List(g.id) }, func(repos []*pb.Summary, err error) {
		if err != nil {
			g.replica.failed("list", "", err)
			g.replica.abstain(req)
			return
		}
		g.replica.answer(req, &pb.Message_Listed{Listed: &pb.Listed{Repos: repos, Unready: !g.replica.Recovery.MayJoin(g.id)}})
	})
}

// settle tells a new coordinator what is published and recorded. A replica
// that is stale answers too, and one that has lost a pack still names the entry.
func (p *repo) settle(req request) {
	settled := &pb.Settled{Row: p.row, MayHaveHeld: p.mayHaveHeld()}
	answer := func() { p.replica.answer(req, &pb.Message_Settled{Settled: settled}) }
	if p.row.Recorded == nil {
		answer()
		return
	}
	// The write may be publishing that entry, on a word from before the reopening. Outside a reopening the coordinator would
	// adopt the entry, and all would agree. Here it would put a reset at the same position (rule 17).
	if p.busy && protocol.PrecedesReopening(p.replica.Map.Config(p.group.id), p.row.Recorded) {
		p.replica.abstain(req)
		return
	}
	look(p, func(v View) ([][]byte, error) { return packsOf(v, settled.Row.Recorded.Entry) }, func(packs [][]byte, _ error) {
		settled.Packs = packs
		answer()
	})
}
