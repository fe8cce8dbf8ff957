package intake_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// holdingVersions returns a server with a staged pack of versions of a file, and with no cache.
func holdingVersions(t *testing.T, count, size int) (s *server, data []byte, ids []git.ID) {
	s = emptyServer(t)
	s.Cache = nil
	data, ids = gittest.Versions(git.SHA1, count, size)
	path := s.save(data)
	require.NoError(t, s.Stage(t.Context(), newest(), path))
	s.Open(path)
	return s, data, ids
}

// deltasTo returns a pack that takes a few bytes of each base.
func deltasTo(bases []git.ID, size int) []byte {
	return gittest.WritePack(git.SHA1, len(bases), func(w *pack.Writer) {
		for _, base := range bases {
			var d pack.DeltaBuilder
			d.Copy(0, 8)
			w.Delta(git.ID{}, base, d.Delta(size))
		}
	})
}

// stepCounter counts how often work asks whether to go on, and says no from the limit on.
type stepCounter struct {
	context.Context //nolint:containedctx // It is a context itself.
	steps, limit    int
}

func (c *stepCounter) Err() error {
	c.steps++
	if c.steps > c.limit {
		return context.Canceled
	}
	return nil
}

func TestSendingStoredVersionsAgainIsBoundedWorkThatEndsWithItsAsker(t *testing.T) {
	t.Parallel()
	const count, size = 300, 16 << 10
	s, data, _ := holdingVersions(t, count, size)
	rules := &pb.Rules{Version: protocol.RulesVersion, MaxExpandedBytes: 2 * count * size}
	// To read each version twice through its whole chain would take 2 × count² steps.
	require.NoError(t, s.Stage(&stepCounter{Context: t.Context(), limit: 10 * count}, rules, s.save(data)))

	leaving := &stepCounter{Context: t.Context(), limit: 10 * count}
	require.ErrorIs(t, s.Stage(leaving, newest(), s.save(data)), context.Canceled)
	require.Less(t, leaving.steps, leaving.limit+5)
}

func TestTheStoredBasesOfDeltasCountAgainstTheLimit(t *testing.T) {
	t.Parallel()
	const count, size = 200, 16 << 10
	s, _, ids := holdingVersions(t, count, size)
	thin := deltasTo(ids, size)
	require.ErrorContains(t, s.judge(&pb.Rules{Version: protocol.RulesVersion, MaxExpandedBytes: count*size - 1}, thin), "max_expanded_bytes")
	require.NoError(t, s.judge(&pb.Rules{Version: 2, MaxExpandedBytes: count*size - 1}, thin))

	// What their own chains cost differs between replicas, so it counts only until a majority has taken the pack.
	fitting := &pb.Rules{Version: protocol.RulesVersion, MaxExpandedBytes: count * size}
	require.NoError(t, s.judge(fitting, thin))
	s.Offered = true
	require.ErrorContains(t, s.Stage(t.Context(), fitting, s.save(thin)), "--no-thin")
	require.NoError(t, s.Stage(t.Context(), newest(), s.save(thin)))
}

func TestWhatWouldOverwhelmReadersIsRefusedUnlessEarlierRulesAcceptedIt(t *testing.T) {
	s := emptyServer(t)
	empty := gittest.WritePack(git.SHA1, 2, func(w *pack.Writer) { gittest.WriteEmptyDelta(w, git.SHA1) })
	root := s.Add(gittest.Commit(s.Add(gittest.Tree()), 1, "root"))
	octopus := func(parents int) []byte {
		return gittest.Pack(git.SHA1, gittest.Commit(id(gittest.Tree()), 2, "merge", slices.Repeat([]git.ID{root}, parents)...))
	}
	for said, data := range map[string][]byte{"empty object": empty, fmt.Sprint(intake.MaxParents): octopus(intake.MaxParents + 1)} {
		require.NoError(t, s.judge(&pb.Rules{Version: 2}, data))
		require.ErrorContains(t, s.judge(newest(), data), said)
	}
	require.NoError(t, s.judge(newest(), octopus(intake.MaxParents)))
	require.ErrorContains(t, s.judge(newest(), bomb(1, pack.MaxDeltaBytes>>20)), "send it whole")
}

func TestNoPushMakesAStoredChainOfDeltasLong(t *testing.T) {
	s := emptyServer(t)
	data, _ := gittest.Versions(git.SHA1, 1000, 300<<10) // Too much to store each that is deep as a whole object.
	for _, packed := range s.accept(data).Objects() {
		require.Less(t, packed.Depth, uint32(255))
	}
}
