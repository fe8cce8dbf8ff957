package main

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/internal/config"
)

// startAgain replaces this process with a new one of the same command and pid. It returns only if that fails.
func startAgain(reason error) error {
	slog.Warn("starting again", "reason", reason)
	// Linux keeps a binary that has been deleted, as go run's is.
	_ = syscall.Exec("/proc/self/exe", os.Args, os.Environ())
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(self, os.Args, os.Environ())
}

const (
	// renewalTime is how long a renewal may take between a certificate's file and its key's.
	renewalTime = 10 * time.Second
	// renewalPause is the wait between two starts during a renewal.
	renewalPause = 100 * time.Millisecond
)

// metRenewal says whether a start failed because a certificate had just been replaced and its key not yet, or the
// other way round. `renew` and an operator's copy both write one file at a time, and a machine may restart meanwhile.
// A running process keeps its last good pair, but one that starts has none, and etcd reads the files by itself.
func metRenewal(err error, cfg config.File) bool {
	// crypto/tls has no value for this error.
	if err == nil || !strings.Contains(err.Error(), "private key does not match public key") {
		return false
	}
	common := cfg.Common()
	files := []string{common.TLS.Cert, common.TLS.Key}
	if common.Etcd != nil {
		files = append(files, common.Etcd.Cert, common.Etcd.Key)
	}
	if gateway, ok := cfg.(*config.Gateway); ok {
		files = append(files, gateway.HTTPS.Cert, gateway.HTTPS.Key)
	}
	return slices.ContainsFunc(files, func(path string) bool {
		var stat syscall.Stat_t // A copy may keep a file's time of modification, but never that of its change.
		return syscall.Stat(path, &stat) == nil && time.Since(time.Unix(stat.Ctim.Unix())).Abs() < renewalTime
	})
}
