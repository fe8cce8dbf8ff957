package coordinator

import (
	"bytes"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// minBallot is the least time that the replicas get, however long a push has waited for its turn.
	minBallot = time.Second
	// lateVotesFor is how long a decided ballot still listens for a dissenter.
	lateVotesFor = time.Second
	// seekPackFor is how long a ballot goes on once a majority is known to lack its pack.
	seekPackFor = 1500 * time.Millisecond
)

// ballot is one vote of the replicas: on a push, or on a chain of landings.
// Its pushes hold their turns throughout, so no entry that conflicts with them
// is proposed meanwhile, and votes cast at different positions are comparable.
type ballot struct {
	repo   *repo
	poll   poll
	pushes []*push
	// before is the number of the last submission that arrived before the ballot was sent.
	before   uint64
	openedAt time.Time
	cast     []castVote
	// objectSource is a node that has objects which others found missing.
	objectSource string
	// packless lists the replicas that could not get a staged pack, unindexed those that are not ready for a landing,
	// and forgetful those whose history is too short.
	packless, unindexed, forgetful []protocol.Peer
	// crowded is set once a replica has had no memory for the run.
	crowded bool
	// winner is set once a majority agrees, or the own replica's vote is proposed for another to confirm.
	winner *pb.Vote
	// outcomes are the winner's, apart from those that a quota overrules.
	outcomes []*pb.Voted
	// charged is what its accepted packs count against a quota.
	charged uint64
}

type castVote struct {
	by protocol.Peer
	*pb.Vote
}

// hold has the replicas run a push whose turn has come.
func (r *repo) hold(first *push) {
	protocol.Assert(first.stage == queued && first.blocked == 0, "a push is voted on in its turn, and in one ballot")
	now := r.env.Now()
	if !now.Before(r.deadlineOf(first)) {
		r.finish(first, overdue())
		return
	}
	// Replicas cannot vote on this, as an entry with no push may come between their votes and its own.
	// But it has its turn alone, so no other push can come between now and then.
	if first.IfLastEntry != nil && !bytes.Equal(first.IfLastEntry, r.state.Id) {
		if r.phase == presumed {
			r.turns.again([]*push{first})
			r.settle()
		} else {
			r.finish(first, r.result(&pb.Outcome{Verdict: pb.Verdict_STALE, Reason: "the repository has been written to since"}))
		}
		return
	}
	b := &ballot{repo: r, pushes: r.chain(first), before: r.coordinator.arrivals, openedAt: now}
	for _, p := range b.pushes {
		p.stage, p.ballot = voting, b
	}
	b.poll = poll{repo: r.name, question: b.question, heard: b.heard, expired: b.expired, deadline: later(r.deadlineOf(first), now.Add(minBallot))}
	if r.phase == presumed || r.isQuiet(first) {
		b.askOwnFirst()
	} else {
		r.term.openTo(&b.poll, r.ballotNodes()...)
	}
}

func (b *ballot) question(string) protocol.Body {
	all := &struct {
		body   pb.Message_Run
		run    pb.Run
		pushes [1]*pb.Push
		packs  [1][]byte
	}{run: pb.Run{Position: b.repo.state.Position, Id: b.repo.state.Id, ObjectSource: b.objectSource, MayDefer: b.mayDefer()}}
	all.body.Run, all.run.Pushes, all.run.Packs = &all.run, all.pushes[:0], all.packs[:0]
	all.run.Credentials, all.run.DonorFallsShort = b.credentials(), b.donorFallsShort()
	for _, p := range b.pushes {
		all.run.Pushes, all.run.Packs = append(all.run.Pushes, p.Push), append(all.run.Packs, p.pack)
	}
	return &all.body
}

func (b *ballot) heard(from protocol.Peer, m *pb.Message) bool {
	vote := castVote{from, m.GetVote()}
	if b.winner != nil {
		b.dissent(vote)
		if len(b.poll.inFlight) == 0 {
			b.poll.close()
		}
		return true
	}
	// An abstention withdraws a vote too, or a replica that has found itself diverged would keep the ballot split.
	b.cast = slices.DeleteFunc(b.cast, func(v castVote) bool { return v.by == from })
	if m.GetRefusal().GetWhy() == pb.Why_NEED_PACKS {
		b.lacksPack(from)
	}
	if ids := m.GetRefusal().GetUnindexed(); ids != nil && b.lacksIndex(from, ids) {
		return true
	}
	if ids := m.GetRefusal().GetUnjudged(); ids != nil && b.lacksHistory(from, ids) {
		return true
	}
	if revoked := m.GetRefusal().GetRevoked(); revoked != nil {
		b.refuseRevoked(revoked)
		return true
	}
	b.crowded = b.crowded || m.GetRefusal().GetWhy() == pb.Why_BUSY
	if vote.Vote == nil || len(vote.Votes) != len(b.pushes) {
		return false
	}
	b.timeChain()
	b.timeOwnVote(from)
	if from.Node == b.repo.coordinator.Self && len(b.cast) == 0 && b.ownVoteCameFirst(vote.Vote) {
		return true
	}
	b.cast = append(b.cast, vote)
	if protocol.HasMajority(b.repo.term.config, func(member *pb.Member) bool {
		return slices.ContainsFunc(b.cast, func(v castVote) bool { return v.by.Is(member) && bytes.Equal(v.Hash, vote.Hash) })
	}) {
		b.decide(vote.Vote)
		return true
	}
	if slices.ContainsFunc(b.cast, func(v castVote) bool { return !bytes.Equal(v.Hash, vote.Hash) }) {
		b.split()
		return false
	}
	return true
}

func (b *ballot) credentials() []*pb.Credential {
	all := slices.Clip(b.pushes[0].credentials())
	for _, p := range b.pushes[1:] {
		all = append(all, p.credentials()...)
	}
	return all
}

// refuseRevoked ends the ballot, and refuses its pushes that have a credential (rule 27). The rest of a chain is run again.
// One replica's word is enough, as a revocation is never taken back.
func (b *ballot) refuseRevoked(revoked *pb.Credential) {
	r := b.repo
	b.poll.close()
	r.turns.again(b.pushes)
	for _, p := range b.pushes {
		if slices.ContainsFunc(p.credentials(), revoked.EqualVT) {
			r.finish(p, protocol.Refuse(pb.Why_REVOKED, ""))
		}
	}
	if r.phase == presumed {
		r.settle()
	}
	r.proceed()
}

// lacksPack cuts the ballot short if too few can find its staged pack, as when a move
// has left that behind. A large push's timeout would keep the turn for minutes.
func (b *ballot) lacksPack(replica protocol.Peer) {
	if !slices.Contains(b.packless, replica) {
		b.packless = append(b.packless, replica)
	}
	soon := b.repo.env.Now().Add(seekPackFor)
	if soon.Before(b.poll.deadline) && !protocol.HasMajority(b.repo.term.config, func(m *pb.Member) bool { return !protocol.IsAmong(m, b.packless) }) {
		b.poll.deadline = soon
	}
}

// split has replicas that disagree, with no majority yet, check themselves and vote again. One that misses an object may be the one that is right.
func (b *ballot) split() {
	missing := slices.ContainsFunc(b.cast, castVote.missesObjects)
	for _, v := range b.cast {
		b.poll.await(v.by.Node)
		b.repo.env.Send(v.by.Node, b.repo.term.message(b.repo.name, &pb.Message_Dissent{Dissent: &pb.Dissent{}}))
		if missing && !v.missesObjects() {
			b.objectSource = v.by.Node
		}
	}
}

// missesObjects marks a vote that may differ only because replicas prune at different times.
func (v castVote) missesObjects() bool {
	return slices.ContainsFunc(v.Votes, func(v *pb.Voted) bool { return v.Outcome.Verdict == pb.Verdict_MISSING_OBJECT })
}

// dissent tells a replica that was outvoted.
func (b *ballot) dissent(v castVote) {
	if v.Vote == nil || bytes.Equal(v.Hash, b.winner.Hash) || v.missesObjects() || (castVote{Vote: b.winner}).missesObjects() {
		return
	}
	outvoted.Inc()
	b.repo.coordinator.Log.Warn("replica outvoted", "repo", b.repo.name, "node", v.by.Node, "push", protocol.PushID(b.pushes[0].Id))
	b.repo.env.Send(v.by.Node, b.repo.term.message(b.repo.name, &pb.Message_Dissent{Dissent: &pb.Dissent{Outvoted: true, Disk: v.by.Disk}}))
}

func (b *ballot) decide(winner *pb.Vote) {
	b.accept(winner)
	for _, v := range b.cast {
		b.dissent(v)
	}
	b.poll.awaited = nil
	if len(b.poll.inFlight) == 0 {
		b.poll.close()
	}
	b.poll.deadline = b.repo.env.Now().Add(lateVotesFor)

	b.rejectLosers(b.pushes[0], winner.Votes[0].Outcome)
	if slices.ContainsFunc(b.votes(), protocol.JoinsEntry) {
		b.repo.accepted = append(b.repo.accepted, b)
	} else {
		b.conclude(nil)
	}
	b.repo.proceed()
}

// votes pairs the winning outcomes with their pushes, which a vote does not repeat.
func (b *ballot) votes() []*pb.Voted {
	votes := make([]*pb.Voted, len(b.pushes))
	for i, v := range b.outcomes {
		votes[i] = &pb.Voted{Push: b.pushes[i].Push, Outcome: v.Outcome, Vote: v.Vote}
	}
	return votes
}

// conclude answers the ballot's pushes. A landing that clashed with an earlier
// one of its chain is told only now, when that one has committed.
func (b *ballot) conclude(holders []*pb.Watermark) {
	if b.charged > 0 {
		b.repo.usage.committed(b.repo.state.Position, b.charged)
	}
	for i, p := range b.pushes {
		b.repo.finish(p, b.repo.result(b.outcomes[i].Outcome, holders...))
	}
}

func (b *ballot) expired() {
	if b.winner != nil {
		return
	}
	refusal := protocol.Refuse(pb.Why_EXPIRED, b.poll.obstacle())
	if b.poll.outlasted() {
		refusal = protocol.Refuse(pb.Why_BUSY, "the replicas were still checking the push after "+maxRunning.String())
	} else if b.crowded {
		refusal = protocol.Refuse(pb.Why_BUSY, "too many pushes are waiting at the replicas")
	}
	for _, p := range b.pushes {
		b.repo.finish(p, refusal)
	}
	if b.repo.phase == presumed {
		b.repo.settle()
	}
	b.repo.proceed()
}

// rejectLosers answers, without running them, the waiting pushes that expect
// other values than a majority just saw. Only those that arrived before the
// ballot was sent qualify: for a later one, what was seen may be in the past.
func (b *ballot) rejectLosers(ran *push, outcome *pb.Outcome) {
	sawRefs := outcome.Verdict == pb.Verdict_ACCEPTED || len(outcome.Seen) > 0
	if !sawRefs || ran.Op == pb.Op_OP_LAND || !protocol.ChangesRefs(ran.Push) { // Only a compare-and-swap shows what they held.
		return
	}
	if len(b.repo.pending) == 1 {
		return
	}
	for _, u := range ran.Updates {
		var seen *pb.Ref
		for p := range b.repo.turns.behind(u.Ref) {
			if p.arrival > b.before {
				break
			}
			if seen == nil {
				seen = valueSeen(u, outcome)
			}
			if p.Op != pb.Op_OP_LAND && p.Key == "" && p.Name == ran.Name && slices.ContainsFunc(p.Updates, func(theirs *pb.Update) bool {
				return theirs.Ref == seen.Name && !bytes.Equal(theirs.Old, seen.Id)
			}) {
				losers.Inc()
				b.repo.finish(p, b.repo.result(&pb.Outcome{Verdict: pb.Verdict_STALE, Ref: seen.Name, Seen: []*pb.Ref{seen}}))
			}
		}
	}
}

func valueSeen(u *pb.Update, outcome *pb.Outcome) *pb.Ref {
	if i := slices.IndexFunc(outcome.Seen, func(r *pb.Ref) bool { return r.Name == u.Ref }); i >= 0 {
		return outcome.Seen[i]
	}
	return &pb.Ref{Name: u.Ref, Id: u.Old}
}
