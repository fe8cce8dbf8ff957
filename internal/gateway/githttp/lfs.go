package githttp

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/gateway"
	"quorate/internal/gateway/lfs"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/sender"
	"quorate/internal/protocol/pb"
)

// lfsPath is what Git LFS puts between a repository's URL and its own calls.
const lfsPath = ".git/info/lfs/"

// serveLFS answers a call of Git LFS, or redirects it to the server that is named for the repository.
func (h *Handler) serveLFS(ctx context.Context, c *httpConn, token *auth.Token, repo string) {
	w, r := c.w, c.r
	c.route, c.lfs = &openFetch, true // To begin with, it needs the same rights.
	_, call, _ := strings.Cut(r.URL.Path, lfsPath)
	s := &gateway.Session{Ctx: ctx, Conn: c, Names: h.Names, Route: c.asStored(repo), Transfer: r.Header[types.TransferHeader] != nil}
	record := request.From(ctx)
	c.began = time.Now()
	record.Call = r.Method + " " + r.URL.Path
	w.Header()["Cache-Control"] = noCache
	if s.Transfer && !s.Route.AsStored { // It may read no state before its call.
		s.Route = h.Names.Guess(repo).Outdated()
	}
	server, err := "", cmp.Or(c.grant(s, &token.Grant, repo), s.CheckDoubt(h.Access))
	if record.Unlimited = s.Transfer && token.Allows(auth.Everything, auth.Admin); err == nil {
		step, files := lfsStep(r, call)
		err = record.Admit(step, files, gateway.PayerOf(token, r.Header))
	}
	// A backup and a restore are for the cluster's own files, wherever clients are sent.
	if err == nil && (!s.Transfer || r.Header.Get(types.TransferHeader) == types.TransferAsImport) {
		server, err = h.Services.LFSServer(s)
	}
	switch {
	case s.Transfer && server != "":
		err = gateway.ErrNoLFS
	case err != nil:
	case server != "" && r.Header.Get(lfs.LoginHeader) != "": // The client would show its token there. It starts again with a batch.
		err = &lfs.Refusal{Status: http.StatusConflict, Message: "this repository's files have just moved to another server, so try again"}
	case server != "":
		w.Header().Set("Location", server+(&url.URL{Path: "/" + call, RawQuery: r.URL.RawQuery}).String())
		w.WriteHeader(http.StatusTemporaryRedirect)
	default:
		err = offloop.Do(func() error { return h.answerLFS(s, c, token.Holder(), call) })
	}
	if err != nil {
		refuseLFS(w, record, err)
	}
}

func (h *Handler) answerLFS(s *gateway.Session, c *httpConn, holder, call string) error {
	record := request.From(s.Ctx)
	record.Operation = request.API
	// Git LFS does not send a batch again after every refusal, and a transfer follows one. So a stopping gateway finishes them all.
	leave, err := h.Drain.Enter(request.Push)
	if err != nil {
		return err
	}
	defer leave()
	memory := h.Memory.ForHolder(s.Repo, holder)
	defer memory.Release()
	if err := memory.Take(gateway.SessionBytes); err != nil {
		return err
	}
	record.Sender = &sender.Sender{Conn: s.Ctx, Sent: record.PassedOnAt, Recheck: func() (*pb.Credential, error) {
		token, _, err := h.Access.AsOf(c.began).AdmitLFS(c.r, c.name, auth.Read) // Each call checks its own scope.
		if err != nil {
			return nil, err
		}
		return token.Credential(), nil
	}}
	base := origin(c.r, h.BehindProxy)
	base.Path = "/" + c.name + strings.TrimSuffix(lfsPath, "/")
	return h.LFS.Serve(&lfs.Call{
		Ctx: s.Ctx, Request: c.r, Body: c, Answer: Paced{c.w, record, c.idle}, Repo: s.Repo, Base: base, Path: call, Memory: &memory,
		Transfer: s.Transfer, Route: s.Route,
		Authorize: func(scope auth.Scope) (*auth.Token, error) {
			service := gateway.UploadPack
			if scope == auth.Write {
				service = gateway.ReceivePack
			}
			token, repo, err := h.Access.AsOf(c.began).AdmitLFS(c.r, c.name, scope)
			if err != nil {
				return nil, err
			}
			err = cmp.Or(s.Grant(&token.Grant, service, repo), s.CheckDoubt(h.Access))
			record.Subject = token.Subject
			return token, err
		},
	})
}

// origin returns the scheme and the host by which a request's client knows the server. Anyone may set a proxy's
// headers for that, as only the answer to that same request depends on them.
func origin(r *http.Request, behindProxy bool) *url.URL {
	first := func(name string) string {
		value, _, _ := strings.Cut(r.Header.Get(name), ",")
		return strings.TrimSpace(value)
	}
	known := &url.URL{Scheme: "https", Host: cmp.Or(first("X-Forwarded-Host"), r.Host)}
	// The client sends its credentials there, so the address is plain only if the request is known to have been.
	// A proxy that does not say is taken to end TLS.
	isDirect := !behindProxy && r.Header["X-Forwarded-For"] == nil && r.Header["Forwarded"] == nil
	if scheme := first("X-Forwarded-Proto"); scheme == "http" || scheme == "" && isDirect && r.TLS == nil {
		known.Scheme = "http"
	}
	return known
}

func refuseLFS(w http.ResponseWriter, record *request.Request, err error) {
	gateway.End(record, err)
	refusal, isOwn := errors.AsType[*lfs.Refusal](err)
	if !isOwn {
		refusal = &lfs.Refusal{Status: statusOf(err), Message: gateway.Explain(record, err)}
	}
	switch {
	case errors.Is(err, admission.ErrBusy), errors.Is(err, gateway.ErrOverRate): // Git LFS tries again after this status. One 503 would fail the whole push.
		refusal.Status = http.StatusTooManyRequests
		w.Header().Set("Retry-After", "1")
	case errors.Is(err, lfs.ErrLost):
		refusal.Status = http.StatusGone
	case refusal.Status == http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", challenge)
	}
	w.Header().Set("Content-Type", lfs.MediaType)
	w.WriteHeader(refusal.Status)
	_ = json.NewEncoder(w).Encode(struct {
		*lfs.Refusal
		RequestID string `json:"request_id"`
	}{refusal, record.ID})
}
