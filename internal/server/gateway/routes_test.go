package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestARequestWaitsForAGatewayThatIsStarting(t *testing.T) {
	g := newRig(t).gateway
	synctest.Test(t, func(t *testing.T) {
		rs := newRoutes()
		get := func(path string) int {
			w := httptest.NewRecorder()
			rs.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
			return w.Code
		}
		require.Equal(t, http.StatusServiceUnavailable, get("/p17.git/info/refs"), "but not for ever")

		early := make(chan int)
		go func() { early <- get("/p17.git/info/refs") }()
		synctest.Wait()
		require.Equal(t, http.StatusServiceUnavailable, get("/readyz"))
		rs.open(&endpoints{parts: g})
		require.Equal(t, http.StatusUnauthorized, <-early)
	})
}
