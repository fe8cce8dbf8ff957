// Package region makes a cluster one of several that hold the same repositories. One is the primary, and takes every write.
// The others follow it: they copy its changes, serve reads once they have asked it how far it is, and pass writes on to it.
//
// Package terms decides which region is the primary. This package stores its decisions in control, and carries its greetings.
//
// Invariants:
//   - A copy moves only to a state that the primary showed after the copy was read, by a write that is conditional on what was read.
//   - A gateway acknowledges a write only if its region is still the primary after the commit, or the next primary has the write.
//   - A region takes writes only once none of its gateways can begin to copy, and copies only once none can acknowledge a write.
//   - References are overwritten only with proof that the primary's history includes them, or once a fork keeps them.
//
// The files:
//
//	standing.go   who is the primary, and look.go whether it still is; members.go and rights.go are the tables that regions share
//	link.go       calls another region; watch.go and hello.go greet each, and serve.go, source.go and delta.go answer
//	shards.go     shares the feed among a follower's gateways; sweep.go compares everything
//	copy.go       copies one repository; fork.go starts one from a relative, and unsent.go keeps what never crossed
//	meta.go       what a copy stores; pack.go brings its objects, replaced.go its former values, and carried.go its keys and events
//	clients.go    decides who answers Git; current.go makes a read current, relay.go passes the rest on, and pass.go the API's calls
//	writes.go     fences writes; promote.go changes the primary, and calloff.go gives up on that
//	adopt.go      keeps positions rising after a switch; webhooks.go hands over their calls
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
	"quorate/internal/base/admission"
	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/push"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
	"quorate/internal/services/inspect"
)

// Catalog is what a region shares with the API. A *handlers.Server is one.
type Catalog interface {
	// ListStates calls each for one page of repositories, and returns the name that the next page follows, if there is one.
	ListStates(ctx context.Context, listing inspect.Listing, each func(string, *pb.State)) (next string, _ error)
	// WithUnknownPast returns the page of a repository's Rewinds after a name, as another cluster must know it.
	WithUnknownPast(meta *pb.Meta, after string, page []*pb.Rewinds) []*pb.Rewinds
}

// Parts is what a Region needs of its gateway. They are set before it runs or serves.
type Parts struct {
	Access    *auth.Access
	Cluster   router.Cluster
	Transfers gateway.Transfers
	Lister    refs.Lister
	Pushes    *push.Service
	Memory    *admission.Budget
	Feed      *feed.Reader
	Hooks     *feed.ClusterHooks
	Catalog   Catalog
	// Outage returns how many groups have too few nodes answering, and how many there are.
	Outage func() (down, groups uint32)
	// WithoutQuorum also counts those that were closed, or waited for a node, a moment ago.
	WithoutQuorum func() (down, groups uint32)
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
	// mu guards news, and orders the changes of standing.
	mu   sync.Mutex
	news terms.News
	// level returns the cluster's.
	level func() uint32

	rights    func() *rights
	addresses addresses
	counted   atomic.Pointer[outage]
	crew      atomic.Pointer[crew]
	// newAuthorities is nil unless this region's row is behind them.
	newAuthorities atomic.Pointer[[]byte]
	// wanted has the repositories that readers await, and copying the families whose large packs are on their way.
	wanted, copying tally
	// claimed has the next post made early.
	claimed, largePacks chan struct{}

	peeks  flights[*regionpb.Summary]
	copies flights[struct{}]
	chores flights[struct{}]
	// failures has the error of each chore whose last run failed.
	failures sync.Map
}

// New returns the region of a gateway. It must be closed.
func New(cfg *config.Gateway, control *clustermap.Client) (_ *Region, err error) {
	r := &Region{
		config: cfg, control: control, level: control.Level, claimed: make(chan struct{}, 1), largePacks: make(chan struct{}, maxLargePacks),
		records: clustermap.NewTable[terms.Record](control, recordTable), members: clustermap.NewTable[types.Member](control, memberTable),
	}
	r.rights = sync.OnceValue(func() *rights { return newRights(control) })
	if r.enrolled, err = ReadEnrolment(cfg.Follow); err != nil {
		return nil, err
	}
	r.life, r.Close = context.WithCancel(context.Background())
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
		r.follow(term, s)
		end()
	}
}
