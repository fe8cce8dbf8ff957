package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/admission"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// failures starts one call of each kind that nobody answers, and returns their errors after meanwhile and their timeouts.
func (s *stage) failures(t *testing.T, meanwhile func()) (errs []error) {
	s.Locate("r", nil, func(_ Place, err error) { errs = append(errs, err) })
	s.Read(Place{Repo: "r"}, &pb.Read{}, func(_ *pb.Reading, err error) { errs = append(errs, err) })
	s.Push("other", &pb.Push{}, nil, func(a Answer) { errs = append(errs, a.Err) })
	meanwhile()
	s.pass(2 * readTimeout)
	require.Len(t, errs, 3)
	return errs
}

func TestOneNodesQueueIsTheMajoritysWhileAnotherIsSilent(t *testing.T) {
	s := newStage(1)
	s.backlogs = map[string]time.Duration{"b": time.Second}
	require.Zero(t, protocol.BacklogOf([]string{"a", "b", "c"}, s))
	s.unwell = map[string]protocol.Health{"a": protocol.Overdue}
	require.Equal(t, time.Second, protocol.BacklogOf([]string{"a", "b", "c"}, s))
	for _, err := range s.failures(t, func() {}) {
		require.ErrorIs(t, err, admission.ErrBusy)
	}
}

func TestAQueueThatHasJustEndedIsNotCalledNoQuorum(t *testing.T) {
	s := newStage(1)
	s.backlogs = map[string]time.Duration{"a": time.Second, "b": time.Second}
	for _, err := range s.failures(t, func() {
		s.pass(readTimeout - 100*time.Millisecond)
		s.backlogs = nil
	}) {
		require.ErrorIs(t, err, admission.ErrBusy)
	}
	s.pass(resolveTimeout)
	for _, err := range s.failures(t, func() {}) {
		require.ErrorIs(t, err, ErrNoQuorum, "a queue of long ago explains nothing")
	}
}

func TestAPushInALongQueueIsNotSoonGivenUpAsUnknown(t *testing.T) {
	s := newStage(1)
	s.group(0).note(&pb.Epoch{Version: 1, Node: "a"})
	s.located.put(s.now, "r", knownPosition{position: 1})
	s.backlogs = map[string]time.Duration{"a": time.Second, "b": time.Second}
	var answers []Answer
	s.Push("r", &pb.Push{}, nil, func(a Answer) { answers = append(answers, a) })
	s.pass(queueGrace)
	require.Empty(t, answers)
	s.pass(3 * resolveTimeout)
	require.Len(t, answers, 1)
	require.Equal(t, Unknown, answers[0].Status)
}

func TestAPushOutlastsMembersThatAreSlowToGiveUpTheirCoordinator(t *testing.T) {
	for loyalFor, submitted := range map[time.Duration]bool{6 * time.Second: true, time.Minute: false} {
		s, paused := newStage(1), &pb.Epoch{Version: 1, Round: 1, Node: "a"}
		s.unwell = map[string]protocol.Health{"a": protocol.Overdue}
		s.group(0).note(paused)
		s.located.put(s.now, "r", knownPosition{position: 1})
		var refusal error
		s.Push("r", &pb.Push{}, nil, func(a Answer) { refusal = a.Err })
		seen := false
		for began, next := s.now, 0; !seen && refusal == nil && s.now.Sub(began) < 20*time.Second; s.pass(time.Millisecond) {
			for end := len(s.sent); next < end; next++ {
				m := s.sent[next]
				if seen = seen || m.GetSubmit() != nil; m.to == "a" || m.GetLead() == nil {
					continue
				}
				answer := protocol.AnswerTo(m.Message, protocol.Refuse(pb.Why_LOYAL, ""))
				if answer.Epoch = paused; s.now.Sub(began) > loyalFor {
					answer.Body, answer.Epoch = protocol.Yes, &pb.Epoch{Version: 1, Round: 2, Node: m.to}
				}
				s.Receive(protocol.Peer{Node: m.to, Disk: 1}, answer)
			}
		}
		require.Equal(t, submitted, seen)
		require.Equal(t, submitted, refusal == nil, refusal)
	}
}
