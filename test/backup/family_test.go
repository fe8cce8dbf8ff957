package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/backup"
)

func TestNothingThatIsNeededIsRemoved(t *testing.T) {
	t.Parallel()
	runAll(t, map[string]func(family){
		"lost-mark":       aLostMarkOfALoanLosesNoFork,
		"lost-manifest":   aLostManifestKeepsThePool,
		"lost-bundle":     aForkWithALostBundleKeepsItsBase,
		"lost-retention":  aLostRetentionExpiresNothing,
		"earlier-release": aReleaseThatKnowsNoForksIsKeptOut,
		"killed-expiry":   aKilledExpiryIsFinished,
		"lost-landings":   aDeletedRepositoryOutlivesItsLandings,
		"old-versions":    oldVersionsAreDestroyedInTheEnd,
	})
}

func TestStraysBecomeStatesThatCanBeRestored(t *testing.T) {
	t.Parallel()
	runAll(t, map[string]func(family){
		"killed-fork":  func(f family) { aKilledRunsBundleFindsItsBase(f, false) },
		"guessed-base": func(f family) { aKilledRunsBundleFindsItsBase(f, true) },
		"long-chain":   aLongChainOutlivesItsManifest,
		"pool":         aPooledChainOutlivesItsManifest,
		"first-save":   aFirstSaveIsFinishedAfterADelete,
	})
}

// withPurgedFork saves a parent and a fork, and returns the state of which the backup is then the only copy.
func (f family) withPurgedFork() string {
	f.push(parent, "shared")
	own := f.fork(fork)
	f.save()
	f.destroy("purge", fork)
	f.save()
	return fork + own
}

func aLostMarkOfALoanLosesNoFork(f family) {
	state := f.withPurgedFork()
	f.lose(f.file(parent, "lent.json"))
	unchanged := f.copy()
	unchanged.save()
	f.destroy("prune", parent)
	f.save()
	require.Contains(f, f.states(), state)
	require.FileExists(f, unchanged.file(parent, "lent.json"), "the last release relies on it")
}

func aLostManifestKeepsThePool(f family) {
	state := f.withPurgedFork()
	f.destroy("purge", parent)
	f.save()
	putBack := f.lose(f.file(fork, "manifest.json"))
	require.ErrorContains(f, f.trySave(), "manifest.json is missing")
	putBack()
	require.Contains(f, f.states(), state)
	f.save()
}

func aForkWithALostBundleKeepsItsBase(f family) {
	state := f.withPurgedFork()
	own, lent := f.glob(f.file(fork, "*.bundle"))[0], f.glob(f.file(parent, "*.bundle"))[0]
	putBack := f.lose(own)
	f.destroy("prune", parent)
	require.ErrorContains(f, f.trySave(), filepath.Base(own))
	putBack()
	f.save()
	require.Contains(f, f.states(), state)
	require.NoFileExists(f, lent)
}

func aDeletedRepositoryOutlivesItsLandings(f family) {
	only := f.push(parent, "only")
	f.save()
	f.destroy("purge", parent)
	f.edit(f.file(parent, "manifest.json"), func(m map[string]any) {
		m["landings"] = []any{map[string]any{"file": "lost.landings", "bytes": 1, "count": 1}}
	})
	report, err := f.transfer(nil).Backup(f.Context(), f.dir, backup.Options{Prefix: f.name})
	require.NoError(f, outcome(report, err))
	require.Contains(f, fmt.Sprint(report.Notes), "lost.landings")
	require.Contains(f, f.states(), only)
}

func aLostRetentionExpiresNothing(f family) {
	first := f.push(parent, "first")
	f.save()
	f.push(parent, "second")
	require.NoError(f, f.run(backup.Options{Mode: backup.Full, Keep: new(90 * 24 * time.Hour)}, nil))
	f.edit(f.glob(f.file(parent, "*-until-*"))[0], func(m map[string]any) { m["replaced"] = time.Now().AddDate(0, 0, -60) })
	f.lose(filepath.Join(f.dir, "@retention.json"))
	f.save()
	require.Contains(f, f.states(), first)
}

func aReleaseThatKnowsNoForksIsKeptOut(f family) {
	f.withPurgedFork()
	f.edit(f.file(parent, "manifest.json"), func(m map[string]any) { m["layout"] = 2 })
	f.save()
	require.Greater(f, f.manifest(f.file(parent, "manifest.json")).Layout, 2, "such a release advises removing a catalog that it cannot read")
	require.Greater(f, f.manifest(filepath.Join(f.dir, "@repositories.json")).Layout, 2, "such a release reads this first, and accepts layout 2")
}

func aKilledExpiryIsFinished(f family) {
	f.push(parent, "first")
	f.save()
	require.Error(f, f.run(backup.Options{Mode: backup.Full, Keep: new(time.Duration(0))}, killAt(matching("^DELETE .*-until-"))))
	require.NoError(f, f.run(backup.Options{Keep: new(time.Hour)}, nil))
	require.Empty(f, f.glob(f.file(parent, "*-until-*")))
}

func oldVersionsAreDestroyedInTheEnd(f family) {
	f.push(parent, "secret")
	f.save()
	f.destroy("prune", parent)
	refusal := failAt(matching("^DESTROY"), errRefused)
	for range 2 {
		require.ErrorContains(f, f.run(backup.Options{Mode: backup.Quick}, refusal), "may keep old versions")
	}
	require.NoError(f, os.Remove(f.glob(f.file(parent, "*-until-*"))[0])) // As earlier releases did.
	require.ErrorContains(f, f.run(backup.Options{}, refusal), "may keep old versions")
	f.save()
}

func aKilledRunsBundleFindsItsBase(f family, adoptedByEarlierRelease bool) {
	f.push(parent, "shared")
	first := f.fork(fork)
	f.save()
	f.push(parent, "later")
	second := f.push(fork, "on-later")
	require.Error(f, f.run(backup.Options{Mode: backup.Full}, killAt(matching("^PUT .*fork.git/manifest"))))
	if adoptedByEarlierRelease {
		guessed := f.file(fork, "manifest-1-until-1.json")
		f.write(guessed, f.read(f.file(fork, "manifest.json")))
		for _, file := range f.glob(f.file(fork, "*.bundle")) {
			if filepath.Base(file) != f.manifest(guessed).Bundles[1].File {
				f.edit(guessed, func(m map[string]any) {
					m["replaced"], m["bundles"] = time.Now(), append(m["bundles"].([]any), f.entryFor(file))
				})
			}
		}
	}
	f.push(fork, "third")
	f.save()
	require.Subset(f, f.states(), []string{fork + first, fork + second})
}

func aLongChainOutlivesItsManifest(f family) {
	f.work.Commit("heavy", "heavy", noise(100_000))
	f.push(parent, "first")
	f.save()
	f.push(parent, "second")
	f.save()
	latest := f.file(parent, "manifest.json")
	f.edit(latest, func(m map[string]any) { // The same state again and again is quicker to make than 100 others.
		for all := m["bundles"].([]any); len(all) < 100; m["bundles"] = all {
			all = append(all, all[1])
		}
	})
	var states []string
	for i := range 3 {
		states = append(states, f.push(parent, fmt.Sprint(i)))
		f.save()
	}
	require.True(f, f.manifest(latest).Bundles[0].Base)
	f.edit(f.glob(f.file(parent, "*-until-*"))[0], func(m map[string]any) { m["bundles"] = m["bundles"].([]any)[:2] })
	f.damage(latest)
	f.save()
	require.Subset(f, f.states(), states)
}

func aPooledChainOutlivesItsManifest(f family) {
	f.push(parent, "shared")
	own := f.fork(fork)
	f.save()
	f.destroy("purge", parent)
	f.work.Git("checkout", "--orphan", "unrelated")
	f.push(fork, "unrelated")
	f.save()
	f.damage(f.file(fork, "manifest.json"))
	f.save()
	require.Contains(f, f.states(), fork+own)
}

func aFirstSaveIsFinishedAfterADelete(f family) {
	only := f.push(parent, "only")
	require.Error(f, f.run(backup.Options{}, killAt(matching("^PUT .*/manifest.json"))))
	f.destroy("purge", parent)
	f.save()
	require.NoError(f, f.dryRun())
	require.Contains(f, f.states(), only)
}
