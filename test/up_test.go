package test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/test/harness"
)

func requireAllStopped(t *testing.T, c *harness.Cluster) {
	t.Helper()
	require.NotEmpty(t, c.Processes)
	for _, p := range c.Processes {
		require.Zero(t, c.PID(p.Name), p.Name)
	}
}

func TestUpPrintsLinesThatPushAndDownKeepsTheData(t *testing.T) {
	t.Parallel()
	c := harness.Prepare(t)
	var script string
	for line := range strings.Lines(c.TryUp().OK(t)) {
		if strings.HasPrefix(line, "  ") {
			script += line
		}
	}
	c.Quorate("status", "--wait=60s")

	info, err := os.Stat(filepath.Join(c.Dir, "cluster.json"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	roles := map[auth.Role]int{}
	for _, p := range c.Processes {
		roles[p.Role]++
		require.Equal(t, c.PID(p.Name), p.PID)
		require.DirExists(t, p.Data)
		response, err := http.Get(p.Metrics)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	require.Equal(t, map[auth.Role]int{auth.Node: 3, auth.Gateway: 2, auth.Control: 3}, roles)

	work := c.NewRepo("other")
	commit := work.Commit("first", "a", "1")
	paste := exec.Command("sh", "-ec", script)
	paste.Dir, paste.Env = work.Dir, []string{"PATH=" + os.Getenv("PATH")}
	out, err := paste.CombinedOutput()
	require.NoError(t, err, "%s", out)

	token := c.Token
	c.Pause("node2", "control1")
	c.Quorate("down")
	requireAllStopped(t, c)
	c.Quorate("down")
	c.Up()
	require.Equal(t, token, c.Token)
	require.Contains(t, work.Git("ls-remote", c.Remote(1, "hello")), commit.String())
}

func TestUpAgainStartsOnlyWhatIsNotRunning(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	before := slices.Clone(c.Processes)
	c.Pause("node1", "gateway1")
	// Up does not wait for a killed process to be gone.
	require.NoError(t, syscall.Kill(c.PID("gateway2"), syscall.SIGKILL))
	c.Up()
	for i, p := range c.Processes {
		require.Equal(t, p.Name == "gateway2", p.PID != before[i].PID, p.Name)
	}
	c.Quorate("repo", "create", "through-the-gateway-that-answers")

	c.Resume("node1", "gateway1")
	c.Up("--nodes=4")
	require.Len(t, c.Processes, len(before)+1)
	c.Quorate("status", "--wait=2m")
	require.Contains(t, c.Quorate("nodes", "list"), "node4")
	c.Up("--nodes=3")
	require.Len(t, c.Processes, len(before)+1)
	c.TryUp("--controls=3").Fails(t, "cannot change")

	c.Quorate("nodes", "drain", "node4")
	harness.Eventually(t, func() error { return c.API.RemoveNodes(t.Context(), types.RemoveRequest{Nodes: []string{"node4"}}) })
	require.Eventually(t, func() bool { return c.PID("node4") == 0 }, harness.Timeout, 10*time.Millisecond)
	c.Up()
	require.Zero(t, c.PID("node4"))
}

func TestUpAndDownLeaveARecycledPidAlone(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	stranger := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, stranger.Start())
	c.Kill("node1")
	path := filepath.Join(c.Dir, "cluster.json")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	recycled := strings.Replace(string(text), fmt.Sprint(`"pid": `, c.Process("node1").PID), fmt.Sprint(`"pid": `, stranger.Process.Pid), 1)

	require.NoError(t, os.WriteFile(path, []byte(recycled), 0o600))
	c.Up()
	require.NotZero(t, c.PID("node1"))
	require.NoError(t, os.WriteFile(path, []byte(recycled), 0o600))
	c.Quorate("down")

	require.NoError(t, stranger.Process.Signal(syscall.SIGUSR1))
	require.ErrorContains(t, stranger.Wait(), syscall.SIGUSR1.String())
}

func TestUpNamesAPortThatIsTaken(t *testing.T) {
	t.Parallel()
	c := harness.Prepare(t)
	taken, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", c.Port+10))
	require.NoError(t, err)
	defer taken.Close()
	c.TryUp().Fails(t, fmt.Sprint("node1 cannot have port ", c.Port+10))
	c.Port += 20
	c.Up("--controls=1", "--gateways=1")
}

func TestUpQuotesAProcessThatCannotStart(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.Kill("node2", "node3")
	require.NoError(t, os.WriteFile(filepath.Join(c.Dir, "config", "node2", "config.toml"), []byte("\nwieght = 2\n"), 0o600))
	result := c.TryUp()
	result.Fails(t, "node2 stopped as it was starting (exit status 1)")
	result.Fails(t, "config.toml:2: wieght: unknown key")
	require.NotZero(t, c.PID("node3"))
}

func TestUpGivesUpWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.Pause("node1", "node2")
	c.Kill("gateway1")
	c.TryUp("--timeout=1s").Fails(t, "not ready after 1s: gateway")
}

func TestUpInTheForegroundStopsTheClusterWhenInterrupted(t *testing.T) {
	t.Parallel()
	c := harness.Prepare(t)
	up := harness.Command(t.Context(), "up", "--dir", c.Dir, "--port", strconv.Itoa(c.Port), "--controls=1")
	out, err := up.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, up.Start())
	for lines := bufio.NewScanner(out); !strings.Contains(lines.Text(), "Ctrl-C"); {
		require.True(t, lines.Scan())
	}
	c.Kill("node1")
	c.Up()

	require.NoError(t, up.Process.Signal(os.Interrupt))
	require.NoError(t, up.Wait())
	requireAllStopped(t, c)
}

// pathWithGit3Defaults returns a PATH whose Git makes SHA-256 repositories, with reftable if it has that.
func pathWithGit3Defaults(t *testing.T) string {
	installed, err := exec.LookPath("git")
	require.NoError(t, err)
	dir := t.TempDir()
	script := "#!/bin/sh\nGIT_DEFAULT_HASH=sha256 GIT_DEFAULT_REF_FORMAT=reftable exec '" + installed + "' \"$@\"\n"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "git"), []byte(script), 0o700))
	return "PATH=" + dir + ":" + os.Getenv("PATH")
}

func TestDemoRunsToItsEndAndCleansUp(t *testing.T) {
	t.Parallel()
	harness.ReserveLoad(t)
	scratch := t.TempDir()
	out := harness.Run(t, []string{"TMPDIR=" + scratch, pathWithGit3Defaults(t)}, "demo").OK(t)
	require.Contains(t, out, `299 were told "cannot lock ref"`)
	require.Contains(t, out, "verified")
	left, err := os.ReadDir(scratch)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestStatusNamesANodeThatNeverJoined(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	obstacle := filepath.Join(c.Dir, "node4", "FORMAT")
	require.NoError(t, os.MkdirAll(filepath.Dir(obstacle), 0o700))
	require.NoError(t, os.WriteFile(obstacle, []byte("quorate store 999\n"), 0o600))
	c.TryUp("--nodes=4").Fails(t, "node4")
	status := c.Try("status")
	status.Fails(t, "not healthy")
	require.Contains(t, status.Stdout, "never joined: node4")

	require.NoError(t, os.Remove(obstacle))
	c.Up()
	c.Quorate("status", "--wait=2m")
	c.Quorate("nodes", "drain", "node4")
	c.Quorate("nodes", "remove", "node4")
	c.Quorate("status", "--wait=2m")
}
