// Package baseline serves one unreplicated stock Git over smart HTTP, as
// cheaply as is fair: no CGI, no hooks, no maintenance after a push, and one process
// a request. Every write is synced and every object checked.
package baseline

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"quorate/internal/git"
	"quorate/internal/git/stock"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
)

const settings = `[core]
	fsync = all
[receive]
	fsckObjects = true
	autogc = false
[uploadpack]
	allowFilter = true
`

// TidyPath follows a repository's path in the API. A POST to it packs the
// references and objects, as the maintenance of a real server would have.
const TidyPath = "/-/tidy"

// Server is an http.Handler for the repositories in one folder.
type Server struct {
	binary, dir, token string
	env                []string
}

// New returns a server that runs that Git binary, and answers only to the token.
func New(binary, dir, token string) (*Server, error) {
	binary, err := exec.LookPath(binary)
	if err != nil {
		return nil, err
	}
	config := filepath.Join(dir, "config")
	env := []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + config}
	return &Server{binary: binary, dir: dir, token: token, env: env}, os.WriteFile(config, []byte(settings), 0o600)
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/healthz" {
		return
	}
	if _, token, _ := r.BasicAuth(); token != s.token {
		w.Header().Set("WWW-Authenticate", `Basic realm="Git"`)
		http.Error(w, "wrong token", http.StatusUnauthorized)
		return
	}
	name, service, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), ".git/")
	name, api := strings.CutPrefix(name, "api/v1/repos/")
	name, tidy := strings.CutSuffix(name, TidyPath)
	dir := filepath.Join(s.dir, url.PathEscape(name)+".git")
	err := protocol.ValidRepoName(name)
	switch {
	case err != nil:
	case api && tidy:
		err = s.run(r.Context(), nil, nil, "", "--git-dir", dir, "gc", "--quiet")
	case api && r.Method == http.MethodPut:
		err = stock.Init(dir, git.SHA1, "refs/heads/main")
	default:
		err = s.serveGit(w, r, dir, service)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func (s *Server) serveGit(w http.ResponseWriter, r *http.Request, dir, service string) error {
	var opening []byte
	version, kind, args := r.Header.Get("Git-Protocol"), "result", []string{"--stateless-rpc", dir}
	if service == "info/refs" {
		service, kind, args = r.URL.Query().Get("service"), "advertisement", []string{"--stateless-rpc", "--advertise-refs", dir}
		opening = append(wire.Append(nil, "# service=", service, "\n"), wire.FlushPacket...)
	}
	if service != "git-receive-pack" && service != "git-upload-pack" {
		return errors.New("no such service")
	}
	// Git may answer before the last chunk of a large push has been read, and the server would then close the body.
	_ = http.NewResponseController(w).EnableFullDuplex() // A writer that cannot do so has no connection.
	in := r.Body
	if r.Header.Get("Content-Encoding") == "gzip" {
		var err error
		in, err = gzip.NewReader(in)
		if err != nil {
			return err
		}
	}
	w.Header().Set("Content-Type", fmt.Sprintf("application/x-%s-%s", service, kind))
	if opening != nil {
		_, _ = w.Write(opening) // It fails if the client has gone.
	}
	// A push that has begun runs to its end, whether or not its client stays.
	return s.run(context.WithoutCancel(r.Context()), in, w, version, append([]string{strings.TrimPrefix(service, "git-")}, args...)...)
}

func (s *Server) run(ctx context.Context, in io.Reader, out io.Writer, version string, args ...string) error {
	cmd := exec.CommandContext(ctx, s.binary, args...)
	cmd.Env, cmd.Stdin, cmd.Stdout = append([]string{"GIT_PROTOCOL=" + version}, s.env...), in, out
	var said strings.Builder
	cmd.Stderr = &said
	// The limits of package stock would add to the baseline's time.
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("git %s: %w: %.300s", args[0], err, said.String())
	}
	return nil
}
