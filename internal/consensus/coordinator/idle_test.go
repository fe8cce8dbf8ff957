package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

func TestARepositoryWakesAsItWasAndIsNotSettledAgain(t *testing.T) {
	b := newBench()
	b.submit(sized(pushTo("first", "main"), 300, &pb.Allowance{Bytes: 1000}))
	b.vote(pb.Verdict_ACCEPTED)
	b.record()
	was := b.term.repo("demo")
	was.chainLength = 7
	b.pass(5 * time.Second)
	require.Empty(t, b.term.repos)

	now := b.term.repo("demo")
	require.Equal(t, settled, now.phase)
	require.True(t, was.state.EqualVT(now.state))
	require.Equal(t, []any{uint64(1), 7, uint64(300), was.usage}, []any{now.fence, now.chainLength, now.usage.accepted, now.usage})
}
