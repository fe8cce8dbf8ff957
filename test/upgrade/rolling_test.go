package upgrade_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/tools/bench"
	"quorate/test/faults/trial"
	"quorate/test/harness"
)

// machines lets the manual's commands drive a cluster on one machine. Its dbN is nodeN, controlN and gatewayN.
// What would go through SSH is asked of the test, which answers when that is done.
const machines = `
quorate() {
	local words=("${@/mycluster/$CLUSTER}")
	"$QUORATE" $(sed -E 's/\bdb([0-9])\b/node\1 control\1 gateway\1/g' <<<"${words[*]}") >&2 || { echo failed && false; }
}
install_on() { echo "install ${1#db}" && read -r; }
ssh() { [[ $2 == "systemctl restart 'quorate-*'" ]] && echo "restart ${1#root@db}" && read -r; }
`

func processesOn(machine string) []string {
	return []string{"node" + machine, "control" + machine, "gateway" + machine}
}

// site is three machines, each with a binary of its own.
type site struct {
	*trial.Trial
	installed map[string]string
}

func newSite(t *testing.T, binary string) *site {
	s := &site{&trial.Trial{Cluster: harness.Prepare(t), T: t, Git: gittest.New(t, git.SHA1)}, map[string]string{"1": binary, "2": binary, "3": binary}}
	out, err := exec.Command(binary, "up", "--detach", "--dir", s.Dir, fmt.Sprint("--port=", s.Port), "--gateways=3", "--groups=256").CombinedOutput()
	require.NoError(t, err, "%s", out)
	s.Up() // It only reads what runs.
	gateways := []string{"gateway1", "gateway2", "gateway3"}
	s.Kill(gateways...)
	for _, name := range gateways { // The load needs no notice to leave a gateway.
		addSetting(t, s.Cluster, name, "[stop]", "notice = '0s'")
	}
	s.StartWith(binary, gateways...)
	s.AwaitHealth()
	return s
}

func (s *site) start(machine string) { s.StartWith(s.installed[machine], processesOn(machine)...) }

// follow runs the manual's nth block of commands under "Upgrade", with a binary as the package. It calls restarted after each machine.
func (s *site) follow(n int, binary string, restarted func(machine string)) {
	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(s.T, err)
	_, section, _ := strings.Cut(string(manual), "\n## Upgrade\n")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, n+1)
	require.Len(s.T, blocks, n+1)

	var said bytes.Buffer
	ctx, cancel := context.WithTimeout(s.T.Context(), 3*harness.Timeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", machines+blocks[n][1])
	shell.Env, shell.Stderr = harness.Command(ctx).Env, &said
	shell.Env = append(shell.Env, "QUORATE="+binary, "CLUSTER="+s.Dir)
	answers, err := shell.StdinPipe()
	require.NoError(s.T, err)
	requests, err := shell.StdoutPipe()
	require.NoError(s.T, errors.Join(err, shell.Start()))
	failed := false
	for lines := bufio.NewScanner(requests); lines.Scan(); {
		switch verb, machine, _ := strings.Cut(lines.Text(), " "); verb {
		case "install":
			s.installed[machine] = binary
		case "restart":
			s.Stop(processesOn(machine)...)
			s.T.Logf("machine %s has stopped at %s", machine, time.Now().Format(time.StampMilli))
			s.start(machine)
			restarted(machine)
		default:
			failed = true
			continue
		}
		_, err := fmt.Fprintln(answers)
		require.NoError(s.T, err)
	}
	require.NoError(s.T, shell.Wait(), "%s", &said)
	require.False(s.T, failed, "%s", &said)
}

func (s *site) roll(binary string, restarted func(machine string)) {
	var order []string
	s.follow(0, binary, func(machine string) {
		order = append(order, machine)
		restarted(machine)
	})
	require.Equal(s.T, []string{"1", "2", "3"}, order)
}

func (s *site) level() uint32 {
	status, err := s.API.Status(s.T.Context(), harness.Timeout)
	require.NoError(s.T, err)
	return status.Level
}

func (s *site) requireNoFinalizing(lacking string) {
	harness.Eventually(s.T, func() error { // A node that has just started may not have reported its level.
		if result := s.Try("control", "finalize"); !strings.Contains(result.Stderr, "yet: "+lacking+".") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

func (s *site) awaitSavedLevel(level uint32, names ...string) {
	for _, name := range names {
		require.Eventually(s.T, func() bool {
			saved, err := clustermap.ReadCopy(filepath.Join(s.Dir, "state", name, "map"))
			return err == nil && saved.Cluster().Level == level
		}, harness.Timeout, 10*time.Millisecond, name)
	}
}

func TestAnUpgradeRollsForwardAndBackUnderLoad(t *testing.T) {
	t.Parallel()
	withEachRelease(t, rollForwardAndBack)
}

func rollForwardAndBack(t *testing.T, from earlierBuild) {
	old := from.command(t, "quorate")
	s := newSite(t, old)
	oldLevel := s.level()
	bots := trial.Storm(true).(*bench.Monorepo)
	// Both loops are closed. A fixed rate would overload a machine that slows down, and `busy` would then be the right answer.
	bots.Bots = 2
	fleet, landings := s.StartLoad("fleet/", &bench.Fleet{Repos: 4, Clients: 3, Zipf: 1}), s.StartLoad("landings/", bots)

	s.roll(harness.Binary, func(string) {})
	require.Equal(t, oldLevel, s.level())
	s.roll(old, func(string) {})
	s.roll(harness.Binary, func(machine string) {
		if machine != "2" {
			return
		}
		for _, crashing := range []string{"3", "1"} { // One of each build.
			s.Quorate(append([]string{"ok-to-stop", "--wait=100s"}, processesOn(crashing)...)...)
			s.Kill("node"+crashing, "control"+crashing) // A gateway's death would end its requests.
			fleet.AwaitProgress()
			s.StartWith(s.installed[crashing], "node"+crashing, "control"+crashing)
		}
		if s.AwaitHealth(); oldLevel < protocol.NewestLevel {
			s.requireNoFinalizing("control3, gateway3, node3")
		}
	})
	s.follow(1, harness.Binary, nil)
	s.awaitSavedLevel(protocol.NewestLevel, processesOn("1")...)

	s.Quorate("ok-to-stop", "--wait=100s", "node1")
	s.Stop(processesOn("1")...)
	if oldLevel < protocol.NewestLevel {
		requireOutdated(t, s.Cluster, old, processesOn("1")...)
	}
	s.start("1")
	fleet.Finish()
	landings.Finish()
	s.AwaitHealth()
	s.Quorate("verify")
	for _, node := range trial.Nodes {
		require.Zero(t, s.Rejoins(node), "%s distrusted its data", node)
	}
	s.RequireIdenticalDisks(append(fleet.Repos, landings.Repos...)...)
}

// requireOutdated requires that a binary refuses to run some stopped processes, and leaves their data as it is.
func requireOutdated(t *testing.T, c *harness.Cluster, binary string, names ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	for _, name := range names {
		p := c.Process(name)
		before := filesIn(t, p.Data)
		out, err := exec.CommandContext(ctx, binary, string(p.Role), "--config", configOf(c, name)).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(out), "the cluster has been finalized")
		require.Equal(t, before, filesIn(t, p.Data), name)
	}
}

func configOf(c *harness.Cluster, name string) string {
	return filepath.Join(c.Dir, "config", name, "config.toml")
}

func addSetting(t *testing.T, c *harness.Cluster, name, table, lines string) {
	text, err := os.ReadFile(configOf(c, name))
	require.NoError(t, err)
	require.Contains(t, string(text), table)
	require.NoError(t, os.WriteFile(configOf(c, name), bytes.Replace(text, []byte(table), []byte(table+"\n"+lines), 1), 0o600))
}

// filesIn returns the size and the time of everything in a folder, which need not exist.
func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			files[path] = fmt.Sprint(info.Size(), info.ModTime())
		}
		return err
	})
	if len(files) > 0 {
		require.NoError(t, err)
	}
	return files
}

// Here this build is the older side. The row is the one that a later release's `control finalize` writes.
func TestThisBuildStopsOnceALaterLevelIsFinalized(t *testing.T) {
	t.Parallel()
	c, cfg := harness.Start(t, "--gateways=1"), config.DefaultNode()
	require.Contains(t, c.Quorate("control", "finalize"), "nothing to finalize")
	require.NoError(t, config.Load(configOf(c, "node1"), cfg))
	c.Stop("node1", "gateway1")
	cfg.State = t.TempDir()
	later, err := clustermap.Connect(&cfg.Process, types.Process{})
	require.NoError(t, err)
	defer later.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	require.NoError(t, later.Ready(ctx))
	rows := []*clustermap.Row{later.View().Finalize(protocol.NewestLevel + 1)}
	finalized, _ := later.View().With(rows)
	harness.Eventually(t, func() error {
		if c.PID("control1") == 0 {
			return nil
		}
		return errors.Join(errors.New("control runs"), later.Amend(ctx, func(*clustermap.View) ([]*clustermap.Row, error) { return rows, nil }))
	})

	// The node's data alone says so, as when it is moved to another machine.
	require.NoError(t, os.WriteFile(filepath.Join(c.Process("node1").Data, "map-copy"), finalized.Snapshot(), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(c.Dir, "state", "gateway1", "map"), finalized.Snapshot(), 0o600))
	requireOutdated(t, c, harness.Binary, processesOn("1")...)
}

// The cluster's level is set back, so that the previous release stands for one that was never finalized.
func TestNoUpgradeRollsFromAnEarlierLevel(t *testing.T) {
	t.Parallel()
	old := earlierBuilds[0].command(t, "quorate")
	s, cfg := newSite(t, old), config.DefaultNode()
	work, remote := s.NewRepo("app"), s.Remote(1, "app")
	require.NoError(t, config.Load(configOf(s.Cluster, "node1"), cfg))
	cfg.State = t.TempDir()
	control, err := clustermap.Connect(&cfg.Process, types.Process{})
	require.NoError(t, err)
	defer control.Close()
	require.NoError(t, control.Ready(t.Context()))
	require.NoError(t, control.Amend(t.Context(), func(v *clustermap.View) ([]*clustermap.Row, error) {
		return []*clustermap.Row{v.Finalize(protocol.OldestLevel - 1)}, nil
	}))
	s.awaitSavedLevel(protocol.OldestLevel-1, processesOn("1")...)
	work.Commit("one", "file", "one")
	work.Git("push", remote, "main")
	s.Try("backup", t.TempDir()).Fails(t, protocol.UpgradeStep)

	s.Stop(processesOn("1")...)
	s.StartWith(harness.Binary, "control1", "gateway1")
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	out, err := exec.CommandContext(ctx, harness.Binary, "node", "--config", configOf(s.Cluster, "node1")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), protocol.UpgradeStep)
	harness.Eventually(t, func() error {
		if _, err := work.Try(nil, "ls-remote", s.Remote(0, "app")); !strings.Contains(fmt.Sprint(err), protocol.UpgradeStep) {
			return fmt.Errorf("the upgraded gateway does not name the step: %w", err)
		}
		return nil
	})
	work.Commit("two", "file", "two")
	work.Git("push", remote, "main")

	// A full stop goes through, though one node stays down.
	s.Kill("control1", "gateway1", "node2", "control2", "gateway2", "node3", "control3", "gateway3")
	s.StartWith(harness.Binary, "control1", "control2", "control3", "node1", "node2", "gateway2")
	s.awaitSavedLevel(protocol.NewestLevel, "gateway2")
	s.Up()
	s.AwaitHealth()
	require.Contains(t, work.Git("ls-remote", remote, "main"), work.ID("main").String())
	s.Quorate("verify")
}
