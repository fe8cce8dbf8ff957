package control

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"quorate/internal/auth"
	"quorate/internal/config"
)

// Connect opens the client that a process's configuration describes. A node
// passes no self; a gateway passes its role and address.
func Connect(cfg *config.Process, self Process) (*Client, error) {
	dialling, err := dialTLS(cfg)
	if err != nil {
		return nil, err
	}
	if self.Role != "" {
		self.Name = cfg.Name
	}
	return Open(Options{Endpoints: cfg.Controls, TLS: dialling, File: filepath.Join(cfg.State, "map"), Process: self})
}

func dialTLS(cfg *config.Process) (*tls.Config, error) {
	if own := cfg.Etcd; own != nil {
		return transport.TLSInfo{TrustedCAFile: own.CA, CertFile: own.Cert, KeyFile: own.Key}.ClientConfig()
	}
	dialling, err := auth.TLS(cfg)
	if err == nil {
		dialling.ServerName = auth.Control.ServerName()
	}
	return dialling, err
}

// Run runs one member of control until ctx ends: a member of etcd, unless the
// operator has their own, and a candidate for planner.
func Run(ctx context.Context, cfg *config.Control) error {
	var stopped <-chan struct{}
	if cfg.Etcd == nil {
		server, err := startEtcd(ctx, cfg)
		if err != nil {
			if errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		}
		defer server.Close()
		stopped = server.Server.StopNotify()
	}
	c, err := Connect(&cfg.Process, Process{Role: string(auth.Control), Address: cfg.Advertise})
	if err != nil {
		return err
	}
	defer c.Close()
	planning, stop := context.WithCancel(ctx)
	defer stop()
	c.tasks.Go(func() { c.campaign(planning, cfg) })
	select {
	case <-ctx.Done():
		return nil
	case <-stopped:
		return fmt.Errorf("etcd stopped; if this member was replaced, empty %s and start it again", cfg.Data)
	}
}

func startEtcd(ctx context.Context, cfg *config.Control) (*embed.Etcd, error) {
	e := embed.NewConfig()
	e.Name, e.Dir = cfg.Name, filepath.Join(cfg.Data, "etcd")
	e.ListenClientUrls, e.AdvertiseClientUrls = https(cfg.Listen), https(cfg.Advertise)
	e.ListenPeerUrls, e.AdvertisePeerUrls = https(cfg.PeerListen), https(cfg.Peers[cfg.Name])
	var members []string
	for name, address := range cfg.Peers {
		members = append(members, name+"=https://"+address)
	}
	e.InitialCluster, e.InitialClusterToken = strings.Join(members, ","), "quorate"

	// Certificates name processes, not addresses.
	e.ClientTLSInfo = transport.TLSInfo{
		TrustedCAFile: cfg.TLS.CA, CertFile: cfg.TLS.Cert, KeyFile: cfg.TLS.Key,
		ClientCertAuth: true, SkipClientSANVerify: true, ServerName: auth.Control.ServerName(),
	}
	e.PeerTLSInfo = e.ClientTLSInfo
	e.PeerTLSInfo.AllowedHostnames = []string{auth.Control.ServerName()}
	e.TlsMinVersion, e.EnableGRPCGateway = "TLS1.3", false

	e.TickMs, e.ElectionMs = 50, 500
	e.AutoCompactionMode, e.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	// The check would refuse to replace a member while that member is down, which it always is.
	e.StrictReconfigCheck = false
	e.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(etcdLog{slog.With("in", "etcd")}))

	for {
		var err error
		if e.ClusterState, err = join(ctx, cfg, e.Dir); err != nil {
			return nil, err
		}
		server, err := embed.StartEtcd(e)
		// Another member may have started between the question and the start.
		if err == nil || e.ClusterState != embed.ClusterStateFlagExisting || !pause(ctx, 200*time.Millisecond) {
			return server, err
		}
		slog.Warn("cannot join the other controls yet", "error", err)
	}
}

func https(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }
