package coordinator

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// In a group of three, the own replica and any one other are a majority. So
// the own replica's answer can travel with the entry, and the other can
// complete the majority by itself (rule 18):
//
//   - An unvoted entry carries the own replica's vote. Another replica runs the
//     pushes, and records the entry only if its vote is the same.
//   - An unsettled entry also rests on the own replica's word that nothing is
//     recorded there. Another records it only if it has nothing recorded either.
//
// The own replica records the entry only after another has. So whatever is
// recorded anywhere has a majority's votes and a majority's word behind it, as
// after two rounds, and recovery needs to know nothing of this file.
//
// A move changes only who may complete the majority. A learner may not, nor may a member that is on one side
// of a joint configuration. They are sent the entry once it has been confirmed.

// minWait is the least time that a replica is given before others are asked in its place.
const minWait = 2 * time.Millisecond

// pace decides how long to wait for one replica. It bears only on speed.
type pace struct {
	// round is a running mean of the time that another replica takes to record an entry.
	round time.Duration
	// late holds the nodes that were last waited for in vain. They are not waited for until they answer in time.
	late map[string]bool
}

func (p *pace) observe(round time.Duration) {
	p.round = cmp.Or(p.round, round)
	p.round += (min(round, 2*p.round+minWait) - p.round) / 8
}

// forOwn is how long the own replica gets alone. Asking the others first would have cost one more round.
// A queue is not held against it if a majority without it would wait as long. To ask the others then would
// make each push dearer just when the nodes are short of time, and so would make their queues last.
func (t *term) forOwn() time.Duration {
	c := t.coordinator
	queue := t.env.Backlog(c.Self)
	if queue > minWait && protocol.Reachable(t.config, t.env, protocol.Peer{Node: c.Self, Disk: c.Disk}) {
		queue = min(queue, t.othersBacklog())
	}
	return min(max(minWait, c.pace.round), firstResend/2) + min(2*queue, minBallot) // The queue may still be growing.
}

// othersBacklog returns the longest backlog of the other members that are up.
func (t *term) othersBacklog() (longest time.Duration) {
	for _, m := range t.config.Members {
		if m.Node != t.coordinator.Self && protocol.IsUp(t.config, t.env, m) {
			longest = max(longest, t.env.Backlog(m.Node))
		}
	}
	return longest
}

// hedgeOwn has instead called if the own replica, which alone was asked at askedAt, abstains or is late.
func (p *poll) hedgeOwn(askedAt time.Time, instead func()) {
	t := p.term
	p.hedgeAfter(t.forOwn(), func() {
		if waited := t.env.Now().Sub(askedAt); waited >= firstResend && waited < t.forOwn() { // It was only time to ask again.
			p.hedgeOwn(askedAt, instead)
		} else {
			instead()
		}
	})
}

// forThird is how long the third replica gets after the second has recorded an entry.
func (p *pace) forThird() time.Duration { return min(max(minWait, p.round/4), firstResend/2) }

// mayTakeOneRound reports whether the own replica's vote is enough to propose a push.
func (r *repo) mayTakeOneRound(p *push) bool {
	return p.seenAt != nil && r.term.allowsOneRound() &&
		r.proposal == nil && len(r.accepted) == 0 && !p.isWide() // Other pushes would wait while the replicas ran it.
}

// allowsOneRound reports whether every majority that is up has a member that may confirm an entry. So it is while a disk is refilled.
// While a, b and c switch to a, b and d, only b could confirm a's entry. A push must not wait for b when c and d would do.
func (t *term) allowsOneRound() bool {
	c := t.config
	cannotConfirm := func(m *pb.Member) bool { return protocol.IsUp(c, t.env, m) && !t.mayConfirm(m) }
	return len(c.Members) == 3 && (!protocol.IsJoint(c) || !protocol.HasMajority(c, cannotConfirm))
}

// mayConfirm reports whether another member and the own replica are a majority. Messages go to nodes,
// so a member whose node has a second disk in the group may not confirm: that disk could get the entry.
func (t *term) mayConfirm(other *pb.Member) bool {
	pair := []protocol.Peer{{Node: t.coordinator.Self, Disk: t.coordinator.Disk}, {Node: other.Node, Disk: other.Disk}}
	return other.Node != t.coordinator.Self && !protocol.IsReplaced(t.config, other) && protocol.IsQuorum(t.config, pair)
}

// unvotedTo returns the nodes that are sent an unvoted entry: this one, and those that may confirm it. The caller must not change the result.
func (t *term) unvotedTo() []string {
	if !protocol.IsMoving(t.config) {
		return t.nodes
	}
	nodes := []string{t.coordinator.Self}
	for _, m := range t.config.Members {
		if t.mayConfirm(m) {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// isQuiet reports whether nothing contends with p, so that the others need not be asked for votes of their own.
func (r *repo) isQuiet(p *push) bool {
	return r.mayTakeOneRound(p) && len(r.pending) == 1 && !r.coordinator.pace.late[r.coordinator.Self]
}

// presumeOrSettle starts on a repository that is new to the term. If the own
// replica is where the gateway has just seen a majority, the others almost
// surely have nothing more, and the first entry finds out.
func (r *repo) presumeOrSettle() {
	if len(r.waiters) > 0 || len(r.turns.ready) != 1 || !r.isQuiet(r.turns.ready[0]) {
		r.settle()
		return
	}
	r.phase = settling
	first, own := r.turns.ready[0], r.term.termPoll(&pb.Message_Settle{Settle: &pb.Settle{}})
	own.repo = r.name
	own.heard = func(_ protocol.Peer, m *pb.Message) bool {
		own.close()
		row := m.GetSettled().GetRow()
		if row == nil || row.Diverged || row.Recorded != nil || !protocol.IsSealed(row.State) || row.State.GetPosition() != *first.seenAt ||
			m.GetSettled().MayHaveHeld != nil || r.term.owesReset(row.State) || !r.env.Now().Before(r.deadlineOf(first)) {
			r.settle()
			return true
		}
		r.phase, r.state = presumed, cmp.Or(row.State, &pb.State{})
		r.hold(r.turns.next())
		return true
	}
	r.term.openTo(own, r.coordinator.Self)
	own.hedgeOwn(r.env.Now(), func() {
		r.coordinator.pace.late[r.coordinator.Self] = true
		own.close()
		r.settle()
	})
}

// askOwnFirst spares the others the ballot, unless the own replica is slow.
func (b *ballot) askOwnFirst() {
	c := b.repo.coordinator
	b.repo.term.openTo(&b.poll, c.Self)
	b.poll.hedgeOwn(b.openedAt, func() {
		c.pace.late[c.Self] = true
		b.askOthers()
	})
}

// askOthers turns a ballot of the own replica alone into an ordinary one. Votes
// can answer a push, so on a presumed state it starts again once that is settled.
func (b *ballot) askOthers() {
	r := b.repo
	if r.phase == presumed {
		b.poll.close()
		r.turns.again(b.pushes)
		r.settle()
		return
	}
	for _, node := range r.ballotNodes() {
		if node != r.coordinator.Self {
			b.poll.ask(node)
		}
	}
}

// timeOwnVote has the own replica asked alone again once it has voted in time, even if another was quicker.
func (b *ballot) timeOwnVote(from protocol.Peer) {
	if c := b.repo.coordinator; from.Node == c.Self && c.pace.late[c.Self] && c.Env.Now().Sub(b.openedAt) <= b.repo.term.forOwn() {
		delete(c.pace.late, c.Self)
	}
}

// ownVoteCameFirst proposes the ballot's pushes on that vote alone, if it may.
// It reports whether the ballot is over.
func (b *ballot) ownVoteCameFirst(vote *pb.Vote) bool {
	r, askedAlone := b.repo, b.poll.hedge != nil
	delete(r.coordinator.pace.late, r.coordinator.Self)
	b.poll.hedge = nil
	rejects := func(v *pb.Voted) bool { return v.Outcome.Verdict != pb.Verdict_ACCEPTED }
	fitting, _ := b.fit(vote)
	if !r.mayTakeOneRound(b.pushes[0]) || slices.ContainsFunc(vote.Votes, rejects) || fitting < len(b.pushes) {
		if askedAlone {
			b.askOthers()
		}
		return r.phase != settled
	}
	b.poll.close()
	b.accept(vote)
	if r.term.sound() {
		r.accepted = append(r.accepted, b)
		e := r.nextProposal()
		e.origin, e.unsettled = unvoted, r.phase == presumed
		if askedAlone {
			e.needPacks = without(slices.Clone(r.term.nodes), r.coordinator.Self)
		}
		e.record()
	}
	return true
}

// confirmed follows the first acknowledgement of an unvoted entry, which now has
// a majority's votes. If the third replica answers soon, the own one need not write it.
func (e *proposal) confirmed(by string) {
	t, c := e.repo.term, e.repo.coordinator
	e.origin, e.unsettled = voted, false
	oneRound.Inc()
	third, asked := "", t.unvotedTo()
	for _, node := range t.nodes {
		if !slices.Contains(asked, node) {
			e.poll.ask(node)
		} else if node != c.Self && node != by && !t.isStranger(node) {
			third = node
		}
	}
	askAll := func() {
		if third != "" {
			c.pace.late[third] = true
		}
		for _, node := range append(e.disagreeing, c.Self) {
			e.poll.ask(node)
		}
	}
	if third == "" || c.pace.late[third] || c.Env.UpFor(third) == 0 || len(e.disagreeing) > 0 {
		e.poll.hedge = nil
		askAll()
	} else {
		e.poll.hedgeAfter(c.pace.forThird(), askAll)
	}
}

// disagreed ends the term if no other replica is about to confirm an unvoted entry.
// Only a new epoch makes sure that none ever will. The pushes are then submitted again, for two rounds.
func (e *proposal) disagreed(node string) {
	t := e.repo.term
	giveUp := func() {
		withdrawn.Inc()
		t.end(pb.Why_NOT_COORDINATOR)
	}
	e.disagreeing = append(e.disagreeing, node)
	isAwaited := func(m *pb.Member) bool {
		return t.mayConfirm(m) && !slices.Contains(e.disagreeing, m.Node) && protocol.IsUp(t.config, t.env, m)
	}
	if slices.ContainsFunc(t.config.Members, isAwaited) {
		e.poll.hedgeAfter(firstResend, giveUp)
	} else {
		giveUp()
	}
}
