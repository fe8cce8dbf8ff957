package land_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/land"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Any part of a history with random dates and merges is forced off, with little room for names. Any part of that is pushed back.
func TestWhateverTheClocksSayNoCommitThatWasForcedOffLands(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			b, _ := diverged(t)
			all, tree, clock := []git.ID{b.tip}, b.header(b.tip).Tree, 0
			for i := range 400 {
				if random.IntN(1+int(seed%4)*15) == 0 {
					clock = []int{0, landingTime - 1000, landingTime - 200, landingTime + 1000, future, math.MaxInt64 - 399}[random.IntN(6)]
				}
				parents := []git.ID{all[i]}
				if i > 0 && random.IntN(8) == 0 {
					parents = append(parents, all[random.IntN(i)])
				}
				all = append(all, b.add(gittest.Commit(tree, clock+i, "more", parents...)))
			}
			kept := random.IntN(100)
			move := protocol.Move{Update: &pb.Update{Old: all[400].Bytes()}, Past: 1 + random.IntN(8), Future: 1 + random.IntN(8), Whole: seed < 24}
			if seed%3 == 0 {
				move.New = all[kept].Bytes()
			}
			push := &pb.Push{TimeMs: (landingTime - random.Int64N(1000)) * 1000}
			rewinds, err := land.Rewind(graph.Repo{Source: b.store}, push, []protocol.Move{move})
			require.NoError(t, err)
			b.rewinds = rewinds[0]
			require.True(t, protocol.AreValidRewinds(b.rewinds))
			for i := kept; i < 400; i++ {
				b.tip = all[i]
				require.NoError(t, b.staysOff(all[i+1]), "commit %d", i+1)
			}
		})
	}
}
