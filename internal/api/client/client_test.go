package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/client"
)

func TestAGatewayThatIsUnavailableIsLeftForAnother(t *testing.T) {
	stopping := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer stopping.Close()
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(100 * time.Millisecond)
		_, _ = io.WriteString(w, "{}")
	}))
	defer far.Close()
	c := client.New([]string{stopping.URL, far.URL + "/"}, "", nil)
	_, _ = c.GetWebhooks(t.Context()) // This goes to whichever answers first.
	for range 3 {
		_, err := c.GetWebhooks(t.Context())
		require.NoError(t, err)
	}
}
