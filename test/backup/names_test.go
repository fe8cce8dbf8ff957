package backup_test

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/tools/backup"
	"quorate/test/harness"
)

func TestANameLeadsToTheRepositoryThatHasIt(t *testing.T) {
	t.Parallel()
	runAll(t, map[string]func(family){
		"former":       noCommandWritesThroughAFormerName,
		"earlier-tool": theGatewayRefusesAnyToolAtAFormerName,
		"staging":      aRestoreStopsAtATransferWhileItsStageFills,
		"retried":      aRepeatedAttemptSparesTheNamesNextRepository,
		"stale-hint":   aRestoreByNameBelievesOnlyManifests,
		"reused":       aRestoreByNameTakesTheLastToHaveIt,
		"in-turn":      aRenameDuringARunIsRestoredByItsNewName,
		"mid-save":     aStateHasTheNameThatItsPushesWereMadeUnder,
		"left":         aBackupOfAPrefixStopsAtATransfer,
		"undeleted":    aRenameHidesNoEarlierGeneration,
		"erased":       anErasureSearchesEveryRepositoryThatHadTheName,
		"orphan":       anErasureDestroysTheStageOfAFailedImport,
		"longest":      anErasureTakesTheLongestName,
		"servers":      aRestoreBringsNoServerOfAFormerOwner,
		"misfiled":     aBackupThatKnewNoStoredNamesIsMended,
	})
}

// owner is the prefix of the family's name, and buyer is a name outside it.
func (f family) owner() string { return strings.TrimSuffix(f.name, "app") }
func (f family) buyer() string { return "buyer-of-" + f.name }

func (f family) rename(from, to string) { f.c.Quorate("repo", "rename", from, to) }

// pushTo is push for any name.
func (f family) pushTo(name, file string) string {
	f.name = name
	return f.push(parent, file)
}

func (f family) mainOf(name string) string {
	id, _, _ := strings.Cut(f.work.Git("ls-remote", f.c.Remote(0, name), "refs/heads/main"), "\t")
	return id
}

func (f family) saveOwner() { f.c.Quorate("backup", f.dir, "--prefix", f.owner()) }

func noCommandWritesThroughAFormerName(f family) {
	f.push(parent, "first")
	f.saveOwner()
	sold := f.push(parent, "sold")
	f.rename(f.name, f.buyer())
	other := gittest.New(f, git.SHA1)
	other.Commit("another project")
	for _, command := range [][]string{
		{"import", f.name, other.Dir, "--force"},
		{"repo", "restore", f.name, "--position=2"},
		{"restore", f.dir, f.name, "--force"},
	} {
		f.c.Try(command...).Fails(f, "is now named "+f.buyer())
		require.Equal(f, sold, f.mainOf(f.buyer()), command)
	}
	f.c.Quorate("restore", f.dir, f.buyer(), "--force") // The backup has never seen that name.
	require.Equal(f, f.work.ID("HEAD~").String(), f.mainOf(f.buyer()))
}

func theGatewayRefusesAnyToolAtAFormerName(f family) {
	sold := f.push(parent, "sold")
	f.rename(f.name, f.buyer())
	f.work.Commit("later")
	_, err := f.work.Try(nil, "-c", "http.extraHeader="+types.TransferHeader+": import", "push", "origin", "HEAD:main")
	require.Error(f, err)
	require.Equal(f, sold, f.mainOf(f.buyer()))
	f.c.LFS(f.c.Token, 0, f.name).Call("PUT objects/"+harness.LFSID("file"), "file", types.TransferHeader, "import").Is(http.StatusBadRequest, "now named")
	f.c.REST(f.c.Token, 0).Call("PATCH repos/"+f.name+"/-/settings", `{"default_branch": "other"}`, types.TransferHeader, "import").Is(http.StatusTemporaryRedirect)
}

func aRestoreStopsAtATransferWhileItsStageFills(f family) {
	f.push(parent, "saved")
	f.save()
	sold := f.push(parent, "sold")
	var once sync.Once
	t := f.through(func(_ http.ResponseWriter, r *http.Request, _ string) bool {
		if strings.HasSuffix(r.URL.Path, "/git-receive-pack") {
			once.Do(func() { f.rename(f.name, f.buyer()) })
		}
		return false
	})
	t.Force, t.Client.TransferAs = true, types.TransferAsRestore
	require.ErrorContains(f, outcome(t.Restore(f.Context(), f.dir, backup.Selection{Names: []string{f.name}})), "is now named "+f.buyer())
	require.Equal(f, sold, f.mainOf(f.buyer()))
}

func aRepeatedAttemptSparesTheNamesNextRepository(f family) {
	f.push(parent, "saved")
	f.save()
	source := gittest.New(f, git.SHA1)
	source.Commit("imported")
	for _, run := range []func(*backup.Transfer) (backup.Report, error){
		func(t *backup.Transfer) (backup.Report, error) { return t.Import(f.Context(), f.name, source.Dir) },
		func(t *backup.Transfer) (backup.Report, error) {
			return t.Restore(f.Context(), f.dir, backup.Selection{})
		},
	} {
		var next string
		t := f.through(func(w http.ResponseWriter, r *http.Request, _ string) bool {
			fails := next == "" && strings.HasSuffix(r.URL.Path, "/git-upload-pack")
			if fails {
				f.destroy("purge", parent)
				f.c.Quorate("repo", "create", f.name)
				next = f.push(parent, rand.Text())
				http.Error(w, "a failover", http.StatusServiceUnavailable)
			}
			return fails
		})
		t.Force, t.Client.TransferAs = true, types.TransferAsImport
		require.ErrorContains(f, outcome(run(t)), "made anew")
		require.Equal(f, next, f.mainOf(f.name))
	}
}

func aRestoreByNameBelievesOnlyManifests(f family) {
	sold := f.owner() + "sold"
	f.push(parent, "sold")
	f.rename(f.name, sold)
	f.saveOwner()
	catalog := filepath.Join(f.dir, "@repositories.json")
	stale := f.read(catalog)
	f.c.Quorate("repo", "purge", sold, "--yes")
	f.c.Quorate("repo", "create", f.name)
	f.push(parent, "new")
	f.saveOwner()
	f.write(catalog, stale)
	latest := f.push(parent, "latest")
	f.c.Try("restore", f.dir, sold, "--force").Fails(f, "a later one has its folder")
	require.Equal(f, latest, f.mainOf(f.name))
}

func aRestoreByNameTakesTheLastToHaveIt(f family) {
	next := f.owner() + "next"
	f.push(parent, "first")
	f.saveOwner()
	f.destroy("purge", parent)
	f.c.Quorate("repo", "create", next)
	f.rename(next, f.name)
	latest := f.push(parent, "second")
	f.saveOwner()
	f.destroy("purge", parent)
	f.saveOwner()
	f.c.Quorate("restore", f.dir, f.name, "--force")
	require.Equal(f, latest, f.mainOf(f.name))
}

// saveBeside saves the owner's repositories, and calls meanwhile just before the first request with some text in its URL.
func (f family) saveBeside(text string, meanwhile func()) {
	var once sync.Once
	t := f.through(func(_ http.ResponseWriter, r *http.Request, _ string) bool {
		if strings.Contains(r.URL.String(), text) {
			once.Do(meanwhile)
		}
		return false
	})
	require.NoError(f, outcome(t.Backup(f.Context(), f.dir, backup.Options{Prefix: f.owner()})))
}

func aRenameDuringARunIsRestoredByItsNewName(f family) {
	moved, pushed := f.owner()+"moved/app", f.push(parent, "first")
	f.saveBeside("secrets=", func() { f.rename(f.name, moved) })
	f.c.Quorate("repo", "purge", moved, "--yes")
	f.c.Quorate("restore", f.dir, "--prefix", f.owner()+"moved/", "--force")
	require.Equal(f, pushed, f.mainOf(moved))
}

func aStateHasTheNameThatItsPushesWereMadeUnder(f family) {
	f.push(parent, "first")
	var secret string
	f.saveBeside("git-upload-pack", func() {
		f.rename(f.name, f.buyer())
		secret = f.pushTo(f.buyer(), "the buyer's")
	})
	require.NotContains(f, f.states(), secret)
}

func aBackupOfAPrefixStopsAtATransfer(f family) {
	saved := f.push(parent, "first")
	f.saveOwner()
	f.rename(f.name, f.buyer())
	secret := f.pushTo(f.buyer(), "the buyer's")
	f.c.Quorate("repo", "create", f.owner()+"other")
	require.Contains(f, f.c.Quorate("backup", f.dir, "--prefix", f.owner()), "In the backup but not saved")
	require.Equal(f, []string{saved, "latest" + saved}, f.states())
	f.c.Try("restore", f.dir, "--force").Fails(f, "renamed to "+f.buyer())
	require.Equal(f, secret, f.mainOf(f.buyer()))
}

func aRenameHidesNoEarlierGeneration(f family) {
	tool, good := f.owner()+"tool", f.push(parent, "good")
	f.saveOwner()
	then := time.Now().Format(time.RFC3339Nano)
	f.push(parent, "bad")
	f.c.Quorate("repo", "delete", f.name)
	f.c.Quorate("repo", "undelete", f.name)
	f.rename(f.name, tool)
	f.saveOwner()
	f.c.Quorate("repo", "restore", tool, "--time", then, "--backup", f.dir)
	require.Equal(f, good, f.mainOf(tool))
}

func anErasureSearchesEveryRepositoryThatHadTheName(f family) {
	clean := f.owner() + "clean"
	f.push(parent, "secret")
	f.saveOwner()
	f.destroy("purge", parent)
	f.c.Quorate("repo", "create", clean)
	f.rename(clean, f.name)
	f.saveOwner()
	erased := f.c.Try("repo", "erase", f.name, f.work.ID("HEAD:secret").String(), "--yes", "--backup", f.dir)
	erased.Fails(f, "copies remain")
	require.Contains(f, erased.Stdout, f.file(parent, "manifest.json"))
}

func anErasureDestroysTheStageOfAFailedImport(f family) {
	name, source := f.owner()+"leaky", gittest.New(f, git.SHA1)
	source.Commit("first", "secret", "password")
	t := f.through(func(w http.ResponseWriter, r *http.Request, _ string) bool {
		cut := strings.HasSuffix(r.URL.Path, "/-/replace")
		if cut {
			http.Error(w, "the run ends here", http.StatusForbidden)
		}
		return cut
	})
	t.Client.TransferAs = types.TransferAsImport
	for _, name := range []string{name, f.name + "~mirror"} {
		require.ErrorContains(f, outcome(t.Import(f.Context(), name, source.Dir)), "the run ends here")
	}
	f.rename(f.name, name)
	erased := f.c.Try("repo", "erase", name, source.ID("HEAD:secret").String(), "--yes")
	erased.Fails(f, "copies remain")
	require.Contains(f, erased.Stdout, f.name+"~mirror")
	_, err := f.work.Try(nil, "-c", "http.extraHeader="+types.StoredNamesHeader+": true", "ls-remote", f.c.Remote(0, name+"~@"))
	require.ErrorContains(f, err, "not found")
}

func anErasureTakesTheLongestName(f family) {
	name := f.name + strings.Repeat("x", protocol.MaxRepoNameBytes-len(f.name))
	f.c.Quorate("repo", "create", name)
	f.c.Quorate("repo", "erase", name, strings.Repeat("a", 40), "--yes")
}

func aRestoreBringsNoServerOfAFormerOwner(f family) {
	f.push(parent, "saved")
	_, err := f.c.API.Configure(f.Context(), f.name, types.Settings{
		LFSURL: new("https://lfs.example.com/seller"), PreReceive: &types.Webhook{URL: "http://127.0.0.1:1/seller", Secret: "a long enough secret"},
	})
	require.NoError(f, err)
	f.save()
	f.rename(f.name, f.buyer())
	f.pushTo(f.buyer(), "mistake")
	f.c.Quorate("restore", f.dir, "--force")
	require.NotContains(f, f.c.Quorate("repo", "settings", f.buyer()), "seller")
}

// Release 0.7.0 saved a renamed repository in a second folder under its present name, and left a draft with that name in the first.
func aBackupThatKnewNoStoredNamesIsMended(f family) {
	tool := f.owner() + "tool"
	f.push(parent, "first")
	f.saveOwner()
	f.rename(f.name, tool)
	second := filepath.Join(f.dir, tool+".git")
	require.NoError(f, os.CopyFS(second, os.DirFS(f.file(parent, ""))))
	f.edit(filepath.Join(second, "manifest.json"), func(fields map[string]any) { fields["name"] = tool })
	f.write(f.file(parent, "first-save.json"), f.read(filepath.Join(second, "manifest.json")))
	latest := f.pushTo(tool, "latest")
	f.saveOwner()
	for _, names := range [][]string{{tool}, nil} {
		f.c.Quorate("repo", "purge", tool, "--yes")
		f.c.Quorate(append([]string{"restore", f.dir, "--force"}, names...)...)
		require.Equal(f, latest, f.mainOf(tool))
	}
}
