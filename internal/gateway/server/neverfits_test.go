package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/internal/protocol/pb"
)

func TestAPushThatCanNeverFitIsToldSoUnlessItMayBeACopy(t *testing.T) {
	r := newRig(t, func(cfg *config.Gateway) { cfg.Limits.RequestMemoryBytes = 1 << 20 })
	var updates []*pb.Update
	for i := range 3000 {
		updates = append(updates, create(fmt.Sprintf("refs/heads/%0200d", i)))
	}
	report := r.push(smallPack, updates...)
	require.Regexp(t, `ng refs/heads/\d+ too large for this gateway: .*limits.request_memory_bytes`, report)
	r.header.Set("User-Agent", "JGit/6")
	report = r.push(smallPack, updates...)
	require.Contains(t, report, "outcome unknown")
	require.NotContains(t, report, "ng refs/")
}
