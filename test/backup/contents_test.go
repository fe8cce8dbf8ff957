package backup_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/git/wire"
	"quorate/internal/tools/backup"
	"quorate/test/harness"
)

func TestABundleIsJudgedByItsObjects(t *testing.T) {
	t.Parallel()
	runAll(t, map[string]func(family){
		"wrong-pack":        aPackThatLacksAnObjectIsNotSaved,
		"quick-wrong-pack":  aQuickRunListsNoPackThatLacksAnObject,
		"follow-wrong-pack": followingListsNoPackThatLacksAnObject,
		"quick-on-damage":   aQuickRunBuildsOnNoDamagedBundle,
		"no-tmpdir":         aStateThatGitCannotCheckIsKeptAndFails,
		"saved-wrong-pack":  aSavedBundleThatLacksAnObjectIsNamed,
		"delta-before-base": aDeltaBeforeItsBaseIsRestored,
	})
}

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// entryFor describes a bundle as earlier releases did.
func (f family) entryFor(file string) map[string]any {
	data := f.read(file)
	return map[string]any{"file": filepath.Base(file), "bytes": len(data), "sha256": fmt.Sprintf("%x", sha256.Sum256(data)), "saved": time.Now()}
}

// replaceLastPack makes it as if an earlier release had been sent another pack for the parent's last bundle.
func (f family) replaceLastPack(with []byte) {
	latest := f.file(parent, "manifest.json")
	bundles := f.manifest(latest).Bundles
	file := f.file(parent, bundles[len(bundles)-1].File)
	header, _, _ := strings.Cut(string(f.read(file)), "\n\n")
	f.write(file, append([]byte(header+"\n\n"), with...))
	f.edit(latest, func(m map[string]any) {
		entry := f.entryFor(file)
		entry["position"], m["bundles"].([]any)[len(bundles)-1] = m["position"], entry
	})
}

// wrongPack has the last commit, with an earlier file in place of its own.
func (f family) wrongPack() []byte {
	return f.work.Pipe([]byte(f.work.Git("rev-parse", "HEAD", "HEAD^{tree}", "HEAD:first")+"\n"), "pack-objects", "--stdout", "--quiet")
}

// sending returns a transfer whose fetches get the pack that wrong returns, unless that is nil.
func (f family) sending(wrong func() []byte) *backup.Transfer {
	return f.through(func(w http.ResponseWriter, _ *http.Request, body string) bool {
		if !strings.Contains(body, "want ") {
			return false
		}
		sent := wrong()
		if sent != nil {
			fmt.Fprintf(w, "%s%04x\x01%s%s", wire.Append(nil, "packfile"), len(sent)+5, sent, wire.FlushPacket)
		}
		return sent != nil
	})
}

func aQuickRunListsNoPackThatLacksAnObject(f family) {
	first := f.push(parent, "first")
	f.save()
	f.push(parent, "second")
	wrong := f.wrongPack()
	t := f.sending(func() []byte { return wrong })
	require.ErrorContains(f, outcome(t.Backup(f.Context(), f.dir, backup.Options{Prefix: f.name, Mode: backup.Quick})), "lacks objects")
	require.Contains(f, f.states(), "latest"+first)
}

func followingListsNoPackThatLacksAnObject(f family) {
	wrong, reads := make(chan []byte, 1), atomic.Int64{}
	t := f.sending(func() []byte {
		select {
		case sent := <-wrong:
			return sent
		default:
			return nil
		}
	})
	isFirst := matching(`^GET .*-001-.*bundle`)
	t.WrapBucket = fault(func(request string, do func() error) error {
		if isFirst(request) {
			reads.Add(1)
		}
		return do()
	}).wrap
	f.push(parent, "first")
	stop := f.followWith(t)
	f.awaitSweep()
	awaitStates := func(n int) {
		require.Eventually(f, func() bool { return len(f.manifest(f.file(parent, "manifest.json")).Bundles) == n }, harness.Timeout, 20*time.Millisecond)
	}
	for i, file := range []string{"second", "third"} {
		f.push(parent, file)
		awaitStates(2 + i)
	}
	before := reads.Load()
	require.Positive(f, before)
	f.push(parent, "fourth")
	awaitStates(4)
	require.Equal(f, before, reads.Load(), "a busy repository's chain is not read for each state")

	last := f.work.Commit("last", "last", "last").String()
	wrong <- f.wrongPack()
	f.work.Git("push", "origin", "HEAD:main")
	awaitStates(5)
	require.NoError(f, stop())
	require.Empty(f, wrong)
	require.Contains(f, f.states(), "latest"+last)
}

func aQuickRunBuildsOnNoDamagedBundle(f family) {
	f.work.Commit("heavy", "heavy", noise(10_000))
	f.push(parent, "first")
	f.save()
	f.damage(f.glob(f.file(parent, "*.bundle"))[0])
	for _, member := range []string{fork, parent} {
		var pushed string
		if member == fork {
			pushed = f.fork(fork)
		} else {
			pushed = f.push(parent, "second")
		}
		require.NoError(f, f.run(backup.Options{Mode: backup.Quick}, nil))
		latest := f.file(member, "manifest.json")
		require.Contains(f, f.fetch(latest, f.manifest(latest)), pushed)
	}
}

func aStateThatGitCannotCheckIsKeptAndFails(f family) {
	pushed := f.push(parent, "first")
	for range 2 {
		harness.Run(f, []string{"TMPDIR=" + filepath.Join(f.TempDir(), "gone")}, "backup", f.dir, "--quick", "--prefix", f.name, "--dir", f.c.Dir).Fails(f, "$TMPDIR")
		require.Contains(f, f.states(), "latest"+pushed)
	}
	f.save()
}

func aPackThatLacksAnObjectIsNotSaved(f family) {
	first := f.push(parent, "first")
	f.save()
	second := f.push(parent, "second")
	wrong := f.wrongPack()
	t := f.sending(func() []byte { return wrong })
	require.ErrorContains(f, outcome(t.Backup(f.Context(), f.dir, backup.Options{Prefix: f.name})), "lacks objects")
	require.Contains(f, f.states(), "latest"+first)
	f.save()
	require.Contains(f, f.states(), "latest"+second)
	for _, file := range f.glob(f.file(parent, "*.bundle")) {
		_, saved, _ := strings.Cut(string(f.read(file)), "\n\n")
		f.work.RequireBasesFirst([]byte(saved), true)
	}
}

func aSavedBundleThatLacksAnObjectIsNamed(f family) {
	f.push(parent, "first")
	f.save()
	f.push(parent, "second")
	f.save()
	f.replaceLastPack(f.wrongPack())
	require.ErrorContains(f, f.dryRun(), "it needs objects")
	for _, mode := range []backup.Mode{backup.Checked, backup.Quick} {
		require.ErrorContains(f, f.run(backup.Options{Mode: mode}, nil), "earlier states cannot be restored")
	}
	require.NoError(f, f.dryRun(), "the latest state was saved afresh")
}

func aDeltaBeforeItsBaseIsRestored(f family) {
	// Git takes the bases in the order of the pack. So it adds the middle version from the earlier bundle, and then finds it in the pack too.
	versions := []string{noise(1000)}
	for i := range 3 {
		versions = append(versions, versions[i]+noise(100))
		f.work.Commit("edit", "file", versions[i])
		f.work.Git("push", "origin", "HEAD:main")
		f.save()
	}
	id := func(i int) git.ID { return gittest.Hash(git.SHA1, gittest.Blob(versions[i])) }
	f.replaceLastPack(gittest.WritePack(git.SHA1, 4, func(w *pack.Writer) {
		w.Object(f.work.ID("HEAD"), git.Commit, f.work.Pipe(nil, "cat-file", "commit", "HEAD"))
		w.Object(f.work.ID("HEAD^{tree}"), git.Tree, f.work.Pipe(nil, "cat-file", "tree", "HEAD"))
		for _, i := range []int{2, 1} {
			w.Delta(id(i), id(i-1), pack.Diff([]byte(versions[i-1]), []byte(versions[i]), 1000))
		}
	}))
	mended := f.copy()
	mended.save()
	f.destroy("purge", parent)
	f.c.Quorate("restore", f.dir, f.name, "--force")
	require.Contains(f, f.work.Git("ls-remote", "origin"), f.work.ID("HEAD").String())
	latest := mended.file(parent, "manifest.json")
	require.Contains(f, mended.fetch(latest, mended.manifest(latest)), f.work.ID("HEAD").String())
}
