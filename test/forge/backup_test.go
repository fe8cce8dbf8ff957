package forge_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/backup"
	"quorate/test/harness"
)

// backups has two clusters that it shares with others, and a prefix and a folder of its own.
type backups struct {
	*testing.T
	from, to  *harness.Cluster
	repo, dir string
}

func (b backups) save() (changed int) {
	return report(b.T, b.from, "backup", b.dir, "--prefix", b.repo).Changed
}

func (b backups) bundles() []string {
	files, err := filepath.Glob(filepath.Join(b.dir, b.repo+".git", "*.bundle"))
	require.NoError(b, err)
	return files
}

func (b backups) imported(format git.Format) *gittest.Repo {
	source := varied(b.T, format)
	b.from.Quorate("import", b.repo, source.Dir)
	return source
}

func (b backups) requireRestored(source *gittest.Repo) {
	b.Helper()
	require.Equal(b, listing(source, "."), listing(source, b.to.Remote(0, b.repo)))
	b.to.Quorate("verify", b.repo)
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	from, to := harness.Start(t), harness.Start(t)
	for name, scenario := range map[string]func(backups){
		"increments-in-sha1":                  func(b backups) { incrementsAreBundles(b, git.SHA1) },
		"increments-in-sha256":                func(b backups) { incrementsAreBundles(b, git.SHA256) },
		"settings-come-back-last":             settingsComeBackLast,
		"deleted-and-made-anew":               deletedAndMadeAnew,
		"newer-data-is-spared":                newerDataIsSpared,
		"damage-is-found-and-restore-resumes": damageIsFoundAndRestoreResumes,
		"newer-restrictions-stay":             newerRestrictionsStay,
		"names-are-exact":                     namesAreExact,
		"a-flipped-bit-is-found":              aFlippedBitIsFound,
		"a-prune-reaches-the-backup":          aPruneReachesTheBackup,
		"a-crash-leaves-the-last-backup":      aCrashLeavesTheLastBackup,
		"nothing-leads-out-of-the-folder":     nothingLeadsOutOfTheFolder,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(backups{t, from.For(t), to.For(t), "team/" + name, t.TempDir()})
		})
	}
}

func incrementsAreBundles(b backups, format git.Format) {
	source := b.imported(format)
	require.Equal(b, 1, b.save())
	require.Zero(b, b.save())
	source.Git("clone", b.bundles()[0], b.TempDir())
	for _, change := range []func(){
		func() { rewrite(source) },
		func() { source.Git("update-ref", "refs/pull/1/head", "HEAD~") },
		func() { source.Git("tag", "--delete", "blob") },
		func() { source.Commit("fourth", "b", "4") },
	} {
		change()
		b.from.Quorate("import", b.repo, source.Dir)
		require.Less(b, report(b.T, b.from, "backup", b.dir, "--prefix", b.repo).Bytes, int64(10_000))
	}
	require.Len(b, b.bundles(), 5)

	stock := gittest.New(b, format)
	for _, bundle := range b.bundles() {
		stock.Git("bundle", "verify", bundle)
		stock.Git("fetch", "--update-head-ok", "--prune", bundle, "+refs/*:refs/*")
	}
	stock.Git("fsck", "--strict")
	require.Equal(b, listing(source, "."), listing(stock, "."))

	b.to.Quorate("restore", b.dir)
	b.requireRestored(source)
	b.from.Quorate("backup", b.dir, "--prefix", b.repo, "--full")
	require.Len(b, b.bundles(), 6, "the earlier states are kept")
	b.from.Quorate("backup", b.dir, "--prefix", b.repo, "--keep=0s")
	require.Len(b, b.bundles(), 1)
	require.Equal(b, 1, report(b.T, b.to, "restore", b.dir).Unchanged)
}

func settingsComeBackLast(b backups) {
	source := b.imported(git.SHA1)
	b.from.Quorate("repo", "create", b.repo+"/empty", "--default-branch=dev", "--object-format=sha256")
	hook := &types.Webhook{URL: "http://127.0.0.1:" + strings.Split(b.to.URLs[0], ":")[2] + "/healthz", Secret: hookSecret}
	_, err := b.from.API.Configure(b.Context(), b.repo, types.Settings{
		Landing: new(true), StaleReads: new(true), ReadOnly: new(true), Blocked: new(true), Hidden: &[]string{"refs/pull/"}, PreReceive: hook, PostReceive: hook,
		Protections: &[]types.Protection{{Pattern: "refs/*", Pushers: []string{"nobody"}}},
	})
	require.NoError(b, err)
	require.Equal(b, 2, b.save())
	b.to.Quorate("restore", b.dir)
	for _, name := range []string{b.repo, b.repo + "/empty"} {
		was, err := b.from.API.Describe(b.Context(), name, types.DescribeRepoParams{Secrets: true})
		require.NoError(b, err)
		is, err := b.to.API.Describe(b.Context(), name, types.DescribeRepoParams{Secrets: true})
		require.NoError(b, err)
		require.Equal(b, was.Settings, is.Settings)
		require.Equal(b, was.ObjectFormat, is.ObjectFormat)
		require.Equal(b, name == b.repo, is.Settings.PreReceive.Secret == hookSecret)
	}
	b.to.Quorate("repo", "settings", b.repo, "--no-blocked")
	b.requireRestored(source)
}

func deletedAndMadeAnew(b backups) {
	first := b.imported(git.SHA1)
	b.save()
	wrong := b.to.Try("backup", b.dir, "--prefix", b.repo)
	wrong.Fails(b, "nothing was saved")
	require.Contains(b, wrong.Stdout, "Saved: 0", "a cluster that never had it changed its backup")
	b.from.Quorate("repo", "delete", b.repo)
	require.Equal(b, 1, b.save())
	require.Zero(b, b.save())
	nothing := b.to.Try("restore", b.dir)
	nothing.OK(b)
	require.Contains(b, nothing.Stderr, "see --deleted")
	b.to.Try("repo", "show", b.repo).Fails(b, "no such repository")
	b.to.Quorate("restore", b.dir, "--deleted")
	b.requireRestored(first)

	b.from.Try("import", b.repo, first.Dir).Fails(b, "repo undelete")
	b.from.Try("repo", "create", b.repo).Fails(b, "repo undelete")
	b.to.Quorate("repo", "delete", b.repo)
	b.to.Quorate("restore", b.dir, b.repo, "--force")
	b.requireRestored(first)

	b.from.Quorate("repo", "purge", b.repo, "--yes")
	second := b.imported(git.SHA256)
	b.save()
	require.Len(b, b.bundles(), 2, "the earlier generation is kept")
	b.to.Try("restore", b.dir, "--force").Fails(b, "purge that first")
	b.to.Quorate("repo", "delete", b.repo)
	b.to.Try("restore", b.dir).Fails(b, "it was deleted in this cluster")
	b.to.Try("restore", b.dir, "--force").Fails(b, "purge that first")
	b.to.Quorate("repo", "purge", b.repo, "--yes")
	b.to.Quorate("restore", b.dir, "--force")
	b.requireRestored(second)
}

func newerDataIsSpared(b backups) {
	source := b.imported(git.SHA1)
	b.save()
	b.to.Quorate("restore", b.dir)
	remote := b.to.Remote(0, b.repo)
	for _, newer := range []func(){
		func() { source.Git("push", remote, "trunk:refs/heads/newer") },
		func() { source.Git("push", remote, ":old/topic") },
		func() { b.to.Quorate("repo", "settings", b.repo, "--landing") },
		func() {
			source.Git("push", remote, "trunk:main")
			b.to.Quorate("repo", "protect", b.repo, "refs/*", "--no-force")
		},
	} {
		newer()
		position := b.to.Show(b.repo).Position
		b.to.Try("restore", b.dir).Fails(b, "give --force")
		require.Equal(b, position, b.to.Show(b.repo).Position)
		b.to.Quorate("restore", b.dir, "--force")
		b.requireRestored(source)
	}
}

func damageIsFoundAndRestoreResumes(b backups) {
	source := b.imported(git.SHA1)
	b.save()
	rewrite(source)
	b.from.Quorate("import", b.repo, source.Dir)
	b.save()
	first := b.bundles()[0]
	sound, err := os.ReadFile(first)
	require.NoError(b, err)
	require.NoError(b, os.WriteFile(first, sound[:len(sound)/2], 0o600))
	b.to.Try("restore", b.dir).Fails(b, "does not match its checksum")
	b.to.Try("repo", "show", b.repo).Fails(b, "no such repository")

	b.from.Try("backup", b.dir, "--prefix", b.repo).Fails(b, "earlier states cannot be restored")
	b.to.Quorate("restore", b.dir)
	b.requireRestored(source)
}

func aCrashLeavesTheLastBackup(b backups) {
	source := b.imported(git.SHA1)
	b.save()
	manifest := filepath.Join(b.dir, b.repo+".git", "manifest.json")
	before, err := os.ReadFile(manifest)
	require.NoError(b, err)
	source.Git("push", b.from.Remote(0, b.repo), "trunk:refs/heads/later")
	b.save()

	// As if the run had ended with its bundle in place, and its manifest half written.
	partial := filepath.Join(filepath.Dir(manifest), "partial-1")
	require.NoError(b, os.WriteFile(partial, before[:10], 0o600))
	require.NoError(b, os.WriteFile(manifest, before, 0o600))
	b.to.Quorate("restore", b.dir)
	b.requireRestored(source)

	source.Git("push", b.from.Remote(0, b.repo), "trunk:refs/heads/latest")
	b.save()
	require.NoFileExists(b, partial)
	require.Len(b, b.bundles(), 3, "the crashed run's state is kept like any other")
	b.from.Quorate("backup", b.dir, "--prefix", b.repo, "--keep=0s")
	require.Len(b, b.bundles(), 2)
}

func nothingLeadsOutOfTheFolder(b backups) {
	b.imported(git.SHA1)
	outside := b.TempDir()
	require.NoError(b, os.Symlink(outside, filepath.Join(b.dir, "team")))
	b.from.Try("backup", b.dir, "--prefix", b.repo).Fails(b, "escapes")
	require.NoError(b, os.Remove(outside), "it is not empty")
	require.NoError(b, os.Remove(filepath.Join(b.dir, "team")))

	b.save()
	manifest := filepath.Join(b.dir, b.repo+".git", "manifest.json")
	text := withoutChecksum(b.T, manifest)
	require.NoError(b, os.WriteFile(manifest, []byte(strings.Replace(string(text), `"file": "`, `"file": "../../../`, 1)), 0o600))
	b.to.Try("restore", b.dir).Fails(b, "escapes")
}

func namesAreExact(b backups) {
	source, sibling := b.imported(git.SHA1), b.repo+"-server"
	b.from.Quorate("import", sibling, source.Dir)
	b.save()
	require.Equal(b, "would create it, with 7 references", report(b.T, b.to, "restore", b.dir, "--dry-run").Notes[0].Text)
	require.Empty(b, b.to.Quorate("repo", "list", b.repo))
	b.to.Try("restore", b.dir, b.repo, "absent").Fails(b, "absent: there is no such repository")
	b.to.Quorate("restore", b.dir, b.repo, sibling)
	for _, name := range []string{b.repo, sibling} {
		source.Git("push", b.to.Remote(0, name), "trunk:refs/heads/newer")
	}
	b.to.Try("restore", b.dir, "--prefix", b.repo, "--force").Fails(b, "name the repositories")
	b.to.Try("restore", b.dir, "--prefix=a/", "--prefix=b/").Fails(b, "only once")
	planned := report(b.T, b.to, "restore", b.dir, b.repo, "--force", "--dry-run")
	require.Equal(b, []backup.Note{{Name: b.repo, Text: "would overwrite refs/heads/newer"}}, planned.Notes)
	require.Contains(b, b.to.Quorate("repo", "refs", b.repo), "newer")

	b.to.Quorate("restore", b.dir, b.repo, "--force")
	b.requireRestored(source)
	require.Contains(b, b.to.Quorate("repo", "refs", sibling), "newer")
}

func (b backups) flipABit() {
	file := b.bundles()[0]
	data, err := os.ReadFile(file)
	require.NoError(b, err)
	data[len(data)/2] ^= 1
	require.NoError(b, os.WriteFile(file, data, 0o600))
}

func aFlippedBitIsFound(b backups) {
	source := b.imported(git.SHA1)
	b.save()
	b.flipABit()
	require.Equal(b, 1, b.save())
	b.to.Quorate("restore", b.dir)
	b.requireRestored(source)

	b.from.Quorate("repo", "delete", b.repo)
	b.flipABit()
	b.from.Try("backup", b.dir, "--prefix", b.repo).Fails(b, "does not match its checksum")
}

func aPruneReachesTheBackup(b backups) {
	source, secret := b.imported(git.SHA1), noise(1000)
	source.Commit("oops", "secret", secret)
	source.Git("push", b.from.Remote(0, b.repo), "trunk")
	b.save()
	source.Git("push", "--force", b.from.Remote(0, b.repo), "trunk~:trunk")
	b.from.Quorate("repo", "prune", b.repo, "--yes")
	b.save()
	for _, file := range b.bundles() {
		data, err := os.ReadFile(file)
		require.NoError(b, err)
		require.False(b, bytes.Contains(data, []byte(secret[100:132])), file)
	}
}

func TestBundlesOfPushesThatAReopeningLostStay(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, "--gateways=1"), t.TempDir()
	work := c.NewRepo("app")
	work.Commit("kept", "a", "1")
	work.Git("push", "origin", "main")
	c.Converge("app")
	c.Kill("node1")
	lost := work.Commit("lost", "a", "2")
	work.Git("push", "origin", "main")
	c.Quorate("backup", dir)
	generation, beforeLoss := c.Show("app").Generation, "--time="+time.Now().Format(time.RFC3339Nano)
	c.Kill("node2", "node3")
	for _, node := range []string{"node2", "node3"} {
		require.NoError(t, os.RemoveAll(c.Process(node).Data))
	}
	c.TryUp("--timeout=3s")
	harness.Eventually(t, func() error {
		if result := c.Try("control", "reopen", "--accept-loss"); result.Code != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	c.Quorate("status", "--wait=2m")
	work.Git("reset", "--hard", "HEAD~")
	for _, text := range []string{"3", "4"} {
		work.Commit("since", "a", text)
		work.Git("push", "origin", "main")
	}
	c.Quorate("backup", dir, "--full")
	c.Quorate("backup", dir, "--full")

	c.Try("repo", "restore", "app", beforeLoss).Fails(t, "a reopening may have lost pushes")
	require.Contains(t, c.Quorate("repo", "restore", "app", beforeLoss, "--backup", dir, "--dry-run"), lost.String())
	require.Contains(t, c.Quorate("repo", "restore", "app", "--time="+time.Now().Format(time.RFC3339Nano)), "No reference differs from position")

	// Another cluster goes on past the reopening's positions, and does not take them for a reopening of its own.
	other := harness.Start(t, "--gateways=1")
	other.Quorate("restore", dir)
	require.Contains(t, other.Quorate("repo", "restore", "app", "--time="+time.Now().Format(time.RFC3339Nano)), "No reference differs from position")

	folder := filepath.Join(dir, "app.git")
	require.NoError(t, os.Rename(filepath.Join(folder, fmt.Sprintf("manifest-%d.json", generation)), filepath.Join(folder, "manifest.json")))
	c.Quorate("restore", dir, "app", "--force")
	require.Contains(t, c.Quorate("repo", "refs", "app"), lost.String())
}
