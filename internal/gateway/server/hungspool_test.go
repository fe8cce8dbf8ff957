package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
)

func TestAGatewayWhoseSpoolHangsRefusesOnlyLargePushesAndSaysSo(t *testing.T) {
	t.Parallel()
	r, thawed := newRig(t), make(chan struct{})
	large := packOf(3, protocol.MaxInlinePackBytes)
	require.Error(t, r.gateway.pushes.Disk.Do(func() error { <-thawed; return nil }))

	require.Contains(t, r.push(large, create(trunk)), "cannot store a large pack")
	require.Contains(t, r.push(smallPack, create(trunk)), "ok "+trunk)
	r.awaitFault("its disk does not answer")
	r.requireNothingHeld()

	close(thawed)
	r.awaitFault("^$")
	require.Contains(t, r.push(large, create("refs/heads/large")), "ok refs/heads/large")
}
