package request

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTrustedProxiesNameTheClient(t *testing.T) {
	proxies := Proxies{netip.MustParsePrefix("10.0.0.0/8")}
	for _, c := range []struct{ peer, headers, client string }{
		{"10.0.0.1:5", "192.0.2.7", "192.0.2.7"},
		{"[::ffff:10.0.0.1]:5", "192.0.2.7:4711", "192.0.2.7"},
		{"10.0.0.1:5", "198.51.100.1, 192.0.2.7, 10.0.0.2", "192.0.2.7"},
		{"10.0.0.1:5", "198.51.100.1\n2001:db8::1%invented", "2001:db8::1"},
		{"10.0.0.1:5", "10.0.0.3,10.0.0.2", "10.0.0.3"},
		{"10.0.0.1:5", "198.51.100.1, unknown", ""},
		{"10.0.0.1:5", "", ""},
		{"192.0.2.7:5", "198.51.100.1", ""},
	} {
		require.Equal(t, c.client, proxies.Client(c.peer, strings.Split(c.headers, "\n")), c)
	}
}
