package backup_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/backup"
	"quorate/internal/tools/knownissue"
	"quorate/test/harness"
)

func TestOrdinaryMistakesDestroyNothing(t *testing.T) {
	t.Parallel()
	runAll(t, map[string]func(family){
		"keep-zero":  keepingDeletedRepositoriesForZeroIsRefused,
		"typo":       aPrefixThatMatchesNothingFails,
		"no-cluster": aBackupOfAnEmptyClusterIntoAnothersFails,
		"wrong-one":  aBackupOfAnotherClusterThatHasRepositoriesFails,
		"no-upload":  aBackupWithAPointerThatWasNeverUploadedFails,
		"wrong-path": anImportOfAnotherProjectNeedsForce,
		"octal":      aLeadingZeroChangesNoNumber,
		"reserved":   anImportBringsNoNameThatTablesNeed,
		"removing":   aRunThatIsKilledAfterARemovalLosesNothing,
		"again":      aSecondDeletionStartsTheTimeAgain,
		"killed":     aKilledRunFailsNoRunThatRemovesDeletedRepositories,
	})
}

func keepingDeletedRepositoriesForZeroIsRefused(f family) {
	f.push(parent, "only")
	f.save()
	f.destroy("purge", parent)
	f.c.Try("backup", f.dir, "--prefix", f.name, "--keep-deleted=0").Fails(f, "leave the flag out")
	require.NotEmpty(f, f.states())
}

func aPrefixThatMatchesNothingFails(f family) {
	f.c.Try("backup", f.dir, "--prefix", "tpyo/").Fails(f, "no name here starts with tpyo/")
}

func aBackupOfAnEmptyClusterIntoAnothersFails(f family) {
	f.save()
	wrong := harness.Start(f, "--nodes=1", "--replicas=1", "--gateways=1", "--controls=1").Try("backup", f.dir)
	wrong.Fails(f, "it has no repository")
	require.Contains(f, wrong.Stdout, "Up to date already: 0")
}

func aBackupOfAnotherClusterThatHasRepositoriesFails(f family) {
	f.push(parent, "only")
	f.save()
	before := f.states()
	wrong := harness.Start(f, "--nodes=1", "--replicas=1", "--gateways=1", "--controls=1")
	wrong.Quorate("repo", "create", "unrelated")
	run := wrong.Try("backup", f.dir)
	require.Equal(f, before, f.states())
	var broken error
	if run.Code == 0 {
		require.Contains(f, run.Stdout, "In the backup but not saved")
		broken = errors.New("a backup of the wrong cluster exits 0")
	}
	knownissue.Expect(f, "backup-of-wrong-cluster-exits-0", "exits 0", broken)
}

func aBackupWithAPointerThatWasNeverUploadedFails(f family) {
	f.pushLFS(parent, "uploaded")
	f.work.Commit("only the pointer", "absent.bin", harness.LFSPointer("never uploaded"))
	f.work.Git("push", f.c.Remote(0, f.name+parent), "HEAD:refs/heads/main")
	run := f.c.Try("backup", f.dir, "--prefix", f.name)
	require.Len(f, f.savedLFS("uploaded"), 1)
	var broken error
	if run.Code == 0 {
		broken = errors.New("a backup without the file exits 0")
	}
	knownissue.Expect(f, "backup-passes-pointer-never-uploaded", "exits 0", broken)
}

func anImportOfAnotherProjectNeedsForce(f family) {
	right, wrong, empty := gittest.New(f, git.SHA1), gittest.New(f, git.SHA1), gittest.New(f, git.SHA1)
	right.Commit("root")
	right.Commit("to be rewritten")
	f.c.Quorate("import", f.name, right.Dir)
	right.Git("reset", "--hard", "HEAD~")
	rewritten := right.Commit("rewritten").String()
	f.c.Quorate("import", f.name, right.Dir)
	other := wrong.Commit("another project").String()
	for _, source := range []string{wrong.Dir, "file://" + wrong.Dir, empty.Dir} {
		f.c.Try("import", f.name, source).Fails(f, "no commit in common")
		require.Equal(f, rewritten, f.mainOf(f.name))
	}
	f.c.Quorate("import", f.name, wrong.Dir, "--force")
	require.Equal(f, other, f.mainOf(f.name))
}

func aLeadingZeroChangesNoNumber(f family) {
	var tenth string
	for i := 0; f.c.Show(f.name).Position < 11; i++ {
		if id := f.push(parent, fmt.Sprint(i)); f.c.Show(f.name).Position <= 10 {
			tenth = id
		}
	}
	f.c.Quorate("repo", "restore", f.name, "--position=010")
	require.Equal(f, tenth, f.mainOf(f.name))
}

func anImportBringsNoNameThatTablesNeed(f family) {
	source := gittest.New(f, git.SHA1)
	source.Git("update-ref", "refs/quorate/tables", source.Commit("first").String())
	f.c.Try("import", f.name, source.Dir).Fails(f, "rename that reference")
	f.lfs(parent).Upload("file")
}

func aKilledRunFailsNoRunThatRemovesDeletedRepositories(f family) {
	options := backup.Options{KeepDeleted: new(time.Hour)}
	f.push(parent, "first")
	f.fork(fork)
	f.save()
	f.c.Quorate("repo", "delete", f.name+fork)
	f.save()
	f.push(parent, "second")
	require.Error(f, f.run(options, killAt(matching("^PUT .*app.git/manifest.json"))))
	require.Len(f, f.glob(filepath.Join(f.file(parent, ""), "*.bundle")), 2)
	require.NoError(f, f.run(options, nil))
}

func aRunThatIsKilledAfterARemovalLosesNothing(f family) {
	options := backup.Options{KeepDeleted: new(time.Duration(0))}
	f.push(parent, "only")
	f.save()
	f.destroy("purge", parent)
	require.Error(f, f.run(options, killAt(func(request string) bool {
		return strings.Contains(request, "@repositories.json") && len(f.glob(f.file(parent, "*"))) == 0
	})))
	require.NoError(f, f.run(options, nil))
}

func aSecondDeletionStartsTheTimeAgain(f family) {
	f.push(parent, "only")
	f.save()
	f.destroy("purge", parent)
	f.save()
	f.edit(f.file(parent, "manifest.json"), func(fields map[string]any) { fields["deleted"] = time.Now().Add(-2 * time.Hour) })
	f.c.Quorate("restore", f.dir, f.name, "--force")
	f.destroy("purge", parent)
	for range 2 {
		require.NoError(f, f.run(backup.Options{KeepDeleted: new(time.Hour)}, nil))
		require.NotEmpty(f, f.states())
	}
}

func TestSettingOneWebhookOfANewClusterDropsNotTheOther(t *testing.T) {
	t.Parallel()
	small, dir := []string{"--nodes=1", "--replicas=1", "--gateways=1", "--controls=1"}, t.TempDir()
	hook := func(path string) *types.Webhook {
		return &types.Webhook{URL: "http://127.0.0.1:1/" + path, Secret: "a long enough secret"}
	}
	lost, next := harness.Start(t, small...), harness.Start(t, small...)
	for c, hooks := range map[*harness.Cluster]types.Webhooks{lost: {PostReceive: hook("forge")}, next: {PreReceive: hook("check")}} {
		_, err := c.API.ChangeWebhooks(t.Context(), hooks)
		require.NoError(t, err)
		c.Quorate("repo", "create", "app")
	}
	lost.Quorate("backup", dir)
	next.Quorate("backup", dir)
	next.Quorate("restore", dir)
	require.Contains(t, next.Quorate("webhooks"), "/forge")
}
