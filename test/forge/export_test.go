package forge_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/replica"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
	"quorate/test/harness"
)

func TestExportFailsForAReplicaThatMayBeIncompleteOrWrong(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	for _, name := range []string{"sound", "recorded", "diverged"} {
		c.NewRepo(name)
		c.Converge(name)
	}
	c.Stop("node1")
	data := c.Process("node1").Data
	s, err := store.Open(store.Options{Dir: data, Groups: 256})
	require.NoError(t, err)
	row, err := s.Row("recorded")
	require.NoError(t, err)
	entry, _ := protocol.NextEntry(row.State, []*pb.Voted{{Push: &pb.Push{Op: pb.Op_OP_CONFIGURE}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}}, 0)
	require.NoError(t, s.Record("recorded", &pb.Recorded{Entry: entry}, []replica.Checked{nil}))
	require.NoError(t, s.MarkDiverged("diverged"))
	require.NoError(t, s.Close())

	export := func(name string) harness.Result {
		out := t.TempDir()
		defer require.FileExists(t, filepath.Join(out, "HEAD"))
		return harness.Run(t, nil, "export", "--data", data, name, out)
	}
	export("sound").OK(t)
	export("recorded").Fails(t, "may have been acknowledged")
	export("diverged").Fails(t, "may be wrong")

	c.Quorate("down")
	data = c.Process("node2").Data
	export("recorded").Fails(t, "node1 has recorded entry")
}

// withReplicaBehind returns a cluster whose node1 is stopped, and has missed a push to app but none to other.
func withReplicaBehind(t *testing.T) *harness.Cluster {
	c := harness.Start(t, "--gateways=1")
	work := c.NewRepo("app")
	c.NewRepo("other")
	c.Converge("app")
	c.Converge("other")
	c.Stop("node1")
	work.Commit("missed")
	work.Git("push", "origin", "main")
	return c
}

func TestExportOfAReplicaThatIsBehindFails(t *testing.T) {
	t.Parallel()
	c := withReplicaBehind(t)
	data, copied := c.Process("node1").Data, filepath.Join(t.TempDir(), "copy")
	export := func(env []string, data, name string, flags ...string) harness.Result {
		return harness.Run(t, env, append([]string{"export", "--json", "--data", data, name, t.TempDir()}, flags...)...)
	}
	export(nil, data, "app").Fails(t, "is behind")
	c.Quorate("repo", "settings", "other", "--stale-reads")
	require.Contains(t, export(nil, data, "other").OK(t), `"confirmed": true`)

	require.NoError(t, os.CopyFS(copied, os.DirFS(data)))
	export([]string{"QUORATE_URL=" + c.URLs[0], "QUORATE_TOKEN=" + c.Token}, copied, "app").Fails(t, "is behind")
	export(nil, copied, "app", "--dir", c.Dir).Fails(t, "is behind")

	c.Stop("node2")
	export(nil, data, "app").Fails(t, "node3 has other references")
	export(nil, data, "other", "--dir", c.Dir).Fails(t, "did not confirm")
	require.Contains(t, export(nil, data, "other").OK(t), `"confirmed": true`, "two stopped nodes of three are a majority")
	require.Contains(t, export(nil, copied, "other", "--unconfirmed").OK(t), `"confirmed": false`)
}

func TestExportOfADiskThatIsNoMemberFails(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	c.NewRepo("app")
	c.Converge("app")
	c.Stop("node1")
	data := c.Process("node1").Data
	s, err := store.Open(store.Options{Dir: data, Groups: 256})
	require.NoError(t, err)
	require.NoError(t, s.Start(s.Watermark().Disk+1)) // So does a node that finds its disk old.
	require.NoError(t, s.Close())
	harness.Run(t, nil, "export", "--data", data, "app", t.TempDir()).Fails(t, "may be behind")
}

func TestExportIsNotJudgedByARestoredCluster(t *testing.T) {
	t.Parallel()
	lost, standby, dir := harness.Start(t, "--gateways=1"), harness.Start(t, "--gateways=1"), t.TempDir()
	work := lost.NewRepo("app")
	lost.Quorate("backup", dir)
	work.Commit("in no backup")
	work.Git("push", "origin", "main")
	lost.Converge("app")
	lost.Stop("node1")
	standby.Quorate("restore", dir)
	copied, env := filepath.Join(t.TempDir(), "copy"), []string{"QUORATE_URL=" + standby.URLs[0], "QUORATE_TOKEN=" + standby.Token}
	require.NoError(t, os.CopyFS(copied, os.DirFS(lost.Process("node1").Data)))
	require.Contains(t, harness.Run(t, env, "export", "--unconfirmed", "--data", copied, "app", t.TempDir()).OK(t), "may hold pushes that the other lacks")
	harness.Run(t, nil, "export", "--data", copied, "--dir", standby.Dir, "app", t.TempDir()).Fails(t, "did not confirm")
}

func TestExportIsNotConfirmedByARestoredCluster(t *testing.T) {
	t.Parallel()
	lost, standby, dir := harness.Start(t, "--gateways=1"), harness.Start(t, "--gateways=1"), t.TempDir()
	work := lost.NewRepo("app")
	lost.Converge("app")
	lost.Quorate("backup", dir)
	lost.Stop("node1")
	work.Commit("in no backup")
	work.Git("push", "origin", "main")
	for _, restored := range []*harness.Cluster{standby, lost} {
		restored.Quorate("restore", dir, "--force")
		harness.Run(t, nil, "export", "--data", lost.Process("node1").Data, "--dir", restored.Dir, "app", t.TempDir()).Fails(t, "did not confirm")
	}
}

func TestExportOfAReplicaThatMissedADeleteTooFails(t *testing.T) {
	t.Parallel()
	for _, changes := range [][]string{{"delete"}, {"delete", "undelete"}} {
		c := withReplicaBehind(t)
		for _, change := range changes {
			c.Quorate("repo", change, "app")
			c.Quorate("repo", change, "other")
		}
		c.Stop("node2", "node3")
		data := c.Process("node1").Data
		harness.Run(t, nil, "export", "--data", data, "app", t.TempDir()).Fails(t, "is behind")
		harness.Run(t, nil, "export", "--data", data, "other", t.TempDir()).OK(t)
	}
}

func TestExportWritesADeletedRepositoryUntilItIsPurged(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1")
	work := c.NewRepo("app")
	tip := work.Commit("A").String()
	work.Git("push", "origin", "main")
	c.Quorate("repo", "create", "purged")
	c.Quorate("repo", "purge", "--yes", "purged")
	c.Quorate("repo", "delete", "app")
	c.Stop("gateway1", "node1")

	data, out := c.Process("node1").Data, t.TempDir()
	harness.Run(t, nil, "export", "--unconfirmed", "--data", data, "app", out).Fails(t, "it is deleted on this replica")
	require.Contains(t, work.Git("ls-remote", out), tip)
	work.Git("-C", out, "fsck", "--full")
	harness.Run(t, nil, "export", "--data", data, "purged", t.TempDir()).Fails(t, "holds no repository")
}
