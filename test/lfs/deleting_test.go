package lfs

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/test/harness"
)

// requireStored requires that the store has exactly the files with those contents.
func requireStored(t *testing.T, c *harness.Cluster, want ...string) {
	t.Helper()
	var have []string
	for _, path := range storedFiles(t, c) {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		have = append(have, string(text))
	}
	require.ElementsMatch(t, want, have)
}

func TestAPruneFreesTheQuotaOfFilesThatNoPointerNames(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, lfs := c.NewRepo("app"), c.LFS(c.Token, 0, "app")
	c.Quorate("repo", "settings", "app", "--quota", "700KiB")
	kept, gone, early, next := noise(1, 200<<10), noise(2, 200<<10), noise(3, 200<<10), noise(4, 400<<10)
	work.Commit("kept", "a.bin", harness.LFSPointer(kept))
	work.Commit("gone", "b.bin", harness.LFSPointer(gone))
	work.Git("push", "origin", "main")
	for _, file := range []string{kept, gone, early} {
		lfs.Upload(file)
	}
	work.Git("reset", "--hard", "main^")
	work.Git("push", "--force", "origin", "main")
	refused := func(lfs harness.LFS, file string) {
		t.Helper()
		lfs.Batch("upload", file).Is(http.StatusOK, `"code":507`)
	}
	refused(lfs, next)

	// A fork has not paid for its parent's files, so it gets nothing back for them.
	c.Quorate("repo", "fork", "app", "app~fork")
	c.Quorate("repo", "settings", "app~fork", "--quota", "300KiB")
	c.Quorate("repo", "prune", "app~fork", "--yes")
	refused(c.LFS(c.Token, 0, "app~fork"), next)

	c.Quorate("repo", "prune", "app", "--yes")
	lfs.Batch("upload", next).Is(http.StatusOK, `"actions"`)
	lfs.Batch("upload", gone).Is(http.StatusOK, `"actions"`)
	// The prune came between this push's files and its commits.
	work.Commit("early", "c.bin", harness.LFSPointer(early))
	work.Git("push", "origin", "main")
	require.True(t, lfs.Has(kept) && lfs.Has(early))
	c.Quorate("repo", "prune", "app", "--yes")
	refused(lfs, next)
	lfs.Upload(gone)
	refused(lfs, noise(5, 200<<10))
}

// age makes a ledger as it would be a day later, and after that many more sweeps with the same findings.
func age(t *testing.T, ledger string, sweeps int) {
	paths, err := filepath.Glob(filepath.Join(ledger, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		var tally struct {
			At     time.Time      `json:"at"`
			Sweeps map[string]int `json:"sweeps"`
		}
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &tally))
		tally.At = time.Now().Add(-25 * time.Hour)
		for key := range tally.Sweeps {
			tally.Sweeps[key] += sweeps
		}
		text, err = json.Marshal(tally)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, text, 0o600))
	}
}

// beginSweep has gateway1 begin the sweep of a day later, after that many others. It returns a wait for the sweep's end.
func beginSweep(t *testing.T, c *harness.Cluster, ledger string, others int) (await func()) {
	swept := func() int {
		log, err := os.ReadFile(c.Process("gateway1").Log)
		require.NoError(t, err)
		return strings.Count(string(log), "swept the store")
	}
	c.Kill("gateway1")
	age(t, ledger, others)
	before := swept()
	c.Start("gateway1")
	return func() {
		require.Eventually(t, func() bool { return swept() > before }, harness.Timeout, 20*time.Millisecond, "the sweep has not ended")
	}
}

func sweep(t *testing.T, c *harness.Cluster, ledger string, others int) {
	beginSweep(t, c, ledger, others)()
}

// onlyLedger returns the ledger of the one cluster that has used a local store.
func onlyLedger(t *testing.T, c *harness.Cluster) string {
	ledgers, err := filepath.Glob(filepath.Join(c.Dir, "lfs", "@sweeps", "*"))
	require.NoError(t, err)
	require.Len(t, ledgers, 1)
	return ledgers[0]
}

func TestASweepDeletesOnlyWhatNobodyHasNeededForFifteenSweeps(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	lfs := func(repo string) harness.LFS { return c.LFS(c.Token, 0, repo) }
	work := c.NewRepo("team/app")
	work.Commit("first", "a.bin", harness.LFSPointer("named"))
	work.Git("push", "origin", "main")
	for _, file := range []string{"named", "dropped", "named after the prune", "named by a deleted fork", "named just in time"} {
		lfs("team/app").Upload(file)
	}
	c.Quorate("repo", "prune", "team/app", "--yes")
	lfs("team/app").Upload("not pruned")
	for _, fork := range []string{"deleted", "purged"} {
		c.Quorate("repo", "fork", "team/app", "team/app~"+fork)
		lfs("team/app~" + fork).Upload(fork)
	}
	work.Commit("the fork's", "b.bin", harness.LFSPointer("named by a deleted fork"))
	work.Git("push", c.Remote(0, "team/app~deleted"), "main")
	work.Git("reset", "--hard", "main^")
	work.Commit("late", "b.bin", harness.LFSPointer("named after the prune"))
	work.Git("push", "origin", "main")
	c.Quorate("repo", "delete", "team/app~deleted")
	c.Quorate("repo", "purge", "team/app~purged", "--yes")
	store, id := filepath.Join(c.Dir, "lfs"), harness.LFSID("unknown")
	for key, text := range map[string]string{
		filepath.Join(protocol.LFSFolder("not/restored"), id[:2], id+"."+strings.Repeat("A", 26)): "unknown",
		filepath.Join(protocol.LFSFolder("team/app"), "00", "partial-1"):                          "cut short",
		filepath.Join(protocol.LFSFolder("team/app"), "00", "notes"):                              "the operator's",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(store, key)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(store, key), []byte(text), 0o600))
	}
	ledger := onlyLedger(t, c)
	sweepAfter := func(others int) { sweep(t, c, ledger, others) }
	kept := []string{"named", "named after the prune", "named by a deleted fork", "named just in time", "not pruned", "deleted", "unknown", "the operator's"}
	all := slices.Concat(kept, []string{"dropped", "purged", "cut short"})
	sweepAfter(0)
	sweepAfter(12)
	requireStored(t, c, all...)

	drill := filepath.Join(store, "@sweeps", "drill")
	require.NoError(t, os.CopyFS(drill, os.DirFS(ledger)))
	sweepAfter(0)
	requireStored(t, c, all...) // The other cluster is one sweep short.

	age(t, drill, 1)
	work.Commit("just in time", "c.bin", harness.LFSPointer("named just in time"))
	work.Git("push", "origin", "main")
	sweepAfter(0)
	requireStored(t, c, kept...)
	require.False(t, lfs("team/app").Has("dropped"))
	c.Quorate("backup", t.TempDir())
	lfs("team/app").Upload("dropped")
	c.Quorate("repo", "undelete", "team/app~deleted")
	require.True(t, lfs("team/app").Has("dropped") && lfs("team/app~deleted").Has("named by a deleted fork"))
}

func TestEraseDeletesTheFilesThatItWasAskedToAndNamesTheRest(t *testing.T) {
	t.Parallel()
	c, backup := harness.Start(t), t.TempDir()
	work, lfs := c.NewRepo("app"), c.LFS(c.Token, 0, "app")
	work.Commit("kept", "a.bin", harness.LFSPointer("kept"))
	work.Commit("leak", "b.bin", harness.LFSPointer("secret"))
	work.Git("push", "origin", "main")
	lfs.Upload("kept")
	lfs.Upload("secret")
	c.Quorate("backup", backup)
	c.Quorate("repo", "fork", "app", "app~fork")
	pointer := work.Git("rev-parse", "HEAD:b.bin")
	work.Git("push", "--force", "origin", "main^:main")
	lfs.Upload("about to be pushed")

	erase := func(repo string) harness.Result {
		return c.Try("repo", "erase", repo, pointer, "--yes", "--backup", backup)
	}
	require.Contains(t, erase("app").Stdout, "app~fork")
	requireStored(t, c, "kept", "secret", "about to be pushed")
	work.Git("push", "--force", c.Remote(0, "app~fork"), "main^:main")
	last := erase("app~fork")
	require.NotZero(t, last.Code)
	requireStored(t, c, "kept", "about to be pushed")
	require.False(t, lfs.Has("secret"))
	named := 0
	for word := range strings.FieldsSeq(last.Stdout + last.Stderr) {
		require.NotContains(t, word, harness.LFSID("kept"))
		if strings.Contains(word, harness.LFSID("secret")) || strings.Contains(word, harness.LFSID("about to be pushed")) {
			require.NoError(t, os.Remove(strings.TrimSuffix(word, ":")))
			named++
		}
	}
	require.Equal(t, 2, named)
	c.Quorate("backup", backup)
	erase("app").OK(t)
	require.True(t, lfs.Has("kept"))

	// A drill's cluster must not delete the files of the one that serves.
	c.Quorate("repo", "purge", "app", "--yes")
	c.Quorate("repo", "purge", "app~fork", "--yes")
	other := filepath.Join(c.Dir, "lfs", "@sweeps", "other")
	require.NoError(t, os.Mkdir(other, 0o700))
	require.Contains(t, c.Try("repo", "erase", "app", pointer, "--yes").Stdout, harness.LFSID("kept"))
	require.NoError(t, os.Remove(other))
	c.Quorate("repo", "erase", "app", pointer, "--yes")
	requireStored(t, c)
}
