// Package statuspage serves the read-only status page. The server draws all of it,
// so html/template alone decides how users' text is shown.
package statuspage

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"log/slog"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/report"
	"quorate/internal/gateway/activity"
)

// Path is where the page is. No repository can have it.
const Path = "/"

var (
	//go:embed page.html
	markup string
	//go:embed page.css
	style string
	//go:embed page.js
	script string

	layout = template.Must(template.New("page").Funcs(template.FuncMap{
		"style":  func() template.CSS { return template.CSS(style) },
		"script": func() template.JS { return template.JS(script) },
		"count":  count, "size": size, "clock": clock, "spans": spans, "visible": visible, "few": report.Few,
		"moment": moment, "forecast": forecast,
	}).Parse(markup))

	policy = fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; connect-src 'self'; img-src data:; "+
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'", hashSource(style), hashSource(script))
)

func hashSource(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// Options is what the page is drawn from.
type Options struct {
	// Gateway is the name of the process that serves the page, whose pushes Activity tallies.
	Gateway  string
	Activity *activity.Tally
	Access   *auth.Access
	// Status asks the cluster now, and takes a few seconds at most.
	Status func(context.Context) *types.Status
}

// Page is an http.Handler. It authenticates each request itself.
type Page struct {
	Options
	surveys surveys
}

// New returns the page. It asks the cluster nothing until someone looks.
func New(o Options) *Page {
	return &Page{Options: o, surveys: surveys{ask: o.Status, now: time.Now, sleep: time.Sleep}}
}

func (p *Page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Content-Security-Policy", policy)
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	token, err := p.Access.Authenticate(r)
	switch {
	case errors.Is(err, auth.ErrMayBeNew):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case err != nil || !token.Allows(auth.Everything, auth.Status):
		why := "the status page needs a token with status scope, or admin scope over *, as the password for any user name"
		if err != nil {
			why = err.Error()
		}
		// Not 403 for a lesser token, which a browser would remember and never ask for another.
		header.Set("WWW-Authenticate", `Basic realm="Quorate"`)
		http.Error(w, why, http.StatusUnauthorized)
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		header.Set("Allow", "GET, HEAD")
		http.Error(w, "method not allowed", http.StatusMethodNotAllowed)
	default:
		header.Set("Content-Type", "text/html; charset=utf-8")
		if err := p.draw(w, r); err != nil && r.Context().Err() == nil {
			slog.Warn("the status page was cut short", "error", err)
		}
	}
}

func (p *Page) draw(w http.ResponseWriter, r *http.Request) error {
	if name := r.URL.Query().Get(manualParameter); name != "" {
		return serveManual(w, name)
	}
	v := newView(p.Gateway, p.surveys.latest(), p.Activity, time.Now())
	v.Host = r.Host
	return layout.Execute(w, v)
}
