package router

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"quorate/internal/base/admission"
	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file submits a push to its group's coordinator (rule 4).
//
// Invariants:
//   - At most one submission of a push can still apply. Another is sent only when the last never will.
//   - A push is refused only while none of its submissions can apply.
//   - Every push is answered: nothing that a coordinator says moves its limit.

const (
	// suspectAfter is how long a submission may go unanswered before the client asks what became of it.
	suspectAfter = 300 * time.Millisecond
	// resolveTimeout is how long the client seeks a quorum for a push that may have applied.
	resolveTimeout = 5 * time.Second
	// queueGrace is added to that while a majority is up, and is slow to answer only because of its queues or a failover.
	queueGrace = 25 * time.Second
	// maxOverrun is how long after its deadline a push is waited for while its coordinator is at work on it. A run may take that long.
	maxOverrun = 10 * time.Minute
	// overrunGrace is how long a push whose run has outlasted its deadline may take to find the next coordinator.
	overrunGrace = 2 * time.Second
	// checkedFor spares a push that is submitted at once a second check of its credentials. Its gateway has only just made one.
	checkedFor  = 20 * time.Millisecond
	retryGap    = 2 * time.Millisecond
	maxRetryGap = 100 * time.Millisecond
)

// pendingPush is one push from its first submission to its answer.
type pendingPush struct {
	client *Client
	group  *group
	repo   string
	push   *pb.Push
	pack   []byte
	done   func(Answer)
	// since is a position that was published before any submission was sent.
	since   uint64
	lineage uint64
	// seenSound is set if a majority was sound and current there.
	seenSound bool
	began     time.Time
	// deadline is when the push stops being submitted, by Client.now.
	deadline time.Time
	// limit is when a submission that may still apply is given up as unknown, whatever is heard.
	limit time.Time
	// overran is set once a coordinator has been at work on it past its deadline, and reprieved once it has had more time for that.
	overran, reprieved bool
	pause              time.Duration
	last               *submission
	// strandedBytes is its part of the client's.
	strandedBytes int
	failover      Failover
}

// submission is a push under one id, valid in one epoch.
type submission struct {
	client *Client
	push   *pendingPush
	call   call.Call
	id     []byte
	epoch  *pb.Epoch
	// It was sent at sentAt and first doubted at doubtedAt. Electing is how much of the time since then went to finding a coordinator.
	sentAt, doubtedAt time.Time
	electing          time.Duration
	// giveUpAt is when the outcome is declared unknown, unless the coordinator says that it is at work.
	giveUpAt time.Time
	// pausedBefore is for how long this process had been paused, in all, when it was sent.
	pausedBefore time.Duration
	// running is the coordinator's last word on whether the replicas' run is getting further.
	running bool
	// lackedMajority is set if its coordinator gave up for want of one, and not for a successor.
	lackedMajority bool
	resolving      bool
	closed         bool
}

// Push applies push at most once, and calls done with its answer.
func (c *Client) Push(repo string, push *pb.Push, pack []byte, done func(Answer)) {
	now := c.env.Now()
	p := &pendingPush{client: c, group: c.group(c.cluster.Group(repo)), repo: repo, push: push, pack: pack, done: done, began: now, deadline: c.now().Add(protocol.TimeoutOf(push))}
	p.limit, p.lineage = p.deadline.Add(maxOverrun), c.cluster.Config(p.group.id).GetLineage()
	if err := c.strandedRefusal(p.group.id); err != nil && len(pack) > 0 {
		p.refuse(err)
		return
	}
	if push.Op == pb.Op_OP_PURGE {
		p.clearWay()
	}
	if known, ok := c.located.get(now, repo); ok && known.lineage == p.lineage {
		p.since, p.seenSound = known.position, known.sound
		p.attempt()
		return
	}
	p.strand(!protocol.Reachable(c.cluster.Config(p.group.id), c.env))
	c.Locate(repo, nil, func(place Place, err error) {
		if err != nil {
			p.refuse(err)
			return
		}
		known, _ := c.located.get(c.env.Now(), repo)
		p.since, p.lineage, p.seenSound = place.Position, place.Lineage, known.sound
		p.attempt()
	})
}

func (p *pendingPush) refuse(reason error) {
	answer := Answer{Status: Refused, Err: reason}
	if p.last != nil {
		answer.ID = p.last.id
	}
	p.finish(answer)
}

func (p *pendingPush) finish(answer Answer) {
	p.strand(false)
	answer.Failover = p.failover
	p.done(answer)
}

// later calls fn after a pause that grows with each call, and at once the first time.
func (p *pendingPush) later(fn func()) {
	p.group = p.client.group(p.client.cluster.Group(p.repo)) // The groups may have been doubled.
	p.client.noteQueue(p.group.id)
	p.noteLate()
	pause := p.pause
	p.pause = min(2*pause+retryGap, maxRetryGap)
	if pause == 0 {
		fn()
	} else {
		p.client.env.After(pause, fn)
	}
}

// reopened reports whether the group has been reopened since the push began. The proof
// that a submission will never apply may then be gone, while a survivor has it recorded.
func (p *pendingPush) reopened() bool {
	return p.client.cluster.Config(p.group.id).GetLineage() != p.lineage
}

// lead is group.lead, and adds the time of any search to spent.
func (p *pendingPush) lead(spent *time.Duration, done func(*route)) {
	if r := p.group.knownRoute(); r != nil {
		done(r)
		return
	}
	began := p.client.env.Now()
	p.group.seek(false, func(r *route) {
		*spent += p.client.env.Now().Sub(began)
		done(r)
	})
}

func (p *pendingPush) attempt() {
	p.lead(&p.failover.Elect, func(r *route) {
		if now := p.client.now(); p.group.awaitsFailover() && p.client.env.Now().Sub(p.began) < protocol.TimeoutOf(p.push)+failoverGrace || p.client.awaitsDoubling() {
			p.deadline = now.Add(max(p.deadline.Sub(now), overrunGrace))
		}
		switch left := p.deadline.Sub(p.client.now()); {
		case p.last != nil && p.reopened():
			p.last.unknown(errReopened)
		case left <= 0 && r != nil && p.last != nil && !p.last.lackedMajority && !p.client.isUnwell(p.group.id):
			p.refuse(p.client.timedOut(p.group.id, errInterrupted))
		case left <= 0:
			p.refuse(p.client.timedOut(p.group.id, errNoMajority))
		case r == nil:
			p.later(p.attempt)
		case p.mayBeRevoked():
			p.refuse(ErrRevoked)
		default:
			p.submit(r, left)
		}
	})
}

// mayBeRevoked is for a push that has waited for its group, or is to be submitted again (rule 27). A revocation does without
// a group whose majority is down, so the replicas that return may not know of one that has returned meanwhile.
func (p *pendingPush) mayBeRevoked() bool {
	hasWaited := p.last != nil || p.client.env.Now().Sub(p.began) >= checkedFor
	return hasWaited && p.client.MayBeRevoked != nil && slices.ContainsFunc(p.push.Credentials, p.client.MayBeRevoked)
}

func (p *pendingPush) submit(r *route, timeout time.Duration) {
	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), p.client.env.Random()), p.client.env.Random())
	s := &submission{client: p.client, push: p, id: id, epoch: r.epoch, sentAt: p.client.env.Now(), pausedBefore: p.client.clock.paused}
	// A push that is submitted again takes two rounds, which find out why one did not do.
	var seenAt *uint64
	if p.last == nil && p.seenSound {
		seenAt = &p.since
	}
	p.last = s
	s.call.Node, s.call.Late = r.via, s.suspect
	s.call.Answer = func(_ protocol.Peer, m *pb.Message) {
		p.group.answered(r, m)
		s.heard(m)
	}
	m := p.client.message(pb.Role_COORDINATOR, p.repo, &pb.Message_Submit{Submit: &pb.Submit{
		Push: protocol.WithID(p.push, id, p.began), Pack: p.pack, TimeoutMs: uint32(timeout.Milliseconds()), SeenAt: seenAt,
		Credentials: p.push.Credentials,
	}})
	m.Id = p.client.calls.Open(&s.call, p.client.slowAfter(suspectAfter))
	p.group.send(r, m)
}

// heard takes the coordinator's own answer to the submission.
func (s *submission) heard(m *pb.Message) {
	refusal := m.GetRefusal()
	s.lackedMajority = refusal.GetWhy() == pb.Why_NO_QUORUM || refusal.GetWhy() == pb.Why_UNCERTAIN && m.Epoch == nil
	switch refusal.GetWhy() {
	case pb.Why_WHY_NONE:
		s.decided(m.GetResult())
	case pb.Why_UNCERTAIN:
		s.suspect()
	case pb.Why_REVOKED:
		s.close()
		s.push.refuse(ErrRevoked)
	case pb.Why_BUSY:
		s.refused(fmt.Errorf("%w: %s; try again shortly", admission.ErrBusy, refusal.Detail))
	case pb.Why_EXPIRED:
		if s.client.awaitsDoubling() {
			s.void()
			return
		}
		err := notAgreed(refusal.Detail)
		if refusal.Detail == "" && s.client.isQueued(s.push.group.id) {
			err = errBacklog
		}
		s.refused(err)
	default:
		s.void()
	}
}

// refused follows the coordinator's word that the submission ran out of time or room. If this process was paused meanwhile,
// the coordinator may have been too, and its clock counted the pause. The push then gets the time that it has left.
func (s *submission) refused(reason error) {
	if s.client.now().Before(s.push.deadline) && s.client.clock.paused > s.pausedBefore {
		s.void()
		return
	}
	s.close()
	s.push.refuse(cmp.Or(s.client.outage(s.push.group.id), reason))
}

func (s *submission) close() {
	s.closed = true
	s.client.calls.Close(&s.call)
}

// void follows proof that the submission never applied and never will. If its run was getting further, the push's time starts again:
// a loaded group can change coordinators several times in one long run. Any other that a coordinator has kept
// past its deadline is submitted only once more, as the replicas may be unable to record it.
func (s *submission) void() {
	s.close()
	s.countAsLost()
	switch p, now := s.push, s.client.now(); {
	case now.After(p.limit):
	case s.running:
		p.overran, p.deadline = false, now.Add(protocol.TimeoutOf(p.push))
	case p.overran && !p.reprieved:
		p.reprieved, p.deadline = true, now.Add(overrunGrace)
	}
	s.push.later(s.push.attempt)
}

// countAsLost counts the submission's time toward the push's failover. One that its coordinator decides was only slow.
func (s *submission) countAsLost() {
	f, now := &s.push.failover, s.client.env.Now()
	doubtedAt := cmp.Or(s.doubtedAt, now)
	f.Detect += doubtedAt.Sub(s.sentAt)
	f.Elect += s.electing
	f.Resolve += now.Sub(doubtedAt) - s.electing
}

func (s *submission) decided(r *pb.Result) {
	s.close()
	s.push.finish(answerOf(r, s.id))
}

func (s *submission) unknown(reason error) {
	s.close()
	s.push.finish(Answer{Status: Unknown, ID: s.id, Err: reason})
}
