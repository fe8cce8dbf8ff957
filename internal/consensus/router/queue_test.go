package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
	"quorate/internal/base/memory"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// unanswered starts one call of each kind that nobody answers, and collects their errors.
func (s *stage) unanswered() *[]error {
	var errs []error
	s.Locate("r", nil, func(_ Place, err error) { errs = append(errs, err) })
	s.Read(Place{Repo: "r"}, &pb.Read{}, func(_ *pb.Reading, err error) { errs = append(errs, err) })
	s.Push("other", &pb.Push{}, nil, func(a Answer) { errs = append(errs, a.Err) })
	return &errs
}

// failures returns the errors of such calls after their timeouts.
func (s *stage) failures(t *testing.T) []error {
	errs := s.unanswered()
	s.pass(2 * readTimeout)
	prompt := len(*errs)
	s.pass(readGrace)
	for _, err := range (*errs)[prompt:] {
		require.ErrorIs(t, err, admission.ErrBusy, "only a queue is worth a longer wait")
	}
	require.Len(t, *errs, 3)
	return *errs
}

func TestOneNodesQueueIsTheMajoritysWhileAnotherIsSilent(t *testing.T) {
	s := newStage(1)
	s.backlogs = map[string]time.Duration{"b": time.Second}
	require.Zero(t, protocol.BacklogOf([]string{"a", "b", "c"}, s))
	s.unwell = map[string]protocol.Health{"a": protocol.Overdue}
	require.Equal(t, time.Second, protocol.BacklogOf([]string{"a", "b", "c"}, s))
	for _, err := range s.failures(t) {
		require.ErrorIs(t, err, admission.ErrBusy)
	}
}

func TestAQueueThatHasJustEndedIsNotCalledNoQuorum(t *testing.T) {
	s := newStage(1)
	s.backlogs = map[string]time.Duration{"a": time.Second, "b": time.Second}
	errs := s.unanswered()
	s.pass(readTimeout - 100*time.Millisecond)
	s.backlogs = nil
	s.pass(readGrace)
	require.Len(t, *errs, 3)
	for _, err := range *errs {
		require.ErrorIs(t, err, admission.ErrBusy)
	}
	s.pass(resolveTimeout)
	for _, err := range s.failures(t) {
		require.ErrorIs(t, err, ErrNoQuorum, "a queue of long ago explains nothing")
	}
}

func TestAQueueThatEndsBeforeACallIsLateIsRemembered(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		s := newStage(1)
		s.backlogs = map[string]time.Duration{"a": time.Second, "b": time.Second}
		errs := s.unanswered()
		s.pass(readTimeout - time.Second)
		s.backlogs, s.now = nil, s.now.Add(pause)
		s.pass(readTimeout + readGrace)
		require.Len(t, *errs, 3)
		for _, err := range *errs {
			require.ErrorIs(t, err, admission.ErrBusy, "after a pause of the gateway for %v", pause)
		}
	}
}

func TestAReadThatWaitsForARecordedEntryEndsWithItsTrueCause(t *testing.T) {
	for backlog, want := range map[time.Duration]string{0: "has not committed", time.Second: "busy"} {
		s := newStage(1)
		s.backlogs = map[string]time.Duration{"a": backlog, "b": backlog}
		var failure error
		s.Locate("r", nil, func(_ Place, err error) { failure = err })
		for _, m := range s.sent[:2] {
			s.Receive(protocol.Peer{Node: m.to, Disk: 1}, protocol.AnswerTo(m.Message, &pb.Message_ProbeReply{ProbeReply: &pb.ProbeReply{Position: 1, Recorded: true}}))
		}
		s.pass(2 * time.Second)
		s.backlogs = nil
		s.pass(readTimeout + readGrace)
		require.ErrorContains(t, failure, want)
	}
}

func TestAPushThatExpiredInAPauseOfTheMachineIsSubmittedAgain(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		s := newStage(1)
		s.group(0).note(&pb.Epoch{Version: 1, Node: "a"})
		s.located.put(s.now, "r", knownPosition{position: 1})
		var answers []Answer
		s.Push("r", &pb.Push{}, nil, func(a Answer) { answers = append(answers, a) })
		first := s.sent[len(s.sent)-1]
		s.sent, s.now = nil, s.now.Add(pause)
		s.Receive(protocol.Peer{Node: first.to, Disk: 1}, protocol.AnswerTo(first.Message, protocol.Refuse(pb.Why_EXPIRED, "")))
		if pause == 0 {
			require.Len(t, answers, 1)
		} else {
			require.Empty(t, answers)
			require.NotNil(t, s.sent[0].GetSubmit())
		}
	}
}

func TestAFullDiskIsNotCalledBusy(t *testing.T) {
	for detail, want := range map[string]string{"": "busy", "the disk is full": "the disk is full"} {
		s := newStage(1)
		s.backlogs = map[string]time.Duration{"a": time.Second, "b": time.Second}
		s.group(0).note(&pb.Epoch{Version: 1, Node: "a"})
		s.located.put(s.now, "r", knownPosition{position: 1})
		var answer Answer
		s.Push("r", &pb.Push{}, nil, func(a Answer) { answer = a })
		sent := s.sent[len(s.sent)-1]
		s.Receive(protocol.Peer{Node: sent.to, Disk: 1}, protocol.AnswerTo(sent.Message, protocol.Refuse(pb.Why_EXPIRED, detail)))
		require.ErrorContains(t, answer.Err, want)
	}
}

func TestTwoFullDisksAreNamedWhereverAPushRunsOutOfTime(t *testing.T) {
	for _, why := range []pb.Why{pb.Why_EXPIRED, pb.Why_BUSY, pb.Why_NOT_COORDINATOR} {
		s := newStage(1)
		s.backlogs = map[string]time.Duration{"a": time.Second, "b": time.Second}
		push := func(full bool) (err error) {
			s.group(0).note(&pb.Epoch{Version: 1, Node: "a"})
			for s.Push("r", &pb.Push{}, nil, func(a Answer) { err = a.Err }); err == nil; s.pass(time.Millisecond) {
				for ; len(s.sent) > 0; s.sent = s.sent[1:] {
					m, body := s.sent[0], protocol.Refuse(why, "")
					if m.GetProbe() != nil {
						body = &pb.Message_ProbeReply{ProbeReply: &pb.ProbeReply{Position: 1, Unwritable: full && m.to != "a"}}
					}
					member := s.cluster.Config(0).Members[m.to[0]-'a']
					s.Receive(protocol.Peer{Node: member.Node, Disk: member.Disk}, protocol.AnswerTo(m.Message, body))
				}
			}
			s.pass(time.Second / 2)
			return err
		}
		err := push(true)
		require.ErrorIs(t, err, ErrNoQuorum, why)
		require.ErrorContains(t, err, "b, c: the disk is full", why)
		if why != pb.Why_NOT_COORDINATOR { // That push waits until the outage is long past.
			require.ErrorIs(t, push(false), ErrNoQuorum, "the outage has made the queue")
		}
		s.pass(resolveTimeout)
		require.ErrorIs(t, push(false), admission.ErrBusy, why)
	}
}

func TestMembersThatWaitAfterARestartAreNotCalledBusy(t *testing.T) {
	s := newStage(1)
	s.backlogs = map[string]time.Duration{"a": time.Second, "b": time.Second}
	var errs []error
	s.Locate("r", nil, func(_ Place, err error) { errs = append(errs, err) })
	for began := s.now; len(errs) == 0 && s.now.Sub(began) < 2*readTimeout; s.pass(100 * time.Millisecond) {
		asked := s.sent
		s.sent = nil
		for _, m := range asked {
			if i := slices.IndexFunc(s.cluster.Config(0).Members[:2], func(member *pb.Member) bool { return member.Node == m.to }); i >= 0 {
				from := protocol.Peer{Node: m.to, Disk: s.cluster.Config(0).Members[i].Disk}
				s.Receive(from, protocol.AnswerTo(m.Message, protocol.Refuse(pb.Why_ABSTAIN, "")))
			}
		}
	}
	require.Len(t, errs, 1)
	require.ErrorIs(t, errs[0], ErrNoQuorum)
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

func TestAPushThatIsForEverInProgressIsGivenUpAsUnknown(t *testing.T) {
	s := newStage(1)
	s.group(0).note(&pb.Epoch{Version: 1, Node: "a"})
	s.located.put(s.now, "r", knownPosition{position: 1})
	var answers []Answer
	s.Push("r", &pb.Push{}, nil, func(a Answer) { answers = append(answers, a) })
	began := s.now
	for len(answers) == 0 && s.now.Sub(began) < 2*maxOverrun {
		asked := s.sent
		s.sent = nil
		for _, m := range asked {
			if m.GetResolve() != nil {
				s.Receive(protocol.Peer{Node: m.to, Disk: 1}, protocol.AnswerTo(m.Message, protocol.Refuse(pb.Why_BUSY, "the push is in progress")))
			}
		}
		s.pass(100 * time.Millisecond)
	}
	require.Len(t, answers, 1)
	require.Equal(t, Unknown, answers[0].Status)
	require.InDelta(t, protocol.TimeoutOf(&pb.Push{})+maxOverrun, s.now.Sub(began), float64(time.Second))
}

// pauseCoordinator has the coordinator "a" fall silent. The function that it returns lets a millisecond pass, in which the
// other members keep "a" for loyalFor, and after that take the group if lead is set. It reports whether a push was submitted.
func (s *stage) pauseCoordinator(loyalFor time.Duration, lead bool) (step func() (submitted bool)) {
	paused, began, next := &pb.Epoch{Version: 1, Round: 1, Node: "a"}, s.now, 0
	s.unwell = map[string]protocol.Health{"a": protocol.Overdue}
	s.group(0).note(paused)
	s.located.put(s.now, "r", knownPosition{position: 1})
	return func() (submitted bool) {
		for end := len(s.sent); next < end; next++ {
			m, loyal := s.sent[next], s.now.Sub(began) <= loyalFor
			if submitted = submitted || m.GetSubmit() != nil; m.to == "a" || m.GetCampaign() == nil || !loyal && !lead {
				continue
			}
			answer := protocol.AnswerTo(m.Message, protocol.Refuse(pb.Why_LOYAL, ""))
			if answer.Epoch = paused; !loyal {
				answer.Body, answer.Epoch = protocol.Yes, &pb.Epoch{Version: 1, Round: 2, Node: m.to}
			}
			s.Receive(protocol.Peer{Node: m.to, Disk: 1}, answer)
		}
		s.pass(time.Millisecond)
		return submitted
	}
}

func TestAPushOutlastsMembersThatAreSlowToGiveUpTheirCoordinator(t *testing.T) {
	for loyalFor, submitted := range map[time.Duration]bool{6 * time.Second: true, time.Minute: false} {
		s := newStage(1)
		step := s.pauseCoordinator(loyalFor, true)
		var refusal error
		s.Push("r", &pb.Push{}, nil, func(a Answer) { refusal = a.Err })
		seen := false
		for began := s.now; !seen && refusal == nil && s.now.Sub(began) < 20*time.Second; {
			seen = step()
		}
		require.Equal(t, submitted, seen)
		require.Equal(t, submitted, refusal == nil, refusal)
	}
}

// The nodes report no backlog, as the work of a group without a coordinator waits at the gateway.
func TestTimeLostInASlowFailoverIsNotCalledNoQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		loyalFor time.Duration
		down     bool
		want     error
	}{
		"the members still keep it":          {time.Minute, false, admission.ErrBusy},
		"they have just given it up":         {7 * time.Second, false, admission.ErrBusy},
		"they gave it up at once, in vain":   {100 * time.Millisecond, false, ErrNoQuorum},
		"they kept it, and then fell silent": {7 * time.Second, true, ErrNoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(1)
			step := s.pauseCoordinator(c.loyalFor, false)
			var errs []error
			s.Push("r", &pb.Push{}, nil, func(a Answer) { errs = append(errs, a.Err) })
			for began := s.now; s.now.Sub(began) < 20*time.Second; step() {
				if s.now.Sub(began) == 5*time.Second {
					s.Locate("other", nil, func(_ Place, err error) { errs = append(errs, err) })
				}
				s.down = c.down && s.now.Sub(began) > c.loyalFor
			}
			require.Len(t, errs, 2)
			for _, err := range errs {
				require.ErrorIs(t, err, c.want)
			}
		})
	}
}

// In an overload, probes have taken 750 ms while pings took 56 ms and no node reported a long backlog.
func TestAQueueThatOnlyProbesShowIsNotCalledNoQuorum(t *testing.T) {
	s := newStage(1)
	s.pingTime = 56 * time.Millisecond
	probe := func(took time.Duration) {
		s.sent = nil
		served := s.read(t, "probed")
		s.pass(took)
		s.stand(0, 1)
		s.stand(1, 1)
		require.Len(t, *served, 1)
	}
	requireFailures := func(want error, why string) {
		t.Helper()
		for _, err := range s.failures(t) {
			require.ErrorIs(t, err, want, why)
		}
	}
	probe(2 * time.Second)
	requireFailures(ErrNoQuorum, "one slow probe is no queue")
	for range 100 {
		probe(750 * time.Millisecond)
	}
	requireFailures(admission.ErrBusy, "probes are slow")
	requireFailures(ErrNoQuorum, "none has been answered for long")
	probe(750 * time.Millisecond)
	s.down = true
	requireFailures(ErrNoQuorum, "no majority is up")
}

func TestPushesBesideStalledDisksLeaveRoomForOthers(t *testing.T) {
	s := newStage(1)
	s.group(0).note(&pb.Epoch{Version: 1, Node: "a"})
	s.unwell = map[string]protocol.Health{"b": protocol.SlowDisk, "c": protocol.SlowDisk}
	var answers []Answer
	pack := make([]byte, memory.Requests.Bytes()/strandedShare/100+1)
	push := func() {
		s.located.put(s.now, "r", knownPosition{position: 1})
		s.Push("r", &pb.Push{}, pack, func(a Answer) { answers = append(answers, a) })
	}
	for range 100 {
		push()
	}
	s.pass(time.Second)
	require.Empty(t, answers)
	push()
	require.Len(t, answers, 1)
	require.Equal(t, Refused, answers[0].Status)
	require.ErrorIs(t, answers[0].Err, ErrNoQuorum)

	s.unwell["b"] = protocol.Overdue
	push()
	require.Len(t, answers, 1, "one late answer is no outage")
	s.pass(3 * resolveTimeout)
	require.Len(t, answers, 102)
	require.Zero(t, s.strandedBytes)
}

func TestRequestsWaitOutADoubling(t *testing.T) {
	s := newStage(1)
	half := s.cluster.Config(0).CloneVT()
	half.Group = 1
	s.cluster.Double(1, []*pb.Config{s.cluster.Config(0), half})
	s.down = true
	s.Changed("a", false)
	var errs []error
	s.Locate("read", nil, func(_ Place, err error) { errs = append(errs, err) })
	s.located.put(s.now, "r", knownPosition{position: 1})
	s.Push("r", &pb.Push{}, nil, func(a Answer) { errs = append(errs, a.Err) })
	s.pass(protocol.DoublingGrace - time.Second)
	require.Empty(t, errs)
	s.pass(2 * resolveTimeout)
	require.Len(t, errs, 2)
	for _, err := range errs {
		require.ErrorIs(t, err, ErrNoQuorum)
	}
}
