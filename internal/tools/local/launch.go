package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"quorate/internal/auth"
	"quorate/internal/base/wake"
	"quorate/internal/process"
	"quorate/internal/tools/client"
	"quorate/internal/tools/provision"
)

const (
	pollInterval = 10 * time.Millisecond
	// lockTimeout bounds the wait for a process to take its lock or, once killed, to lose it.
	lockTimeout = 30 * time.Second
)

// launch is one run of Up.
type launch struct {
	folder  *provision.Folder
	binary  string
	members []*member
	cluster *provision.Cluster
	// timeout bounds the next request for the status.
	timeout time.Duration
	// trustDisks is the value that the setting has yet to be given, or nil.
	trustDisks *bool
	// refusing is why pushes fail though enough nodes answer. That was first heard at refusingSince.
	refusing      error
	refusingSince time.Time
}

type member struct {
	provision.Process
	pid int
	// ended is closed when the process ends. It is nil for one that was already running.
	ended chan struct{}
	// state says how it has ended.
	state *os.ProcessState
	// logStart is the size of the log before the process began.
	logStart int64
	api      *client.Client
}

// startAll starts what is not running and rewrites cluster.json. One process that cannot start stops no other.
func (l *launch) startAll(ctx context.Context) error {
	var errs []error
	var running []provision.Running
	for _, p := range l.folder.Plan.Processes {
		m := &member{Process: p}
		if err := l.ensure(ctx, m); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", p.Name, err))
		}
		l.members = append(l.members, m)
		running = append(running, provision.Running{
			Name: p.Name, Role: p.Role, PID: m.pid, Data: l.folder.DataDir(p), Log: l.folder.LogFile(p),
			Metrics: "http://" + p.Address(p.MetricsPort) + "/metrics",
		})
	}
	var err error
	l.cluster, err = l.folder.Describe(running)
	for _, m := range l.members {
		errs = append(errs, poll(ctx, lockTimeout, func() error {
			if pid, _ := process.Holder(l.folder.StateDir(m.Process)); m.ended != nil && pid == 0 && !m.exited() {
				return fmt.Errorf("%s has not started", m.Name)
			}
			return nil
		}))
	}
	return errors.Join(append(errs, err)...)
}

func (l *launch) ensure(ctx context.Context, m *member) error {
	var unknown error
	if err := poll(ctx, lockTimeout, func() error {
		m.pid, unknown = process.Holder(l.folder.StateDir(m.Process))
		if m.pid != 0 && process.Dying(m.pid) {
			return errors.New("it was killed but has not ended: is its disk frozen?")
		}
		return nil
	}); err != nil || unknown != nil || m.pid != 0 {
		return errors.Join(err, unknown)
	}
	// A process closes its ports a moment after it loses its lock. If one stays taken, its log will say so.
	_ = poll(ctx, time.Second, func() error { return checkPorts(m.Process) })
	return l.start(m)
}

func (l *launch) start(m *member) error {
	path := l.folder.LogFile(m.Process)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.MkdirAll(l.folder.DataDir(m.Process), 0o700)); err != nil {
		return err
	}
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	m.logStart, err = log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	sharers := len(l.folder.Plan.Processes) - len(l.folder.Plan.Of(auth.Control))
	cmd := exec.Command(l.binary, string(m.Role), "--config", l.folder.ConfigFile(m.Process), "--sharers", fmt.Sprint(sharers))
	// The last value wins, so the user's own does.
	cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", process.Cores(m.Role, sharers))}, os.Environ()...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = l.folder.Dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	m.pid, m.ended = cmd.Process.Pid, make(chan struct{})
	go func() {
		_ = cmd.Wait() // The state and the log say why.
		m.state = cmd.ProcessState
		close(m.ended)
	}()
	return nil
}

func (m *member) exited() bool {
	select {
	case <-m.ended:
		return true
	default:
		return false
	}
}

// removed reports whether the process is a node that found that the cluster no longer wants it.
func (m *member) removed() bool { return m.exited() && m.state.ExitCode() == process.ExitRemoved }

// deaths returns an error that quotes the log of each process which was started and has ended.
func (l *launch) deaths() error {
	var errs []error
	for _, m := range l.members {
		if m.removed() {
			slog.Info("not running, as it was removed from the cluster", "node", m.Name)
		} else if m.exited() {
			path := l.folder.LogFile(m.Process)
			errs = append(errs, fmt.Errorf("%s stopped as it was starting (%v). From %s:\n%s", m.Name, m.state, path, LogTail(path, m.logStart, 10)))
		}
	}
	return errors.Join(errs...)
}

// LogTail returns the last lines of a log, leaving out its first skip bytes.
func LogTail(path string, skip int64, lines int) string {
	text, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(text[min(skip, int64(len(text))):])), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

// poll calls check until it returns nil. If time runs out, it returns check's last error.
func poll(ctx context.Context, timeout time.Duration, check func() error) error {
	for began := time.Now(); ; {
		err := check()
		if err == nil || time.Since(began) > timeout {
			return err
		}
		if err := wake.After(ctx, min(pollInterval+time.Since(began)/20, 250*time.Millisecond)); err != nil {
			return err
		}
	}
}
