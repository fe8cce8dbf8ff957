package recovery

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// steppedEnv has a clock that moves only in step, and every peer is up.
type steppedEnv struct {
	protocol.Env
	now    time.Time
	timers map[time.Time][]func()
	events int
	sent   []*pb.Message
}

func (e *steppedEnv) Now() time.Time           { return e.now }
func (*steppedEnv) Random() uint64             { return 1 }
func (*steppedEnv) UpFor(string) time.Duration { return time.Hour }

// plainCluster numbers the disks of nodes a, b and c, and has had no word of an operator.
type plainCluster struct{ Cluster }

func (plainCluster) DiskOf(node string) (uint64, time.Duration) { return uint64(node[0]-'a') + 1, 0 }
func (plainCluster) GivenUp(protocol.Peer) bool                 { return false }
func (plainCluster) Recovered()                                 {}
func (plainCluster) Loss() uint64                               { return 0 }
func (plainCluster) Waived(int64) int64                         { return 0 }
func (plainCluster) Trusted() int64                             { return 0 }
func (plainCluster) TrustDisks() bool                           { return false }

type unpromised struct{ Replica }

func (unpromised) Promised(uint32) *pb.Epoch { return nil }

func (*steppedEnv) RoundTrip() time.Duration       { return time.Millisecond }
func (*steppedEnv) Backlog(string) time.Duration   { return 0 }
func (e *steppedEnv) Send(_ string, m *pb.Message) { e.sent = append(e.sent, m) }

// NewTimer serves only the table of calls, and no call times out.
func (*steppedEnv) NewTimer(func()) protocol.Timer { return stoppedTimer{} }

type stoppedTimer struct{}

func (stoppedTimer) Reset(time.Duration) {}
func (stoppedTimer) Stop() bool          { return false }

func (e *steppedEnv) After(d time.Duration, fn func()) {
	at := e.now.Add(d)
	e.timers[at] = append(e.timers[at], fn)
}

// step runs the events that are due, and then lets a millisecond pass.
func (e *steppedEnv) step() {
	for i := 0; i < len(e.timers[e.now]); i++ {
		e.events++
		e.timers[e.now][i]()
	}
	e.now = e.now.Add(time.Millisecond)
}

type fakeDisk struct {
	Disk
	digests map[uint32]uint64
}

func (fakeDisk) Watermark() *pb.Watermark          { return &pb.Watermark{Disk: 1} }
func (d fakeDisk) GroupDigest(group uint32) uint64 { return d.digests[group] }

// A review walks every group. With one for each change, a node answered no push while a peer's disk was being refilled.
func TestChangesOfTheMapShareAReview(t *testing.T) {
	env := &steppedEnv{timers: map[time.Time][]func(){}}
	r := New(Options{
		Env: env, Self: "a", Map: protocol.NewMap(4), Log: slog.New(slog.DiscardHandler), Disk: fakeDisk{},
		Cluster: plainCluster{}, NewDisk: true,
	})
	const gaps = 5
	for end := env.now.Add(gaps * reviewGap); !env.now.After(end); env.step() {
		r.MapChanged()
	}
	if env.events == 0 || env.events > gaps {
		t.Errorf("a change every millisecond for %v caused %d reviews, want from 1 to %d", gaps*reviewGap, env.events, gaps)
	}
}

func TestTheFirstQuestionIsAboutTheGroupsThatHoldRepositories(t *testing.T) {
	const groups, occupied = 4 * pageGroups, 4*pageGroups - 1
	env, cluster := &steppedEnv{timers: map[time.Time][]func(){}}, protocol.NewMap(groups)
	for group := range uint32(groups) {
		cluster.Learn(&pb.Config{Group: group, Version: 1, Members: []*pb.Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 2}}})
	}
	r := New(Options{
		Env: env, Self: "a", Map: cluster, Log: slog.New(slog.DiscardHandler), Disk: fakeDisk{digests: map[uint32]uint64{occupied: 7}},
		Cluster: plainCluster{},
	})
	r.Replica = unpromised{}
	r.Review()
	env.step()
	r.Receive(protocol.Peer{Node: "b", Disk: 2}, protocol.AnswerTo(env.sent[0], protocol.Yes))
	env.step()
	if first := env.sent[1].GetAskHoldings().Configs[0].Group; first != occupied {
		t.Errorf("the first question starts with group %d, want %d", first, occupied)
	}
}

// slowEnv has measured a round trip of a minute, and its timers fire.
type slowEnv struct{ *steppedEnv }

func (slowEnv) RoundTrip() time.Duration { return time.Minute }

func (e slowEnv) NewTimer(fn func()) protocol.Timer { return firingTimer{env: e.steppedEnv, fn: fn} }

type firingTimer struct {
	stoppedTimer
	env *steppedEnv
	fn  func()
}

func (t firingTimer) Reset(d time.Duration) { t.env.After(d, t.fn) }

func TestALostQuestionIsAskedAgainWhateverRoundTripWasMeasured(t *testing.T) {
	env, cluster := slowEnv{&steppedEnv{timers: map[time.Time][]func(){}}}, protocol.NewMap(1)
	cluster.Learn(&pb.Config{Version: 1, Members: []*pb.Member{{Node: "a", Disk: 1}, {Node: "b", Disk: 2}}})
	r := New(Options{
		Env: env, Self: "a", Map: cluster, Log: slog.New(slog.DiscardHandler), Disk: fakeDisk{}, Cluster: plainCluster{},
	})
	r.Replica = unpromised{}
	r.Review()
	env.step()
	r.Receive(protocol.Peer{Node: "b", Disk: 2}, protocol.AnswerTo(env.sent[0], protocol.Yes))
	for end := env.now.Add(askTimeout + 2*reviewGap); env.now.Before(end); {
		env.step()
	}
	if questions := env.sent[1:]; len(questions) != 2 || questions[1].GetAskHoldings() == nil {
		t.Errorf("sent %v, want the question twice", questions)
	}
}

// A node that was away for long waits in thousands of groups, and then lacks entries in most of them.
func TestAReviewAfterARestartLooksAtNoGroupForWhichNothingHasHappened(t *testing.T) {
	const groups = 4 * pageGroups
	env, cluster, b := &steppedEnv{timers: map[time.Time][]func(){}}, protocol.NewMap(groups), protocol.Peer{Node: "b", Disk: 2}
	theirs := newHoldings(env.now)
	for group := range uint32(groups) {
		cluster.Learn(&pb.Config{Group: group, Version: 1, Members: []*pb.Member{{Node: "a", Disk: 1}, memberOf(b)}})
		theirs.groups[group] = heldGroup{entries: map[string]*pb.Held{"repo": {Position: 1}}}
	}
	r := New(Options{Env: env, Self: "a", Map: cluster, Log: slog.New(slog.DiscardHandler), Disk: fakeDisk{}, Cluster: plainCluster{}})
	r.Replica = unpromised{}
	r.Review()
	env.step()
	r.Receive(b, protocol.AnswerTo(env.sent[0], protocol.Yes))
	env.step()
	require.False(t, r.caughtUp(b, theirs))

	reads := cluster.CountReads()
	for end := env.now.Add(5 * reviewGap); env.now.Before(end); env.step() {
		require.False(t, r.caughtUp(b, theirs))
	}
	require.Less(t, reads.Load(), uint64(10))
	cluster.Learn(&pb.Config{Group: 7, Version: 2, Members: []*pb.Member{memberOf(b)}})
	r.caughtUp(b, theirs)
	require.Len(t, theirs.groups, groups-1, "the node has left one group")
}
