package region

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/offloop"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
)

// Admit holds a request that another region has passed on, until this one knows of the term for which it is meant.
// A request only moves on to the primary of a later term, so none goes round in a circle.
func (r *Region) Admit(request *http.Request) error {
	if !r.HasOthers() || strings.HasPrefix(request.URL.Path, LinkPath) {
		return nil
	}
	s, term := r.standing.Load(), termOf(request)
	arrived := func(s *standing) bool { return s.Term > term || s.Term == term && s.leads() }
	if arrived(s) {
		return nil
	}
	return offloop.Do(func() error {
		_, err := r.hold(request.Context(), arrived)
		return err
	})
}

// Services returns Git's services for a region, given those of a cluster that is alone.
func (r *Region) Services(alone gateway.Services) gateway.Services {
	return gateway.Services{
		Advertise: func(s *gateway.Session, service string) error {
			if !r.Leads() {
				if served, err := r.intercept(s, service, true); served {
					return err
				}
			}
			return alone.Advertise(s, service)
		},
		Push:  r.continuing(gateway.ReceivePack, alone.Push),
		Fetch: r.continuing(gateway.UploadPack, alone.Fetch),
		LFSServer: func(s *gateway.Session) (string, error) {
			if !r.Leads() && r.standing.Load().holds(s.Repo) {
				if err := offloop.Do(func() error { return r.Current(s.Ctx, s.Repo) }); err != nil {
					return "", err
				}
			}
			return alone.LFSServer(s)
		},
	}
}

func (r *Region) continuing(service string, alone func(*gateway.Session) error) func(*gateway.Session) error {
	return func(s *gateway.Session) error {
		if !r.Leads() {
			if served, err := r.intercept(s, service, false); served {
				return err
			}
		}
		return alone(s)
	}
}

// intercept passes a request on to the primary, or else prepares this region to serve it.
func (r *Region) intercept(session *gateway.Session, service string, opens bool) (served bool, err error) {
	offloop.Run(func() {
		var s *standing
		switch s, err = r.settled(session.Ctx); {
		case err != nil, s.leads(), !isShared(session.Repo):
		case service == gateway.ReceivePack || !s.holds(session.Repo) || protocol.IsStage(session.Repo):
			served, err = true, r.relay(s, session, service, opens)
		default:
			err = r.prepareRead(s, session)
		}
	})
	return served || err != nil, err
}

func (r *Region) prepareRead(s *standing, session *gateway.Session) error {
	repos := r.Transfers.Repos
	session.Follows = true
	if session.Stale != nil && r.addresses.failure(s.Primary, started) != nil && repos.AcceptCopy(session, errCutOff) == nil {
		return nil // It need not wait to hear the same again.
	}
	if err := r.Current(session.Ctx, session.Repo); err != nil {
		if !errors.Is(err, router.ErrNoQuorum) && !errors.Is(err, admission.ErrBusy) {
			err = fmt.Errorf("%w: this follower cannot catch up with its primary region: %s", router.ErrNoQuorum, err.Error())
		}
		return repos.AcceptCopy(session, err)
	}
	return session.Reauthorize(session)
}

// relay has the primary answer one request of Git's. It checks the client's own credentials.
func (r *Region) relay(s *standing, session *gateway.Session, service string, opens bool) error {
	client, header := session.Conn.(gateway.Identified).Client(), githttp.HeaderFor(session)
	if header.Set("Authorization", client.Authorization); client.SSHKey != nil {
		header.Set("Authorization", auth.Relayed(s.Secret, client.SSHKey))
	}
	path := "/" + client.Name + ".git/"
	send := func(body io.Reader, size int64) (io.ReadCloser, error) {
		request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: path + "info/refs", RawQuery: "service=" + service}, Header: header}
		if !opens {
			request.Method, request.URL = http.MethodPost, &url.URL{Path: path + service}
			request.Body, request.ContentLength = io.NopCloser(body), size
			header.Set("Content-Type", "application/x-"+service+"-request")
		}
		response, err := primary{Region: r, standing: s, key: session.Repo, repeats: opens, long: !opens}.RoundTrip(request.WithContext(session.Ctx))
		if err != nil {
			return nil, err
		}
		if err := refusalIn(response); err != nil {
			response.Body.Close()
			return nil, githttp.RefusalOf(response, err.Error())
		}
		return response.Body, nil
	}
	if service == gateway.ReceivePack && !opens {
		return r.Pushes.Relay(session, send)
	}
	var question []byte
	var err error
	if service == gateway.UploadPack && session.Stateful && !session.V2 {
		err = wire.Error("this follower does not hold the repository, and passes on a fetch over SSH only in version 2 of Git's protocol")
	} else if !opens {
		question, err = r.readFetch(session)
	}
	if err != nil {
		return err
	}
	answer, err := send(bytes.NewReader(question), int64(len(question)))
	if err != nil {
		return err
	}
	defer answer.Close()
	if session.Stateful && service == gateway.ReceivePack { // Only HTTP names the service.
		if _, err := wire.NewReader(answer).Section(func([]byte) error { return nil }); err != nil {
			return err
		}
	}
	_, err = io.Copy(session, answer)
	return err
}

// readFetch returns one request of a reader's, as it was sent.
func (r *Region) readFetch(session *gateway.Session) (_ []byte, err error) {
	var question bytes.Buffer
	limit := int64(r.config.Limits.MaxFetchRequestBytes)
	in := io.TeeReader(io.LimitReader(session, limit), gateway.Charged{To: &question, Memory: &session.Memory})
	if session.Stateful {
		_, err = wire.ReadCommand(wire.NewReader(in))
	} else {
		_, err = io.Copy(io.Discard, in)
	}
	if int64(question.Len()) == limit {
		err = gateway.OverLimit("the request's size in bytes is", "max_fetch_request_bytes", limit)
	}
	return question.Bytes(), err
}

// Handling is what a follower does with a request to the API.
type Handling int

const (
	// Pass has the primary answer it.
	Pass Handling = iota
	// Read answers it from a current copy.
	Read
	// Inspect answers it from this region's replicas, which are current if the primary can be reached.
	Inspect
	// Own answers it at once, as it is about this cluster.
	Own
)

// Intercept is for a request to the API. It reports whether the request has been answered. Repo may be empty.
func (r *Region) Intercept(w http.ResponseWriter, request *http.Request, repo string, how Handling) (served bool, _ error) {
	if how == Own || !isShared(repo) {
		return false, nil
	}
	switch s, err := r.settled(request.Context()); {
	case err != nil, s.leads():
		return false, err
	case how == Pass || !s.holds(repo) || protocol.IsStage(repo):
		return true, r.pass(s, w, request, repo)
	}
	err := r.Current(request.Context(), repo)
	if how == Inspect || err == nil {
		return false, nil
	}
	return false, types.Errorf(http.StatusServiceUnavailable, "%v", err) // The status of the primary's answer is not the client's.
}

func (r *Region) pass(s *standing, w http.ResponseWriter, request *http.Request, repo string) (failure error) {
	reads := request.Method == http.MethodGet
	proxy := httputil.ReverseProxy{
		Rewrite:      func(p *httputil.ProxyRequest) { p.SetXForwarded() },
		Transport:    primary{Region: r, standing: s, key: repo, repeats: reads && request.ContentLength == 0, long: true},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) { failure = err },
		ModifyResponse: func(response *http.Response) error {
			if repo == "" && !reads && !strings.HasSuffix(request.URL.Path, "/events") {
				_ = r.copyRights(request.Context()) // So that a new key works here at once. It would within a second.
			}
			for name := range response.Header {
				w.Header().Del(name)
			}
			return nil
		},
	}
	if proxy.ServeHTTP(w, request); errors.Is(failure, gateway.ErrUnknown) {
		return types.Errorf(http.StatusGatewayTimeout, "%v", failure)
	}
	return failure
}
