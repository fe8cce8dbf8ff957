package githttp

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
)

// lfsPath is what Git LFS puts between a repository's URL and its own calls.
const lfsPath = ".git/info/lfs/"

// serveLFS redirects a call of Git LFS to the repository's server. It stores nothing, and whoever may read may ask.
func (h *Handler) serveLFS(ctx context.Context, c *httpConn, grant *auth.Grant, repo string) {
	w, r := c.w, c.r
	c.route = &openFetch // It needs the same rights.
	_, call, _ := strings.Cut(r.URL.Path, lfsPath)
	s := &gateway.Session{Ctx: ctx, Repo: repo, Conn: c}
	record := request.From(ctx)
	c.began = time.Now()
	record.Call = r.Method + " " + r.URL.Path
	w.Header()["Cache-Control"] = noCache
	server, err := "", cmp.Or(gateway.Authorize(grant, gateway.UploadPack, s.Repo), s.CheckDoubt(h.Access))
	if err == nil {
		server, err = h.Services.LFSServer(s)
	}
	if err == nil {
		w.Header().Set("Location", server+(&url.URL{Path: "/" + call, RawQuery: r.URL.RawQuery}).String())
		w.WriteHeader(http.StatusTemporaryRedirect)
		return
	}
	gateway.End(record, err)
	w.Header().Set("Content-Type", "application/vnd.git-lfs+json")
	w.WriteHeader(statusOf(err))
	_ = json.NewEncoder(w).Encode(map[string]string{"message": gateway.Explain(record, err), "request_id": record.ID})
}
