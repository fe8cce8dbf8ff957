package forge_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestARestoreLetsNoForcedOffCommitLand(t *testing.T) {
	t.Parallel()
	from, to := harness.Start(t), harness.Start(t)
	for name, scenario := range map[string]func(failover){
		"without-its-rewinds": func(f failover) {
			harness.AddDeletedBranches(f.T, f.from.API, f.repo, "old", 5_000)
			f.loseAndRestore("*.rewinds", os.Remove)
		},
		"without-its-landings": func(f failover) {
			f.addRows(1)
			f.loseAndRestore("*.landings", func(file string) error { return os.Truncate(file, 10) })
		},
		"on-a-newly-watched-branch": aLongRestoreDoubtsItsNewDefaultBranch,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := failover{backups: backups{t, from.For(t), to.For(t), name, t.TempDir()}}
			f.work = f.from.NewRepo(name)
			f.from.Quorate("repo", "settings", name, "--landing")
			f.push(f.from, "first")
			scenario(f)
		})
	}
}

// forceOff returns a commit that was on a branch for a moment.
func (f failover) forceOff(c *harness.Cluster, branch string) string {
	secret := f.work.Commit("secret", "key", "secret").String()
	f.work.Git("push", c.Remote(0, f.repo), "HEAD:refs/heads/"+branch)
	f.work.Git("push", c.Remote(0, f.repo), "+HEAD~:refs/heads/"+branch)
	return secret
}

func (f failover) requireDoubted(id, branch string) {
	_, err := f.work.Try(nil, "push", f.to.Remote(0, f.repo), id+":refs/land/"+branch)
	require.ErrorContains(f, err, "too old to tell")
}

func (f failover) loseAndRestore(pattern string, lose func(file string) error) {
	f.work.Git("push", "origin", "HEAD:refs/heads/topic")
	secret := f.forceOff(f.from, "topic")
	f.from.Quorate("backup", f.dir, "--prefix", f.repo)
	saved := time.Now().Format(time.RFC3339Nano)
	files, err := filepath.Glob(filepath.Join(f.dir, f.repo+".git", pattern))
	require.NoError(f, err)
	require.Len(f, files, 1)
	require.NoError(f, lose(files[0]))

	f.to.Try("restore", f.dir, f.repo, "--dry-run").Fails(f, "a restore can do without it")
	f.to.Try("restore", f.dir, f.repo).Fails(f, "its references and settings are restored")
	require.Equal(f, f.from.Quorate("repo", "refs", f.repo), f.to.Quorate("repo", "refs", f.repo))
	f.requireDoubted(secret, "main")
	_, err = f.work.Try(nil, "push", f.to.Remote(0, f.repo), secret+":refs/land/topic")
	require.ErrorContains(f, err, "forced off the branch")

	// The manifest that names the file is set aside, and its states are not to be given up.
	f.from.Quorate("backup", f.dir, "--prefix", f.repo)
	f.to.Quorate("restore", f.dir, f.repo)
	f.push(f.to, "second")
	f.to.Quorate("repo", "restore", f.repo, "--time", saved, "--backup", f.dir)
	require.Equal(f, f.from.Quorate("repo", "refs", f.repo), f.to.Quorate("repo", "refs", f.repo))
}

func aLongRestoreDoubtsItsNewDefaultBranch(f failover) {
	f.work.Git("push", "origin", "HEAD:refs/heads/trunk")
	f.from.Quorate("repo", "settings", f.repo, "--default-branch", "trunk")
	harness.AddDeletedBranches(f.T, f.from.API, f.repo, "old", 10_000)
	f.to.Quorate("repo", "create", f.repo)
	f.work.Git("push", f.to.Remote(0, f.repo), "HEAD:refs/heads/main")
	secret := f.forceOff(f.to, "trunk")
	f.move(f.from, f.to)
	f.requireDoubted(secret, "trunk")
}
