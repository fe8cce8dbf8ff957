package coordinator

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/aftertimer"
)

// timedEnv is a scriptedEnv whose timers fire as a test lets time pass.
type timedEnv struct {
	scriptedEnv
	timers []timer
	down   string
}

type timer struct {
	at   time.Time
	fire func()
}

func (e *timedEnv) After(d time.Duration, fire func()) {
	e.timers = append(e.timers, timer{e.now.Add(d), fire})
}
func (e *timedEnv) NewTimer(fn func()) protocol.Timer { return aftertimer.New(e.After, fn) }
func (e *timedEnv) Health(string) protocol.Health     { return protocol.Steady }

func (e *timedEnv) UpFor(node string) time.Duration {
	if node == e.down {
		return 0
	}
	return time.Hour
}

// bench is node a's coordinator, with a repository that is settled at position zero.
type bench struct {
	*timedEnv
	term *term
}

func newBench() bench { return newBenchIn(&pb.Config{Version: 1, Members: members("a", "b", "c")}) }

func members(nodes ...string) (all []*pb.Member) {
	for _, node := range nodes {
		all = append(all, &pb.Member{Node: node})
	}
	return all
}

func newBenchIn(config *pb.Config) bench {
	env := &timedEnv{scriptedEnv: scriptedEnv{now: time.Unix(1, 0)}}
	c := New(Options{Env: env, Self: "a", Map: protocol.NewMap(1), Log: slog.New(slog.DiscardHandler)})
	c.Excluded = func(*pb.Config) []protocol.Peer { return nil }
	c.HeardOf = func(string) *pb.Watermark { return nil }
	return bench{env, leadSettled(c, config)}
}

// leadSettled begins a term in a configuration, with the repository settled at position zero.
func leadSettled(c *Coordinator, config *pb.Config) *term {
	c.Map.Learn(config)
	term := c.begin(config)
	term.leading = true
	r := term.repo("demo")
	r.phase, r.state = settled, &pb.State{}
	return term
}

func (b bench) submit(push *pb.Push) {
	submit := &pb.Message_Submit{Submit: &pb.Submit{Push: push, TimeoutMs: 4000}}
	b.term.coordinator.Receive(protocol.Peer{Node: "gateway"}, &pb.Message{Repo: "demo", Epoch: b.term.epoch, Body: submit})
}

func (b bench) answer(asked *pb.Message, body protocol.Body, nodes ...string) {
	for _, node := range nodes {
		b.term.coordinator.Receive(protocol.Peer{Node: node}, protocol.AnswerTo(asked, body))
	}
}

// latest returns the last message sent that is wanted, or nil.
func (b bench) latest(wanted func(*pb.Message) bool) *pb.Message {
	for _, m := range slices.Backward(b.sent) {
		if wanted(m) {
			return m
		}
	}
	return nil
}

func isRun(m *pb.Message) bool     { return m.GetRun() != nil }
func isRecord(m *pb.Message) bool  { return m.GetRecord() != nil }
func isRefusal(m *pb.Message) bool { return m.GetRefusal() != nil }
func isResult(m *pb.Message) bool  { return m.GetResult() != nil }

// pass lets time go by. The running nodes say so whenever they are asked again.
func (b bench) pass(d time.Duration, running ...string) {
	for end := b.now.Add(d); b.now.Before(end); {
		b.now = b.now.Add(50 * time.Millisecond)
		timers, before := b.timers, len(b.sent)
		b.timers = nil
		for _, t := range timers {
			if t.at.After(b.now) {
				b.timers = append(b.timers, t)
			} else {
				t.fire()
			}
		}
		for _, m := range b.sent[before:] {
			if isRun(m) || isRecord(m) {
				b.answer(m, protocol.Refuse(pb.Why_RUNNING, ""), running...)
			}
		}
	}
}

// vote has two replicas give the last run these verdicts.
func (b bench) vote(verdicts ...pb.Verdict) {
	vote := &pb.Vote{}
	for _, verdict := range verdicts {
		vote.Votes = append(vote.Votes, &pb.Voted{Outcome: &pb.Outcome{Verdict: verdict}})
	}
	b.answer(b.latest(isRun), &pb.Message_Vote{Vote: vote}, "b", "c")
}

func (b bench) record() { b.answer(b.latest(isRecord), protocol.Yes, "b", "c") }

func pushTo(id, branch string) *pb.Push {
	return &pb.Push{Id: []byte(id), Updates: []*pb.Update{{Ref: protocol.Branches + branch}}}
}

func TestAVoteAndARecordWaitForARunThatIsGettingFurther(t *testing.T) {
	b := newBench()
	b.submit(pushTo("slow", "main"))
	b.pass(time.Minute, "a", "b", "c")
	b.vote(pb.Verdict_ACCEPTED)
	b.pass(time.Minute, "b", "c")
	b.record()
	require.Nil(t, b.latest(isRefusal))
	require.Equal(t, pb.Verdict_ACCEPTED, b.latest(isResult).GetResult().GetOutcome().GetVerdict())
	require.False(t, b.term.ended)
}

func TestAVoteEndsWithItsTrueCause(t *testing.T) {
	stuck := newBench()
	stuck.submit(pushTo("stuck", "main"))
	stuck.pass(time.Minute, "a", "b", "c")
	stuck.pass(2 * runningLasts)
	require.Equal(t, pb.Why_EXPIRED, stuck.latest(isRefusal).GetRefusal().GetWhy())

	crowded := newBench()
	crowded.submit(pushTo("crowded", "main"))
	crowded.answer(crowded.latest(isRun), protocol.Refuse(pb.Why_BUSY, ""), "b", "c")
	crowded.pass(time.Minute)
	require.Equal(t, pb.Why_BUSY, crowded.latest(isRefusal).GetRefusal().GetWhy())

	endless := newBench()
	endless.submit(pushTo("endless", "main"))
	endless.pass(maxRunning+2*runningLasts, "a", "b", "c")
	require.Equal(t, pb.Why_BUSY, endless.latest(isRefusal).GetRefusal().GetWhy())
}

func TestAPushWhoseTurnComesLateStillGetsItsVote(t *testing.T) {
	b := newBench()
	b.submit(pushTo("first", "main"))
	b.submit(pushTo("second", "main"))
	b.pass(3950 * time.Millisecond)
	b.vote(pb.Verdict_DENIED)
	b.pass(500 * time.Millisecond)
	require.Nil(t, b.latest(isRefusal))
}

func TestACoordinatorStepsAsideForAStuckReplicaButNotForALongRun(t *testing.T) {
	for _, running := range [][]string{nil, {"a"}} {
		b := newBench()
		b.down = "c"
		b.submit(pushTo("slow", "main"))
		b.answer(b.latest(isRun), &pb.Message_Vote{Vote: &pb.Vote{Votes: []*pb.Voted{{Outcome: &pb.Outcome{}}}}}, "b")
		b.pass(3*time.Second, running...)
		require.Equal(t, running == nil, b.latest(func(m *pb.Message) bool { return m.GetCampaign() != nil }) != nil)
	}
}

func sized(push *pb.Push, bytes uint64, allowance *pb.Allowance) *pb.Push {
	push.Pack, push.Allowance = &pb.Pack{Size: bytes}, allowance
	return push
}

func (b bench) verdicts() (all []pb.Verdict) {
	for _, m := range b.sent {
		if isResult(m) {
			all = append(all, m.GetResult().Outcome.Verdict)
		}
	}
	b.sent = nil
	return all
}

func TestAnAllowanceCountsWhatWasAcceptedSinceItWasMeasured(t *testing.T) {
	b := newBench()
	try := func(branch string, bytes uint64, allowance *pb.Allowance, verdict pb.Verdict) {
		b.submit(sized(pushTo(branch, branch), bytes, allowance))
		b.vote(verdict)
	}
	try("loser", 60, &pb.Allowance{Bytes: 100}, pb.Verdict_DENIED)
	try("winner", 60, &pb.Allowance{Bytes: 100}, pb.Verdict_ACCEPTED)
	try("beside-it", 60, &pb.Allowance{Bytes: 100}, pb.Verdict_ACCEPTED)
	b.record()
	try("measured-before", 60, &pb.Allowance{Bytes: 100}, pb.Verdict_ACCEPTED)
	try("measured-after", 40, &pb.Allowance{Bytes: 40, Position: 1}, pb.Verdict_ACCEPTED)
	b.record()
	require.Equal(t, []pb.Verdict{pb.Verdict_DENIED, pb.Verdict_OVER_QUOTA, pb.Verdict_ACCEPTED, pb.Verdict_OVER_QUOTA, pb.Verdict_ACCEPTED}, b.verdicts())

	b.term.repo("demo").usage = nil // As in a new term.
	try("measured-in-the-last-term", 1, &pb.Allowance{Bytes: 40, Position: 1}, pb.Verdict_ACCEPTED)
	require.Equal(t, []pb.Verdict{pb.Verdict_STALE}, b.verdicts())
}

func TestTheLandingsAfterOneThatIsOverQuotaAreRunAgain(t *testing.T) {
	b := newBench()
	b.submit(pushTo("ahead", "main"))
	for i, bytes := range []uint64{60, 60, 10} {
		push := sized(pushTo(string(rune('0'+i)), "main"), bytes, &pb.Allowance{Bytes: 100})
		push.Op = pb.Op_OP_LAND
		b.submit(push)
	}
	b.vote(pb.Verdict_DENIED)
	b.vote(pb.Verdict_ACCEPTED, pb.Verdict_ACCEPTED, pb.Verdict_ACCEPTED)
	require.Len(t, b.latest(isRecord).GetRecord().EntryWithPacks.Entry.Pushes, 1)
	b.record()
	require.Equal(t, []pb.Verdict{pb.Verdict_DENIED, pb.Verdict_ACCEPTED, pb.Verdict_OVER_QUOTA, pb.Verdict_STALE}, b.verdicts())
}
