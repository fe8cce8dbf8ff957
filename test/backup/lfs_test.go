package backup_test

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/tools/backup"
	"quorate/test/harness"
)

func TestNoFileOfLFSAndNoLockIsLost(t *testing.T) {
	t.Parallel()
	runAll(t, map[string]func(family){
		"staging":     whatIsUploadedWhileAStageFillsStays,
		"deleted":     aRestoreOverADeletedRepositoryKeepsItsTables,
		"mirror":      noToolWritesATable,
		"empty":       anEmptyStateIsRestoredOverTables,
		"heavy-fork":  aForkIsRestoredOverLaterTables,
		"interrupted": aRestoreThatIsRefusedStillBringsItsFiles,
		"unflagged":   aManifestWithoutItsFlagHidesNoFile,
		"purged":      theFilesOfAPurgedRepositoryAreChecked,
		"parts":       aKilledRunsPartOfAFileIsRemoved,
		"made-anew":   aToolsUploadIsForOneGeneration,
		"path":        anImportOfAPathFindsEveryFileOrFails,
		"url":         aSecondImportOfAURLLooksForFilesAgain,
	})
}

func (f family) lfs(member string) harness.LFS { return f.c.LFS(f.c.Token, 0, f.name+member) }

// pushLFS uploads a file, and pushes its pointer.
func (f family) pushLFS(member, contents string) string {
	f.lfs(member).Upload(contents)
	id := f.work.Commit(contents, contents+".bin", harness.LFSPointer(contents)).String()
	f.work.Git("push", "--force", f.c.Remote(0, f.name+member), "HEAD:refs/heads/main")
	return id
}

func (f family) requireFileAndLock(contents string) {
	f.Helper()
	require.True(f, f.lfs(parent).Has(contents))
	f.lfs(parent).Call("GET locks", "").Is(http.StatusOK, contents+".bin")
}

func (f family) savedLFS(contents string) []string {
	return f.glob(filepath.Join(f.dir, "@lfs", "*", "*", harness.LFSID(contents)))
}

func whatIsUploadedWhileAStageFillsStays(f family) {
	saved := f.pushLFS(parent, "saved")
	f.lfs(parent).Lock("saved.bin")
	f.save()
	f.push(parent, "mistake")
	var once sync.Once
	t := f.through(func(_ http.ResponseWriter, r *http.Request, _ string) bool {
		if strings.HasSuffix(r.URL.Path, "/-/replace") {
			once.Do(func() {
				f.lfs(parent).Upload("meanwhile")
				f.lfs(parent).Lock("meanwhile.bin")
			})
		}
		return false
	})
	t.Force, t.Client.TransferAs = true, types.TransferAsRestore
	require.NoError(f, outcome(t.Restore(f.Context(), f.dir, backup.Selection{Names: []string{f.name}})))
	require.Equal(f, saved, f.mainOf(f.name))
	f.requireFileAndLock("saved")
	f.requireFileAndLock("meanwhile")
}

func aRestoreOverADeletedRepositoryKeepsItsTables(f family) {
	saved := f.pushLFS(parent, "saved")
	f.save()
	f.pushLFS(parent, "later")
	f.lfs(parent).Lock("later.bin")
	f.c.Quorate("repo", "delete", f.name)
	f.c.Quorate("restore", f.dir, f.name, "--force")
	require.Equal(f, saved, f.mainOf(f.name))
	f.requireFileAndLock("later")
}

func noToolWritesATable(f family) {
	f.pushLFS(parent, "file")
	f.lfs(parent).Lock("file.bin")
	_, err := f.work.Try(nil, "-c", "http.extraHeader="+types.TransferHeader+": import", "push", "origin", ":"+protocol.LFSFilesRef)
	require.ErrorContains(f, err, "is reserved")
	f.requireFileAndLock("file")
}

func anEmptyStateIsRestoredOverTables(f family) {
	f.save()
	f.pushLFS(parent, "later")
	f.c.Quorate("restore", f.dir, f.name, "--force")
	require.Empty(f, f.mainOf(f.name))
	require.True(f, f.lfs(parent).Has("later"))
}

func aForkIsRestoredOverLaterTables(f family) {
	f.push(parent, "base")
	f.c.Quorate("repo", "fork", f.name, f.name+fork)
	heavy := make([]byte, 400<<10)
	_, _ = rand.Read(heavy)
	f.work.Commit("heavy", "heavy", string(heavy))
	saved := f.push(fork, "own")
	f.save()
	f.pushLFS(fork, "later")
	f.c.Quorate("restore", f.dir, f.name+fork, "--force")
	require.Equal(f, saved, f.mainOf(f.name+fork))
	require.True(f, f.lfs(fork).Has("later"))
}

func aRestoreThatIsRefusedStillBringsItsFiles(f family) {
	f.pushLFS(parent, "saved")
	f.save()
	f.destroy("purge", parent)
	for _, file := range f.glob(filepath.Join(f.c.Dir, "lfs", "interrupted~app+*", "*", "*")) {
		f.lose(file)
	}
	t := f.through(func(w http.ResponseWriter, r *http.Request, _ string) bool {
		cut := strings.Contains(r.URL.Path, "/info/lfs/")
		if cut {
			http.Error(w, "the run ends here", http.StatusForbidden)
		}
		return cut
	})
	t.Force, t.Client.TransferAs = true, types.TransferAsRestore
	require.ErrorContains(f, outcome(t.Restore(f.Context(), f.dir, backup.Selection{Names: []string{f.name}})), "the run ends here")
	f.lfs(parent).Call("GET objects/"+harness.LFSID("saved"), "").Is(http.StatusGone)
	pushed := f.push(parent, "back at work")
	f.c.Try("restore", f.dir, f.name).Fails(f, "differs from the backup")
	require.True(f, f.lfs(parent).Has("saved"))
	require.Equal(f, pushed, f.mainOf(f.name))
}

// Release 0.7.0 saved the table, but neither its files nor the manifest's field for it.
func aManifestWithoutItsFlagHidesNoFile(f family) {
	f.pushLFS(parent, "file")
	f.save()
	f.edit(f.file(parent, "manifest.json"), func(fields map[string]any) { delete(fields, "lfs") })
	require.NoError(f, os.RemoveAll(filepath.Join(f.dir, "@lfs")))
	require.ErrorContains(f, f.dryRun(), "lost an LFS file")
	f.save()
	require.Len(f, f.savedLFS("file"), 1)
	require.NoError(f, f.dryRun())
}

func theFilesOfAPurgedRepositoryAreChecked(f family) {
	f.pushLFS(parent, "only")
	f.save()
	f.destroy("purge", parent)
	for range 2 { // The second time, its name has gone to another repository.
		f.save()
		putBack := f.damage(f.savedLFS("only")[0])
		require.ErrorContains(f, f.trySave(), "lost an LFS file")
		putBack()
		f.c.Quorate("repo", "create", f.name)
	}
}

func aKilledRunsPartOfAFileIsRemoved(f family) {
	f.pushLFS(parent, "file")
	f.save()
	part := filepath.Join(filepath.Dir(f.savedLFS("file")[0]), "partial-KILLED")
	f.write(part, []byte("fi"))
	f.save()
	require.NoFileExists(f, part)
	require.Len(f, f.savedLFS("file"), 1)
}

func aToolsUploadIsForOneGeneration(f family) {
	f.lfs(parent).Call("PUT objects/"+harness.LFSID("file"), "file", types.TransferHeader, "import", "If-Match", `"1"`).Is(http.StatusNotFound)
	require.False(f, f.lfs(parent).Has("file"))
}

func anImportOfAPathFindsEveryFileOrFails(f family) {
	source, storage, id := gittest.New(f, git.SHA1), f.TempDir(), harness.LFSID("file")
	source.Commit("first", "a.bin", harness.LFSPointer("file"), "empty.bin", harness.LFSPointer(""))
	for range 2 {
		f.c.Try("import", f.name, source.Dir).Fails(f, "git lfs fetch --all")
	}
	dir := filepath.Join(storage, "objects", id[:2], id[2:4])
	require.NoError(f, os.MkdirAll(dir, 0o700))
	f.write(filepath.Join(dir, id), []byte("file"))
	source.Git("config", "lfs.storage", storage)
	f.c.Quorate("import", f.name, source.Dir)
	require.True(f, f.lfs(parent).Has("file"))

	source.Commit("second", "b.bin", harness.LFSPointer("elsewhere"))
	f.c.Quorate("repo", "settings", f.name, "--lfs-url=https://lfs.example.com/app")
	f.c.Quorate("import", f.name, source.Dir)
}

func aSecondImportOfAURLLooksForFilesAgain(f family) {
	source := gittest.New(f, git.SHA1)
	source.Commit("first", "art/.gitattributes", "*.bin filter=lfs\n", "art/a.bin", harness.LFSPointer("lacked"))
	for range 2 {
		f.c.Try("import", f.name, "file://"+source.Dir).Fails(f, "its references are imported, but")
	}
}
