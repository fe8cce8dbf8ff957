package forge_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestNothingIsLeftOutInSilence(t *testing.T) {
	t.Parallel()
	from, to := harness.Start(t, "--gateways=1"), harness.Start(t, "--gateways=1")
	for name, scenario := range map[string]func(backups){
		"damaged-manifest":      aDamagedManifestIsFound,
		"damaged-old-manifest":  aDamagedManifestOfAnEarlierReleaseIsFound,
		"lost-files":            lostFilesAreNamed,
		"forgotten":             aDeletedRepositoryCanBeForgotten,
		"renamed-manifest":      func(b backups) { anOldGenerationDestroysNoState(b, true) },
		"overwritten-manifest":  func(b backups) { anOldGenerationDestroysNoState(b, false) },
		"earlier-bundles":       earlierBundlesAreChecked,
		"deleted-meanwhile":     aDeleteBeforeTheFetchIsNoFailure,
		"dry-run":               aDryRunChecksAnEqualRepository,
		"second-names":          anImportCopiesARepositoryOnce,
		"best-name":             anImportPrefersANameThatIsValidOrInUse,
		"linked-and-unreadable": anImportFollowsLinksAndNamesTheRest,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(backups{t, from.For(t), to.For(t), name + "/app", t.TempDir()})
		})
	}
}

func (b backups) file(name string) string { return filepath.Join(b.dir, b.repo+".git", name) }

func (b backups) trySave(flags ...string) harness.Result {
	return b.from.Try(append([]string{"backup", b.dir, "--prefix", b.repo}, flags...)...)
}

// withoutChecksum returns a manifest as an earlier release would have written it.
func withoutChecksum(t *testing.T, manifest string) []byte {
	text, err := os.ReadFile(manifest)
	require.NoError(t, err)
	return regexp.MustCompile(`"checksum": "\w+",\s*"layout": \d+`).ReplaceAll(text, []byte(`"layout": 1`))
}

func aDamagedManifestIsFound(b backups) {
	source := b.imported(git.SHA1)
	b.save()
	first := b.bundles()[0]
	source.Git("tag", "later")
	b.from.Quorate("import", b.repo, source.Dir)
	b.save()
	text, err := os.ReadFile(b.file("manifest.json"))
	require.NoError(b, err)
	require.NoError(b, os.WriteFile(b.file("manifest.json"), bytes.Replace(text, []byte(`"trunk"`), []byte(`"trunj"`), 1), 0o600))
	b.to.Try("restore", b.dir, "--dry-run").Fails(b, "manifest.json is damaged")
	b.to.Try("restore", b.dir).Fails(b, "manifest.json is damaged")
	require.Equal(b, 1, b.save())
	require.FileExists(b, first)
	b.to.Quorate("restore", b.dir)
	b.requireRestored(source)
}

func aDamagedManifestOfAnEarlierReleaseIsFound(b backups) {
	b.imported(git.SHA1)
	b.save()
	old := withoutChecksum(b.T, b.file("manifest.json"))
	for key, flipped := range map[string]string{`"bundles"`: `"bundler"`, `"read_only"`: `"read_onlx"`} {
		require.NoError(b, os.WriteFile(b.file("manifest.json"), bytes.Replace(old, []byte(key), []byte(flipped), 1), 0o600))
		b.to.Try("restore", b.dir).Fails(b, "manifest.json is damaged")
	}
	require.NoError(b, os.WriteFile(b.file("manifest.json"), old, 0o600))
	b.save()
	text, err := os.ReadFile(b.file("manifest.json"))
	require.NoError(b, err)
	require.Contains(b, string(text), `"checksum"`)
	require.Len(b, b.bundles(), 1)
}

func lostFilesAreNamed(b backups) {
	source, lost := b.imported(git.SHA1), b.repo+"-lost"
	b.from.Quorate("import", lost, source.Dir)
	b.save()
	require.NoError(b, os.Remove(filepath.Join(b.dir, lost+".git", "manifest.json")))
	b.to.Try("restore", b.dir).Fails(b, lost+".git/manifest.json is missing")
	b.requireRestored(source)
	require.NoError(b, os.RemoveAll(filepath.Join(b.dir, lost+".git")))
	b.to.Try("restore", b.dir, "--dry-run").Fails(b, lost+": the backup lists it")
	b.to.Try("restore", b.dir).Fails(b, lost+": the backup lists it")
	b.to.Try("backup", b.dir, "--prefix", lost).Fails(b, "the cluster does not have it")
	b.save()
	require.Equal(b, 1, report(b.T, b.to, "restore", b.dir).Changed)
}

func aDeletedRepositoryCanBeForgotten(b backups) {
	source, gone := b.imported(git.SHA1), b.repo+"-gone"
	b.from.Quorate("import", gone, source.Dir)
	require.NoError(b, os.Mkdir(filepath.Join(b.dir, ".git"), 0o700)) // It is no repository's folder.
	b.save()
	b.from.Quorate("repo", "delete", gone)
	b.save()
	require.NoError(b, os.RemoveAll(filepath.Join(b.dir, gone+".git")))
	b.to.Quorate("restore", b.dir)
	b.to.Try("restore", b.dir, "--deleted").Fails(b, gone+": the backup lists it")
	b.save()
	require.NoDirExists(b, filepath.Join(b.dir, gone+".git"))
	b.to.Try("restore", b.dir, "--deleted").Fails(b, "no such repository")
}

func anOldGenerationDestroysNoState(b backups, keepsManifest bool) {
	b.imported(git.SHA1)
	b.save()
	old := b.file(fmt.Sprintf("manifest-%d.json", b.from.Show(b.repo).Generation))
	b.from.Quorate("repo", "purge", b.repo, "--yes")
	l := timeline{b, b.imported(git.SHA1)}
	b.save()
	l.source.Commit("only in the second bundle", "file", noise(10))
	l.push("trunk")
	b.save()
	good := l.now()
	l.spoil()
	b.save()
	if keepsManifest {
		require.NoError(b, os.Rename(b.file("manifest.json"), b.file(fmt.Sprintf("manifest-%d.json", b.from.Show(b.repo).Generation))))
	}
	require.NoError(b, os.Rename(old, b.file("manifest.json")))
	b.save()
	b.from.Quorate("repo", "delete", b.repo)
	b.from.Quorate("repo", "undelete", b.repo)
	b.save()
	l.restore(good.time, "--backup", b.dir).OK(b)
	require.Equal(b, good.listing, l.refs())
}

func earlierBundlesAreChecked(b backups) {
	l := timeline{b, b.imported(git.SHA1)}
	b.save()
	earlier := b.bundles()[0]
	l.spoil()
	b.trySave("--full").OK(b)
	require.NoError(b, os.Truncate(earlier, 100))
	b.trySave().Fails(b, filepath.Base(earlier))
	b.trySave("--quick").Fails(b, filepath.Base(earlier))
	b.trySave("--keep=0s").OK(b)
}

func aDeleteBeforeTheFetchIsNoFailure(b backups) {
	l := timeline{b, b.imported(git.SHA1)}
	b.save()
	saved := b.bundles()
	var requests atomic.Int32
	l.runThrough(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/git-upload-pack") && requests.Add(1) == 2 { // The first is the listing.
			assert.Zero(b, b.from.Try("repo", "delete", b.repo).Code)
		}
		return false
	}, "backup", b.dir, "--prefix", b.repo, "--full").OK(b)
	require.EqualValues(b, 2, requests.Load())
	require.Equal(b, saved, b.bundles())
}

func aDryRunChecksAnEqualRepository(b backups) {
	l := timeline{b, b.imported(git.SHA1)}
	b.save()
	l.spoil()
	b.save()
	b.flipABit()
	b.from.Try("restore", b.dir, b.repo, "--force", "--dry-run").Fails(b, "does not match its checksum")
}

func anImportFollowsLinksAndNamesTheRest(b backups) {
	source, other := gittest.New(b, git.SHA1), b.TempDir()
	source.Commit("first")
	source.Git("clone", "--bare", source.Dir, filepath.Join(other, "app.git"))
	require.NoError(b, os.Symlink(other, filepath.Join(b.dir, "linked")))
	require.NoError(b, os.Symlink(b.dir, filepath.Join(other, "loop")))
	require.Equal(b, 1, report(b.T, b.from, "import", b.repo, b.dir).Changed)
	require.Equal(b, listing(source, "."), listing(source, b.from.Remote(0, b.repo+"/linked/app")))

	require.NoError(b, os.Symlink(filepath.Join(other, "unmounted"), filepath.Join(b.dir, "dangling")))
	source.Git("clone", "--bare", source.Dir, filepath.Join(b.dir, "packed.git"))
	require.NoError(b, os.RemoveAll(filepath.Join(b.dir, "packed.git", "refs")))
	result := b.from.Try("import", b.repo, b.dir)
	result.Fails(b, "dangling: ")
	result.Fails(b, "packed.git: it looks like a repository")
}

func anImportCopiesARepositoryOnce(b backups) {
	source := gittest.New(b, git.SHA1)
	source.Commit("first")
	source.Git("clone", "--bare", source.Dir, filepath.Join(b.dir, "team", "app.git"))
	for link, target := range map[string]string{"team/app": "app.git", "old": "team", "a.git": "team/app.git"} {
		require.NoError(b, os.Symlink(target, filepath.Join(b.dir, link)))
	}
	first := report(b.T, b.from, "import", b.repo, b.dir)
	require.Equal(b, 1, first.Changed)
	require.Equal(b, listing(source, "."), listing(source, b.from.Remote(0, b.repo+"/team/app")))
	require.Len(b, first.Notes, 2)
	for i, name := range []string{"/a", "/old/app"} {
		require.Equal(b, b.repo+name, first.Notes[i].Name)
		require.Contains(b, first.Notes[i].Text, "a second name of "+b.repo+"/team/app")
	}

	b.from.Quorate("import", b.repo+"/a", filepath.Join(b.dir, "a.git"))
	source.Commit("second")
	source.Git("push", filepath.Join(b.dir, "a.git"), "main")
	require.Equal(b, 2, report(b.T, b.from, "import", b.repo, b.dir).Changed)
	require.Equal(b, listing(source, "."), listing(source, b.from.Remote(0, b.repo+"/a")))
}

func anImportPrefersANameThatIsValidOrInUse(b backups) {
	source := gittest.New(b, git.SHA1)
	source.Commit("first")
	source.Git("clone", "--bare", source.Dir, filepath.Join(b.dir, "@hashed", "ab.git"))
	for _, link := range []string{"m.git", "a.git"} {
		require.NoError(b, os.Symlink("@hashed/ab.git", filepath.Join(b.dir, link)))
		b.from.Quorate("import", b.repo, b.dir)
		names := b.from.Quorate("repo", "list")
		require.Contains(b, names, b.repo+"/m")
		require.NotContains(b, names, b.repo+"/a")
	}
}
