package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// pushThroughTerms has the coordinator change after each term, until the last of so many, at whose end the push is accepted.
// Running is what each coordinator says of the push meanwhile.
func pushThroughTerms(terms int, term time.Duration, running bool) (answer *Answer, took time.Duration) {
	s := newStage(1)
	s.located.put(s.now, "r", knownPosition{position: 1})
	began, round := s.now, uint64(0)
	s.Push("r", &pb.Push{}, nil, func(a Answer) { answer = &a })
	for ; answer == nil; s.pass(50 * time.Millisecond) {
		for ; len(s.sent) > 0; s.sent = s.sent[1:] {
			m := s.sent[0]
			from, reply := protocol.Peer{Node: m.to, Disk: 1}, protocol.AnswerTo(m.Message, protocol.Refuse(pb.Why_NOT_COORDINATOR, ""))
			switch {
			case m.GetCampaign() != nil:
				round++
				reply.Body, reply.Epoch = protocol.Yes, &pb.Epoch{Version: 1, Round: round, Node: m.to}
				s.Receive(from, reply)
			case m.GetResolve() != nil:
				reply.Body = &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_BUSY, Running: running}}
				s.Receive(from, reply)
			case m.GetSubmit() != nil:
				if terms--; terms == 0 {
					reply.Body = &pb.Message_Result{Result: &pb.Result{Position: 2, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}}
				}
				s.After(term, func() { s.Receive(from, reply) })
			}
		}
	}
	return answer, s.now.Sub(began)
}

func TestALongRunOutlivesManyCoordinators(t *testing.T) {
	for _, term := range []time.Duration{time.Second, 20 * time.Second} {
		answer, _ := pushThroughTerms(10, term, true)
		require.Equal(t, Decided, answer.Status, answer.Err)
	}
}

func TestAPushThatCoordinatorsKeepDroppingEndsWithItsTrueCause(t *testing.T) {
	for running, limit := range map[bool]time.Duration{true: maxOverrun + time.Minute, false: 15 * time.Second} {
		answer, took := pushThroughTerms(-1, 5*time.Second, running)
		require.ErrorIs(t, answer.Err, admission.ErrBusy)
		require.Less(t, took, limit)
	}
}

// A replica promises nothing to a new coordinator while it records an entry, and shows none before it has published it.
// But nodes that seem well may also lack a quorum.
func TestALargePushIsSoughtForHalfAMinuteWhileAMajorityIsWell(t *testing.T) {
	push := &pb.Push{Updates: make([]*pb.Update, 100_000)}
	for down, want := range map[bool]time.Duration{false: resolveTimeout + queueGrace, true: resolveTimeout} {
		s := newStage(1)
		s.group(0).note(&pb.Epoch{Version: 1, Node: "a"})
		s.located.put(s.now, "r", knownPosition{position: 1})
		began, took := s.now, time.Duration(0)
		s.Push("r", push, nil, func(Answer) { took = s.now.Sub(began) })
		s.down = down
		s.pass(2 * want)
		require.InDelta(t, want, took, float64(3*time.Second))
	}
}
