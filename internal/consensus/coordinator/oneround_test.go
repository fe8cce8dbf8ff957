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

// scriptedEnv keeps what is sent, and fires no timer.
type scriptedEnv struct {
	protocol.Env
	now  time.Time
	sent []*pb.Message
	// sentTo has the receiver of each message, and disks the one from which each node was last heard.
	sentTo   []string
	disks    map[string]uint64
	backlogs map[string]time.Duration
}

func (e *scriptedEnv) Now() time.Time                    { return e.now }
func (e *scriptedEnv) Random() uint64                    { return 1 }
func (e *scriptedEnv) After(time.Duration, func())       {}
func (e *scriptedEnv) NewTimer(fn func()) protocol.Timer { return aftertimer.New(e.After, fn) }
func (e *scriptedEnv) Send(to string, m *pb.Message) {
	e.sent, e.sentTo = append(e.sent, m), append(e.sentTo, to)
}
func (e *scriptedEnv) UpFor(string) time.Duration        { return time.Hour }
func (e *scriptedEnv) Disk(node string) uint64           { return e.disks[node] }
func (e *scriptedEnv) RoundTrip() time.Duration          { return time.Millisecond }
func (e *scriptedEnv) Backlog(node string) time.Duration { return e.backlogs[node] }
func (e *scriptedEnv) last() *pb.Message                 { return e.sent[len(e.sent)-1] }

func TestAChainThatStartsAgainOutlivesItsFirstLanding(t *testing.T) {
	env := &scriptedEnv{now: time.Unix(1, 0)}
	config := &pb.Config{Version: 1, Members: []*pb.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
	c := New(Options{Env: env, Self: "a", Map: protocol.NewMap(1), Log: slog.New(slog.DiscardHandler)})
	c.Map.Learn(config)
	term := c.begin(config)
	term.leading = true
	land := func(id string, timeoutMs uint32) {
		push := &pb.Push{Id: []byte(id), Op: pb.Op_OP_LAND, Updates: []*pb.Update{{Ref: "refs/heads/main"}}}
		submit := &pb.Submit{Push: push, TimeoutMs: timeoutMs, SeenAt: new(uint64(0))}
		c.Receive(protocol.Peer{Node: "gateway"}, &pb.Message{Repo: "demo", Epoch: term.epoch, Body: &pb.Message_Submit{Submit: submit}})
	}
	answer := func(node string, asked *pb.Message, body protocol.Body) {
		c.Receive(protocol.Peer{Node: node}, protocol.AnswerTo(asked, body))
	}
	settled := &pb.Message_Settled{Settled: &pb.Settled{Row: &pb.Row{}}}

	land("first", 500)
	land("second", 4000)
	answer("a", env.last(), settled)
	require.Len(t, env.last().GetRun().GetPushes(), 2)
	conflict := &pb.Voted{Outcome: &pb.Outcome{Verdict: pb.Verdict_CONFLICT}}
	answer("a", env.last(), &pb.Message_Vote{Vote: &pb.Vote{Votes: []*pb.Voted{conflict, conflict}}})

	settle := env.last()
	require.NotNil(t, settle.GetSettle())
	env.now, env.sent = env.now.Add(time.Second), nil
	answer("a", settle, settled)
	answer("b", settle, settled)
	require.True(t, slices.ContainsFunc(env.sent, func(m *pb.Message) bool {
		return m.GetRun() != nil && string(m.GetRun().Pushes[0].Id) == "second"
	}), "the second landing holds the branch's turn, and is never run")
}

// offerQuietPush has the own replica accept a push that may take one round, in a group of a, b and c that changes as given.
func offerQuietPush(change *pb.Config, down string, disks map[string]uint64, begun bool) bench {
	change.Version, change.Members = 1, members("a", "b", "c")
	b := newBenchIn(change)
	b.down, b.disks, b.term.move.begun = down, disks, begun
	b.submitQuiet()
	accepted := &pb.Voted{Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}
	b.answer(b.latest(isRun), &pb.Message_Vote{Vote: &pb.Vote{Votes: []*pb.Voted{accepted}}}, "a")
	return b
}

// submitQuiet submits a push whose gateway has just seen a sound majority.
func (b bench) submitQuiet() {
	submit := &pb.Message_Submit{Submit: &pb.Submit{Push: pushTo("quiet", "main"), TimeoutMs: 4000, SeenAt: new(uint64(0))}}
	b.term.coordinator.Receive(protocol.Peer{Node: "gateway"}, &pb.Message{Repo: "demo", Epoch: b.term.epoch, Body: submit})
}

func (b bench) receiversOf(wanted func(*pb.Message) bool) (nodes []string) {
	for i, m := range b.sent {
		if wanted(m) {
			nodes = append(nodes, b.sentTo[i])
		}
	}
	return nodes
}

func TestAQuietPushCostsNoMoreWhileAMemberIsRefilledOrMoved(t *testing.T) {
	refilled := append(members("a", "b"), &pb.Member{Node: "c", Disk: 2})
	for _, tc := range []struct {
		name   string
		change *pb.Config
		down   string
		disks  map[string]uint64
		// unvoted is sent the entry at first, and voted once b has confirmed it.
		unvoted, voted []string
	}{
		{"at rest", &pb.Config{}, "", nil, []string{"a", "b", "c"}, nil},
		{"before the refill", &pb.Config{}, "", map[string]uint64{"c": 2}, []string{"a", "b"}, []string{"a"}},
		{"during the refill", &pb.Config{Next: refilled}, "", map[string]uint64{"c": 2}, []string{"a", "b"}, []string{"c", "a"}},
		{"beside a learner", &pb.Config{Planned: members("a", "b", "d")}, "", nil, []string{"a", "b", "c"}, []string{"d"}},
		{"as a dead member is replaced", &pb.Config{Next: members("a", "b", "d")}, "c", nil, []string{"a", "b"}, []string{"c", "d", "a"}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			b := offerQuietPush(tc.change, tc.down, tc.disks, true)
			require.Equal(t, []string{"a"}, b.receiversOf(isRun), "only the own replica votes before the entry is sent")
			b.answer(b.latest(isRecord), protocol.Yes, "b")
			require.Equal(t, tc.unvoted, b.receiversOf(func(m *pb.Message) bool { return m.GetRecord().GetUnvoted() }))
			require.Equal(t, tc.voted, b.receiversOf(func(m *pb.Message) bool { return isRecord(m) && !m.GetRecord().Unvoted }))
		})
	}
}

func TestANewMemberIsSentNoEntryBeforeItsCopyingBegins(t *testing.T) {
	refilled := append(members("a", "b"), &pb.Member{Node: "c", Disk: 2})
	for node, change := range map[string]*pb.Config{"c": {Next: refilled}, "d": {Planned: members("a", "b", "d")}} {
		b := offerQuietPush(change, "", map[string]uint64{node: protocol.Target(change)[2].Disk}, false)
		b.answer(b.latest(isRecord), protocol.Yes, "b", "a")
		require.NotNil(t, b.latest(isResult))
		require.NotContains(t, b.sentTo, node)
	}
}

// Only b could confirm the entry, and c and d are a majority of both sides without it.
func TestAPushTakesTwoRoundsRatherThanDependOnOneMemberInASwitch(t *testing.T) {
	b := offerQuietPush(&pb.Config{Next: members("a", "b", "d")}, "", nil, false)
	require.Equal(t, []string{"a", "b", "c", "d"}, b.receiversOf(isRun))
	require.Empty(t, b.receiversOf(isRecord))
}

// Two rounds cost half as much again. If a queue brought them about, it would outlast its cause.
func TestAQueueTurnsOneRoundOffOnlyIfTheOthersAreQuicker(t *testing.T) {
	const queue = 300 * time.Millisecond
	for _, tc := range []struct {
		name     string
		down     string
		backlogs map[string]time.Duration
		asked    []string
	}{
		{"all have a queue", "", map[string]time.Duration{"a": queue, "b": queue, "c": queue}, []string{"a"}},
		{"no majority can do without it", "c", map[string]time.Duration{"a": queue}, []string{"a"}},
		{"the others have none", "", map[string]time.Duration{"a": queue}, []string{"a", "b", "c"}},
		{"it is late with no queue", "", nil, []string{"a", "b", "c"}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			b := newBench()
			b.down, b.backlogs = tc.down, tc.backlogs
			b.submitQuiet()
			b.pass(queue)
			require.Equal(t, tc.asked, slices.Compact(slices.Sorted(slices.Values(b.receiversOf(isRun)))))
		})
	}
}
