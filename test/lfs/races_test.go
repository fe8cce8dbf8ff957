package lfs

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/test/harness"
)

// purgedAfterBackup leaves the store with the files of a purged repository, which the backup that it returns has.
func purgedAfterBackup(t *testing.T, c *harness.Cluster, files []string) (backup string) {
	work, backup := c.NewRepo("app"), t.TempDir()
	var pointers []string
	var uploads sync.WaitGroup
	for i, file := range files {
		pointers = append(pointers, fmt.Sprint(i, ".bin"), harness.LFSPointer(file))
	}
	for some := range slices.Chunk(files, 20) {
		uploads.Go(func() {
			for _, file := range some {
				c.LFS(c.Token, 0, "app").Upload(file)
			}
		})
	}
	uploads.Wait()
	work.Commit("files", pointers...)
	work.Git("push", "origin", "main")
	c.Quorate("backup", backup)
	c.Quorate("repo", "purge", "app", "--yes")
	return backup
}

func TestASweepThatWasPausedDeletesNoFileThatARestoreHasConfirmed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	var files []string
	for i := range 300 {
		files = append(files, fmt.Sprint("file ", i))
	}
	backup, ledger := purgedAfterBackup(t, c, files), onlyLedger(t, c)
	c.Kill("gateway2") // It might make the sweep.
	sweep(t, c, ledger, 0)
	first := storedFiles(t, c)[0]
	await := beginSweep(t, c, ledger, 13)
	pid := c.PID("gateway1")
	for end := time.Now().Add(harness.Timeout); syscall.Access(first, syscall.F_OK) == nil; time.Sleep(100 * time.Microsecond) {
		require.True(t, time.Now().Before(end), "the sweep deletes nothing")
	}
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	c.Start("gateway2")
	// Only the paused gateway's list now says what it is about to do.
	require.NoError(t, os.Remove(filepath.Join(ledger, protocol.LFSFolder("app"))))
	harness.Eventually(t, func() error {
		second := []string{"QUORATE_URL=" + c.URLs[1], "QUORATE_TOKEN=" + c.Token}
		if restore := harness.Run(t, second, "restore", backup, "app", "--force"); restore.Code != 0 {
			return errors.New(restore.Stderr)
		}
		return nil
	})
	c.Resume("gateway1")
	await()
	for _, file := range files {
		require.True(t, c.LFS(c.Token, 1, "app").Has(file))
	}
}

func TestASweepDeletesNoFileThatAnotherClusterHasRestoredSinceItsTally(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	backup, ledger := purgedAfterBackup(t, c, []string{"file"}), onlyLedger(t, c)
	sweep(t, c, ledger, 0)
	other := harness.Start(t, "--gateways=1", "--lfs-store", filepath.Join(c.Dir, "lfs"))
	other.NewRepo("own")
	other.LFS(other.Token, 0, "own").Upload("the other's")
	ledgers, err := filepath.Glob(filepath.Join(filepath.Dir(ledger), "*"))
	require.NoError(t, err)
	theirs := slices.DeleteFunc(ledgers, func(path string) bool { return path == ledger })[0]
	sweep(t, other, theirs, 0)
	sweep(t, other, theirs, 13)

	other.Quorate("restore", backup)
	sweep(t, c, ledger, 13)
	require.True(t, other.LFS(other.Token, 0, "app").Has("file"))
	requireStored(t, c, "file", "the other's")
}

func TestASweepKeepsAndCountsAFileWhosePointerCameAfterAPruneAndWasForcedAway(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	c.Quorate("tenant", "set", "team/")
	work, lfs, file := c.NewRepo("team/app"), c.LFS(c.Token, 0, "team/app"), noise(1, 400<<10)
	work.Commit("base")
	lfs.Upload(file)
	lfs.Upload("never named")
	c.Quorate("repo", "prune", "team/app", "--yes")
	work.Commit("late", "a.bin", harness.LFSPointer(file))
	work.Git("push", "origin", "main")
	position := c.Show("team/app").Position
	work.Git("push", "--force", "origin", "main^:main")
	sweep(t, c, onlyLedger(t, c), 0)
	sweep(t, c, onlyLedger(t, c), 14)
	c.Quorate("repo", "restore", "team/app", "--position", fmt.Sprint(position))
	require.True(t, lfs.Has(file))
	require.False(t, lfs.Has("never named"))
	awaitBytes(t, c, "team/", 400<<10, 500<<10)
}

func TestAClusterOnCopiedDisksDeletesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	c.NewRepo("app")
	c.LFS(c.Token, 0, "app").Upload("before the copy")
	c.NewRepo("leak")
	c.LFS(c.Token, 0, "leak").Upload("leaked")
	erase := func(repo string) harness.Result {
		c.Quorate("repo", "purge", repo, "--yes")
		return c.Try("repo", "erase", repo, strings.Repeat("1", 40), "--yes")
	}
	erase("leak").OK(t)
	requireStored(t, c, "before the copy")

	// The original stays stopped, so only the copy can tell what it is.
	c.Kill("gateway1")
	state := filepath.Join(c.Dir, "state", "gateway1")
	require.NoError(t, os.Rename(state, state+".original"))
	require.NoError(t, exec.Command("cp", "-a", state+".original", state).Run())
	c.Up()
	require.Contains(t, erase("app").Stdout, harness.LFSID("before the copy"))
	requireStored(t, c, "before the copy")

	require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "lfs", "@store", "runs")))
	c.Quorate("repo", "erase", "app", strings.Repeat("1", 40), "--yes")
	requireStored(t, c)
}

func TestARunningGatewayShowsItselfToACopyThatKnowsItsName(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	c.NewRepo("app")
	c.LFS(c.Token, 0, "app").Upload("file")
	var known []string
	awaitNewName := func() {
		require.Eventually(t, func() bool {
			names, _ := filepath.Glob(filepath.Join(c.Dir, "lfs", "@store", "runs", "*", "run-gateway1-*"))
			isNew := len(names) == 1 && !slices.Contains(known, names[0])
			if isNew {
				known = append(known, names[0])
			}
			return isNew
		}, harness.Timeout, 20*time.Millisecond)
	}
	awaitNewName()
	require.NoError(t, os.Remove(known[0])) // The copy's gateway1 takes that for its own last run.
	awaitNewName()
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(known[0]), "run-gateway2-COPY"), nil, 0o600))
	awaitNewName()

	c.Quorate("repo", "purge", "app", "--yes")
	require.NotZero(t, c.Try("repo", "erase", "app", strings.Repeat("1", 40), "--yes").Code)
	requireStored(t, c, "file")
}

func TestARestoreBringsBackADroppedFileOnlyIfAReferenceLeadsToIt(t *testing.T) {
	t.Parallel()
	c, backup := harness.Start(t), t.TempDir()
	work, lfs := c.NewRepo("app"), c.LFS(c.Token, 0, "app")
	lfs.Upload("leaked")
	lfs.Upload("named late")
	work.Commit("base")
	work.Commit("leak", "key.bin", harness.LFSPointer("leaked"))
	work.Git("push", "origin", "main")
	c.Quorate("backup", backup)
	leak := work.Git("rev-parse", "main:key.bin")
	work.Git("reset", "--hard", "main^")
	work.Git("push", "--force", "origin", "main")
	c.Try("repo", "erase", "app", leak, "--yes") // It names the other file.
	requireStored(t, c, "named late")
	work.Commit("late", "a.bin", harness.LFSPointer("named late"))
	work.Git("push", "origin", "main")
	c.Quorate("backup", backup)

	require.NoError(t, os.Remove(storedFiles(t, c)[0]))
	c.Quorate("restore", backup)
	requireStored(t, c, "named late")
	lfs.Upload("since") // The table is then not the saved one.
	c.Quorate("restore", backup, "app", "--force")
	requireStored(t, c, "named late", "since")
}

// reboot makes a stopped gateway's state folder look as it does under another boot of a kernel, and leaves every inode as it is.
func reboot(t *testing.T, c *harness.Cluster, gateway string) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	require.NoError(t, err)
	names, err := filepath.Glob(filepath.Join(c.Dir, "state", gateway, "lfs-*"))
	require.NoError(t, err)
	for _, name := range names {
		noted, err := os.ReadFile(name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(name, bytes.ReplaceAll(noted, boot, []byte("another boot\n")), 0o600))
	}
}

// awaitNames waits until so many gateways have shown themselves in the store.
func awaitNames(t *testing.T, c *harness.Cluster, gateways int) {
	require.Eventually(t, func() bool {
		names, _ := filepath.Glob(filepath.Join(c.Dir, "lfs", "@store", "runs", "*", "run-*"))
		return len(names) == gateways
	}, harness.Timeout, 20*time.Millisecond)
}

// The gateways' folders stay where they are, as their files would keep their inodes on a copied disk.
func TestACopyOfWholeDisksDeletesNothingWhileTheOriginalIsStopped(t *testing.T) {
	t.Parallel()
	c, original := harness.Start(t, "--gateways=2", "--controls=1"), t.TempDir()
	c.NewRepo("app")
	c.LFS(c.Token, 0, "app").Upload("the original needs this")
	awaitNames(t, c, 2)
	for _, name := range []string{"gateway1", "gateway2"} {
		c.Kill(name)
		reboot(t, c, name)
	}
	for _, name := range []string{"control1", "node1", "node2", "node3"} {
		c.Kill(name)
		require.NoError(t, os.Rename(filepath.Join(c.Dir, name), filepath.Join(original, name)))
		require.NoError(t, exec.Command("cp", "-a", filepath.Join(original, name), c.Dir).Run())
	}
	c.Up()
	c.Quorate("repo", "purge", "app", "--yes")
	erase := c.Try("repo", "erase", "app", strings.Repeat("1", 40), "--yes")
	requireStored(t, c, "the original needs this")
	require.NotZero(t, erase.Code)
	require.Contains(t, erase.Stdout, filepath.Join("@store", "runs"))
}

func TestAfterEveryGatewayHasRebootedAnEraseSaysWhatToDo(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	work := c.NewRepo("app")
	c.LFS(c.Token, 0, "app").Upload("leaked")
	work.Commit("first")
	work.Commit("leak", "key.bin", harness.LFSPointer("leaked"))
	work.Git("push", "origin", "main")
	work.Git("push", "--force", "origin", "main^:main")
	awaitNames(t, c, 1)
	c.Kill("gateway1")
	reboot(t, c, "gateway1")
	c.Up()
	erase := []string{"repo", "erase", "app", work.ID("main:key.bin").String(), "--yes"}
	refused := c.Try(erase...)
	require.Equal(t, 1, refused.Code)
	step := regexp.MustCompile(`machine has restarted.*delete (\S+) and run erase again`).FindStringSubmatch(refused.Stdout)
	require.NotNil(t, step, refused.Stdout)
	c.LFS(token(c, "ann", "admin", "app*"), 0, "app").Call("GET "+types.LFSStoredCall, "", types.TransferHeader, "1").
		Is(http.StatusOK, "ask an admin of * to run this erase")
	requireStored(t, c, "leaked")

	require.NoError(t, os.RemoveAll(step[1]))
	c.Quorate(erase...)
	requireStored(t, c)
}

func TestGatewaysThatRebootOneAtATimeGoOnDeleting(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=2")
	for _, repo := range []string{"gateway1", "gateway2"} {
		c.NewRepo(repo)
		c.LFS(c.Token, 0, repo).Upload(repo)
		c.Quorate("repo", "purge", repo, "--yes")
	}
	awaitNames(t, c, 2)
	for i, name := range []string{"gateway1", "gateway2"} {
		c.Kill(name)
		reboot(t, c, name)
		c.Up()
		c.LFS(c.Token, i, name).Call("POST "+types.LFSEraseCall, "{}", types.TransferHeader, "1").Is(http.StatusOK)
	}
	requireStored(t, c)
}
