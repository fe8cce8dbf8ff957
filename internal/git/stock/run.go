package stock

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"time"

	"quorate/internal/base/jobs"
	"quorate/internal/base/loop"
)

const (
	maxStderrBytes = 4 << 10
	niceness       = 10
)

// Cmd is a run of Git. The exec.Cmd must have a context, and only Run or RunNice may start it.
type Cmd struct {
	*exec.Cmd
	Limits Limits
	// Complained says, after the run, that Git printed an error. Its status may be 0 even so.
	Complained bool
	// Unpacked, unless nil, gains the entries that Git unpacks.
	Unpacked *Unpacked
	// ctx, unless nil, may have a job, which the process then belongs to.
	ctx context.Context
}

// Run runs a command within its limits. Its error quotes the end of what Git said.
func Run(cmd *Cmd) error { return cmd.run(false) }

// RunNice is Run at a low CPU priority, for work that must not slow pushes.
func RunNice(cmd *Cmd) error { return cmd.run(true) }

// Run hides the method of exec.Cmd, which knows no limits.
func (c *Cmd) Run() error { return Run(c) }

func (c *Cmd) run(nice bool) error {
	// Linux kills the child when the thread that started it ends, so this one must last.
	defer loop.LockOSThread()()
	dieWithParent(c.Cmd)
	var stderr tail
	c.Stderr = &stderr
	err := c.execute(nice, &stderr)
	c.Complained = complaint.Match(stderr)
	if err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(c.Args, " "), err, bytes.TrimSpace(stderr))
	}
	return nil
}

func (c *Cmd) execute(nice bool, stderr *tail) error {
	var outputs []*output
	finish := func(err error) error {
		for _, o := range outputs {
			err = cmp.Or(err, o.finish())
		}
		return err
	}
	for _, to := range []*io.Writer{&c.Stdout, &c.Stderr} {
		if _, direct := (*to).(*os.File); direct || *to == nil {
			continue
		}
		o, err := newOutput(*to)
		if err != nil {
			return finish(err)
		}
		outputs, *to = append(outputs, o), o.gitsEnd
	}
	if c.Unpacked != nil {
		o, err := newOutput(c.Unpacked)
		if err != nil {
			return finish(err)
		}
		outputs, c.ExtraFiles, c.Env = append(outputs, o), []*os.File{o.gitsEnd}, append(c.Env, "GIT_TRACE_PACK_ACCESS=3", "GIT_TRACE_BARE=1")
	}
	if err := c.Start(); err != nil {
		return finish(err)
	}
	restrict(c.Process.Pid, c.Limits)
	if nice {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, c.Process.Pid, niceness) // Fails if it has ended, or is nicer already.
	}
	remove := own.add(c)
	late, err := c.wait()
	crowded := remove()
	if copying := finish(nil); err == nil {
		return copying
	}
	return cmp.Or(crowded, c.explain(err, late, *stderr))
}

// wait also reports whether Git was stopped at its deadline.
func (c *Cmd) wait() (late bool, err error) {
	ctx := context.WithoutCancel(cmp.Or(c.ctx, context.Background()))
	ended := jobs.Adopt(ctx, c.Process.Pid)
	deadline, cancel := jobs.WithTimeout(ctx, c.Limits.Deadline)
	defer cancel()
	stop := context.AfterFunc(deadline, func() { _ = c.Cancel() }) // Fails if it has just ended.
	err = c.Wait()
	ended(c.processorTime())
	return !stop(), err
}

func (c *Cmd) processorTime() time.Duration {
	if c.ProcessState == nil {
		return 0
	}
	return c.ProcessState.UserTime() + c.ProcessState.SystemTime()
}

var (
	complaint   = regexp.MustCompile(`(?m)^error: `)
	outOfMemory = regexp.MustCompile(`(?mi)^(fatal|error): (.*: )?out of memory`)
)

// explain returns ErrOverLimit in place of the exit status of a Git that passed a limit.
func (c *Cmd) explain(err error, late bool, stderr []byte) error {
	switch {
	case c.ProcessState == nil:
		return err
	case late:
		return fmt.Errorf("%w: it did not end within %v", ErrOverLimit, c.Limits.Deadline)
	case !c.ProcessState.Exited() && c.processorTime() >= c.Limits.CPU/2:
		// The kernel holds a sampled time against the limit, and reports an exact one.
		return fmt.Errorf("%w: it needs over %v of processor time", ErrOverLimit, c.Limits.CPU)
	case outOfMemory.Match(stderr):
		return fmt.Errorf("%w: it needs over %d MiB of memory", ErrOverLimit, c.Limits.MemoryBytes>>20)
	default:
		return err
	}
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	*t = append(*t, p...)
	*t = (*t)[max(0, len(*t)-maxStderrBytes):]
	return len(p), nil
}
