package smart

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGatewayThatIsNotReadyIsPassedOver(t *testing.T) {
	serve := func(status int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	c, err := New([]string{serve(http.StatusServiceUnavailable), serve(http.StatusOK)}, "", nil)
	require.NoError(t, err)
	go c.Balance(t.Context())
	require.Eventually(t, func() bool { return [2]*gateway{c.next(), c.next()} == [2]*gateway{c.gateways[1], c.gateways[1]} }, time.Minute, 50*time.Millisecond)
}
