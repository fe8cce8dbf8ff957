package hooks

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
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/internal/api/types"
)

// The hooks that Git runs for a push, in its order.
const (
	preReceive  = "pre-receive"
	update      = "update"
	postReceive = "post-receive"
	postUpdate  = "post-update"
)

type script struct{ hook, path string }

// checkFolder refuses a folder in which a script would silently not run, as one that has lost its mode in a copy.
func checkFolder(folder string) error {
	if entries, err := os.ReadDir(folder); err != nil {
		return err
	} else if len(entries) == 0 {
		return fmt.Errorf("%s is empty, so every push would pass", folder)
	}
	for _, hook := range []string{preReceive, update, postReceive, postUpdate} {
		if info, err := os.Stat(filepath.Join(folder, hook)); err == nil && !isExecutable(info) {
			return fmt.Errorf("%s is not executable: run chmod +x on it, or remove it", filepath.Join(folder, hook))
		}
	}
	return nil
}

func isExecutable(info fs.FileInfo) bool { return info.Mode().IsRegular() && info.Mode()&0o111 != 0 }

// find returns a repository's scripts for some hooks, in the order in which they run. It looks each time, so edits apply at once.
func (s *Server) find(repo string, hooks ...string) (scripts []script, _ error) {
	if _, err := os.Stat(s.Folder); err != nil { // A volume that has gone must not let every push pass.
		return nil, err
	}
	for _, hook := range hooks {
		for _, dir := range []string{s.Folder, filepath.Join(s.Folder, repo+".git", "hooks")} {
			paths := []string{filepath.Join(dir, hook)}
			more, err := os.ReadDir(paths[0] + ".d")
			if err != nil && !isAbsent(err) {
				return nil, err
			}
			for _, entry := range more {
				if !strings.HasSuffix(entry.Name(), "~") { // An editor's copy.
					paths = append(paths, filepath.Join(paths[0]+".d", entry.Name()))
				}
			}
			for _, path := range paths {
				switch info, err := os.Stat(path); {
				case isAbsent(err):
				case err != nil:
					return nil, err
				case isExecutable(info):
					scripts = append(scripts, script{hook, path})
				default: // As in Git, that is how a script is turned off.
					s.Log.Warn("passed over a script that is not executable", "script", path)
				}
			}
		}
	}
	return scripts, nil
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// declined is the error of a script that has run, and has not exited with 0.
type declined struct{ error }

// outputGrace is how long a script that has ended waits for a child that still has its output open.
const outputGrace = time.Second

// run gives a script what Git would. Those that take no arguments read the updates.
func (sc script) run(ctx context.Context, repo *excerpt, p push, said io.Writer, args ...string) error {
	var input strings.Builder
	for i := 0; len(args) == 0 && i < len(p.Updates); i++ {
		fmt.Fprintln(&input, p.Updates[i].Old, *p.Updates[i].New, types.UnescapeRef(p.Updates[i].Ref))
	}
	run := func(program string, args ...string) error {
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Dir, cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = repo.dir, environment(repo, p), strings.NewReader(input.String()), said, said
		cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, outputGrace
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
		return cmd.Run()
	}
	err := run(sc.path, args...)
	if errors.Is(err, syscall.ENOEXEC) { // Git gives a script with no #! line to the shell.
		err = run("/bin/sh", append([]string{sc.path}, args...)...)
	}
	name := filepath.Base(sc.path)
	switch _, exited := errors.AsType[*exec.ExitError](err); {
	case err == nil, errors.Is(err, exec.ErrWaitDelay):
		return nil
	case exited:
		return &declined{fmt.Errorf("the script %s ended with %w", name, err)}
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("the script %s cannot start: the program in its #! line is missing, or its lines end in CRLF", name)
	}
	return fmt.Errorf("the script %s cannot start: %w", name, cmp.Or(errors.Unwrap(err), err))
}

// environment is the server's own, without the cluster's secrets and whatever would lead Git to another repository.
func environment(repo *excerpt, p push) []string {
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return strings.HasPrefix(name, "QUORATE_") || strings.HasPrefix(name, "GIT_") && !strings.HasPrefix(name, "GIT_SSH")
	})
	env = append(env, "GIT_DIR=.", "PWD="+repo.dir, "GIT_TERMINAL_PROMPT=0", "QUORATE_REPOSITORY="+p.Repository,
		"QUORATE_PUSHER="+p.Pusher, "REMOTE_USER="+cmp.Or(p.OnBehalfOf, p.Pusher), fmt.Sprint("GIT_PUSH_OPTION_COUNT=", len(p.Options)))
	for i, option := range p.Options {
		env = append(env, fmt.Sprintf("GIT_PUSH_OPTION_%d=%s", i, option))
	}
	return env
}

// maxOutputBytes leaves room for a note in the 16 KB that a gateway shows a pusher.
const maxOutputBytes = 15 << 10

// output keeps the start and the end of what scripts print, since the reason for a refusal mostly comes last.
type output struct {
	start, end []byte
	cut        bool
}

func (o *output) Write(p []byte) (int, error) {
	first := min(len(p), maxOutputBytes/2-len(o.start))
	o.start, o.end = append(o.start, p[:first]...), append(o.end, p[first:]...)
	if over := len(o.end) - maxOutputBytes/2; over > 0 {
		o.end, o.cut = o.end[over:], true
	}
	return len(p), nil
}

// note adds a line of the server's own.
func (o *output) note(line string) {
	if text := o.String(); text != "" && !strings.HasSuffix(text, "\n") {
		line = "\n" + line
	}
	fmt.Fprintln(o, line)
}

func (o *output) String() string {
	if o.cut {
		return string(o.start) + "\n[some output is left out]\n" + string(o.end)
	}
	return string(o.start) + string(o.end)
}
