package harness

import (
	"bufio"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/internal/git/gittest"
)

// HookSecret is what a hook server's webhooks are signed with.
const HookSecret = "a secret that is long enough"

// StartForHooks is Start for a cluster whose gateways may call this machine. It has one, unless flags say otherwise.
func StartForHooks(t testing.TB, flags ...string) *Cluster {
	c := Start(t, append([]string{"--gateways=1"}, flags...)...)
	for i := range c.URLs {
		name := fmt.Sprint("gateway", i+1)
		path := filepath.Join(c.Dir, "config", name, "config.toml")
		cfg := config.DefaultGateway()
		require.NoError(t, config.Load(path, cfg))
		cfg.Webhooks.Allow, cfg.Webhooks.Timeout.Duration, cfg.Stop.Notice.Duration = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Timeout, 0
		text, err := config.Format(cfg, config.DefaultGateway())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, text, 0o600))
		c.Kill(name)
	}
	c.Up()
	return c
}

// HookServer is a `quorate hooks serve` that ends with its test.
type HookServer struct {
	// Scripts is the server's folder, Notes one that its scripts know as $NOTES, and Scratch its $TMPDIR.
	Scripts, Notes, Scratch, HookURL string
	// Server is the last process to have been started.
	Server *os.Process
	c      *Cluster
	t      testing.TB
}

// ServeHooks starts a hook server whose one script lets every push pass, and sends it the cluster's webhooks.
func (c *Cluster) ServeHooks(flags ...string) *HookServer {
	t := c.t
	h := &HookServer{Scripts: t.TempDir(), Notes: t.TempDir(), Scratch: t.TempDir(), c: c, t: t}
	h.Script("pre-receive", "exit 0")
	h.StartServer(nil, append([]string{"--dir", c.Dir}, flags...)...)
	return h
}

// StartServer starts another process on the same folders, and sends the webhooks there. Env or flags must lead it to the cluster.
func (h *HookServer) StartServer(env []string, flags ...string) {
	t := h.t
	server := Command(t.Context(), append([]string{"hooks", "serve", h.Scripts, "--listen=127.0.0.1:0", "--timeout=100s"}, flags...)...)
	server.Env = slices.Concat(server.Env, []string{"QUORATE_WEBHOOK_SECRET=" + HookSecret, "NOTES=" + h.Notes, "TMPDIR=" + h.Scratch}, env)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log, err := server.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	lines := bufio.NewReader(log)
	first, _ := lines.ReadString('\n')
	require.Contains(t, first, "listen=")
	rest := make(chan []byte)
	go func() { text, _ := io.ReadAll(lines); rest <- text }()
	t.Cleanup(func() {
		if text := <-rest; t.Failed() {
			t.Logf("the hook server's log:\n%s", text)
		}
		_ = server.Wait() // It was killed.
	})
	h.Server, h.HookURL = server.Process, "http://"+regexp.MustCompile(`listen=(\S+)`).FindStringSubmatch(first)[1]
	Run(t, []string{"QUORATE_WEBHOOK_SECRET=" + HookSecret}, "webhooks", "--dir", h.c.Dir, "--pre-receive", h.HookURL, "--post-receive", h.HookURL).OK(t)
}

// Script puts a shell script in the server's folder.
func (h *HookServer) Script(name, script string) { h.File(name, "#!/bin/sh\nset -e\n"+script+"\n") }

// File puts an executable file there.
func (h *HookServer) File(name, text string) {
	path := filepath.Join(h.Scripts, name)
	require.NoError(h.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(h.t, os.WriteFile(path, []byte(text), 0o700))
}

// PushAloud returns what a pusher is shown of the scripts' output, and whether the push applied.
func PushAloud(work *gittest.Repo, args ...string) (said string, applied bool) {
	out := work.Git(append([]string{"-c", `alias.loud=!f() { git push "$@" 2>&1 && echo applied; true; }; f`, "loud"}, args...)...)
	for _, line := range regexp.MustCompile(`(?m)^remote: (.*?) *$`).FindAllStringSubmatch(out, -1) {
		said += line[1] + "\n"
	}
	return said, strings.HasSuffix(out, "applied")
}
