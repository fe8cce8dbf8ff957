package request

import (
	"net/netip"
	"slices"
	"strings"
)

// Proxies are the networks whose X-Forwarded-For is believed.
type Proxies []netip.Prefix

// Client returns the address of the client for which peer sent a request, or nothing if that is not known.
// Each proxy appends the address that it heard from. So the list is read from its end, up to the first address
// that is not a proxy's. Whatever stands before that may be the client's invention.
func (p Proxies) Client(peer string, forwardedFor []string) string {
	var client netip.Addr
	list, hop := strings.Join(forwardedFor, ","), parseHop(peer)
	for list != "" && slices.ContainsFunc(p, func(network netip.Prefix) bool { return network.Contains(hop) }) {
		comma := strings.LastIndexByte(list, ',')
		hop, list = parseHop(strings.TrimSpace(list[comma+1:])), list[:max(comma, 0)]
		client = hop
	}
	if !client.IsValid() {
		return ""
	}
	return client.String()
}

// parseHop reads an address that may have a port. It returns the zero address for other text.
func parseHop(text string) netip.Addr {
	address, err := netip.ParseAddr(text)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		address = withPort.Addr()
	}
	return address.WithZone("").Unmap()
}

// Forwarded makes the request's Remote that of its client, if it came through a trusted proxy.
func (r *Request) Forwarded(forwardedFor []string) {
	if len(r.log.Proxies) == 0 {
		return
	}
	if client := r.log.Proxies.Client(r.Remote, forwardedFor); client != "" {
		r.Remote, r.proxy = client, r.Remote
	}
}
