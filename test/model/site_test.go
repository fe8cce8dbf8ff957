package model_test

// This file runs the clusters and the customers' webhooks, and calls the clusters as a patient client does.

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/test/harness"
)

// Besides the two tenants, these have tokens. The broker is an admin of both tenants, and unlike the operator is held to their limits.
const broker, operator = "broker", "operator"

var oneNode = []string{"--nodes=1", "--replicas=1", "--groups=16"}

// gateway is one that a request may go to.
type gateway struct {
	*harness.Cluster
	index int
	label string
}

func (g gateway) String() string { return g.label }

type site struct {
	// East has three nodes, and begins as the primary.
	east, primary, follower *harness.Cluster
	// gateways are those that are running.
	gateways []gateway
	tokens   map[string]string
	webhooks map[string]*webhook
	backups  string
}

func newSite(t *testing.T) *site {
	east := startRegion(t, "--groups=16")
	west := startRegion(t, append([]string{"--follow", east.Dir}, oneNode...)...)
	s := &site{
		east: east, primary: east, follower: west, gateways: slices.Concat(gatewaysOf(east, "east"), gatewaysOf(west, "west")),
		tokens: map[string]string{operator: east.Token}, webhooks: map[string]*webhook{}, backups: t.TempDir(),
	}
	s.tokens[broker] = east.Quorate("token", "create", "--grant=admin:"+acme+"*", "--grant=admin:"+newco+"*")
	for _, tenant := range tenants {
		s.tokens[tenant], s.webhooks[tenant] = east.Quorate("token", "create", "--grant=admin:"+tenant+"*"), newWebhook(t)
		east.Quorate("tenant", "set", tenant, fmt.Sprint("--max-repos=", maxRepos), fmt.Sprint("--max-bytes=", maxBytes))
	}
	awaitHealth(west)
	return s
}

// startRegion starts a cluster whose two gateways may call webhooks on this machine. It is killed at the end, which is quicker than a stop.
func startRegion(t *testing.T, flags ...string) *harness.Cluster {
	c := harness.Start(t, flags...)
	for _, name := range gatewayNames {
		path, cfg := filepath.Join(c.Dir, "config", name, "config.toml"), config.DefaultGateway()
		require.NoError(t, config.Load(path, cfg))
		cfg.Webhooks.Allow, cfg.Webhooks.Timeout.Duration = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, harness.Timeout
		text, err := config.Format(cfg, config.DefaultGateway())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, text, 0o600))
	}
	c.Kill(gatewayNames...)
	c.Up()
	killAtEnd(t, c)
	return c
}

var gatewayNames = []string{"gateway1", "gateway2"}

func killAtEnd(t *testing.T, c *harness.Cluster) {
	t.Cleanup(func() {
		for _, p := range c.Processes {
			if c.PID(p.Name) != 0 {
				c.Kill(p.Name)
			}
		}
	})
}

func gatewaysOf(c *harness.Cluster, region string) (all []gateway) {
	for i := range c.URLs {
		all = append(all, gateway{c, i, fmt.Sprint(region, i+1)})
	}
	return all
}

func awaitHealth(c *harness.Cluster) { c.Quorate("status", "--wait", harness.Timeout.String()) }

// webhook is a tenant's own server. It approves every push, and keeps what it was told.
type webhook struct {
	url   string
	mu    sync.Mutex
	calls []byte
}

func newWebhook(t *testing.T) *webhook {
	h := new(webhook)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // What has arrived of a broken call has been told too.
		h.mu.Lock()
		defer h.mu.Unlock()
		h.calls = append(h.calls, body...)
	}))
	t.Cleanup(server.Close)
	h.url = server.URL
	return h
}

func (h *webhook) told() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return string(h.calls)
}

// answer is the one that has settled a request.
type answer struct {
	status int
	body   string
	// repeated says that an earlier send had an unknown outcome, so this one may have found its work done.
	repeated bool
}

func (a answer) String() string { return fmt.Sprintf("%d %.300s", a.status, strings.TrimSpace(a.body)) }
func (a answer) ok() bool       { return a.status/100 == 2 }

// full reports whether a tenant's limit has refused the request.
func (a answer) full() bool { return !a.ok() && strings.Contains(a.body, "tenant's limit") }

// patiently repeats try while the cluster says that it cannot answer now, as on a busy machine or just after a fault.
func (w *world) patiently(try func() error) {
	w.t.Helper()
	for deadline := time.Now().Add(harness.Timeout); ; time.Sleep(50 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		require.True(w.t, time.Now().Before(deadline), "still: %v", err)
	}
}

// call sends a request such as "GET api/v1/repos", and follows redirects. No answer may name a commit that the caller has no right to.
func (w *world) call(g gateway, who, line, body string) (a answer) {
	w.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	w.patiently(func() error {
		request, err := http.NewRequestWithContext(w.t.Context(), method, g.URLs[g.index]+"/"+path, strings.NewReader(body))
		require.NoError(w.t, err)
		request.SetBasicAuth("git", w.tokens[who])
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			a.repeated = true
			return err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		a.status, a.body, a.repeated = response.StatusCode, string(text), a.repeated || err != nil || response.StatusCode == http.StatusGatewayTimeout
		if a.status == http.StatusServiceUnavailable || a.status == http.StatusGatewayTimeout || a.status == http.StatusTooManyRequests {
			return fmt.Errorf("%s at %s: %s", line, g, a)
		}
		return err
	})
	w.requireKnown(who, objectID.ReplaceAllStringFunc(a.body, func(id string) string {
		if strings.Contains(line, id) { // A refusal may repeat what was asked for.
			return ""
		}
		return id
	}), line+" at "+g.label)
	return a
}

// api is call for a request under repos/, such as "POST acme/a/-/purge".
func (w *world) api(g gateway, who, line, body string) answer {
	w.t.Helper()
	return w.call(g, who, strings.Replace(line, " ", " api/v1/repos/", 1), body)
}

// lfs is call for a request of Git LFS, such as "GET locks".
func (w *world) lfs(g gateway, who, address, line, body string) answer {
	w.t.Helper()
	return w.call(g, who, strings.Replace(line, " ", " "+address+".git/info/lfs/", 1), body)
}

// unsettled matches what Git and the commands print when they should be run again.
var unsettled = regexp.MustCompile(`no quorum|busy|outcome unknown|error: 50[34]|HTTP 50[34]`)

// git runs Git until it has an answer, and gives that as a status.
func (w *world) git(try func() ([]byte, error)) (a answer) {
	w.t.Helper()
	w.patiently(func() error {
		out, err := try()
		if a = (answer{status: http.StatusOK, body: string(out)}); err == nil {
			return nil
		} else if a.status, a.body = http.StatusForbidden, string(out)+err.Error(); unsettled.MatchString(a.body) {
			return err
		}
		return nil
	})
	return a
}

// command runs one of the operator's until it has an answer.
func (w *world) command(c *harness.Cluster, args ...string) (result harness.Result) {
	w.t.Helper()
	w.patiently(func() error {
		if result = c.Try(args...); result.Code != 0 && unsettled.MatchString(result.Stderr) {
			return errors.New(result.Stderr)
		}
		return nil
	})
	return result
}
