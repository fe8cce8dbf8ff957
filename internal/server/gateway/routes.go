package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/gateway/statuspage"
)

// routes sends each HTTP request to its handler. It serves before there are any, to say that the gateway is starting.
type routes struct {
	endpoints atomic.Pointer[endpoints]
	// ready is closed once endpoints is set.
	ready chan struct{}
}

// startTimeout is how long a request waits for a gateway that is starting. One with a saved map needs only a moment.
const startTimeout = 5 * time.Second

func newRoutes() *routes { return &routes{ready: make(chan struct{})} }

func (rs *routes) open(h *endpoints) {
	rs.endpoints.Store(h)
	close(rs.ready)
}

// await returns the handlers, or nil if there are none yet. Probes get their answer at once.
func (rs *routes) await(r *http.Request) *endpoints {
	if rs.endpoints.Load() == nil && r.URL.Path != "/healthz" && r.URL.Path != "/readyz" {
		select {
		case <-rs.ready:
		case <-r.Context().Done():
		case <-time.After(startTimeout):
		}
	}
	return rs.endpoints.Load()
}

type endpoints struct {
	git, api, page http.Handler
	groups         *protocol.Map
	upFor          func(node string) time.Duration
}

func (rs *routes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch h := rs.await(r); {
	case r.URL.Path == "/healthz":
		_, _ = io.WriteString(w, "ok\n")
	case h == nil:
		http.Error(w, "starting: control has not yet said where repositories are", http.StatusServiceUnavailable)
	case r.URL.Path == "/readyz":
		h.serveReady(w, r.URL.Query().Has("all"))
	case strings.HasPrefix(r.URL.Path, types.Prefix):
		h.api.ServeHTTP(w, r)
	case r.URL.Path == statuspage.Path:
		h.page.ServeHTTP(w, r)
	default:
		h.git.ServeHTTP(w, r)
	}
}

// serveReady says whether a push would succeed: to any repository if all is set, or else to most.
// A load balancer should ask the latter, or one group's outage would take every gateway out of use.
func (h *endpoints) serveReady(w http.ResponseWriter, all bool) {
	up := map[string]bool{}
	answers := func(m *pb.Member) bool {
		if _, asked := up[m.Node]; !asked {
			up[m.Node] = h.upFor(m.Node) > 0
		}
		return up[m.Node]
	}
	groups, cutOff := h.groups.Groups(), uint32(0)
	for group := range groups {
		if !protocol.HasMajority(h.groups.Config(group), answers) {
			cutOff++
		}
	}
	if 2*cutOff >= groups || (all && cutOff > 0) {
		http.Error(w, fmt.Sprintf("no quorum: %d of %d groups have too few nodes answering", cutOff, groups), http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "ok\n")
}
