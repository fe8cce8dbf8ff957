// Package stock runs the installed Git, cut off from the machine's and the
// user's configuration, and within limits of time and memory.
package stock

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"quorate/internal/git"
)

var defaultConfig = []string{
	"core.hooksPath=" + os.DevNull, "gc.auto=0", "maintenance.auto=false",
	// Before Git 2.42, a repository that sets this to true overrides GIT_NO_REPLACE_OBJECTS.
	"core.useReplaceRefs=false",
	// Git must walk whatever is stored. The limit on depth is a setting, and older releases applied it to each push alone.
	"core.maxTreeDepth=2147483647",
	// These keep a search for deltas inside the memory limit. By default each core may hold ten files of 512 MiB.
	"core.bigFileThreshold=" + strconv.Itoa(BigFileBytes), "pack.threads=4", "pack.windowMemory=64m", "pack.deltaCacheSize=64m",
}

// BigFileBytes is the size above which Git makes no delta of an object.
const BigFileBytes = 64 << 20

var raiseStackLimit = sync.OnceFunc(func() {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_STACK, &limit) == nil {
		limit.Cur = limit.Max
		_ = syscall.Setrlimit(syscall.RLIMIT_STACK, &limit) // The usual limit does for any honest tree.
	}
})

// Git is a way to run Git. The zero value runs it outside any repository.
type Git struct {
	// Dir is the bare repository.
	Dir string
	// Config holds settings as "key=value".
	Config []string
	// Env holds more of the environment, such as "GIT_PROTOCOL=version=2".
	Env []string
	// Limits, unless zero, replaces the limits that follow from the size of Dir.
	Limits Limits
}

// Command returns a command that dies, with its children, when ctx ends. Args
// must be the program's own words: whatever a user chose goes on standard
// input, or after "--end-of-options".
func (g Git) Command(ctx context.Context, args ...string) *Cmd {
	raiseStackLimit()
	cmd := exec.CommandContext(ctx, "git", args...)
	cmd.Env = g.environment()
	if filepath.IsAbs(g.Dir) {
		cmd.Dir = "/" // Git dies in a working folder that has been removed.
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if g.Limits == (Limits{}) {
		g.Limits = SizeOf(g.Dir).Limits()
	}
	return &Cmd{Cmd: cmd, Limits: g.Limits, ctx: ctx}
}

func (g Git) environment() []string {
	env := []string{
		"PATH=" + os.Getenv("PATH"), "LC_ALL=C", "HOME=" + os.DevNull,
		"GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull, "GIT_ATTR_NOSYSTEM=1", "GIT_TEMPLATE_DIR=",
		"GIT_TERMINAL_PROMPT=0", "GIT_NO_REPLACE_OBJECTS=1", "GIT_NO_LAZY_FETCH=1",
	}
	if g.Dir != "" {
		env = append(env, "GIT_DIR="+g.Dir)
	}
	config := slices.Concat(defaultConfig, g.Config)
	for i, setting := range config {
		key, value, _ := strings.Cut(setting, "=")
		env = append(env, fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", i, key), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", i, value))
	}
	return append(append(env, "GIT_CONFIG_COUNT="+strconv.Itoa(len(config))), g.Env...)
}

// GaveUp reports whether err is of a Git that died of its own accord, and not for what its machine lacks.
func GaveUp(err error) bool {
	const died = 128
	exit, exited := errors.AsType[*exec.ExitError](err)
	lacks := func(text string) bool { return strings.Contains(err.Error(), text) }
	if !exited {
		return false
	}
	status, _ := exit.Sys().(syscall.WaitStatus)
	aborted := status.Signaled() && status.Signal() == syscall.SIGABRT // A failed assertion, or Git's BUG.
	return (aborted || exit.ExitCode() == died) &&
		!slices.ContainsFunc([]string{"No space left", "quota exceeded", "Out of memory", "Cannot allocate", "Too many open files", "Input/output error"}, lacks)
}

// Output runs Git on input and returns what it printed.
func (g Git) Output(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	var stdout bytes.Buffer
	cmd := g.Command(ctx, args...)
	cmd.Stdin, cmd.Stdout = bytes.NewReader(input), &stdout
	err := Run(cmd)
	return stdout.Bytes(), err
}

// Revisions returns the input of a Git command that walks from wants, short of haves.
func Revisions(wants, haves [][]byte) io.Reader {
	var text []byte
	for _, id := range wants {
		text = append(hex.AppendEncode(text, id), '\n')
	}
	for _, id := range haves {
		text = append(hex.AppendEncode(append(text, '^'), id), '\n')
	}
	return bytes.NewReader(text)
}

// Init makes dir an empty bare repository whose HEAD points to head, without starting a process.
func Init(dir string, format git.Format, head string) error {
	if !git.ValidRefName(head) {
		return fmt.Errorf("HEAD cannot point to %q", head)
	}
	for _, sub := range []string{"refs", "objects/pack", "objects/info"} {
		if err := os.MkdirAll(filepath.Join(dir, sub), 0o700); err != nil {
			return err
		}
	}
	config := "[core]\n\tbare = true\n\trepositoryformatversion = 0\n"
	if format != git.SHA1 {
		config = fmt.Sprintf("[core]\n\tbare = true\n\trepositoryformatversion = 1\n[extensions]\n\tobjectformat = %s\n", format)
	}
	if err := os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o600); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "HEAD"), []byte("ref: "+head+"\n"), 0o600)
}
