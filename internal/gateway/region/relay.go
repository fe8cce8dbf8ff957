package region

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"

	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/region/link"
	"quorate/internal/git/wire"
)

// This file has the primary answer Git's requests, over HTTP however they came. The primary checks the client's own credentials.

// requestFor returns a request in a session's name, for a path under its repository's URL.
func requestFor(s *standing, session *gateway.Session, method, path string) *http.Request {
	client, header := session.Conn.(gateway.Identified).Client(), githttp.HeaderFor(session)
	if header.Set("Authorization", client.Authorization); client.SSHKey != nil {
		header.Set("Authorization", auth.Relayed(s.Secret, client.SSHKey))
	}
	vouchFor(session.Ctx, s, header)
	if method == http.MethodPost {
		header.Set("Content-Type", "application/x-"+path+"-request")
	}
	return (&http.Request{Method: method, URL: &url.URL{Path: "/" + client.Name + ".git/" + path}, Header: header}).WithContext(session.Ctx)
}

// answerTo returns the body of the primary's answer to a request of Git's, or its refusal.
func answerTo(p link.Primary, session *gateway.Session, request *http.Request) (io.ReadCloser, error) {
	response, err := p.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := link.RefusalIn(response); err != nil {
		response.Body.Close()
		return nil, githttp.RefusalOf(response, err.Error(), !p.Repeats)
	}
	githttp.TakeAnswer(session, response.Header)
	return response.Body, nil
}

var errOldProtocol = wire.Error("this follower does not hold the repository, and passes on a fetch over SSH only in version 2 of Git's protocol")

func (r *Region) relayOpening(s *standing, session *gateway.Session, service string) error {
	if service == gateway.UploadPack && session.Stateful && !session.V2 {
		return errOldProtocol
	}
	request := requestFor(s, session, http.MethodGet, "info/refs")
	request.URL.RawQuery = "service=" + service
	primary := link.Primary{Peers: &r.peers, Own: &s.Record, Key: session.Repo, Repeats: true}
	return r.relayRead(primary, session, request, session.Stateful && service == gateway.ReceivePack)
}

func (r *Region) relayFetch(s *standing, session *gateway.Session) error {
	if session.Stateful && !session.V2 {
		return errOldProtocol
	}
	question, err := r.readFetch(session)
	if err != nil {
		return err
	}
	request := requestFor(s, session, http.MethodPost, gateway.UploadPack)
	setBody(request, question)
	primary := link.Primary{Peers: &r.peers, Own: &s.Record, Key: session.Repo, Repeats: true, Long: true}
	return r.relayRead(primary, session, request, false)
}

// readFetch returns one request of a reader's, as it was sent.
func (r *Region) readFetch(session *gateway.Session) (_ []byte, err error) {
	var question bytes.Buffer
	limit := int64(r.config.Limits.MaxFetchRequestBytes)
	in := io.TeeReader(io.LimitReader(session, limit+1), gateway.Charged{To: &question, Memory: &session.Memory})
	if session.Stateful {
		_, err = wire.ReadCommand(wire.NewReader(in))
	} else {
		_, err = io.Copy(io.Discard, in)
	}
	if int64(question.Len()) > limit {
		err = gateway.OverLimit("the size of this request is", "max_fetch_request_bytes", limit)
	}
	return question.Bytes(), err
}

// relayRead gives a session the answer to a request that changes nothing. DropsService leaves out the service's name, which only HTTP has.
func (r *Region) relayRead(p link.Primary, session *gateway.Session, request *http.Request, dropsService bool) error {
	if err := r.Transfers.Repos.Admit(session); err != nil {
		return err
	}
	answer, err := answerTo(p, session, request)
	if err != nil {
		return err
	}
	defer answer.Close()
	if dropsService {
		_, err = wire.NewReader(answer).Section(func([]byte) error { return nil })
	}
	if err == nil {
		_, err = io.Copy(session, answer)
	}
	if err == nil || errors.Is(err, gateway.ErrClientGone) {
		return err
	}
	return link.CutOff(session.Ctx, err)
}

func (r *Region) relayPush(s *standing, session *gateway.Session) error {
	request := requestFor(s, session, http.MethodPost, gateway.ReceivePack)
	// Relay finds the client still connected after this time, so whatever the client does once it has given up comes later.
	primary := link.Primary{Peers: &r.peers, Own: &s.Record, Key: session.Repo, Long: true, Sent: sentAt(session.Ctx)}
	return r.Pushes.Relay(session, func(body io.Reader, size int64) (io.ReadCloser, error) {
		request.Body, request.ContentLength = io.NopCloser(body), size
		return answerTo(primary, session, request)
	})
}

// askLFSServer learns from the primary's redirect where Git LFS clients are sent.
func (r *Region) askLFSServer(s *standing, session *gateway.Session) (string, error) {
	primary := link.Primary{Peers: &r.peers, Own: &s.Record, Key: session.Repo, Repeats: true}
	response, err := primary.RoundTrip(requestFor(s, session, http.MethodGet, "info/lfs/"))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answered := response.StatusCode == http.StatusTemporaryRedirect || response.StatusCode == http.StatusNoContent
	if answered && response.Header[githttp.RequestIDHeader] != nil { // With no Location, the primary serves them itself.
		return strings.TrimSuffix(response.Header.Get("Location"), "/"), nil
	}
	var refusal struct {
		Message string `json:"message"`
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, link.MaxRefusalBytes)) // The status says enough.
	_ = json.Unmarshal(text, &refusal)                                         // One for the credentials is plain text.
	return "", githttp.RefusalOf(response, cmp.Or(refusal.Message, string(bytes.TrimSpace(text)), response.Status), false)
}
