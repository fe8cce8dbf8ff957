package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/aftertimer"
)

// stage is an Env whose clock the test moves, with three nodes in every group.
type stage struct {
	*Client
	now    time.Time
	timers []timer
	down   bool
	// returned is a node that came up a second ago.
	returned string
	// unwell has the health of the nodes that are slow or overdue.
	unwell   map[string]protocol.Health
	pingTime time.Duration
	backlogs map[string]time.Duration
	sent     []sent
}

type timer struct {
	at time.Time
	fn func()
}

type sent struct {
	to string
	*pb.Message
}

func newStage(groups uint32) *stage {
	s, cluster := &stage{now: time.Unix(1e9, 0)}, protocol.NewMap(groups)
	for group := range groups {
		cluster.Learn(&pb.Config{Group: group, Version: 1, Members: []*pb.Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 1}, {Node: "c", Disk: 1}}})
	}
	s.Client = New(s, cluster)
	return s
}

func (s *stage) Now() time.Time { return s.now }
func (*stage) Random() uint64   { return 0 }
func (s *stage) After(d time.Duration, fn func()) {
	s.timers = append(s.timers, timer{s.now.Add(d), fn})
}
func (s *stage) NewTimer(fn func()) protocol.Timer { return aftertimer.New(s.After, fn) }
func (*stage) Go(_ string, work, done func())      { work(); done() }
func (s *stage) Send(to string, m *pb.Message)     { s.sent = append(s.sent, sent{to, m}) }

func (s *stage) UpFor(node string) time.Duration {
	if s.down {
		return 0
	}
	if node == s.returned {
		return time.Second
	}
	return time.Hour
}

func (s *stage) Health(node string) protocol.Health {
	switch {
	case s.down:
		return protocol.Down
	case node == s.returned:
		return protocol.Recovering
	case s.unwell[node] != protocol.Down:
		return s.unwell[node]
	}
	return protocol.Steady
}

func (*stage) Ping(string)                {}
func (s *stage) RoundTrip() time.Duration { return s.pingTime }
func (*stage) Disk(string) uint64         { return 0 }

func (s *stage) Backlog(node string) time.Duration { return s.backlogs[node] }

func (s *stage) pass(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.now = s.now.Add(time.Millisecond)
		due := func(t timer) bool { return !t.at.After(s.now) }
		for i := slices.IndexFunc(s.timers, due); i >= 0; i = slices.IndexFunc(s.timers, due) {
			fn := s.timers[i].fn
			s.timers = slices.Delete(s.timers, i, i+1)
			fn()
		}
	}
}

// stand answers the nth probe that was sent, and its piggybacked read if it has one.
func (s *stage) stand(n int, position uint64) {
	standing := &pb.ProbeReply{Position: position, Reopening: protocol.ReopeningID(s.cluster.Config(0))}
	if s.sent[n].GetProbe().Piggyback != nil {
		standing.Reading = &pb.Reading{State: &pb.State{Position: position}}
	}
	s.Receive(protocol.Peer{Node: s.sent[n].to, Disk: 1}, protocol.AnswerTo(s.sent[n].Message, &pb.Message_ProbeReply{ProbeReply: standing}))
}

// read starts a read, whose position the returned slice gets.
func (s *stage) read(t *testing.T, repo string) *[]uint64 {
	var served []uint64
	s.Locate(repo, &pb.Read{}, func(place Place, err error) {
		require.NoError(t, err)
		s.Read(place, &pb.Read{}, func(reading *pb.Reading, err error) {
			require.NoError(t, err)
			served = append(served, reading.State.Position)
		})
	})
	return &served
}

func TestAQuietRepositoryIsReadWithTwoQuestions(t *testing.T) {
	s := newStage(1)
	served := s.read(t, "r")
	s.stand(0, 7)
	require.Empty(t, *served, "one replica cannot prove that it is current")
	s.stand(1, 7)
	require.Equal(t, []uint64{7}, *served)
	require.Len(t, s.sent, 2)
}

func TestEachProbeAsksABareMajorityThatHasTheCoordinator(t *testing.T) {
	s := newStage(1)
	s.group(0).note(&pb.Epoch{Version: 1, Round: 1, Node: "c"})
	s.read(t, "r")
	for i := range 3 {
		s.read(t, "r") // It waits for the next probe.
		require.Len(t, s.sent, 2*i+2)
		require.Equal(t, "c", s.sent[2*i].to)
		s.stand(2*i, uint64(8+i))
		s.stand(2*i+1, uint64(7+i))
	}
}

func TestANodeThatHasJustReturnedIsAskedLast(t *testing.T) {
	s := newStage(1)
	s.returned = "a"
	s.read(t, "quiet")
	s.pass(hedgeAfter)
	require.Equal(t, []string{"b", "c", "a"}, []string{s.sent[0].to, s.sent[1].to, s.sent[2].to})
}

func TestAPlaceNamesTheNodesToAvoid(t *testing.T) {
	s := newStage(1)
	s.returned = "a"
	var avoid []string
	s.Locate("r", nil, func(place Place, _ error) { avoid = place.Avoid })
	s.stand(0, 7)
	s.stand(1, 7)
	require.Equal(t, []string{"a"}, avoid)
}

func TestAnEarlyReadingThatIsBehindIsReadAgain(t *testing.T) {
	s := newStage(1)
	served := s.read(t, "r")
	s.stand(0, 6)
	s.stand(1, 7)
	require.Empty(t, *served)
	require.Equal(t, s.sent[1].to, s.sent[2].to)
	require.EqualValues(t, 7, s.sent[2].GetRead().GetMin())
}

func TestTheSparedReplicaIsAskedWhenAnotherIsLate(t *testing.T) {
	s := newStage(1)
	served := s.read(t, "r")
	s.stand(0, 7)
	s.pass(hedgeAfter)
	s.stand(slices.IndexFunc(s.sent, func(m sent) bool { return m.to == "c" }), 7)
	require.Equal(t, []uint64{7}, *served)
}

func TestTheReplicaInTheZoneServesWhileItIsCurrentAndWell(t *testing.T) {
	s := newStage(1)
	s.InZone = func(node string) bool { return node == "c" }
	var place Place
	locate := func(positions ...uint64) (server string) {
		s.sent = nil
		s.Locate(fmt.Sprint("r", positions), &pb.Read{}, func(p Place, _ error) { place = p })
		for i, position := range positions {
			s.stand(i, position)
		}
		return s.sent[0].to
	}
	require.Equal(t, "c", locate(7, 7))
	require.Equal(t, "c", place.Nodes[0])
	require.Equal(t, []string{"c"}, place.Near)

	locate(6, 7)
	require.Equal(t, "a", place.Nodes[0], "it is behind")
	s.backlogs = map[string]time.Duration{"c": time.Second}
	require.Equal(t, "a", locate(8, 8), "it has no time")
	s.backlogs, s.returned = nil, "c"
	require.Equal(t, "a", locate(9, 9), "it is recovering")
	require.Empty(t, place.Near)
}

func TestOnlyAMajoritysBacklogPutsOffAskingAnotherReplica(t *testing.T) {
	const backlog = 200 * time.Millisecond
	s := newStage(1)
	s.backlogs = map[string]time.Duration{"a": backlog}
	s.read(t, "r")
	s.pass(hedgeAfter)
	require.Greater(t, len(s.sent), 2)

	s = newStage(1)
	s.backlogs = map[string]time.Duration{"a": backlog, "b": backlog}
	s.read(t, "r")
	s.pass(2 * backlog)
	require.Len(t, s.sent, 2)
	s.pass(hedgeAfter)
	require.Greater(t, len(s.sent), 2)
}

func TestTimeLostInQueuesIsNotCalledNoQuorum(t *testing.T) {
	for down, want := range map[bool]error{false: admission.ErrBusy, true: ErrNoQuorum} {
		s := newStage(1)
		s.down, s.backlogs = down, map[string]time.Duration{"a": time.Second, "b": time.Second}
		for _, err := range s.failures(t) {
			require.ErrorIs(t, err, want)
		}
	}
}

func TestTimeLostForWantOfProcessorsIsNotCalledNoQuorum(t *testing.T) {
	s := newStage(1)
	s.pingTime = time.Second
	var got error
	s.Locate("r", nil, func(_ Place, err error) { got = err })
	s.pass(readGrace)
	require.NoError(t, got)
	s.pass(2 * readTimeout)
	require.ErrorIs(t, got, admission.ErrBusy)
}

func TestAWideOutageKeepsOnlySoManyReadsWaiting(t *testing.T) {
	s := newStage(1 << 14)
	s.down = true
	waiting := 0
	for i := range 3 * maxStranded {
		waiting++
		s.Locate(fmt.Sprint("r", i), nil, func(_ Place, err error) {
			require.ErrorIs(t, err, ErrNoQuorum)
			waiting--
		})
	}
	s.pass(probeGap)
	require.Equal(t, maxStranded, waiting)
	s.pass(readTimeout + probeGap)
	require.Zero(t, waiting)
	require.Zero(t, s.stranded)
}

func TestANodeThatFallsSilentDuringItsSurveyMayStillAnswer(t *testing.T) {
	s := newStage(1)
	var surveys []Survey
	s.Survey("a", &pb.Survey{}, func(survey Survey, err error) {
		require.NoError(t, err)
		surveys = append(surveys, survey)
	})
	s.down = true
	s.Changed("a", false)
	s.down = false
	s.pass(surveyGap)
	require.Len(t, s.sent, 2)
	s.Receive(protocol.Peer{Node: "a"}, protocol.AnswerTo(s.sent[0].Message, &pb.Message_Surveyed{Surveyed: &pb.Surveyed{Disk: 1}}))
	require.Equal(t, []Survey{{Disk: 1, Health: protocol.Steady, UpFor: time.Hour}}, surveys)
}

func TestAGroupThatIsReopenedDuringAProbeServesIt(t *testing.T) {
	s := newStage(1)
	s.down, s.group(0).lost = true, true
	served := s.read(t, "r")
	s.cluster.Learn(&pb.Config{Version: 2, Lineage: 1, Members: []*pb.Member{{Node: "a", Disk: 1}}})
	s.pass(probeGap)
	s.down = false
	s.stand(len(s.sent)-1, 7)
	s.Receive(protocol.Peer{Node: "a", Disk: 1}, protocol.AnswerTo(s.sent[len(s.sent)-1].Message, &pb.Message_Reading{Reading: &pb.Reading{State: &pb.State{Position: 7}}}))
	require.Equal(t, []uint64{7}, *served)
}

func TestAReopenedGroupIsNotReadFromAnOldDisk(t *testing.T) {
	s := newStage(1)
	s.cluster.Learn(&pb.Config{Version: 2, Lineage: 1, Members: []*pb.Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 1}, {Node: "c", Disk: 2}}})
	var place Place
	s.Locate("r", nil, func(p Place, _ error) { place = p })
	s.stand(0, 7)
	s.stand(1, 7)
	require.Equal(t, []string{"a", "b"}, place.Nodes)

	served := false
	s.Read(place, &pb.Read{}, func(*pb.Reading, error) { served = true })
	answer := protocol.AnswerTo(s.sent[2].Message, &pb.Message_Reading{Reading: &pb.Reading{State: &pb.State{Position: 9}}})
	s.Receive(protocol.Peer{Node: "c", Disk: 1}, answer)
	require.False(t, served)
	s.Receive(protocol.Peer{Node: "c", Disk: 2}, answer)
	require.True(t, served)
}

func TestOtherNodesComingAndGoingRepeatNoProbe(t *testing.T) {
	s := newStage(1)
	s.read(t, "r")
	s.Changed("elsewhere", true)
	require.Len(t, s.sent, 2)
	s.Changed("a", false)
	require.Greater(t, len(s.sent), 2)
}

func TestAReadThatNoReplicaKnowsFailsAtOnce(t *testing.T) {
	s := newStage(1)
	var failure error
	s.Read(Place{Repo: "r", Nodes: []string{"a", "b", "c"}}, &pb.Read{}, func(_ *pb.Reading, err error) { failure = err })
	for i := range 3 {
		require.NoError(t, failure)
		s.Receive(protocol.Peer{Node: s.sent[i].to, Disk: 1}, protocol.Unsupported(s.sent[i].Message))
	}
	require.ErrorIs(t, failure, ErrUnsupported)
}

func TestAGatewayThatWakesFromAPauseAsksBeforeItGivesUp(t *testing.T) {
	s := newStage(1)
	served := s.read(t, "r")
	s.now, s.down, s.sent = s.now.Add(time.Minute), true, nil // The nodes hung up meanwhile.
	s.Changed("a", false)
	s.pass(probeGap)
	s.down = false
	s.stand(0, 7)
	s.stand(1, 7)
	s.Receive(protocol.Peer{Node: "a", Disk: 1}, protocol.AnswerTo(s.sent[len(s.sent)-1].Message, &pb.Message_Reading{Reading: &pb.Reading{State: &pb.State{Position: 7}}}))
	require.Equal(t, []uint64{7}, *served)
}

func TestASlowMemberIsBetterThanASilentCoordinator(t *testing.T) {
	s := newStage(1)
	s.unwell = map[string]protocol.Health{"a": protocol.Overdue, "b": protocol.SlowNetwork}
	require.True(t, protocol.Avoids(s.cluster.Config(0), s, "a"))
	s.unwell["b"] = protocol.Overdue
	require.False(t, protocol.Avoids(s.cluster.Config(0), s, "a"))
}
