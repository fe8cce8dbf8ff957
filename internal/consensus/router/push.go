package router

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"quorate/internal/admission"
	"quorate/internal/consensus/call"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

const (
	// suspectAfter is how long a submission may go unanswered before the client asks what became of it.
	suspectAfter = 300 * time.Millisecond
	// resolveTimeout is how long the client seeks a quorum for a push that may have applied.
	resolveTimeout = 5 * time.Second
	retryGap       = 2 * time.Millisecond
	maxRetryGap    = 100 * time.Millisecond
)

// pushing is one push from its first submission to its answer. At most one
// submission can still apply: another is sent only when the last never will.
type pushing struct {
	*group
	repo string
	push *pb.Push
	pack []byte
	done func(Answer)
	// since is a position that was published before any submission was sent.
	since   uint64
	lineage uint64
	// seenSound is set if a majority was sound and current there.
	seenSound bool
	began     time.Time
	// deadline is when the push stops being submitted, by Client.now.
	deadline time.Time
	pause    time.Duration
	last     *submission
}

// submission is a push under one id, valid in one epoch.
type submission struct {
	*pushing
	call.Call
	id    []byte
	epoch *pb.Epoch
	// giveUpAt is when the outcome is declared unknown, unless the coordinator says that it is at work.
	giveUpAt  time.Time
	resolving bool
	closed    bool
}

// Push applies push at most once, and calls done with its answer.
func (c *Client) Push(repo string, push *pb.Push, pack []byte, done func(Answer)) {
	now := c.env.Now()
	p := &pushing{group: c.group(c.cluster.Group(repo)), repo: repo, push: push, pack: pack, done: done, began: now, deadline: c.now().Add(protocol.TimeoutOf(push))}
	p.lineage = c.cluster.Config(p.group.id).GetLineage()
	if known, ok := c.located.get(now, repo); ok && known.lineage == p.lineage {
		p.since, p.seenSound = known.position, known.sound
		p.attempt()
		return
	}
	c.Locate(repo, nil, func(place Place, err error) {
		if err != nil {
			p.refuse(errNoMajority)
			return
		}
		known, _ := c.located.get(c.env.Now(), repo)
		p.since, p.lineage, p.seenSound = place.Position, place.Lineage, known.sound
		p.attempt()
	})
}

func (p *pushing) refuse(reason error) {
	answer := Answer{Status: Refused, Err: reason}
	if p.last != nil {
		answer.ID = p.last.id
	}
	p.done(answer)
}

// later calls fn after a pause that grows with each call, and at once the first time.
func (p *pushing) later(fn func()) {
	pause := p.pause
	if p.pause = min(2*pause+retryGap, maxRetryGap); pause == 0 {
		fn()
	} else {
		p.env.After(pause, fn)
	}
}

func (p *pushing) attempt() {
	p.lead(func(r *route) {
		switch left := p.deadline.Sub(p.now()); {
		case left <= 0:
			p.refuse(errNoMajority)
		case r == nil:
			p.later(p.attempt)
		default:
			p.submit(r, left)
		}
	})
}

func (p *pushing) submit(r *route, timeout time.Duration) {
	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), p.env.Random()), p.env.Random())
	s := &submission{pushing: p, id: id, epoch: r.epoch}
	// A push that is submitted again takes two rounds, which find out why one did not do.
	var seenAt *uint64
	if p.last == nil && p.seenSound {
		seenAt = &p.since
	}
	p.last = s
	s.Node, s.Late = r.via, s.suspect
	s.Answer = func(_ protocol.Peer, m *pb.Message) {
		p.answered(r, m)
		s.heard(m)
	}
	m := p.message(pb.Role_COORDINATOR, p.repo, &pb.Message_Submit{Submit: &pb.Submit{
		Push: protocol.WithID(p.push, id, p.began), Pack: p.pack, TimeoutMs: uint32(timeout.Milliseconds()), SeenAt: seenAt,
	}})
	m.Id = p.calls.Open(&s.Call, p.slowAfter(suspectAfter))
	p.send(r, m)
}

// heard takes the coordinator's own answer to the submission.
func (s *submission) heard(m *pb.Message) {
	switch refusal := m.GetRefusal(); refusal.GetWhy() {
	case pb.Why_WHY_NONE:
		s.decided(m.GetResult())
	case pb.Why_UNCERTAIN:
		s.suspect()
	case pb.Why_BUSY:
		s.close()
		s.refuse(fmt.Errorf("%w: %s; try again shortly", admission.ErrBusy, refusal.Detail))
	case pb.Why_EXPIRED:
		s.close()
		s.refuse(noQuorum("no majority of the repository's replicas agreed in time; try again later"))
	default:
		s.void()
	}
}

func (s *submission) close() {
	s.closed = true
	s.calls.Close(&s.Call)
}

// void follows proof that the submission never applied and never will.
func (s *submission) void() {
	s.close()
	s.later(s.attempt)
}

func (s *submission) decided(r *pb.Result) {
	s.close()
	answer := Answer{Status: Decided, ID: s.id, Outcome: r.Outcome, Position: r.Position}
	if r.Outcome.Verdict == pb.Verdict_REPEATED {
		answer.Outcome, answer.Position = r.Outcome.First, r.Outcome.FirstPosition
	}
	s.done(answer)
}

func (s *submission) unknown(reason error) {
	s.close()
	s.done(Answer{Status: Unknown, ID: s.id, Err: reason})
}

// suspect starts to ask what became of the submission. Its own answer may still come first.
func (s *submission) suspect() {
	if !s.resolving {
		resolves.Inc()
		s.resolving, s.giveUpAt = true, s.now().Add(resolveTimeout)
		s.resolve()
	}
}

func (s *submission) resolve() {
	if s.closed {
		return
	}
	if s.now().After(s.giveUpAt) {
		s.unknown(noQuorum("the replicas stopped answering while the push was in flight"))
		return
	}
	s.lead(func(r *route) {
		if r == nil || s.closed {
			s.later(s.resolve)
			return
		}
		m := s.message(pb.Role_COORDINATOR, s.repo, &pb.Message_Resolve{Resolve: &pb.Resolve{Id: s.id, Epoch: s.epoch}})
		s.ask(r, m, s.slowAfter(leadTimeout), func(answer *pb.Message) {
			switch {
			case s.closed:
			case answer.GetFenced() != nil:
				s.find(answer.GetFenced().Position)
			case answer.GetRefusal().GetWhy() == pb.Why_BUSY:
				s.giveUpAt = s.now().Add(resolveTimeout)
				s.env.After(suspectAfter/2, s.resolve)
			default:
				s.later(s.resolve)
			}
		})
	})
}

// find looks for the submission, which has applied by position if it ever will.
func (s *submission) find(position uint64) {
	config := s.cluster.Config(s.group.id)
	if config.Lineage != s.lineage {
		s.unknown(noQuorum("the repository was reopened from a survivor while the push was in flight"))
		return
	}
	if position <= s.since {
		s.void()
		return
	}
	read := &pb.Read{What: &pb.Read_Find{Find: &pb.FindPush{Id: s.id, Since: s.since}}}
	s.Read(Place{Repo: s.repo, Position: position, Lineage: s.lineage}, read, func(reading *pb.Reading, err error) {
		switch {
		case s.closed:
		case errors.Is(err, ErrTrimmed):
			s.unknown(noQuorum("the replicas' history does not show whether the push applied"))
		case err != nil:
			s.later(s.resolve)
		case reading.Found != nil:
			s.decided(reading.Found)
		default:
			s.void()
		}
	})
}
