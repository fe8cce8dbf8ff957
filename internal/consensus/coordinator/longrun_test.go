package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (b bench) land(ids ...string) {
	for _, id := range ids {
		push := pushTo(id, "main")
		push.Op = pb.Op_OP_LAND
		b.submit(push)
	}
}

// running returns the ids in the last run.
func (b bench) running() (ids []string) {
	for _, push := range b.latest(isRun).GetRun().Pushes {
		ids = append(ids, string(push.Id))
	}
	return ids
}

// acceptRun commits the last run.
func (b bench) acceptRun() {
	b.vote(slices.Repeat([]pb.Verdict{pb.Verdict_ACCEPTED}, len(b.running()))...)
	b.record()
}

func (b bench) lackIndex(id string, nodes ...string) {
	b.answer(b.latest(isRun), &pb.Message_Refusal{Refusal: &pb.Refusal{Why: pb.Why_ABSTAIN, Unindexed: [][]byte{[]byte(id)}}}, nodes...)
}

// behindALongLanding has a landing wait for five seconds behind one whose run goes on.
func behindALongLanding() bench {
	b := newBench()
	b.land("far", "near")
	b.pass(5*time.Second, "a", "b", "c")
	return b
}

func TestAPushBehindALongRunIsToldBusyAtItsDeadline(t *testing.T) {
	b := behindALongLanding()
	require.Equal(t, pb.Why_BUSY, b.latest(isRefusal).GetRefusal().GetWhy())
	b.vote(pb.Verdict_ACCEPTED)
	b.record()
	require.Equal(t, []pb.Verdict{pb.Verdict_ACCEPTED}, b.verdicts())
}

func TestALandingThatAMajorityHasNotIndexedLetsItsChainGoAhead(t *testing.T) {
	for _, chain := range [][]string{{"far", "x", "y"}, {"x", "far", "y"}} {
		b := newBench()
		b.land("first")
		b.land(chain...)
		b.acceptRun()
		b.lackIndex("far", "c")
		require.Equal(t, chain, b.running(), "the other two may vote")
		b.lackIndex("far", "b")
		require.Equal(t, []string{"x", "y"}, b.running())
		b.acceptRun()

		for b.pass(deferGap); b.latest(isRun).GetRun().MayDefer; b.pass(deferGap) {
			require.Equal(t, []string{"far"}, b.running())
			require.Less(t, b.now.Sub(time.Unix(0, 0)), 2*maxDeferral, "in the end it does without the index")
			b.lackIndex("far", "b", "c")
		}
		b.acceptRun()
		require.Nil(t, b.latest(isRefusal))
		require.Len(t, b.verdicts(), 4)
		require.Zero(t, b.term.coordinator.heldBytes)
	}
}

func TestADeleteThatAMajorityHasNotIndexedWaitsForTheIndex(t *testing.T) {
	b, push := newBench(), pushTo("delete", "topic")
	push.Rules = &pb.Rules{Version: protocol.RulesVersion}
	b.submit(push)
	for range 100 { // Far past its timeout.
		require.True(t, b.latest(isRun).GetRun().MayDefer)
		b.lackIndex("delete", "b", "c")
		b.pass(deferGap)
	}
	b.acceptRun()
	require.Equal(t, []pb.Verdict{pb.Verdict_ACCEPTED}, b.verdicts())
}

func TestAChainIsAsLongAsTheReplicasAreQuick(t *testing.T) {
	for took, want := range map[time.Duration]int{0: 1000, time.Second: minChain} {
		b := newBench()
		for i := range 1001 {
			b.land(fmt.Sprint(i))
		}
		b.pass(took)
		b.acceptRun()
		require.Len(t, b.running(), want)
	}
}

func TestAResolveIsToldOfARunThatIsGettingFurther(t *testing.T) {
	b := newBench()
	resolve := func(id string, epoch *pb.Epoch) *pb.Refusal {
		before := len(b.sent)
		asked := &pb.Message_Resolve{Resolve: &pb.Resolve{Id: []byte(id), Epoch: epoch}}
		b.term.coordinator.Receive(protocol.Peer{Node: "gateway"}, &pb.Message{Repo: "demo", Epoch: b.term.epoch, Body: asked})
		require.Len(t, b.sent, before+1)
		require.Equal(t, pb.Why_BUSY, b.sent[before].GetRefusal().GetWhy())
		return b.sent[before].GetRefusal()
	}
	b.submit(pushTo("long", "main"))
	require.False(t, resolve("long", b.term.epoch).Running)
	b.pass(time.Minute, "a", "b", "c")
	require.True(t, resolve("long", b.term.epoch).Running)
	b.vote(pb.Verdict_ACCEPTED)
	b.pass(time.Second)
	require.False(t, resolve("long", b.term.epoch).Running, "the disks may be full")
	b.pass(time.Minute, "b", "c")
	require.True(t, resolve("long", b.term.epoch).Running)
	require.True(t, resolve("earlier", &pb.Epoch{}).Running, "its fence waits for that entry")
}
