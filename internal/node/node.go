// Package node runs a process that holds replicas: it examines the disk,
// starts the roles on the network, and keeps control informed.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/webhook"
	"quorate/internal/base/jobs"
	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/consensus/eventloop"
	"quorate/internal/consensus/roles"
	"quorate/internal/consensus/watermarks"
	"quorate/internal/consensus/witness"
	"quorate/internal/control/clustermap"
	"quorate/internal/git/signing"
	"quorate/internal/process/telemetry"
	"quorate/internal/process/volume"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/copier"
	"quorate/internal/services/feed"
	"quorate/internal/services/inspect"
	"quorate/internal/services/reads"
	"quorate/internal/services/reads/views"
	"quorate/internal/services/staging"
	"quorate/internal/services/streams"
	"quorate/internal/services/tenants"
	"quorate/internal/store"
	"quorate/internal/store/quarantine"
	"quorate/internal/transport"
)

const (
	// roomGap is how often a node tries again if a full disk has refused its start.
	roomGap = 3 * time.Second
	// mapCopyFile, in the data folder, is a copy of the state folder's map.
	mapCopyFile = "map-copy"
	// idleFile, in the state folder, says for how long the repositories that expire have had no write.
	idleFile = "idle"
)

var (
	errRoomy   = errors.New("the disk has room again")
	errDoubled = errors.New("the groups have been doubled")
)

// process is what lasts as long as the process.
type process struct {
	waivers waivers
	cfg     *config.Node
	log     *slog.Logger
	tls     *tls.Config
	control *clustermap.Client
	signing *signing.Ring
	// tracer is nil if tracing is off.
	tracer trace.Tracer
	// mapChanged gathers the groups that have a new configuration.
	mapChanged *batch[uint32]
	// firstDisk is the id under which the node joined a cluster that was not yet placed.
	firstDisk uint64
	// failedDisk is the id that the data folder had, if it was found damaged or put back in time.
	failedDisk uint64
	volume     *volume.Volume
	notes      *notesFile
}

// node is one run on one disk. A disk found damaged or dead ends the run, and another begins.
type node struct {
	*process
	stop      context.CancelCauseFunc
	store     *store.Store
	jobs      *jobs.Scheduler
	network   *transport.Transport
	heat      heatMeter
	stall     stallWatch
	clock     clustermap.NodeClock
	declines  declines
	pace      pace
	meter     footprintMeter
	traced    *tracedNetwork
	deliverer *feed.Deliverer
	tenants   tenants.Service

	coordinatorLoop, replicaLoop, clientLoop *eventloop.Loop

	witness *watermarks.Witness
	// examined is set once the disk has the id under which it serves, and stopping once the node has handed over.
	examined, stopping atomic.Bool
	// The examination found the disk new, or one that had been replaced.
	newDisk, returned bool
	// renewed is clustermap.Voter.Renewed as of the start. A disk with which the cluster was founded has lost nothing.
	renewed bool
	cluster *cluster
	// oldDisk has been shown to be an old copy. That no longer matters once the node has recovered.
	oldDisk   atomic.Uint64
	recovered atomic.Bool
	// reporting keeps reports from overlapping. Once the disk is examined, it guards changes of unconfirmed, which is witness.Evidence's.
	reporting   sync.Mutex
	unconfirmed atomic.Pointer[pb.Watermark]
	waitingLog  rate.Sometimes
	// roles is nil until the disk has been examined. The node answers nothing but Recall before.
	roles atomic.Pointer[roles.Set]
	reads atomic.Pointer[reads.Service]
	// heeded, unless it is nil, counts the reopenings of whose earlier lineages the node holds nothing.
	heeded atomic.Pointer[witness.Heeded]
	// noted is the last of those that this run has written in the data folder.
	noted *witness.Heeded
}

// Run runs a node until ctx ends.
func Run(ctx context.Context, cfg *config.Node) (err error) {
	p := &process{cfg: cfg, log: slog.Default(), mapChanged: newBatch[uint32](), notes: openNotes(cfg.State)}
	tracer, flushTraces, err := telemetry.Tracer(&cfg.Process, string(auth.Node))
	if err != nil {
		return err
	}
	defer flushTraces()
	p.tracer = tracer
	p.tls, err = auth.TLS(&cfg.Process)
	if err != nil {
		return err
	}
	p.control, err = clustermap.Connect(&cfg.Process, types.Process{})
	if err != nil {
		return err
	}
	defer p.control.Close()
	p.signing = signing.NewRing(clustermap.NewTable[signing.Key](p.control, signing.TableName))
	p.control.OnChange(func(change clustermap.Change) { p.mapChanged.add(change.Groups...) })
	defer tenants.NewRegistry(p.control).StartPosting(cfg.Name, cfg.State)()
	return p.control.UntilOutdated(ctx, p.keepRunning)
}

// keepRunning begins one run after another, for as long as a new one can help.
func (p *process) keepRunning(ctx context.Context) (err error) {
	cfg := p.cfg
	if p.volume, err = volume.Find(&cfg.Process, cfg.Data, p.log, p.reportedVolume); err == nil {
		err = p.join(ctx)
	}
	for err == nil && ctx.Err() == nil {
		err = p.run(ctx)
		switch {
		case errors.Is(err, store.ErrDiskDamaged), errors.Is(err, errLost):
			p.log.Error("setting the disk's contents aside, to rejoin as a new member", "reason", err)
			p.failedDisk = cmp.Or(p.failedDisk, p.control.View().Node(cfg.Name).GetDisk()) // A damaged disk may not say which it is.
			err = quarantine.SetDiskAside(cfg.Data)
		case errors.Is(err, clustermap.ErrDiskDead), errors.Is(err, errRoomy), errors.Is(err, errNoVolume), errors.Is(err, errDoubled):
			err = nil
		case errors.Is(err, store.ErrFull):
			p.log.Error("the node cannot start on this disk yet, and will try again", "error", err)
			err = wake.After(ctx, roomGap)
		}
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (p *process) run(ctx context.Context) (err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	n := &node{process: p, stop: stop, waitingLog: rate.Sometimes{Interval: time.Minute}}
	n.meter.due = make(chan struct{}, 1)
	port, err := net.Listen("tcp", p.cfg.Listen)
	if err != nil {
		return err
	}
	defer port.Close()
	if err := p.volume.Await(ctx); err != nil {
		return err
	}
	mapCopy := filepath.Join(p.cfg.Data, mapCopyFile)
	if err := cmp.Or(clustermap.RefuseOutdated(mapCopy), store.RefuseNewer(p.cfg.Data)); err != nil {
		return err
	}
	if err := p.claimFolder(ctx); err != nil {
		return err
	}
	if err := p.volume.Guard(ctx); err != nil {
		return err
	}
	defer p.control.KeepCopy(mapCopy)()
	p.control.DoubleMap()
	go n.endAtDoubling(ctx, p.control.Map().Doublings())
	if err := n.openStore(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	streamsPort, disconnect, err := n.connect(port)
	if err != nil {
		return err
	}
	defer disconnect()

	if err := n.examine(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	p.volume.Mark()
	n.examined.Store(true)
	return n.serve(ctx, streamsPort)
}

// endAtDoubling ends the run once the groups have been doubled again, as its store and its roles count them once.
func (n *node) endAtDoubling(ctx context.Context, doublings uint32) {
	if n.control.Await(ctx, func(v *clustermap.View) bool { return v.Doublings() > doublings }) == nil {
		n.log.Info("restarting, as the groups have been doubled", "groups", n.control.View().Groups())
		n.stop(errDoubled)
	}
}

func (n *node) openStore() (err error) {
	n.deliverer = feed.New(webhook.New(n.cfg.Webhooks.Allow, n.cfg.Webhooks.Timeout.Duration), n.firstUp, n.log)
	n.tenants.Idle = tenants.OpenIdle(filepath.Join(n.cfg.State, idleFile))
	n.jobs = jobs.New(jobs.Options{Delay: n.pushDelay})
	n.store, err = store.Open(store.Options{
		Dir: n.cfg.Data, Groups: n.control.View().Cluster().Groups, Doublings: n.control.Map().Doublings(),
		Log: n.log, History: n.cfg.History.Duration, Clock: n.clock.Bounds,
		ScrubEvery: n.cfg.ScrubEvery.Duration, ReserveBytes: uint64(n.cfg.ReserveBytes), Signing: n.signing,
		OnSpaceRecovered: func() { n.stop(errRoomy) },
		Damaged:          n.diskDamaged, Unsound: n.Damaged, Jobs: n.jobs, MemberDown: n.memberDown, Turn: n.turn,
		LastWordMs: n.lastWordMs, Reopened: n.reopened, Superseded: n.superseded, Purged: n.forgetPacks, Undelivered: n.deliverer.Note,
		Changed: n.tenants.Changed, Named: n.tenants.Named, Expiring: n.tenants.Idle.Published,
	})
	if err == nil {
		if err = n.store.Quarantine().FindOverruled(); err != nil {
			err = errors.Join(err, n.store.Close())
		}
	}
	return err
}

func (n *node) diskDamaged(err error) { n.stop(fmt.Errorf("%w: %w", store.ErrDiskDamaged, err)) }

// connect starts the network and the witness.
func (n *node) connect(port net.Listener) (streamsPort net.Listener, disconnect func(), err error) {
	n.network = transport.New(transport.Options{
		Name: n.cfg.Name, TLS: n.tls, Address: n.control.Address, Level: n.control.Level, Watermark: n.watermark, Log: n.log,
		Doublings: n.control.Map().Doublings(), Doubled: n.control.HearOfDoubling, Receive: n.receive, Health: n.cfg.Health.Settings(),
		Report: func() health.Report {
			set := n.roles.Load()
			return health.Report{SyncDelay: max(n.store.SyncDelay(), n.stall.delay()), Repairing: set != nil && set.Replica.Repairing()}
		},
		Heard: func(node string, watermark *pb.Watermark, first bool) { n.witness.Heard(node, watermark, first) },
		Flush: func() {
			if set := n.roles.Load(); set != nil {
				set.Flush()
			}
		},
		Changed: func(node string, up bool) {
			if set := n.roles.Load(); set != nil {
				set.Changed(node, up)
			}
		},
		Slowed: func(node string) {
			if set := n.roles.Load(); set != nil {
				set.Slowed(node)
			}
		},
	})
	n.traced = &tracedNetwork{Transport: n.network, tracer: n.tracer, open: map[askedBy][]trace.Span{}}
	n.coordinatorLoop, n.replicaLoop, n.clientLoop = eventloop.New(n.traced), eventloop.New(n.traced), eventloop.New(n.traced)
	n.witness, err = watermarks.Start(n.traced, n.cfg.State, watermarks.NodeGap, n.log, witness.Options{
		Own: n.watermark,
		Replaced: func(node string, disk uint64) bool {
			return slices.Contains(n.control.View().Node(node).GetDead(), disk)
		},
		OldDisk: n.notes.read().OldDisk, Disproved: n.disproved,
	})
	if err != nil {
		n.network.Close()
		return nil, nil, err
	}
	return n.network.Listen(port), func() {
		for _, l := range []*eventloop.Loop{n.coordinatorLoop, n.replicaLoop, n.clientLoop} {
			l.Stop()
		}
		n.network.Close()
		n.witness.Close()
	}, nil
}

func (n *node) receive(from protocol.Peer, m *pb.Message) {
	if m.To == pb.Role_WITNESS {
		n.witness.Receive(from, m)
	} else if set := n.roles.Load(); set != nil {
		n.heat.count(m)
		n.stall.note(m)
		n.traced.received(from.Node, m)
		set.Receive(from, m)
	}
}

// serve takes part in the cluster until ctx ends, and then hands over.
func (n *node) serve(ctx context.Context, streamsPort net.Listener) error {
	peers := streams.NewClient(streams.ClientOptions{TLS: n.tls, Address: n.control.Address, Serves: n.serves})
	defer peers.Close()
	moved := newBatch[*pb.Config]()
	recovering, err := n.recoveryOptions()
	if err != nil {
		return err
	}
	set := roles.Start(roles.Options{
		Self: n.cfg.Name, Map: n.control.Map(), Log: n.log,
		CoordinatorLoop: n.coordinatorLoop, ReplicaLoop: n.replicaLoop, ClientLoop: n.clientLoop,
		Disk: n.store, Peers: watchedPeers{copier.Peers(peers, n.store), n.copied}, NotePush: n.jobs.NotePush, RepairSlots: n.repairSlots,
		Moved: func(c *pb.Config) { moved.add(c) }, Damaged: n.diskDamaged, Listening: n.roles.Store,
		HeardOf: n.network.HeardOf, Recovery: recovering, AwaitedVoters: n.awaitedVoters, BackgroundGap: n.backgroundGap(),
		Clock: n.clock.Bounds, IsRevoked: n.control.IsRevoked,
	})
	server, stopStreams := n.serveStreams(streamsPort)
	defer stopStreams()
	n.network.SetServing(true)
	n.log.Info("serving", "listen", n.cfg.Listen, "disk", n.store.Watermark().Disk)

	n.doTasks(outlastingReads(ctx, server), set, moved)
	n.handOver(context.WithoutCancel(ctx), set)
	return context.Cause(ctx)
}

// serveStreams returns a function that stops them, after which they no longer use the store.
func (n *node) serveStreams(port net.Listener) (_ *streams.Server, stop func()) {
	opener := views.New(n.store, n, n.log)
	reader := reads.NewService(opener, n.jobs, reads.CacheBytes)
	reader.Answer = reads.AnswerBrowse
	n.reads.Store(reader)
	events, stopFeed := n.newFeed()
	n.tenants.Store, n.tenants.Map = n.store, n.control.Map()
	n.tenants.Groups = func() []uint32 {
		groups, _ := n.listed()
		return groups
	}
	server := streams.NewServer(reader, staging.NewService(opener, n.jobs), &copier.Service{Views: opener, Jobs: n.jobs},
		&inspect.Service{
			Views: opener, Jobs: n.jobs, Groups: n.listed, Doublings: n.control.Map().Doublings(), ControlTables: n.tables, NodesVersion: n.nodesVersion,
			HeldGroups: n.heldGroups, IsCatchingUp: n.isCatchingUp,
		}, events, &n.tenants)
	go func() { n.stop(server.Serve(port)) }()
	return server, func() {
		server.Close()
		stopFeed()
		reader.Close()
		opener.Close()
	}
}

// Await implements views.Replica.
func (n *node) Await(ctx context.Context, repo string, least uint64) error {
	reached, err := eventloop.Await(ctx, n.replicaLoop, func(done func(bool, error)) {
		n.roles.Load().Replica.Await(repo, least, func(reached bool) { done(reached, nil) })
	})
	if err == nil && !reached {
		return errors.New("the replica is stale")
	}
	return err
}

// Damaged implements views.Replica. Damage found before the roles start is found again by the scrub.
func (n *node) Damaged(repo string) {
	n.forgetPacks(repo)
	if set := n.roles.Load(); set != nil {
		n.replicaLoop.Do(func() { set.Replica.Suspect(repo) })
	}
}

func (n *node) forgetPacks(repo string) {
	if reader := n.reads.Load(); reader != nil {
		reader.Forget(repo)
	}
}
