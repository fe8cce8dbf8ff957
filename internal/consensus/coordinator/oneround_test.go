package coordinator

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/aftertimer"
	"quorate/internal/tools/knownissue"
)

// scriptedEnv keeps what is sent, and fires no timer.
type scriptedEnv struct {
	protocol.Env
	now  time.Time
	sent []*pb.Message
}

func (e *scriptedEnv) Now() time.Time                    { return e.now }
func (e *scriptedEnv) Random() uint64                    { return 1 }
func (e *scriptedEnv) After(time.Duration, func())       {}
func (e *scriptedEnv) NewTimer(fn func()) protocol.Timer { return aftertimer.New(e.After, fn) }
func (e *scriptedEnv) Send(_ string, m *pb.Message)      { e.sent = append(e.sent, m) }
func (e *scriptedEnv) UpFor(string) time.Duration        { return time.Hour }
func (e *scriptedEnv) RoundTrip() time.Duration          { return time.Millisecond }
func (*scriptedEnv) Backlog(string) time.Duration        { return 0 }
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

// A refill makes every group of the node joint at once, so what a push costs there is what all pushes cost meanwhile.
func TestAQuietPushCostsNoMoreWhileAMemberIsRefilled(t *testing.T) {
	votesAsked := func(next []*pb.Member) int {
		b := newBenchIn(&pb.Config{Version: 1, Members: members("a", "b", "c"), Next: next})
		submit := &pb.Message_Submit{Submit: &pb.Submit{Push: pushTo("quiet", "main"), TimeoutMs: 4000, SeenAt: new(uint64(0))}}
		b.term.coordinator.Receive(protocol.Peer{Node: "gateway"}, &pb.Message{Repo: "demo", Epoch: b.term.epoch, Body: submit})
		return len(slices.DeleteFunc(b.sent, func(m *pb.Message) bool { return !isRun(m) }))
	}
	require.Equal(t, 1, votesAsked(nil), "in one round only the coordinator's own replica votes before the entry is sent")

	var costlier error
	if asked := votesAsked(append(members("a", "b"), &pb.Member{Node: "c", Disk: 2})); asked != 1 {
		costlier = fmt.Errorf("the push takes two rounds, and the first asks %d replicas", asked)
	}
	knownissue.Expect(t, "refill-refuses-what-two-nodes-serve", "the first asks 3 replicas", costlier)
}
