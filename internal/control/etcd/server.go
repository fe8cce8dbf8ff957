// Package etcd runs the member of etcd that a control process embeds.
package etcd

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/wake"
)

// ErrStartAgain says that the process must be run afresh: etcd cannot be stopped within it.
var ErrStartAgain = errors.New("this control's data was older than the others knew, and is set aside")

// Run calls work beside a member of etcd, which it stops when work returns. If
// the operator has an etcd of their own, it only calls work.
func Run(ctx context.Context, cfg *config.Control, work func(context.Context, *config.Control) error) error {
	if cfg.Etcd != nil {
		return work(ctx, cfg)
	}
	live, disown := context.WithCancelCause(ctx)
	defer disown(nil)
	dir := filepath.Join(cfg.Data, "etcd")
	// The folder is set aside by the next run, since etcd ends the process if it misses its files.
	disowned := filepath.Join(dir, "disowned")
	if _, err := os.Stat(disowned); err == nil {
		if err := errors.Join(os.RemoveAll(dir+".old"), os.Rename(dir, dir+".old")); err != nil {
			return err
		}
	}
	server, err := startEtcd(ctx, cfg, dir, func() { disown(ErrStartAgain) })
	if err != nil {
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
	go func() {
		// etcd stops by itself only on learning that this member was replaced.
		<-server.Server.StopNotify()
		disown(ErrStartAgain)
	}()
	err = work(live, cfg)
	if !errors.Is(context.Cause(live), ErrStartAgain) {
		server.Close()
		return err
	}
	if err := os.WriteFile(disowned, nil, 0o600); err != nil {
		return err
	}
	return ErrStartAgain
}

// onPanic catches the panic with which Raft says that the leader knows of
// entries that this member has lost.
type onPanic struct{ lostEntries func() }

func (h onPanic) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	if !strings.HasPrefix(entry.Message, "tocommit(") {
		panic(entry.Message)
	}
	h.lostEntries()
	runtime.Goexit()
}

func startEtcd(ctx context.Context, cfg *config.Control, dir string, lostEntries func()) (*embed.Etcd, error) {
	e := embed.NewConfig()
	e.Name, e.Dir = cfg.Name, dir
	e.ListenClientUrls, e.AdvertiseClientUrls = https(cfg.Listen), https(cfg.Advertise)
	e.ListenPeerUrls, e.AdvertisePeerUrls = https(cfg.PeerListen), https(cfg.Peers[cfg.Name])
	var members []string
	for name, address := range cfg.Peers {
		members = append(members, name+"=https://"+address)
	}
	e.InitialCluster, e.InitialClusterToken = strings.Join(members, ","), "quorate"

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
	e.TlsMinVersion, e.EnableGRPCGateway = "TLS1.3", false

	// Most of an idle member's time goes to waking up. Its log makes writes durable, so the database may commit them rarely.
	e.TickMs, e.ElectionMs, e.BackendBatchInterval = 100, 500, time.Second
	e.AutoCompactionMode, e.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	// The check would refuse to replace a member while that member is down, which it always is.
	e.StrictReconfigCheck = false
	e.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(etcdLog{slog.With("in", "etcd")}, zap.WithPanicHook(onPanic{lostEntries})))

	for {
		var err error
		e.ClusterState, err = join(ctx, cfg, e.Dir)
		if err != nil {
			return nil, err
		}
		server, err := embed.StartEtcd(e)
		// Another member may have started between the question and the start.
		if err == nil || e.ClusterState != embed.ClusterStateFlagExisting || wake.After(ctx, 200*time.Millisecond) != nil {
			return server, err
		}
		slog.Warn("cannot join the other controls yet", "error", err)
	}
}

func https(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
