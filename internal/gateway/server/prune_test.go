package server

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
)

// A proxy may repeat whatever gets 503, and that says that nothing was written.
func TestAPruneThatHasAppliedIsNeverRefused(t *testing.T) {
	r := newRig(t)
	r.onLocate = func() error { return router.ErrNoQuorum }
	failure, ok := errors.AsType[*types.Error](r.gateway.pruneFiles(t.Context(), gateway.AsStored("r")))
	require.True(t, ok)
	require.Equal(t, http.StatusGatewayTimeout, failure.Status)
}
