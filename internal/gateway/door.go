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

// door routes a gateway's requests. It opens before there is anything inside, to say that the gateway is starting.
type door struct {
	inside atomic.Pointer[inside]
	// ready is closed once inside is set.
	ready chan struct{}
}

// startTimeout is how long a request waits for a gateway that is starting. One with a saved map needs only a moment.
const startTimeout = 5 * time.Second

func newDoor() *door { return &door{ready: make(chan struct{})} }

func (d *door) open(in *inside) {
	d.inside.Store(in)
	close(d.ready)
}

// await returns what is inside, or nil if there is nothing yet. Probes get their answer at once.
func (d *door) await(r *http.Request) *inside {
	if d.inside.Load() == nil && r.URL.Path != "/healthz" && r.URL.Path != "/readyz" {
		select {
		case <-d.ready:
		case <-r.Context().Done():
		case <-time.After(startTimeout):
		}
	}
	return d.inside.Load()
}

type inside struct {
	git, api, page http.Handler
	groups         *protocol.Map
	upFor          func(node string) time.Duration
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch in := d.await(r); {
	case r.URL.Path == "/healthz":
		_, _ = io.WriteString(w, "ok\n")
	case in == nil:
		http.Error(w, "starting: control has not yet said where repositories are", http.StatusServiceUnavailable)
	case r.URL.Path == "/readyz":
		in.serveReady(w, r.URL.Query().Has("all"))
	case strings.HasPrefix(r.URL.Path, types.Prefix):
		in.api.ServeHTTP(w, r)
	case r.URL.Path == statuspage.Path:
		in.page.ServeHTTP(w, r)
	default:
		in.git.ServeHTTP(w, r)
	}
}

// serveReady says whether a push would succeed: to any repository if all is set, or else to most.
// A load balancer should ask the latter, or one group's outage would take every gateway out of use.
func (in *inside) serveReady(w http.ResponseWriter, all bool) {
	up := map[string]bool{}
	answers := func(m *pb.Member) bool {
		if _, asked := up[m.Node]; !asked {
			up[m.Node] = in.upFor(m.Node) > 0
		}
		return up[m.Node]
	}
	groups, cutOff := in.groups.Groups(), uint32(0)
	for group := range groups {
		if !protocol.HasMajority(in.groups.Config(group), answers) {
			cutOff++
		}
	}
	if 2*cutOff >= groups || (all && cutOff > 0) {
		http.Error(w, fmt.Sprintf("no quorum: %d of %d groups have too few nodes answering", cutOff, groups), http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "ok\n")
}
