// Package region makes a cluster one of several that hold the same repositories. One is the primary, and takes every write.
// The others follow it: they copy its changes, serve reads once they have asked it how far it is, and pass writes on to it.
//
// Three packages do the work, and each imports only those before it: terms decides which region is the primary, link reaches the others,
// and copying copies repositories. This package joins them to control and to the gateway's clients.
//
// Invariants:
//   - A gateway acknowledges a write only if its region is still the primary after the commit, or the next primary has the write.
//   - A region takes writes only once none of its gateways can begin to copy, and copies only once none can acknowledge a write.
//
// The files:
//
//	standing.go   stores who is the primary, and lease.go says whether it may serve; members.go and rights.go are the shared tables
//	hello.go      greets the other regions, and serve.go answers them; rejoin.go brings back one that has forgotten them
//	promote.go    changes the primary; calloff.go gives up on that, rivals.go chooses between two, and webhooks.go hands over calls
//	clients.go    decides who answers Git; current.go makes a read current, relay.go passes the rest on, and pass.go the API's calls
//	writes.go     fences writes
package region

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway/region/copying"
	"quorate/internal/gateway/region/flights"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/terms"
)

// Parts is what a Region needs of its gateway. They are set before it runs or serves.
type Parts struct {
	copying.Parts
	Access *auth.Access
	// Outage returns how many groups have too few nodes answering, and how many there are.
	Outage func() (down, groups uint32)
	// WithoutQuorum also counts those that were closed, or waited for a node, a moment ago.
	WithoutQuorum func() (down, groups uint32)
	// LFSFault, unless nil, says what is wrong with this gateway's store of Git LFS, if anything.
	LFSFault func() string
	// Survey asks every node, and counts the groups as the status does.
	Survey func(context.Context) types.Groups
}

// Region is one gateway's part in its region. It is safe for concurrent use.
type Region struct {
	Parts
	config  *config.Gateway
	control *clustermap.Client
	// life ends with the gateway. Work that several requests share runs under it.
	life context.Context
	// Close ends life.
	Close context.CancelFunc

	records *clustermap.Table[terms.Record]
	members *clustermap.Table[types.Member]
	// enrolled is the zero value unless the cluster was made as a follower.
	enrolled types.Enrolment
	// standing is nil in a cluster that has never had another region.
	standing atomic.Pointer[standing]
	changed  wake.Broadcast
	// mu guards news and rejoined, and orders the changes of standing.
	mu   sync.Mutex
	news terms.News
	// rejoined is set if another region has reminded this one of who it is. It stands in until control has a record.
	rejoined terms.Record
	// stopping is set once the gateway has been asked to stop. Its greetings then send followers to its peers.
	stopping atomic.Bool
	// level returns the cluster's.
	level func() uint32

	rights func() *rights
	peers  link.Peers
	copier *copying.Copier
	// lastWords has what each region last said of itself, as a lastWord by its name.
	lastWords sync.Map
	counted   atomic.Pointer[outage]
	// newAuthorities is nil unless this region's row is behind them.
	newAuthorities atomic.Pointer[[]byte]

	chores flights.Group[struct{}]
	// failures has the error of each chore whose last run failed.
	failures sync.Map
}

// New returns the region of a gateway. It must be closed.
func New(cfg *config.Gateway, control *clustermap.Client) (_ *Region, err error) {
	r := &Region{
		config: cfg, control: control, level: control.Level,
		records: clustermap.NewTable[terms.Record](control, recordTable), members: clustermap.NewTable[types.Member](control, memberTable),
	}
	r.rights = sync.OnceValue(func() *rights { return newRights(control) })
	if r.enrolled, err = ReadEnrolment(cfg.Follow); err != nil {
		return nil, err
	}
	r.life, r.Close = context.WithCancel(context.Background())
	r.peers.Greet, r.peers.Changed = r.greet, &r.changed
	r.copier = copying.New(r.life, cfg, control, r, &r.peers, &r.Parts.Parts)
	control.FenceTables(r.fenceTables)
	control.OnChange(func(change clustermap.Change) {
		if change.Other {
			r.restate()
		}
	})
	return r, nil
}

// ReadEnrolment reads the file that a gateway's setting follow names, if it names one.
func ReadEnrolment(file string) (e types.Enrolment, _ error) {
	if file == "" {
		return e, nil
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return e, err
	}
	if json.Unmarshal(text, &e) != nil || e.Self == "" || e.Primary == "" || e.Secret == "" {
		return e, fmt.Errorf("%s is not the file that --follow wrote", file)
	}
	return e, nil
}

// Run keeps in touch with the other regions, and copies whenever this one follows. It returns when the gateway's life ends.
func (r *Region) Run() {
	if _, err := r.await(r.life, func(s *standing) bool { return s != nil }); err != nil {
		return
	}
	running.Store(r)
	go r.watch()
	go r.maintain()
	go r.watchAuthorities()
	for {
		s, err := r.await(r.life, func(s *standing) bool { return !s.leads() && !s.Fencing })
		if err != nil || r.life.Err() != nil {
			return
		}
		term, end := context.WithCancel(r.life)
		go func() {
			defer end()
			_, _ = r.await(term, func(now *standing) bool { return now.Term != s.Term }) // Either way the term is over.
		}()
		r.copier.Follow(term, &s.Record, func() {
			r.start("opening", func(ctx context.Context) error { return r.openDrained(ctx, s.Term) })
		})
		end()
	}
}
