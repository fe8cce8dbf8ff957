package forge_test

import (
	"path/filepath"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func aRestoreBringsMoreRecordsThanOneEntryHolds(f failover) {
	t := f.T
	requireMoved := func() {
		f.move(f.from, f.to)
		require.Subset(t, harness.RewindsOf(t, f.to.API, f.repo), harness.RewindsOf(t, f.from.API, f.repo))
		files, err := filepath.Glob(filepath.Join(f.dir, f.repo+".git", "*.rewinds"))
		require.NoError(t, err)
		require.Len(t, files, 1)
	}
	harness.AddDeletedBranches(t, f.from.API, f.repo, "old", 10_000)
	requireMoved()
	harness.AddDeletedBranches(t, f.from.API, f.repo, "new", 3)
	harness.AddDeletedBranches(t, f.from.API, f.repo, "older", 3)
	f.push(f.from, "second")
	requireMoved()
	f.push(f.to, "third")
}
