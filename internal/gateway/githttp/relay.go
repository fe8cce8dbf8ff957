package githttp

import (
	"cmp"
	"fmt"
	"net"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
)

// mayBeCopyHeader has a push treated as one that its client may be sending for the second time. Only the first gateway can tell.
const mayBeCopyHeader = "Quorate-May-Be-Copy"

// Client implements gateway.Identified.
func (c *httpConn) Client() gateway.Client {
	return gateway.Client{Name: c.name, Authorization: c.r.Header.Get("Authorization")}
}

// HeaderFor returns the header of a request that gives another gateway the same session, apart from its credentials.
func HeaderFor(s *gateway.Session) http.Header {
	host, _, _ := net.SplitHostPort(request.From(s.Ctx).Remote) // One from a proxy has no port.
	header := http.Header{"User-Agent": {gateway.Agent}, "X-Forwarded-For": {cmp.Or(host, request.From(s.Ctx).Remote)}, PrefixesHeader: s.Prefixes}
	setIf := func(holds bool, name, value string) {
		if holds {
			header.Set(name, value)
		}
	}
	setIf(s.V2, "Git-Protocol", "version=2")
	setIf(s.MayBeCopy, mayBeCopyHeader, "true")
	setIf(s.Transfer, types.TransferHeader, types.TransferAsSelf)
	setIf(s.Imports, types.TransferHeader, types.TransferAsImport)
	setIf(s.Restores, types.TransferHeader, types.TransferAsRestore)
	setIf(s.Staged, types.StagedHeader, "true")
	setIf(s.Generation != 0, "If-Match", fmt.Sprintf(`"%d"`, s.Generation))
	return header
}

// relayedError is another gateway's refusal.
type relayedError struct {
	text string
	kind error
}

func (e relayedError) Error() string { return e.text }
func (e relayedError) Unwrap() error { return e.kind }

// RefusalOf returns the error behind another gateway's answer. A proxy's own failure does not show what became of a push.
func RefusalOf(response *http.Response, text string) error {
	switch status := response.StatusCode; {
	case status < http.StatusInternalServerError:
		return statusError{status, text}
	case status == http.StatusServiceUnavailable && response.Header[RequestIDHeader] != nil:
		return relayedError{text, router.ErrNoQuorum}
	}
	return relayedError{text, gateway.ErrUnknown}
}
