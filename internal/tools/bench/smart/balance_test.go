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

func TestABalancedClientChoosesTheGatewayWithTheFewestSessions(t *testing.T) {
	c, err := New([]string{"http://a.invalid", "http://b.invalid"}, "", nil)
	require.NoError(t, err)
	c.balanced.Store(true)
	held := c.Begin(time.Now())
	held.choose(c.gateways[0])
	require.Equal(t, [2]*gateway{c.gateways[1], c.gateways[1]}, [2]*gateway{c.next(), c.next()})
	held.End()
	require.NotSame(t, c.next(), c.next())
}
