package region

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/region/copying"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Handling is what a follower does with a request to the API.
type Handling int

const (
	// Pass has the primary answer it.
	Pass Handling = iota
	// Read answers it from a current copy.
	Read
	// Inspect answers it from this region's replicas, which are current if the primary can be reached.
	Inspect
	// Search looks on this region's disks once they are current, if it has ever had a copy. Otherwise the primary answers.
	Search
	// Own answers it at once, as it is about this cluster.
	Own
)

// Call is a request to the API, or one of Git LFS.
type Call struct {
	// Request's Body has been read, into Content.
	*http.Request
	Content []byte
	// Stream, unless nil, is a body that is passed on as it arrives, in place of Content.
	Stream io.Reader
	// Repo may be empty.
	Repo string
	// Reads says that it changes nothing, and so may be sent twice.
	Reads bool
}

// Intercept returns the primary's answer to a call, whose body must be closed. If it returns nothing, this region is ready to answer.
func (r *Region) Intercept(call Call, how Handling) (*http.Response, error) {
	if how == Own || !copying.IsShared(call.Repo) {
		return nil, nil
	}
	switch s, err := r.settled(call.Context()); {
	case err != nil, s.leads():
		return nil, err
	case how == Pass || !s.members[s.Self].Holds(call.Repo):
		return r.pass(s, call)
	case protocol.IsStage(call.Repo): // No stage is copied, but a former primary still has its own.
		return nil, nil
	}
	err := r.Current(call.Context(), call.Repo)
	if errors.Is(err, copying.ErrOutside) {
		var state *pb.State
		if state, _, err = router.Current(call.Context(), r.Cluster, call.Repo); how != Search || err == nil && state.GetPosition() == 0 {
			return r.pass(r.standing.Load(), call)
		}
	}
	if how == Inspect || err == nil {
		return nil, nil
	}
	return nil, types.Errorf(http.StatusServiceUnavailable, "%v", err) // The status of the primary's answer is not the client's.
}

// Holds reports whether a name has one of this region's prefixes, if it has any.
func (r *Region) Holds(name string) bool { return r.Self().Holds(name) }

// pass builds a request that shares nothing with the client's. The transport may go on using it after the server has given that one's memory to another client.
func (r *Region) pass(s *standing, call Call) (*http.Response, error) {
	query := strings.ReplaceAll(call.URL.RawQuery, " ", "%20") // Only HTTP/2 can carry a bare one.
	request := &http.Request{Method: call.Method, URL: &url.URL{Path: call.URL.Path, RawPath: call.URL.RawPath, RawQuery: query}, Header: call.Header.Clone()}
	dropHopHeaders(request.Header)
	vouchFor(call.Context(), s, request.Header)
	request.Header.Set("X-Forwarded-For", githttp.ClientAddress(call.Context()))
	if setBody(request, call.Content); call.Stream != nil && call.ContentLength != 0 {
		request.Body, request.ContentLength = io.NopCloser(call.Stream), call.ContentLength
	}
	primary := link.Primary{Peers: &r.peers, Own: &s.Record, Key: call.Repo, Repeats: call.Reads, Long: true}
	if !call.Reads {
		primary.Sent = sentAt(call.Context())
	}
	response, err := primary.RoundTrip(request.WithContext(call.Context()))
	if errors.Is(err, gateway.ErrUnknown) {
		return nil, types.Errorf(http.StatusGatewayTimeout, "%v", err)
	} else if err != nil {
		return nil, err
	}
	if call.Repo == "" && !call.Reads {
		_ = r.copyRights(call.Context()) // So that a new key works here at once. It would within a second.
	}
	dropHopHeaders(response.Header)
	return response, nil
}

// sentAt returns the time as of which the primary must judge a write that is about to be passed on. It may have come through another region.
func sentAt(ctx context.Context) time.Time { return cmp.Or(request.From(ctx).PassedOnAt, time.Now()) }

// dropHopHeaders removes what is about one connection. It keeps any other header that Connection names, as the primary would act on that too.
func dropHopHeaders(header http.Header) {
	for _, name := range []string{"Connection", "Expect", "Keep-Alive", "Proxy-Authorization", "Proxy-Connection", "Te", "Trailer", "Upgrade"} {
		delete(header, name)
	}
}

// setBody gives a request a body that each try reads afresh.
func setBody(request *http.Request, content []byte) {
	if len(content) > 0 {
		request.ContentLength = int64(len(content))
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
	}
}

// vouchFor tells the primary that a client's request has been held to its tenant's rate here, if it has.
func vouchFor(ctx context.Context, s *standing, header http.Header) {
	if request.From(ctx).WasAdmitted() {
		header.Set(request.AdmittedHeader, s.Secret)
	}
}
