package webhook

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/protocol/pb"

	"github.com/stretchr/testify/require"
)

var loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}

func serve(t *testing.T, handler http.HandlerFunc) *pb.Webhook {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &pb.Webhook{Url: server.URL + "/hook?key=hush", Secret: "It's a Secret to Everybody"}
}

func TestARequestIsSigned(t *testing.T) {
	hook := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Header.Get(EventHeader)+" "+r.Header.Get(SignatureHeader))
	})
	reply, err := New(loopback, time.Minute).Post(t.Context(), hook, "pre-receive", []byte("Hello, World!"))
	require.NoError(t, err)
	// From: printf 'Hello, World!' | openssl dgst -sha256 -hmac "It's a Secret to Everybody"
	require.Equal(t, Reply{Status: 200, Text: "pre-receive sha256=757107ea0eb2509fc211221cce984b8a37570b6d7586c22c46f4379c8b043e17"}, reply)
}

func TestLoopbackIsNotCalledByDefault(t *testing.T) {
	var calls atomic.Int32
	hook := serve(t, func(http.ResponseWriter, *http.Request) { calls.Add(1) })
	_, err := New(nil, time.Minute).Post(t.Context(), hook, "pre-receive", nil)
	require.ErrorIs(t, err, errInternal)
	require.NotContains(t, err.Error(), "hush")
	require.Zero(t, calls.Load())
}

func TestARedirectIsNotFollowed(t *testing.T) {
	hook := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hook" {
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		}
	})
	reply, err := New(loopback, time.Minute).Post(t.Context(), hook, "pre-receive", nil)
	require.NoError(t, err)
	require.False(t, reply.OK())
}

// Nothing is dialled here: these are only classified.
func TestOnlyPublicAddressesArePermitted(t *testing.T) {
	for _, address := range []string{
		"127.0.0.2", "::1", "0.0.0.0", "0.1.2.3", "10.1.2.3", "172.16.0.1", "192.168.1.1", "169.254.1.1", "100.64.0.1",
		"224.0.0.1", "fe80::1%eth0", "fd00::1", "::ffff:10.1.2.3", "64:ff9b::a01:203", "2002:a01:203::",
	} {
		require.False(t, permitted(netip.MustParseAddr(address), nil), address)
	}
	require.True(t, permitted(netip.MustParseAddr("203.0.113.5"), nil))
	require.True(t, permitted(netip.MustParseAddr("::ffff:127.0.0.2"), loopback))
}
