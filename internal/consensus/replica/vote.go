package replica

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// keepRunFor is how long a run waits for its entry. After that the entry runs it again.
	keepRunFor = 10 * time.Second
	// A replica that lags a storm may take one part in laggingShare of the memory, and leaves the rest to its neighbours.
	laggingShare = 3
)

// charged returns how much of the replica's memory one run or one entry counts for.
// The largest push may be over all of a small node's, and would leave no other repository a vote.
func charged(bytes int) int { return min(bytes, maxHeldBytes()/4) }

var errTouched = errors.New("a later entry touched the same references")

// run is this replica's own run of a ballot's pushes. It locks and writes
// nothing, and is kept only to save doing it again when the entry comes.
type run struct {
	*pb.Run
	repo *repo
	// asker is the latest request for the vote.
	asker request
	// started is set once the replica has reached the position, and verdicts once it has ended.
	started  bool
	verdicts []verdict
	// published is set if an entry with one of its pushes came before it could start. The others have then decided the ballot.
	published bool
	// awaitsDonor is set while only a parent or a stage keeps it from starting.
	awaitsDonor bool
	// trial and decided are the task's, until it is done.
	trial   trial
	decided []verdict
	bytes   int
	at      time.Time
}

func (p *repo) vote(req request, asked *pb.Run) {
	p.learn(asked.Position, asked.Id, req.from.Node)
	p.want()
	p.reportCatchingUp(req, asked.Position)
	if revoked := p.replica.revokedAmong(asked.Credentials); revoked != nil {
		p.replica.answer(req, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_REVOKED, Revoked: revoked}})
		return
	}
	// A ballot that asks again waits for the run in progress. Another ballot of the same push may differ in position and in company.
	if same := p.runs[string(asked.Pushes[0].Id)]; same != nil && same.verdicts == nil && same.asker.Id == req.Id {
		same.asker = req
		if same.started {
			p.reportRunning(req)
		} else if asked.DonorFallsShort {
			p.stopAwaitingDonor(same)
		}
		return
	}
	if p.replica.heldBytes >= maxHeldBytes() {
		p.replica.refuse(req, pb.Why_BUSY)
		return
	}
	if p.runBytes >= maxHeldBytes()/laggingShare && asked.Position > p.published()+1 {
		p.replica.abstain(req)
		return
	}
	n := &run{Run: asked, repo: p, asker: req, bytes: charged(req.bytes()), at: p.repair.wantedAt}
	if p.runs == nil {
		p.runs = map[string]*run{}
	}
	for _, push := range asked.Pushes {
		p.dropRun(p.runs[string(push.Id)])
	}
	for _, push := range asked.Pushes {
		p.runs[string(push.Id)] = n
	}
	p.holdRun(n.bytes)
	p.watch()
	p.startAt(asked.Position, n)
}

// startAt starts a run once the replica has reached a position, and is on the live stream. A replica that is catching up
// holds seconds of ballots that the others have long decided. If it ran those too, it would gain no more than a live replica can.
func (p *repo) startAt(position uint64, n *run) {
	p.await(waiter{position: position, evenDiverged: needsNoData(n.Pushes), done: func(reached bool) {
		switch {
		case !reached || n.published:
			p.dropRun(n)
			p.replica.abstain(n.asker)
		case p.lags():
			p.startAt(p.known.Position, n)
		default:
			p.startAfterDonor(n)
		}
	}})
}

// lags reports whether the replica is further behind than the live stream is, and has the next entry to go on with.
func (p *repo) lags() bool { return p.known.GetPosition() > p.published()+liveLag && !p.stale() }

// revokedAmong returns the first of some credentials that this node knows to be revoked, or nil (rule 27).
// Nodes hear of a revocation at different times, so this is a reason to give no vote, and never part of one.
func (r *Replica) revokedAmong(credentials []*pb.Credential) *pb.Credential {
	if i := slices.IndexFunc(credentials, r.IsRevoked); i >= 0 {
		return credentials[i]
	}
	return nil
}

func (p *repo) start(n *run) {
	n.started = true
	n.trial = p.trial(n.Pushes)
	n.trial.mayDefer = n.MayDefer
	if n.ObjectSource != "" && n.ObjectSource != p.replica.Self {
		n.trial.objectSources = []string{n.ObjectSource}
	}
	p.replica.start(p.name, n)
}

func (n *run) work() (err error) {
	n.decided, err = n.trial.run(func(v View) ([][]byte, error) { return n.Packs, untouchedSince(v, n.Position, n.Pushes) })
	return err
}

func (n *run) done(err error) {
	p := n.repo
	defer p.advance()
	if err == nil {
		p.replica.answer(n.asker, voteOf(n.decided))
		p.keep(n, n.decided)
		return
	}
	p.dropRun(n)
	p.trialFailed(err)
	beyondHistory, isBeyond := errors.AsType[unjudged](err)
	switch deferred, isDeferred := errors.AsType[unindexed](err); {
	case isBeyond:
		p.replica.answer(n.asker, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_ABSTAIN, Unjudged: beyondHistory}})
	case isDeferred:
		p.group.longRunAt = p.env.Now() // Past its deadline, a push outlives only one change of coordinator.
		p.replica.answer(n.asker, &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_ABSTAIN, Unindexed: deferred}})
	case errors.Is(err, ErrNoPack):
		p.replica.refuse(n.asker, pb.Why_NEED_PACKS)
	default:
		p.replica.abstainAfter(n.asker, err)
	}
}

// untouchedSince fails if a replica that is ahead would not see what the others see at position.
func untouchedSince(v View, position uint64, pushes []*pb.Push) error {
	if at := v.Row().State.GetPosition(); at == position {
		return nil
	} else if at < position { // The node left the group since it was asked, and the data is gone.
		return errTouched
	}
	ours, touched := protocol.Footprint{}, false
	for _, push := range pushes {
		ours.Add(push)
	}
	err := v.Entries(position, func(e *pb.Entry) bool {
		for _, later := range e.Pushes {
			touched = touched || ours.Conflicts(later.Push)
		}
		return !touched
	})
	if touched || errors.Is(err, ErrTrimmed) {
		return errTouched
	}
	return err
}

func voteOf(verdicts []verdict) *pb.Message_Vote {
	all := &struct {
		body  pb.Message_Vote
		vote  pb.Vote
		list  [1]*pb.Voted
		votes [1]pb.Voted
	}{}
	list, votes := sized(&all.list, len(verdicts)), sized(&all.votes, len(verdicts))
	for i, v := range verdicts {
		list[i], votes[i].Outcome, votes[i].Vote = &votes[i], v.Outcome, v.Vote
	}
	all.body.Vote, all.vote.Hash, all.vote.Votes = &all.vote, protocol.VoteOnAll(list), list
	return &all.body
}

// keep holds on to a finished run if it may end in an entry.
func (p *repo) keep(n *run, verdicts []verdict) {
	joins, size := false, 0
	for _, v := range verdicts {
		joins = joins || protocol.JoinsEntry(&pb.Voted{Push: v.Push, Outcome: v.Outcome})
		if v.checked != nil {
			size += v.checked.Bytes()
		}
	}
	if !joins || p.runs[string(n.Pushes[0].Id)] != n {
		p.dropRun(n)
		return
	}
	n.verdicts, n.at = verdicts, p.env.Now()
	size = charged(n.bytes+size) - n.bytes
	n.bytes += size
	p.holdRun(size)
}

func (p *repo) dropRun(n *run) {
	if n == nil || p.runs[string(n.Pushes[0].Id)] != n {
		return
	}
	for _, push := range n.Pushes {
		delete(p.runs, string(push.Id))
	}
	p.holdRun(-n.bytes)
}

func (p *repo) holdRun(bytes int) {
	p.runBytes += bytes
	p.replica.heldBytes += bytes
}

func (p *repo) expireRuns(now time.Time) {
	for _, n := range p.runs {
		if n.verdicts != nil && now.Sub(n.at) > keepRunFor {
			p.dropRun(n)
		}
	}
}

// recall returns what the kept runs have for an entry's pushes: their packs
// and, if every one gave the winning vote, their objects. Running says that
// one of them has not ended yet. Packs is nil if no run is kept.
func (p *repo) recall(e *pb.Entry) (packs [][]byte, checked []Checked, running bool) {
	if len(p.runs) == 0 && len(e.Pushes) > 0 {
		return nil, nil, false
	}
	packs, checked = make([][]byte, len(e.Pushes)), make([]Checked, len(e.Pushes))
	complete := true
	var n *run
	for i, at := 0, 0; i < len(e.Pushes); i++ {
		won := e.Pushes[i]
		if next := p.runs[string(won.Push.Id)]; next != n {
			n, at = next, 0
		}
		if n == nil {
			complete = false
			continue
		}
		for !bytes.Equal(n.Pushes[at].Id, won.Push.Id) {
			at = (at + 1) % len(n.Pushes)
		}
		packs[i] = n.Packs[at]
		if n.verdicts != nil && bytes.Equal(n.verdicts[at].Vote, won.Vote) {
			checked[i] = n.verdicts[at].checked
		} else {
			complete, running = false, running || n.started && n.verdicts == nil
		}
	}
	if !complete {
		checked = nil
	}
	return packs, checked, running
}
