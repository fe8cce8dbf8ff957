// Package server puts the parts of a gateway process together, and runs it.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/base/loop"
	"quorate/internal/base/memory"
	"quorate/internal/base/report"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/activity"
	"quorate/internal/gateway/advertise"
	"quorate/internal/gateway/fetch"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/lfs"
	"quorate/internal/gateway/push"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/tables"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/git/signing"
	"quorate/internal/process/telemetry"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
	"quorate/internal/services/reads/spool"
)

// keepPacksFor is how long a gateway keeps a pack for equal requests. The node that made it keeps it longer.
const keepPacksFor = 30 * time.Second

// reader reads what is too large for a message. A *reads.Client is one.
type reader interface {
	refs.Lister
	gateway.PackStreams
	gateway.BrowseStreams
}

// options is what a gateway needs of the cluster.
type options struct {
	Config  *config.Gateway
	Cluster router.Cluster
	Reads   reader
	Stager  push.Stager
	Map     *protocol.Map
	// Up reports whether a node is answering.
	Up func(node string) bool
	// Condition is inspect.Client.Condition.
	Condition func(ctx context.Context, node string) (inspect.Condition, error)
	// Backlog returns how long work waits for a thread on a majority of those nodes.
	Backlog func(nodes []string) time.Duration
	Access  *auth.Access
	Signing *signing.Ring
	// Tenancy may be nil.
	Tenancy *tenancy.Limits
	Rules   func() uint32
	// WatchedFrom is clustermap.Client.WatchedFrom.
	WatchedFrom func(*pb.Meta) int64
	// PreReceive and PostReceive return the cluster's webhooks, if it has those. They may be nil.
	PreReceive, PostReceive func() *pb.Webhook
	// Suspect is gateway.Browser.Suspect.
	Suspect func(repo, node string)
	// Log gets a line for each request, by way of LogLater. Neither should block.
	Log      *slog.Logger
	LogLater func(telemetry.Line)
	// Tracer is nil if tracing is off.
	Tracer trace.Tracer
}

func (o *options) reachable(group uint32) bool {
	return protocol.HasMajority(o.Map.Config(group), func(m *pb.Member) bool { return o.answers(group, m) })
}

func (o *options) backlog(repo string) time.Duration {
	if repo == "" {
		return loop.StandingBacklog()
	}
	return max(loop.StandingBacklog(), o.Backlog(o.nodesOf(repo)))
}

func (o *options) nodesOf(repo string) []string {
	_, nodes := o.Map.ConfigAndNodes(o.Map.Group(repo))
	return nodes
}

// parts is a gateway that listens nowhere yet.
type parts struct {
	options
	gateway.Browser
	gateway.Transfers
	memory, spool *admission.Budget
	cluster       gateway.Cluster
	names         *gateway.Names
	requests      *request.Log
	drain         gateway.Drain
	advertiser    *advertise.Service
	pushes        *push.Service
	services      gateway.Services
	lfs           *lfs.Service
	http          *githttp.Handler
	// tryingSpool is set while fault tries the spool.
	tryingSpool atomic.Bool
	conditions  conditions
}

func assemble(o options) *parts {
	limits := &o.Config.Limits
	requestBytes := cmp.Or(int64(limits.RequestMemoryBytes), memory.Requests.Bytes())
	// Waiters must not use up the connections or the memory.
	maxWaiting := max(min(maxConnections(limits, descriptorsPerHTTP), int(requestBytes/gateway.SessionBytes))*3/4, 1)
	gate := gateway.NewGate(admission.GateOptions{
		Backlog: o.backlog, Nodes: o.nodesOf, HasIdleProcessors: loop.HasIdleProcessors, GetsItsProcessors: new(loop.Usage).GetsItsProcessors,
		MaxWait: limits.QueueTime.Duration, MaxWaiting: maxWaiting,
	})
	cluster := gateway.Cluster{Cluster: o.Cluster, Gate: gate, Reachable: func(repo string) bool {
		return o.reachable(o.Map.Group(repo))
	}}
	refBytes := cmp.Or(int64(limits.RefCacheBytes), memory.References.Bytes())
	repos := &gateway.Repos{
		Cluster: cluster, Refs: refs.New(gateway.Admitted{Cluster: cluster}, o.Reads, refBytes), StaleRefs: refs.New(router.StaleReads{Cluster: cluster}, o.Reads, refBytes/8),
		Answers:  gateway.NewAnswers(memory.Answers.Bytes()),
		ConfigOf: func(repo string) *pb.Config { return o.Map.Config(o.Map.Group(repo)) },
	}
	repos.Refs.Admit = cluster.Admit
	g := &parts{
		options: o,
		cluster: cluster,
		names:   gateway.NewNames(cluster),
		requests: &request.Log{
			Lines: o.Log.Handler(), Later: o.LogLater, Activity: &activity.Tally{Since: time.Now()}, Tracer: o.Tracer, Proxies: o.Config.Proxies(),
			RequestTime: limits.RequestTime.Duration,
		},
		memory:     gateway.NewMemoryBudget(requestBytes),
		spool:      gateway.NewBudget("spool", max(int64(limits.SpoolBytes), admission.LimitToFit(int64(limits.MaxPackBytes)))),
		advertiser: advertise.New(repos, limits.RaceWait.Duration),
	}
	g.pushes = push.New(push.Options{
		Config: o.Config, Repos: repos, Advertiser: g.advertiser, Stager: o.Stager, Map: o.Map, Access: o.Access, Browse: g.BrowseBriefly,
		Spool: g.spool, Rules: o.Rules, WatchedFrom: o.WatchedFrom, PreReceive: o.PreReceive, Requests: g.requests, Log: o.Log,
		PostReceive: o.PostReceive, Signing: o.Signing, Tenancy: o.Tenancy,
	})
	packs := spool.InDir(cmp.Or(o.Config.Spool, o.Config.State), keepPacksFor, int64(limits.SpoolBytes))
	packs.IdleFor = types.GatewayPackIdle
	erasures := gateway.Erasures{Cluster: o.Cluster, Streams: o.Reads}
	g.Browser = gateway.Browser{Repos: repos, Streams: o.Reads, Answers: packs, Erasures: erasures, Suspect: o.Suspect}
	g.Transfers = gateway.Transfers{Repos: repos, Streams: o.Reads, Packs: packs}
	fetches := &fetch.Service{Repos: repos, Advertiser: g.advertiser, Streams: o.Reads, Erasures: erasures, Packs: packs, Limits: limits}
	g.services = gateway.Services{Advertise: g.advertiser.Advertise, Push: g.pushes.Receive, Fetch: fetches.Upload}
	g.services.LFSServer = g.lfsServer
	g.lfs = &lfs.Service{Cluster: cluster, Tables: &tables.Tables{Repos: g}, Store: lfs.NewStore(o.Config.LFSStore), Limits: limits}
	g.lfs.Tenancy, g.lfs.Level, g.pushes.FileBytes = o.Tenancy, o.Rules, g.lfs.FileBytes
	g.BringFiles, g.pushes.Files = g.lfs.Bring, g.lfs
	g.lfs.PassOn = func(*lfs.Call, bool) (bool, error) { return false, nil }
	g.http = &githttp.Handler{
		Services: g.services, LFS: g.lfs, Access: o.Access, Memory: g.memory, IdleTime: limits.IdleTime.Duration,
		BehindProxy: o.Config.BehindProxy, Requests: g.requests, Drain: &g.drain, Gate: gate, Exists: repos.Exists, Names: g.names,
	}
	return g
}

// BrowseBriefly is for pushes and tables.
func (g *parts) BrowseBriefly(ctx context.Context, repo string, q *pb.Browse) (*pb.Reading, error) {
	held := g.memory.For(repo)
	defer held.Release()
	reading, body, err := g.Browse(ctx, repo, q, &held, func(state *pb.State) error {
		if !protocol.IsBrowsable(state, q.Deleted) {
			return gateway.ErrNoRepository
		}
		return nil
	})
	if body != nil {
		err = cmp.Or(err, body.Close())
	}
	return reading, err
}

// Write is for the API.
func (g *parts) Write(ctx context.Context, repo string, push *pb.Push, pack []byte) router.Answer {
	return g.pushes.Write(ctx, repo, push, pack)
}

// WriteTable is for tables.
func (g *parts) WriteTable(ctx context.Context, repo string, push *pb.Push, pack []byte) router.Answer {
	return g.pushes.WriteTable(ctx, repo, push, pack)
}

// Refs is for the API.
func (g *parts) Refs(ctx context.Context, repo, prefix, after string, limit int, sight refs.Sight) (*pb.State, []*pb.Ref, error) {
	return g.advertiser.Refs(ctx, repo, prefix, after, limit, sight)
}

// Limits is for the API.
func (g *parts) Limits() *config.Limits { return &g.Config.Limits }

// Head is for the API.
func (g *parts) Head(ctx context.Context, repo string) (*pb.State, *pb.Ref, error) {
	return g.advertiser.Head(ctx, repo)
}

// busiest lists more than status shows, so that the sums over gateways miss little.
func (g *parts) busiest() (repos []types.Busy, tenants []types.BusyTenant) {
	for _, hot := range g.requests.Activity.Busiest(time.Now(), 3*report.ShownNames) {
		repos = append(repos, types.Busy{Repo: hot.Repo, Requests: hot.Count})
	}
	for _, hot := range g.requests.Activity.BusiestTenants(time.Now(), 3*report.ShownNames) {
		tenants = append(tenants, types.BusyTenant{Prefix: hot.Repo, Requests: hot.Count})
	}
	return repos, tenants
}
