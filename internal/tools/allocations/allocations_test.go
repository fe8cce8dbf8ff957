package allocations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/wire"
)

var kept [2][]byte

func TestOnlyThePackagesOwnAllocationsCount(t *testing.T) {
	kept = [2][]byte{}
	text := string(make([]byte, 1000))
	do := func() { kept = [2][]byte{wire.Append(make([]byte, 0, 8), text), make([]byte, 1<<20)} }
	require.Equal(t, Count{Objects: 1, Bytes: 1024, Kept: 1024, KeptObjects: 1}, In("git/").Of(do))
	require.EqualValues(t, 1, In("git/").Least(do))
	require.Zero(t, In("store").Of(do))
}
