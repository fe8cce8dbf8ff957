package etcd

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

func TestAFounderStartsOnTheTokenThatItHeardWhileItAsked(t *testing.T) {
	const higher = "z"
	own, err := openFounding(t.TempDir())
	require.NoError(t, err)
	begun := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, err := own.hear(higher)
		assert.NoError(t, err)
		_, _ = w.Write([]byte(`[{"id": 1}]`))
	}))
	defer begun.Close()
	cfg := &config.Control{Peers: map[string]string{"other": begun.Listener.Addr().String()}}
	j := joiner{config: cfg, founding: own, http: begun.Client()}

	_, err = j.try(t.Context())
	require.Error(t, err)
	a, err := j.try(t.Context())
	require.NoError(t, err)
	require.Equal(t, higher, a.token)
}
