// Package telemetry sets up a process's log, metrics and profiles.
package telemetry

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"quorate/internal/base/pemfile"
	"quorate/internal/config"
)

var buildInfo = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "quorate_build_info", Help: "Always 1. The labels say what this process is.",
}, []string{"name", "role", "version"})

// release is the number of the release that this source is, or is to become.
const release = "0.9.0"

// Version returns the release's number and, if the Go toolchain stamped it on the binary, the commit: "0.8.0 (32f0088c)".
func Version() string {
	stamp := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			stamp[setting.Key] = setting.Value
		}
	}
	switch commit := stamp["vcs.revision"]; {
	case commit == "":
		return release
	case stamp["vcs.modified"] == "true":
		return fmt.Sprintf("%s (%.8s, modified)", release, commit)
	default:
		return fmt.Sprintf("%s (%.8s)", release, commit)
	}
}

// Start sets slog's default logger, which never waits, and serves metrics and profiles until stop is called.
// Stop also flushes the log.
func Start(p *config.Process, role string) (stop func(), _ error) {
	// Go would end the process at a write to a log whose reader has gone. To ignore the signal would have Git inherit that.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	slog.SetDefault(newLogger(p, stderr))
	buildInfo.WithLabelValues(p.Name, role, Version()).Set(1)
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_certificate_expiry_timestamp_seconds", Help: "When the process's certificate file expires. 0 if it cannot be read.",
	}, func() float64 {
		pair, err := pemfile.KeyPair(p.TLS.Cert, p.TLS.Key)
		if err != nil {
			return 0
		}
		return float64(pair.Leaf.NotAfter.Unix())
	})
	if p.Metrics == "" {
		return Flush, nil
	}
	listener, err := net.Listen("tcp", p.Metrics)
	if err != nil {
		return nil, fmt.Errorf("metrics: %w", err)
	}
	server := &http.Server{Handler: routes(), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }()
	return func() {
		listener.Close()
		Flush()
	}, nil
}

func newLogger(p *config.Process, to io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: p.Log.Level}
	if p.Log.Format == "json" {
		return slog.New(slog.NewJSONHandler(to, options)).With("process", p.Name)
	}
	return slog.New(newTextHandler(to, options, p.Name))
}

func routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.Handle("GET /debug/pprof/", localOnly(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", localOnly(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", localOnly(pprof.Trace))
	return mux
}

// localOnly keeps profiles, which cost CPU and need no token, from those who may only scrape metrics.
func localOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
			http.Error(w, "profiles are served only to loopback", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}
