package githttp

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
)

// mayBeCopyHeader has a push treated as one that its client may be sending for the second time. Only the first gateway can tell.
const mayBeCopyHeader = "Quorate-May-Be-Copy"

// relayedHeader has a request at an old address served there. The first gateway could not pass a redirect on over SSH.
const relayedHeader = "Quorate-Relayed"

// Client implements gateway.Identified.
func (c *httpConn) Client() gateway.Client {
	return gateway.Client{Name: c.name, Authorization: c.r.Header.Get("Authorization")}
}

// ClientAddress returns the address of a request's client, for X-Forwarded-For.
func ClientAddress(ctx context.Context) string {
	remote := request.From(ctx).Remote
	host, _, _ := net.SplitHostPort(remote) // One from a proxy has no port.
	return cmp.Or(host, remote)
}

// HeaderFor returns the header of a request that gives another gateway the same session, apart from its credentials.
// It has all that the client chose, over HTTP or SSH. TakeAnswer is for the way back.
func HeaderFor(s *gateway.Session) http.Header {
	header := http.Header{"User-Agent": {gateway.Agent}, "X-Forwarded-For": {ClientAddress(s.Ctx)}, PrefixesHeader: s.Prefixes}
	setIf := func(holds bool, name, value string) {
		if holds {
			header.Set(name, value)
		}
	}
	header.Set(relayedHeader, "true")
	setIf(s.Route.AsStored, types.StoredNamesHeader, "true")
	setIf(s.V2, "Git-Protocol", "version=2")
	setIf(s.MayBeCopy, mayBeCopyHeader, "true")
	setIf(s.Transfer, types.TransferHeader, types.TransferAsSelf)
	setIf(s.Imports, types.TransferHeader, types.TransferAsImport)
	setIf(s.Restores, types.TransferHeader, types.TransferAsRestore)
	setIf(s.Staged, types.StagedHeader, "true")
	setIf(s.Generation != 0, "If-Match", fmt.Sprintf(`"%d"`, s.Generation))
	if s.Stale != nil {
		header.Set(StaleReadsHeader, fmt.Sprint(s.Stale.Least)) // Position zero is as good as "any".
	}
	traced, format := s.Ctx, propagation.TraceContext{}
	if c, overHTTP := s.Conn.(*httpConn); overHTTP && !trace.SpanContextFromContext(traced).IsValid() { // Tracing is off here.
		traced = format.Extract(traced, propagation.HeaderCarrier(c.r.Header))
	}
	format.Inject(traced, propagation.HeaderCarrier(header))
	return header
}

// TakeAnswer tells a session's client what the header of another gateway's answer says about its contents.
func TakeAnswer(s *gateway.Session, header http.Header) {
	if at, err := strconv.ParseUint(header.Get(StalePositionHeader), 10, 64); err == nil {
		s.WarnStale(protocol.Position(at))
	}
}

// relayedError is another gateway's refusal.
type relayedError struct {
	text string
	kind error
}

func (e relayedError) Error() string { return e.text }
func (e relayedError) Unwrap() error { return e.kind }

// RefusalOf returns the error behind another gateway's answer. A proxy's own failure does not show what became of a request that writes.
func RefusalOf(response *http.Response, text string, writes bool) error {
	status := response.StatusCode
	switch refused := status == http.StatusServiceUnavailable && response.Header[RequestIDHeader] != nil; {
	case status < http.StatusInternalServerError, status == http.StatusNotImplemented:
		return statusError{status, text}
	case refused && strings.HasPrefix(text, admission.ErrBusy.Error()):
		return relayedError{text, admission.ErrBusy}
	case refused, !writes:
		return relayedError{text, router.ErrNoQuorum}
	}
	return relayedError{text, gateway.ErrUnknown}
}
