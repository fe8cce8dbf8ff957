//go:build ignore

package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/wire"
)

func TestOnlyTheFirstReaderOfALargeFetchAsksWhetherItIsSmall(t *testing.T) {
	r := newRig(t)
	r.large = true
	request := append(wire.AppendID(nil, "want ", id(1), " multi_ack_detailed side-band-64k ofs-delta\n"), wire.FlushPacket...)
	request = wire.Append(wire.AppendID(request, "have ", id(2), "\n"), "done\n")
	for range 3 {
		status, text := r.do(http.MethodPost, "/r.git/git-upload-pack", request)
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, "relayed", text)
	}
	require.Equal(t, 1, r.reads)
}
