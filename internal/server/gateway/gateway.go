// Package gateway puts the parts of a gateway process together, and runs it.
package gateway

import (
	"cmp"
	"context"
	"log/slog"

	"quorate/internal/admission"
	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/activity"
	"quorate/internal/gateway/advertise"
	"quorate/internal/gateway/fetch"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/push"
	"quorate/internal/gateway/refs"
	"quorate/internal/memory"
)

// bulkClient moves what is too large for a message. A *bulk.Client is one.
type bulkClient interface {
	refs.Lister
	push.Stager
	fetch.Uploader
}

// options is what a gateway needs of the cluster.
type options struct {
	Config  *config.Gateway
	Cluster router.Cluster
	Bulk    bulkClient
	Map     *protocol.Map
	Access  *auth.Access
	Rules   func() uint32
	Log     *slog.Logger
}

// parts is a gateway that listens nowhere yet.
type parts struct {
	options
	memory, spool *admission.Budget
	activity      activity.Tally
	advertiser    *advertise.Service
	pushes        *push.Service
	services      gateway.Services
	http          *githttp.Handler
}

func assemble(o options) *parts {
	limits := &o.Config.Limits
	repos := &gateway.Repos{Cluster: o.Cluster, Refs: refs.New(o.Cluster, o.Bulk, cmp.Or(limits.RefCacheBytes, memory.References.Bytes()))}
	g := &parts{
		options:    o,
		memory:     gateway.NewBudget("memory", cmp.Or(limits.RequestMemoryBytes, memory.Requests.Bytes())),
		spool:      gateway.NewBudget("spool", limits.SpoolBytes),
		advertiser: advertise.New(repos),
	}
	g.pushes = push.New(push.Options{
		Config: o.Config, Repos: repos, Advertiser: g.advertiser, Bulk: o.Bulk, Map: o.Map,
		Spool: g.spool, Rules: o.Rules, Activity: &g.activity, Log: o.Log,
	})
	fetches := &fetch.Service{Repos: repos, Advertiser: g.advertiser, Bulk: o.Bulk, Limits: limits}
	g.services = gateway.Services{Advertise: g.advertiser.Advertise, Push: g.pushes.Receive, Fetch: fetches.Upload}
	g.http = &githttp.Handler{Services: g.services, Access: o.Access, Memory: g.memory, IdleTime: limits.IdleTime.Duration}
	return g
}

// Write is for the API.
func (g *parts) Write(ctx context.Context, repo string, push *pb.Push) router.Answer {
	return g.pushes.Write(ctx, repo, push)
}

// Refs is for the API.
func (g *parts) Refs(ctx context.Context, repo, prefix, after string, limit int) (*pb.State, []*pb.Ref, error) {
	return g.advertiser.Refs(ctx, repo, prefix, after, limit)
}
