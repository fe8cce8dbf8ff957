// Package copying takes a follower's repositories to the states of its primary's, and is the primary's side of that too.
// It does not decide which region is the primary, and asks a Region.
//
// Invariants:
//   - A copy moves only to a state that the primary showed after the copy was read, by a write that is conditional on what was read.
//   - References are overwritten only with proof that the primary's history includes them, or once a fork keeps them.
//
// The files:
//
//	shards.go     shares the feed among a follower's gateways; sweep.go compares everything, and current.go makes one read current
//	restarts.go   notices that the follower's own nodes may have lost what it has copied
//	copy.go       copies one repository; fork.go starts one from a relative
//	meta.go       what a copy stores; pack.go brings its objects, replaced.go its former values, and carried.go its keys and events
//	crossed.go    proves that the primary has what a follower has, by marks.go; unsent.go keeps what never crossed
//	owners.go     discards a copy that has what is another owner's
//	source.go     answers a follower, with delta.go if little has changed
//	adopt.go      keeps positions rising after a switch
package copying

import (
	"context"
	"net/http"
	"sync/atomic"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/region/flights"
	"quorate/internal/gateway/region/link"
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

// Region is what a Copier must know of the region that it is part of.
type Region interface {
	// Own returns the region's record as this gateway knows it, or nil in a cluster that has never had another region.
	Own() *terms.Record
	// Self returns the region's row of the table of members.
	Self() types.Member
	// Leads reports whether this gateway serves as the primary.
	Leads() bool
	// MayCopy returns the record under which to copy. Whatever this gateway read before the call has no write of a later term.
	MayCopy() (*terms.Record, error)
	// RightsSum sums up the rows that regions share, and MatchRights returns once this gateway has those of a primary's sum.
	RightsSum() uint64
	MatchRights(ctx context.Context, sum uint64) error
}

// Parts is what a Copier needs of its gateway.
type Parts struct {
	Cluster   router.Cluster
	Transfers gateway.Transfers
	Lister    refs.Lister
	Pushes    Writer
	Memory    *admission.Budget
	Feed      *feed.Reader
	Hooks     *feed.ClusterHooks
	Catalog   Catalog
	Nodes     Nodes
}

// Copier is one gateway's part in copying. It is safe for concurrent use.
type Copier struct {
	// Parts is set before the Copier is used.
	*Parts
	Region Region
	Peers  *link.Peers

	config  *config.Gateway
	control *clustermap.Client
	// level returns the cluster's.
	level func() uint32
	// life ends with the gateway. Work that several requests share runs under it.
	life context.Context
	// changed is fired when crew changes.
	changed *wake.Broadcast
	crew    atomic.Pointer[crew]
	epochs  epochs
	// wanted has the repositories that readers await, and bringing the families whose large packs are on their way.
	wanted, bringing tally
	// claimed has the next post made early.
	claimed, largePacks chan struct{}

	peeks    flights.Group[*regionpb.Summary]
	copies   flights.Group[struct{}]
	searches flights.Group[[]string]
}

// New returns a Copier that works until life ends. It fires the peers' Changed whenever its progress may have changed.
func New(life context.Context, cfg *config.Gateway, control *clustermap.Client, region Region, peers *link.Peers, parts *Parts) *Copier {
	return &Copier{
		Parts: parts, Region: region, Peers: peers, config: cfg, control: control, level: control.Level, life: life, changed: peers.Changed,
		claimed: make(chan struct{}, 1), largePacks: make(chan struct{}, maxLargePacks),
	}
}

// Answer answers a follower's call, which is meant for this region's term.
func (cp *Copier) Answer(w http.ResponseWriter, call *http.Request, verb string) error {
	switch verb {
	case "feed":
		return link.Reply(w, call, cp.answerFeed)
	case "list":
		return link.Reply(w, call, cp.listPage)
	case "changes":
		return link.Reply(w, call, cp.answerChanges)
	case "rows":
		return link.Reply(w, call, cp.answerRows)
	case "rewinds":
		return link.Reply(w, call, cp.answerRewinds)
	case "entries":
		return link.Reply(w, call, cp.answerEntries)
	case "pack":
		return cp.sendPack(w, call)
	}
	return types.Errorf(http.StatusNotFound, "this region's release does not know that call")
}
