package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/webhook"
	"quorate/internal/base/loop"
	"quorate/internal/config"
	"quorate/internal/consensus/router"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/connlimit"
	"quorate/internal/gateway/gitssh"
	"quorate/internal/gateway/handlers"
	"quorate/internal/gateway/httploop"
	"quorate/internal/gateway/lfs"
	"quorate/internal/gateway/region"
	"quorate/internal/gateway/statuspage"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/git/signing"
	"quorate/internal/process"
	"quorate/internal/process/telemetry"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
	"quorate/internal/services/inspect"
	"quorate/internal/services/reads"
	"quorate/internal/services/staging"
	"quorate/internal/services/streams"
	"quorate/internal/services/tenants"
)

// Run serves clients until ctx ends, and then lets their requests finish.
func Run(ctx context.Context, cfg *config.Gateway) error {
	if most := maxConnections(&cfg.Limits, descriptorsPerHTTP); most < cfg.Limits.MaxConnections {
		slog.Warn("the limit on open files allows fewer connections than limits.max_connections: raise it with ulimit -n or LimitNOFILE",
			"open_files", process.DescriptorLimit(), "connections", most)
	}
	routes := newRoutes()
	server, err := serveHTTP(cfg, routes)
	if err != nil {
		return err
	}
	defer server.Close()
	self := types.Process{Role: string(auth.Gateway), Address: cfg.Listen, Version: telemetry.Version(), Level: protocol.NewestLevel}
	ctl, err := clustermap.Connect(&cfg.Process, self)
	if err != nil {
		return err
	}
	defer ctl.Close()
	return ctl.UntilOutdated(ctx, func(ctx context.Context) error { return run(ctx, cfg, ctl, routes, server) })
}

func run(ctx context.Context, cfg *config.Gateway, ctl *clustermap.Client, routes *routes, server *httploop.Server) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	tracer, flushTraces, err := telemetry.Tracer(&cfg.Process, string(auth.Gateway))
	if err != nil {
		return err
	}
	defer flushTraces()
	peers, err := auth.TLS(&cfg.Process)
	if err != nil {
		return err
	}
	go ctl.LearnControlNames(ctx)
	access, err := auth.NewAccess(cfg.TokenKey, auth.Tables{
		Keys:    clustermap.NewTable[auth.SigningKey](ctl, clustermap.KeysTable),
		Revoked: clustermap.NewTable[auth.Revocation](ctl, clustermap.RevokedTable),
		SSHKeys: clustermap.NewTable[auth.KeyChange](ctl, clustermap.SSHKeysTable),
	})
	if err != nil {
		return err
	}
	access.Forge, err = auth.NewForge(cfg.Forge)
	if err != nil {
		return err
	}
	commitKeys := signing.NewRing(clustermap.NewTable[signing.Key](ctl, signing.TableName))
	hooks := feed.NewClusterHooks(ctl)
	registry := tenants.NewRegistry(ctl)
	defer registry.StartPosting(cfg.Name, cfg.State)()
	own, err := region.New(cfg, ctl)
	if err != nil {
		return err
	}
	hooks.BacklogTerm, hooks.OwesResets = own.BacklogTerm, own.OwesResets
	defer own.Close()
	if ctl.Ready(ctx) != nil {
		return nil
	}
	routes.earlierLevel.Store(ctl.Level() < protocol.OldestLevel)
	if ctl.AwaitSupportedLevel(ctx) != nil {
		return nil
	}
	cluster := router.Connect(router.Options{
		Name: cfg.Name, TLS: peers, Map: ctl.Map(), Address: ctl.Address, Health: cfg.Health.Settings(), Log: slog.Default(), State: cfg.State,
		Level: ctl.Level, Doubled: ctl.HearOfDoubling, MayBeRevoked: ctl.MayBeRevoked,
		InZone: func(node string) bool { return cfg.Zone != "" && ctl.View().Node(node).GetInfo().GetZone() == cfg.Zone },
	})
	defer cluster.Close()
	up := func(node string) bool { return cluster.UpFor(node) > 0 }
	for _, node := range ctl.View().Nodes() {
		up(node.Info.Name) // This dials it, so that it hears what the gateway remembers of its disk (rule 16).
	}
	nodes := streams.NewClient(streams.ClientOptions{TLS: peers, Address: ctl.Address, Up: up, Restarting: ctl.AwaitsDoubling})
	defer nodes.Close()
	inspector := inspect.NewClient(nodes)
	relay := &clustermap.Relay{Client: ctl, Ask: inspector.Tables, Up: up}
	go relay.Run(ctx)
	ctl.AnnounceThrough(relay)
	access.UseClock(relay.Now)
	access.AwaitChanges, access.InDoubt, access.AuthorityFile = relay.Await, relay.InDoubt, cfg.TLS.CA

	hooks.Feed = &feed.Reader{
		Cluster: cluster, Nodes: feed.Remote(nodes), Disks: func() []protocol.Peer { return ctl.View().Disks() },
		Up: func(node string) bool { return ctl.View().Node(node) != nil && up(node) }, // The name may come from a cursor, and up dials.
	}

	counter := tenants.Client{Streams: nodes, Map: ctl.Map()}
	limits := tenancy.New(tenancy.Options{
		Gateway: cfg.Name, Tenants: registry.Present, Totals: registry.Totals, Board: ctl.Board,
		Count: counter.Count, Gain: counter.Gain, AwaitsDoubling: ctl.AwaitsDoubling,
	})
	limiting, stopLimits := context.WithCancel(context.WithoutCancel(ctx)) // A gateway that is stopping still finishes its writes.
	defer stopLimits()
	go limits.Run(limiting)

	g := assemble(options{
		Config: cfg, Cluster: own.Fenced(cluster), Reads: reads.NewClient(nodes), Stager: staging.NewClient(nodes, slog.Default(), ctl.Level), Map: ctl.Map(), Access: access, Rules: ctl.Level,
		WatchedFrom: ctl.WatchedFrom, Log: slog.Default(), LogLater: telemetry.Later, Tracer: tracer, Signing: commitKeys,
		Up: up, Condition: inspector.Condition, Backlog: cluster.Backlog, PreReceive: func() *pb.Webhook { return hooks.Get().PreReceive },
		PostReceive: func() *pb.Webhook { return hooks.Get().PostReceive },
		Suspect:     (&gateway.Suspects{Nodes: inspector, Log: slog.Default()}).Add, Tenancy: limits,
	})
	g.requests.Admit, g.requests.IsRegion = limits.Admit, own.Vouches
	g.joinLFS(ctl, own)
	ctl.Describe(func() types.Presence {
		unready := routes.unready(routes.endpoints.Load(), false, g.cutOff)
		repos, tenants := g.busiest()
		marks, lfsFault := g.lfs.Store.Describe()
		return types.Presence{
			LFSMarks: marks, LFSFault: lfsFault,
			Busiest: repos, BusiestTenants: tenants, Traffic: g.requests.Activity.Traffic(time.Now()),
			Fault: g.fault(), Unready: unready, Hosts: ownHosts(cfg.Listen),
		}
	})
	rest := handlers.New(handlers.Options{
		Access: access, Cluster: g.cluster, Repos: g, Memory: g.memory, Region: own, Tenants: registry, Limits: limits, Names: g.names,
		Inspect: inspector, Map: ctl.Map(), Control: ctl, Survey: cluster.Survey, Feed: hooks.Feed, Hooks: hooks, Signing: commitKeys,
		ForgetLocks: g.lfs.ForgetLocks, PruneFiles: g.pruneFiles, WithholdFiles: g.lfs.Withhold, HeardOf: cluster.HeardOf,
	})
	g.join(own, cluster, hooks, rest)
	go own.Run()
	go ctl.KeepDiscarding(ctx)
	go g.keepExpiring(ctx, ctl, own)
	g.startLFS(ctx, rest)
	go keepDroppingRevocations(ctx, access, relay, own)
	closeSSH, err := g.listenSSH()
	if err != nil {
		return err
	}
	defer closeSSH()
	var calling sync.WaitGroup
	defer calling.Wait()
	calling.Go(func() {
		own.AwaitLook(ctx)
		client := webhook.New(cfg.Webhooks.Allow, cfg.Webhooks.Timeout.Duration)
		own.WhileCalling(ctx, func(ctx context.Context) { hooks.Run(ctx, cfg.Name, cluster, client, rest.EachRepo) })
	})
	routes.open(&endpoints{
		parts: g, region: own,
		// A browser that has shown the page sends its admin token with any site's forms too.
		api:  http.NewCrossOriginProtection().Handler(rest),
		page: statuspage.New(statuspage.Options{Gateway: cfg.Name, Activity: g.requests.Activity, Access: access, Status: rest.Status}),
	})
	slog.Info("serving", "listen", cfg.Listen, "ssh", cfg.SSH.Listen)

	<-ctx.Done()
	routes.stop(server, cfg.Stop)
	return nil
}

// Check reads the files that only a gateway has, as Run would.
func Check(cfg *config.Gateway) error {
	_, badToken := auth.NewAccess(cfg.TokenKey, auth.Tables{})
	_, badHTTPS := auth.HTTPS(cfg.HTTPS)
	_, badForge := auth.NewForge(cfg.Forge)
	_, badFollow := region.ReadEnrolment(cfg.Follow)
	var badSSH error
	if cfg.SSH.Listen != "" {
		_, badSSH = auth.HostKeys(cfg.SSH.HostKey)
	}
	return errors.Join(badToken, badHTTPS, badForge, badFollow, lfs.NewStore(cfg.LFSStore).Check(context.Background()), badSSH)
}

// HTTP may have half of the process's descriptors, and SSH a quarter. The rest are for nodes, control, webhooks and spooled packs.
const descriptorsPerHTTP, descriptorsPerSSH = 2, 4

// maxConnections is limits.max_connections, or less if the process has too few descriptors.
func maxConnections(limits *config.Limits, descriptorsEach int) int {
	return min(limits.MaxConnections, max(process.DescriptorLimit()/descriptorsEach, 1))
}

func listen(address string) (*net.TCPListener, error) {
	options := net.ListenConfig{Control: boundUnsent}
	options.SetMultipathTCP(false) // With it, connections do not inherit the bound.
	listener, err := options.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// boundUnsent keeps the kernel from taking megabytes for each client that does not read.
func boundUnsent(_, _ string, socket syscall.RawConn) error {
	const unsentBytes = 256 << 10
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) // It only saves memory.
	})
}

func serveHTTP(cfg *config.Gateway, routes *routes) (*httploop.Server, error) {
	https, err := auth.HTTPS(cfg.HTTPS)
	if err != nil {
		return nil, err
	}
	listener, err := listen(cfg.Listen)
	if err != nil {
		return nil, err
	}
	return routes.serve(listener, https, &cfg.Limits)
}

// serve answers the connections of listener, with TLS unless https is nil.
func (rs *routes) serve(listener *net.TCPListener, https *tls.Config, limits *config.Limits) (*httploop.Server, error) {
	onLoop, err := loop.AdoptListener(listener)
	if err != nil {
		return nil, err
	}
	onLoop.Screen = rs.door.Screen(https != nil)
	settings := &http.Server{
		Handler: connlimit.Streams(rs), TLSConfig: https, MaxHeaderBytes: 64 << 10,
		HTTP2:             &http.HTTP2Config{MaxReceiveBufferPerStream: int(gateway.BodyWindow())},
		ReadHeaderTimeout: limits.GreetingTime.Duration, ReadTimeout: limits.IdleTime.Duration, IdleTimeout: limits.KeepAliveTime.Duration,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	rs.connections.Attach(settings)
	return httploop.Serve(connlimit.Listen(onLoop, maxConnections(limits, descriptorsPerHTTP)), settings, &rs.door), nil
}

func (g *parts) listenSSH() (stop func(), err error) {
	if g.Config.SSH.Listen == "" {
		return func() {}, nil
	}
	hostKeys, err := auth.HostKeys(g.Config.SSH.HostKey)
	if err != nil {
		return nil, err
	}
	listener, err := listen(g.Config.SSH.Listen)
	if err != nil {
		return nil, err
	}
	limited := connlimit.Listen(gitssh.AcknowledgePromptly(listener), maxConnections(&g.Config.Limits, descriptorsPerSSH))
	return gitssh.Serve(limited, gitssh.Options{
		Services: g.services, Names: g.names, Access: g.Access, HostKeys: hostKeys, HTTPURL: g.Config.SSH.HTTPURL,
		Memory: g.memory, IdleTime: g.Config.Limits.IdleTime.Duration, GreetingTime: g.Config.Limits.GreetingTime.Duration,
		Requests: g.requests, Drain: &g.drain, Gate: g.cluster.Gate, Log: g.Log,
	}).Close, nil
}
