// Package local runs a whole cluster on one machine, each process on its own.
package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"quorate/internal/auth"
	"quorate/internal/tools/provision"
)

// Options says what Up should bring about.
type Options struct {
	Dir string
	// Binary is the quorate command.
	Binary string
	provision.Fixed
	Follow provision.Follow
	// Each count is zero to keep it as it is, or for the default.
	Nodes, Gateways, Controls int
	// Timeout bounds the wait until a push would succeed.
	Timeout time.Duration
}

// Up starts whatever is not running, and waits until a push would succeed.
// The processes are detached, and stay even if it fails: then it returns the cluster too.
func Up(ctx context.Context, o Options) (*provision.Cluster, error) {
	if _, err := exec.LookPath("git"); err != nil {
		return nil, fmt.Errorf("git 2.39 or later is needed: %w", err)
	}
	folder, err := provision.Create(o.Dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	folder.Follow = o.Follow
	if err := plan(folder, o); err != nil {
		return nil, err
	}
	l := &launch{folder: folder, binary: o.Binary, timeout: firstTimeout, trustDisks: o.TrustDisks}
	if err := l.startAll(ctx); err != nil {
		return l.cluster, err
	}
	// Whoever comes next sees what was started, and need not wait for it to be ready.
	folder.Close()
	if _, err := os.Stat(folder.UnfoundedFile()); err == nil {
		return l.cluster, l.found(ctx, o.Timeout)
	}
	return l.cluster, l.await(ctx, o.Timeout)
}

// found is await for a cluster that has never been ready.
func (l *launch) found(ctx context.Context, timeout time.Duration) error {
	founding, stop := context.WithCancel(ctx)
	defer stop()
	var said bytes.Buffer
	cmd := exec.CommandContext(founding, l.binary, "control", "found", "--dir", l.folder.Dir, "--timeout", (2 * timeout).String())
	cmd.Stderr, cmd.Cancel = &said, func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		return err
	}
	notReady := l.await(ctx, timeout)
	stop()
	_ = cmd.Wait() // It also fails if an earlier or a concurrent run has made the map.
	if notReady != nil && !cmd.ProcessState.Success() {
		return fmt.Errorf("%w\n%s", notReady, bytes.TrimSpace(said.Bytes()))
	}
	return errors.Join(notReady, os.RemoveAll(l.folder.UnfoundedFile()))
}

func plan(folder *provision.Folder, o Options) error {
	if err := folder.Fix(true, o.Fixed); err != nil {
		return err
	}
	if folder.Fresh() {
		o.Nodes, o.Gateways, o.Controls = cmp.Or(o.Nodes, 3), cmp.Or(o.Gateways, 2), cmp.Or(o.Controls, 3)
	} else if have := len(folder.Plan.Of(auth.Control)); o.Controls > have {
		return fmt.Errorf("this cluster was made with --controls %d, which cannot change", have)
	}
	here := provision.Machine{Host: loopback}
	if err := cmp.Or(
		folder.Plan.Grow(auth.Node, here, o.Nodes),
		folder.Plan.Grow(auth.Control, here, o.Controls),
		folder.Plan.Grow(auth.Gateway, here, o.Gateways),
	); err != nil {
		return err
	}
	// Check before saving, while the user can still choose other ports.
	for _, p := range folder.Added() {
		if err := checkPorts(p); err != nil && folder.Fresh() {
			return fmt.Errorf("%w; choose another --port", err)
		} else if err != nil {
			return err
		}
	}
	return folder.Save()
}
