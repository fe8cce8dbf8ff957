package server

import (
	"context"
	"math"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/handlers"
	"quorate/internal/gateway/lfs"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/region"
	"quorate/internal/gateway/region/copying"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
	"quorate/internal/services/inspect"
)

// join gives a region the gateway's parts, and puts it in front of Git's services.
func (g *parts) join(r *region.Region, cluster router.Cluster, hooks *feed.ClusterHooks, rest *handlers.Server) {
	r.Parts = region.Parts{
		Parts: copying.Parts{
			Cluster: cluster, Transfers: g.Transfers, Lister: g.Reads, Pushes: g.pushes, Memory: g.memory,
			Feed: hooks.Feed, Hooks: hooks, Catalog: rest,
			Nodes: copying.Nodes{Runs: g.askRuns, WithoutMajority: g.withoutMajority},
		},
		Access:        g.Access,
		Outage:        func() (uint32, uint32) { return g.outage(math.MaxUint32, g.answers) },
		WithoutQuorum: func() (uint32, uint32) { return g.outage(math.MaxUint32, g.serves(g.recentConditions(0))) },
		Survey:        func(ctx context.Context) types.Groups { return rest.Admin().Status(ctx).Groups },
	}
	r.LFSFault = func() string {
		_, fault := g.lfs.Store.Describe()
		return fault
	}
	g.Access.IsRegion, g.Access.Refresh = r.Vouches, r.Refresh
	g.Transfers.Repos.AwaitCopy, g.Transfers.Repos.PrepareRead = r.AwaitCopy, r.PrepareRead
	g.names.AtPrimary, g.lfs.RenamedRelatives = r.RowAtPrimary, rest.RenamedRelatives
	g.names.Era = func(row string) uint64 { return protocol.ReopeningID(g.Map.Config(g.Map.Group(row))) ^ r.Promoted() }
	g.lfs.PassOn = func(c *lfs.Call, writes bool) (bool, error) { return g.passOnLFS(r, c, writes) }
	g.services = r.Services(g.services)
	g.http.Services = g.services
}

// askRuns is copying.Nodes.Runs.
func (g *parts) askRuns() map[string]uint64 {
	asked, runs := &round{said: map[string]inspect.Condition{}}, map[string]uint64{}
	g.ask(asked)
	for node, condition := range asked.said {
		runs[node] = condition.Run
	}
	return runs
}

// withoutMajority is copying.Nodes.WithoutMajority.
func (g *parts) withoutMajority(has func(node string) bool) uint32 {
	down, _ := g.outage(math.MaxUint32, func(_ uint32, m *pb.Member) bool { return has(m.Node) })
	return down
}

// serveLink answers another region.
func (rs *routes) serveLink(w http.ResponseWriter, r *http.Request, h *endpoints) {
	switch {
	case rs.closed.Err() != nil:
		link.TurnAway(w)
	case link.IsRoutine(r.URL.Path):
		offloop.Run(func() { h.region.ServeHTTP(w, r.Clone(r.Context())) })
	default:
		rs.serveRecorded(w, r, request.API, h.region)
	}
}
