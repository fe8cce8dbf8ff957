// Package etcd runs the member of etcd that a control process embeds.
package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/process/volume"
)

// ErrStartAgain says that the process must be run afresh: etcd cannot be stopped within it.
var ErrStartAgain = errors.New("this control had to start again")

// maxLearners is high, so that a control that was added and never ran keeps no other out.
const maxLearners = 64

// maxRequestBytes has room for the checkpoint of the largest map.
const maxRequestBytes = 10 << 20

// Work is what a control does beside its member of etcd. Probe returns nil once that member has applied a write of its own.
type Work func(ctx context.Context, cfg *config.Control, probe func(context.Context) error) error

// Run calls work beside a member of etcd, which it stops when work returns. If
// the operator has an etcd of their own, it only calls work.
func Run(ctx context.Context, cfg *config.Control, work Work) error {
	if cfg.Etcd != nil {
		return work(ctx, cfg, func(context.Context) error { return nil })
	}
	guarding, stopGuarding := context.WithCancel(context.WithoutCancel(ctx))
	defer stopGuarding()
	if err := holdFolder(ctx, guarding, cfg); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	dir := filepath.Join(cfg.Data, "etcd")
	live, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := setAsideIfUnfit(ctx, cfg, dir)
	if err == nil {
		err = runMember(live, func(reason error) { cancel(fmt.Errorf("%w: %w", ErrStartAgain, reason)) }, cfg, dir, work)
	}
	if cause := context.Cause(live); errors.Is(cause, ErrStartAgain) {
		return cmp.Or(leaveWord(dir, cause), cause)
	} else if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// runMember calls end with the reason if the member cannot go on with its data, and then leaves etcd running.
func runMember(live context.Context, end func(error), cfg *config.Control, dir string, work Work) error {
	audit := newAuditor(cfg, end)
	e, err := configure(cfg, dir, onPanic{live, end}, audit.intercept)
	if err != nil {
		return err
	}
	watching, endWatches := context.WithCancel(context.WithoutCancel(live))
	defer endWatches()
	e.GRPCAdditionalServerOptions = append(e.GRPCAdditionalServerOptions, endStreamsWith(watching))
	server, err := start(live, end, cfg, e)
	if err != nil {
		return err
	}
	keeping, stopKeeping := context.WithCancel(live)
	var keeper sync.WaitGroup
	server.Server.GoAttach(func() { audit.run(keeping, server.Server) }) // etcd keeps its database open until that returns.
	keeper.Go(func() {
		if awaitStuck(keeping, cfg, server.Server) {
			end(errors.New("its log does not fit the others'"))
		}
	})
	keeper.Go(func() {
		select {
		case <-server.Server.StoppingNotify():
			end(errors.New("it has been replaced")) // etcd stops by itself for no other reason.
		case <-keeping.Done():
		}
	})
	// The work answers status's roll call, which must not count a member that has no vote yet.
	awaitVote(live, server.Server)
	keeper.Go(func() { keepSpace(keeping, server.Server) })
	err = work(live, cfg, func(ctx context.Context) error { return writeNothing(ctx, server.Server) })
	if stopKeeping(); !errors.Is(context.Cause(live), ErrStartAgain) {
		keeper.Wait()
		stop(server, endWatches)
	}
	return err
}

// holdFolder waits for the data's volume, and then guards the folder until guarding ends. Beneath
// the mount point the member would take a new identity, and the one on its volume would be removed.
func holdFolder(ctx, guarding context.Context, cfg *config.Control) error {
	v, err := volume.Find(&cfg.Process, cfg.Data, slog.Default(), func() *volume.Note { return nil })
	if err != nil {
		return err
	}
	if err := v.Await(ctx); err != nil {
		return err
	}
	if err := os.MkdirAll(cfg.Data, 0o700); err != nil {
		return err
	}
	v.Mark()
	return v.Guard(guarding)
}

// onPanic ends the member, and not the process, where etcd finds its data wrong.
type onPanic struct {
	live context.Context
	end  func(error)
}

func (h onPanic) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	failure := errors.New(entry.Message)
	for _, field := range fields {
		if err, ok := field.Interface.(error); ok {
			failure = fmt.Errorf("%w: %w", failure, err)
		}
	}
	if strings.HasPrefix(entry.Message, "tocommit(") {
		h.end(errors.New("the leader knows of entries that it has lost"))
	} else if !isOfTheMachine(failure) {
		h.end(fmt.Errorf("%w: %w", errFailed, failure))
	}
	if !errors.Is(context.Cause(h.live), ErrStartAgain) {
		panic(failure)
	}
	runtime.Goexit()
}

func configure(cfg *config.Control, dir string, hook onPanic, interceptor grpc.UnaryServerInterceptor) (*embed.Config, error) {
	e := embed.NewConfig()
	e.Name, e.Dir = cfg.Name, dir
	e.ListenClientUrls, e.AdvertiseClientUrls = https(cfg.Listen), https(cfg.Advertise)
	e.ListenPeerUrls, e.AdvertisePeerUrls = https(cfg.PeerListen), https(cfg.Peers[cfg.Name])
	var founders []string
	for name, address := range cfg.Peers {
		founders = append(founders, name+"=https://"+address)
	}
	e.InitialCluster, e.MaxLearners = strings.Join(founders, ","), maxLearners

	// etcd would send its peers' traffic to a proxy that the environment names. No other process does.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return nil, err
	}
	// Certificates name processes, not addresses.
	e.ClientTLSInfo = transport.TLSInfo{
		TrustedCAFile: cfg.TLS.CA, CertFile: cfg.TLS.Cert, KeyFile: cfg.TLS.Key,
		ClientCertAuth: true, SkipClientSANVerify: true, ServerName: auth.Control.ServerName(),
	}
	e.PeerTLSInfo = e.ClientTLSInfo
	e.PeerTLSInfo.AllowedHostnames = []string{auth.Control.ServerName()}
	e.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(interceptor, new(scans).intercept)}
	e.MaxRequestBytes = maxRequestBytes
	e.TlsMinVersion, e.EnableGRPCGateway = "TLS1.3", false

	// Most of an idle member's time goes to waking up. Its log makes writes durable, so the database may commit them rarely.
	e.TickMs, e.ElectionMs, e.BackendBatchInterval = 100, 500, time.Second
	e.AutoCompactionMode, e.AutoCompactionRetention, e.QuotaBackendBytes = embed.CompactorModePeriodic, "5m", quotaBytes
	// The check would refuse to replace a member while that member is down, which it always is.
	e.StrictReconfigCheck = false
	e.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(etcdLog{slog.With("in", "etcd")}, zap.WithPanicHook(hook), zap.WithFatalHook(hook)))
	return e, e.Validate()
}

// start opens the member's data, or has it join the others.
func start(live context.Context, end func(error), cfg *config.Control, e *embed.Config) (*embed.Etcd, error) {
	if hasLog(e.Dir) {
		return reopen(live, end, e)
	}
	for {
		a, err := join(live, cfg, e.Dir)
		if err != nil {
			return nil, err
		}
		attempt := *e
		if attempt.InitialClusterToken = a.token; a.members != nil {
			attempt.ClusterState, attempt.InitialCluster = embed.ClusterStateFlagExisting, strings.Join(a.members, ",")
		}
		server, err := startEtcd(live, &attempt)
		if err == nil && a.token != "" && a.members == nil && len(cfg.Peers) > 1 {
			beginAtClock(server.Server)
		}
		// Another member may have started between the question and the start.
		if err == nil || a.members == nil || live.Err() != nil {
			return server, err
		}
		slog.Warn("cannot join the other controls yet", "error", err)
		if err := wake.After(live, retryGap); err != nil {
			return nil, err
		}
	}
}

func reopen(live context.Context, end func(error), e *embed.Config) (server *embed.Etcd, err error) {
	if err = endTerm(zap.NewNop(), e.Dir); err == nil {
		server, err = startEtcd(live, e)
	}
	if err != nil && !isOfTheMachine(err) {
		end(fmt.Errorf("%w: %w", errFailed, err))
	}
	return server, err
}

// startEtcd is embed.StartEtcd, which may panic or end in onPanic.
func startEtcd(live context.Context, e *embed.Config) (server *embed.Etcd, err error) {
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		defer func() {
			if reason := recover(); reason != nil {
				failure, _ := reason.(error)
				err = cmp.Or(failure, fmt.Errorf("%v", reason))
			}
		}()
		server, err = embed.StartEtcd(e)
	}()
	if <-returned; server == nil {
		return nil, cmp.Or(err, live.Err())
	}
	return server, nil
}

func https(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
