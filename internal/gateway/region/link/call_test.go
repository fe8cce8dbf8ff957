package link

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/region/terms"
)

// tryAt returns a function that sends a write with no body, by one address, to a primary that answers as handler does.
func tryAt(t *testing.T, handler http.HandlerFunc) func(http.Header) (sent bool, _ error) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	a := &Address{url: server.URL, transport: &http.Transport{MaxConnsPerHost: 1}}
	a.brief.renew()
	return func(header http.Header) (bool, error) {
		request := &http.Request{Method: http.MethodPost, URL: &url.URL{Path: "/purge"}, Header: header}
		response, sent, err := Primary{Peers: new(Peers), Own: new(terms.Record)}.try(a, request)
		if err == nil {
			err = response.Body.Close()
		}
		return sent, err
	}
}

func TestAWriteWithAKeyIsNotSentAgainWhenAKeptConnectionBreaks(t *testing.T) {
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key"} {
		var arrived atomic.Int32
		try := tryAt(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.Header.Get(name) == "key" && arrived.Add(1) == 1 {
				panic(http.ErrAbortHandler)
			}
		})
		_, err := try(http.Header{})
		require.NoError(t, err)
		sent, err := try(http.Header{name: {"key"}})
		require.EqualValues(t, 1, arrived.Load())
		require.Error(t, err)
		require.True(t, sent)
	}
}

func TestAStatusThatCannotBePassedOnIsAFailureOfTheLink(t *testing.T) {
	_, err := tryAt(t, func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
			conn.Close()
		}
	})(http.Header{})
	require.ErrorContains(t, err, "status 101")
}

func TestAGatewayThatIsCutOffFromItsNodesIsTheLastChoice(t *testing.T) {
	ps := Peers{all: []*Address{{Region: "east", url: "cut off"}, {Region: "east", url: "a"}, {Region: "east", url: "b"}}}
	ps.all[0].GroupsDown.Store(4)
	chosen := func() map[string]bool {
		urls := map[string]bool{}
		for key := range 100 {
			urls[ps.choose("east", fmt.Sprint(key)).url] = true
		}
		return urls
	}
	require.Equal(t, map[string]bool{"a": true, "b": true}, chosen())
	ps.all[1].err, ps.all[2].err = ErrCutOff, ErrCutOff
	require.Equal(t, map[string]bool{"cut off": true}, chosen())
}
