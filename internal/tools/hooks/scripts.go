package hooks

// This file runs one script.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/internal/api/types"
)

type script struct {
	hook, path string
	// ended, unless nil, is given the process group of each run that has ended.
	ended func(group int)
}

// declined is the error of a script that has not exited with 0, or that Git could not have started either. Any other is
// the server's.
type declined struct {
	error
	// signaled says that a signal has ended the script, or a command whose status it has passed on.
	signaled, unstarted bool
}

// outputGrace is how long a script that has ended waits for a child that still has its output open.
const outputGrace = time.Second

// runInParts is run for more arguments than the system may take at once, as post-update has after a push of many
// references.
func (sc script) runInParts(ctx context.Context, repo view, p push, said io.Writer, args []string) error {
	err := sc.run(ctx, repo, p, said, args...)
	if errors.Is(err, syscall.E2BIG) && len(args) > 1 {
		half := len(args) / 2
		return errors.Join(sc.runInParts(ctx, repo, p, said, args[:half]), sc.runInParts(ctx, repo, p, said, args[half:]))
	} else if errors.Is(err, syscall.E2BIG) { // No later try would fit either.
		return &declined{error: err, unstarted: true}
	}
	return err
}

// run gives a script what Git would. Those that take no arguments read the updates.
func (sc script) run(ctx context.Context, repo view, p push, said io.Writer, args ...string) error {
	var input strings.Builder
	for i := 0; len(args) == 0 && i < len(p.Updates); i++ {
		fmt.Fprintln(&input, p.Updates[i].Old, *p.Updates[i].New, types.UnescapeRef(p.Updates[i].Ref))
	}
	run := func(program string, args ...string) error {
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Dir, cmd.Env, cmd.Stdin = repo.dir, sc.environment(repo, p), strings.NewReader(input.String())
		return sc.execute(cmd, said)
	}
	err := run(sc.path, args...)
	if errors.Is(err, syscall.ENOEXEC) { // Git gives a script with no #! line to the shell.
		err = run("/bin/sh", append([]string{sc.path}, args...)...)
	}
	const signalBase = 128
	name := filepath.Base(sc.path)
	switch exit, exited := errors.AsType[*exec.ExitError](err); {
	case err == nil, errors.Is(err, exec.ErrWaitDelay):
		return nil
	case exited:
		return &declined{error: fmt.Errorf("the script %s ended with %w", name, err), signaled: exit.ExitCode() < 0 || exit.ExitCode() > signalBase}
	case errors.Is(err, fs.ErrNotExist) && hasAny(repo.dir, "HEAD") && hasAny(filepath.Dir(sc.path), name):
		return &declined{error: fmt.Errorf("the script %s cannot start: the program in its #! line is missing, or its lines end in CRLF", name), unstarted: true}
	}
	return fmt.Errorf("the script %s cannot start: %w", name, cmp.Or(errors.Unwrap(err), err))
}

// execute runs a script in a process group of its own. A job that the script leaves behind may go on printing, which
// does not end it.
func (sc script) execute(cmd *exec.Cmd, said io.Writer) error {
	printed, out, err := os.Pipe()
	if err != nil {
		return err
	}
	copied := make(chan struct{})
	go func() {
		defer close(copied)
		defer printed.Close()
		_, _ = io.Copy(said, printed) // An output takes every write.
	}()
	// If the server is killed the script is run again, and this run must not finish after that one. Linux goes by the
	// thread that started it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = out, out, outputGrace
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err = cmd.Start()
	if _ = out.Close(); err != nil { // The script has its own.
		return err
	}
	err = cmd.Wait()
	select {
	case <-copied:
	case <-time.After(outputGrace):
	}
	if sc.ended != nil {
		sc.ended(cmd.Process.Pid)
	}
	return err
}

// environment is the server's own, without the cluster's secrets and whatever would lead Git to another repository.
func (sc script) environment(repo view, p push) []string {
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return strings.HasPrefix(name, "QUORATE_") || strings.HasPrefix(name, "GIT_") && !strings.HasPrefix(name, "GIT_SSH")
	})
	env = append(env, "GIT_DIR=.", "PWD="+repo.dir, "GIT_TERMINAL_PROMPT=0", "QUORATE_REPOSITORY="+p.Repository,
		"QUORATE_PUSHER="+p.Pusher, "REMOTE_USER="+cmp.Or(p.OnBehalfOf, p.Pusher), fmt.Sprint("GIT_PUSH_OPTION_COUNT=", len(p.Options)))
	for i, option := range p.Options {
		if i < len(p.RawOptions) {
			option = string(p.RawOptions[i])
		}
		option, _, _ = strings.Cut(option, "\x00") // No variable can hold one, and Git too ends the option there.
		env = append(env, fmt.Sprintf("GIT_PUSH_OPTION_%d=%s", i, option))
	}
	if !repo.replaces { // Before Git 2.42, some commands ignore the setting.
		env = append(env, "GIT_NO_REPLACE_OBJECTS=1")
	}
	if sc.hook == preReceive { // Git ends the quarantine before it runs update.
		env = append(env, "GIT_QUARANTINE_PATH="+repo.quarantine, "GIT_OBJECT_DIRECTORY="+repo.quarantine,
			"GIT_ALTERNATE_OBJECT_DIRECTORIES="+quoted(filepath.Dir(repo.quarantine)))
	}
	return env
}
