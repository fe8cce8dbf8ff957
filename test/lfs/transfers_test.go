package lfs

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestAPullRequestBringsItsFilesAndNoOthers(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("base")
	work.Git("push", "origin", "main")
	c.Quorate("repo", "fork", "app", "app~ada")
	c.NewRepo("elsewhere")
	c.NewRepo("small")
	c.Quorate("repo", "settings", "small", "--quota", "50KiB")
	fork, large := c.LFS(c.Token, 0, "app~ada"), noise(1, 100<<10)
	for _, file := range []string{"removed later", large, "private"} {
		fork.Upload(file)
	}
	work.Commit("add", "art/a.bin", harness.LFSPointer("removed later"), "never.bin", harness.LFSPointer("never uploaded"))
	tip := work.Commit("change", "art/a.bin", strings.ReplaceAll(harness.LFSPointer(large), "\n", "\r\n")).String()
	work.Commit("not in the request", "b.bin", harness.LFSPointer("private"))
	work.Git("push", c.Remote(0, "app~ada"), "main")

	request := `{"from": "app~ada", "updates": [{"ref": "refs/pull/1/head", "new": "` + tip + `"}]}`
	for target, stored := range map[string]int{"app": 0, "elsewhere": 2} {
		before := len(storedFiles(t, c))
		c.REST(c.Token, 1).Call("POST repos/"+target+"/-/refs", request).Is(http.StatusOK)
		lfs := c.LFS(c.Token, 0, target)
		require.True(t, lfs.Has(large) && lfs.Has("removed later"), target)
		require.False(t, lfs.Has("private"), target)
		require.Len(t, storedFiles(t, c), before+stored)
	}
	c.REST(c.Token, 1).Call("POST repos/small/-/refs", request).Is(http.StatusForbidden, "over quota")

	fork.Upload("never uploaded")
	c.REST(c.Token, 1).Call("POST repos/app/-/refs", strings.Replace(request, "/head", "/again", 1)).Is(http.StatusOK)
	require.True(t, c.LFS(c.Token, 0, "app").Has("never uploaded"))
}

func TestARestoreAddsTheBackupsFilesToThoseThatARepositoryHas(t *testing.T) {
	t.Parallel()
	c, backup := harness.Start(t), t.TempDir()
	work, lfs := c.NewRepo("app"), c.LFS(c.Token, 0, "app")
	work.Commit("saved", "a.bin", harness.LFSPointer("saved"))
	work.Git("push", "origin", "main")
	lfs.Upload("saved")
	c.Quorate("backup", backup)
	saved := time.Now().Format(time.RFC3339Nano)
	for _, restore := range [][]string{{"restore", backup, "app", "--force"}, {"repo", "restore", "app", "--time", saved, "--backup", backup}} {
		c.Quorate("repo", "purge", "app", "--yes")
		c.NewRepo("app")
		lfs.Upload("later")
		c.Quorate(restore...)
		require.True(t, lfs.Has("saved") && lfs.Has("later"), restore)
	}

	c.Quorate("restore", backup, "app", "--force", "--dry-run")
	require.NoError(t, os.RemoveAll(filepath.Join(backup, "@lfs")))
	c.Try("restore", backup, "app", "--force", "--dry-run").Fails(t, "lost an LFS file")
}

func TestABackupHasEachFileOnceAndARestoreBringsThemBack(t *testing.T) {
	t.Parallel()
	c, backup := harness.Start(t), t.TempDir()
	work := c.NewRepo("app")
	work.Commit("first", "a.bin", harness.LFSPointer("file 0"))
	work.Git("push", "origin", "main")
	files := []string{"", noise(1, 1<<20)}
	for i := range 20 {
		files = append(files, fmt.Sprint("file ", i))
	}
	for _, file := range files {
		c.LFS(c.Token, 0, "app").Upload(file)
	}
	c.Quorate("repo", "fork", "app", "app~fork")
	c.LFS(c.Token, 0, "app~fork").Upload("the fork's")
	c.Quorate("repo", "settings", "app", "--read-only", "--blocked", "--quota=1", "--lfs-url=https://lfs.example.com/app")
	c.Quorate("backup", backup)
	saved := func(file string) []string {
		found, err := filepath.Glob(filepath.Join(backup, "@lfs", "*", "*", file))
		require.NoError(t, err)
		return found
	}
	require.Len(t, saved("*"), len(files)+1)

	// An ordinary run mends a damaged file, though the repository has not changed.
	damage := func() { require.NoError(t, os.WriteFile(saved(harness.LFSID("file 0"))[0], []byte("file 9"), 0o600)) }
	damage()
	c.Quorate("backup", backup)
	other := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1")
	other.Quorate("restore", backup)
	other.Quorate("repo", "settings", "app", "--blocked=false", "--lfs-url=")
	for _, file := range files {
		require.True(t, other.LFS(other.Token, 0, "app").Has(file) && other.LFS(other.Token, 0, "app~fork").Has(file))
	}
	require.True(t, other.LFS(other.Token, 0, "app~fork").Has("the fork's"))
	require.Len(t, storedFiles(t, other), len(files)+1)

	// A restore mends the store too, as far as the backup can.
	damage()
	for _, path := range storedFiles(t, other) {
		require.NoError(t, os.Remove(path))
	}
	other.Try("restore", backup, "app~fork").Fails(t, "1 of its LFS files are not")
	require.Len(t, storedFiles(t, other), len(files))
	// A file that the store has lost fails a backup, but costs nothing else its place there.
	second := t.TempDir()
	other.Try("backup", second).Fails(t, "1 of its LFS files are not")
	require.FileExists(t, filepath.Join(second, "app.git", "manifest.json"))
}

func TestAnImportBringsTheFilesOfAPath(t *testing.T) {
	t.Parallel()
	c, source := harness.Start(t), gittest.New(t, git.SHA1)
	keep := func(file string) {
		id := harness.LFSID(file)
		dir := filepath.Join(source.Dir, ".git", "lfs", "objects", id[:2], id[2:4])
		require.NoError(t, os.MkdirAll(dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, id), []byte(file), 0o600))
	}
	source.Commit("old", ".gitattributes", "*.bin filter=lfs\n", "a.bin", harness.LFSPointer("old"))
	source.Commit("new", "a.bin", harness.LFSPointer("new"))
	keep("new")
	keep("never committed")
	c.Try("import", "app", source.Dir).Fails(t, "git lfs fetch --all")
	keep("old")
	imported := c.Try("import", "app", source.Dir)
	require.NotContains(t, imported.OK(t)+imported.Stderr, "LFS")
	lfs := c.LFS(c.Token, 0, "app")
	require.True(t, lfs.Has("old") && lfs.Has("new"))
	require.False(t, lfs.Has("never committed"))
}
