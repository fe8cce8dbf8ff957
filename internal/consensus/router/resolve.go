package router

import (
	"errors"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol/pb"
)

// This file finds out what became of a submission whose answer is late or lost (rule 11).
//
// Invariants:
//   - A submission is void only once the coordinator has fenced it, so that it can
//     no longer apply, and a replica at the fence has not found it in history.
//   - The outcome is unknown only if that proof cannot be had in time.

// suspect starts to ask what became of the submission. Its own answer may still come first.
func (s *submission) suspect() {
	if !s.resolving {
		resolves.Inc()
		s.client.noteWait(s.push.group.id, &s.call)
		s.resolving, s.doubtedAt, s.giveUpAt = true, s.client.env.Now(), s.client.now().Add(resolveTimeout)
		s.resolve()
	}
}

func (s *submission) resolve() {
	if s.closed {
		return
	}
	if s.client.now().After(s.push.limit) {
		s.unknown(errOverrun)
		return
	}
	s.push.noteLate()
	// Sound replicas take long to record and publish a large push, and can tell nothing meanwhile.
	inTime := s.client.now().Before(s.push.deadline) && !s.client.isUnwell(s.push.group.id)
	excused := inTime || s.client.isQueued(s.push.group.id) || s.push.group.awaitsFailover() || s.client.awaitsDoubling()
	if overdue := s.client.now().Sub(s.giveUpAt); overdue > queueGrace || overdue > 0 && !excused {
		s.unknown(noQuorum("the replicas stopped answering while the push was in flight"))
		return
	}
	s.push.lead(&s.electing, func(r *route) {
		if r == nil || s.closed {
			s.push.later(s.resolve)
			return
		}
		m := s.client.message(pb.Role_COORDINATOR, s.push.repo, &pb.Message_Resolve{Resolve: &pb.Resolve{Id: s.id, Epoch: s.epoch}})
		s.push.group.ask(r, m, s.client.slowAfter(leadTimeout), func(answer *pb.Message) {
			switch {
			case s.closed:
			case answer.GetFenced() != nil:
				s.find(answer.GetFenced().Position)
			case answer.GetRefusal().GetWhy() == pb.Why_BUSY:
				s.giveUpAt, s.running = s.client.now().Add(resolveTimeout), answer.GetRefusal().Running
				s.push.overran = s.push.overran || s.client.now().After(s.push.deadline)
				s.resolveAgain(r.epoch.Node)
			default:
				s.push.later(s.resolve)
			}
		})
	})
}

// resolveAgain waits while a coordinator is at work on the submission, but no longer than that stays well.
func (s *submission) resolveAgain(coordinator string) {
	wait := &call.Call{Among: []string{coordinator}}
	wait.Late = func() {
		s.client.calls.Close(wait)
		s.resolve()
	}
	s.client.calls.Open(wait, suspectAfter/2)
}

// find looks for the submission, which has applied by position if it ever will.
func (s *submission) find(position uint64) {
	if s.push.reopened() {
		s.unknown(errReopened)
		return
	}
	if position <= s.push.since {
		s.void()
		return
	}
	read := &pb.Read{What: &pb.Read_Find{Find: &pb.FindPush{Id: s.id, Since: s.push.since}}}
	s.client.Read(Place{Repo: s.push.repo, Position: position, Lineage: s.push.lineage}, read, func(reading *pb.Reading, err error) {
		switch {
		case s.closed:
		case errors.Is(err, ErrTrimmed):
			s.unknown(noQuorum("the replicas' history does not show whether the push applied"))
		case err != nil:
			s.push.later(s.resolve)
		case reading.Found != nil:
			s.countAsLost()
			s.decided(reading.Found)
		default:
			s.void()
		}
	})
}
