package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/backup"
	"quorate/internal/tools/client"
	"quorate/test/harness"
)

// bulkBytes is the size of a file that a restore must not send twice. It is more than a fork's bundles may have to be sent unread.
const bulkBytes = 300 << 10

var someForks = []string{"~1", "~2", "~3"}

func TestARestoreSendsOnlyWhatEachForkAdds(t *testing.T) {
	t.Parallel()
	to := harness.Start(t, "--gateways=1", "--controls=1")
	t.Cleanup(func() { to.Kill("gateway1") }) // It would wait for the connections that the restore opened and never used.
	scenarios := map[string]func(family){}
	for name, scenario := range map[string]func(family, *harness.Cluster){
		"several-states": forksWithSeveralStates,
		"forks-of-forks": forksOfForks,
		"purged-parent":  forksOfAPurgedParent,
		"forced-later":   func(f family, to *harness.Cluster) { forksOfARewrittenParent(f, to, true, false) },
		"forced-earlier": func(f family, to *harness.Cluster) { forksOfARewrittenParent(f, to, false, false) },
		"pruned":         func(f family, to *harness.Cluster) { forksOfARewrittenParent(f, to, true, true) },
		"by-name":        forksByName,
		"over-existing":  forksOverEarlierOnes,
		"lost-tag":       aForkWithATagThatItsParentLost,
		"resumed":        forksAfterAFailedRun,
		"hidden":         aRestoredForkShowsNothingOfItsParents,
		"no-fork":        onlyAForkTakesARelativesObjects,
	} {
		scenarios[name] = func(f family) { scenario(f, to.For(f.T)) }
	}
	runAll(t, scenarios)
}

func (f family) pushBulk(member string) {
	f.work.Commit("bulk", "bulk"+member, noise(bulkBytes))
	f.push(member, "beside-bulk")
}

func (f family) forkAll() {
	for _, member := range someForks {
		f.fork(member)
	}
}

// restore requires that some members, or all, arrive as they are in the first cluster, and that the bulk is sent so many times.
func (f family) restore(to *harness.Cluster, copies int, members ...string) {
	f.Helper()
	selection := backup.Selection{}
	for _, member := range members {
		selection.Names = append(selection.Names, f.name+member)
	}
	t := f.transfer(nil)
	t.Client, t.Parallel, t.Force = to.API, 16, true
	report, err := t.Restore(f.Context(), f.dir, selection)
	require.NoError(f, outcome(report, err))
	require.EqualValues(f, copies, report.Bytes/bulkBytes)
	for summary, err := range f.c.API.ReposBy(f.Context(), types.ListReposParams{Prefix: f.name}) {
		require.NoError(f, err)
		if name := summary.Name; len(members) == 0 || strings.Contains(strings.Join(selection.Names, " ")+" ", name+" ") {
			require.Equal(f, f.work.Git("ls-remote", f.c.Remote(0, name)), f.work.Git("ls-remote", to.Remote(0, name)))
			require.Equal(f, f.c.Show(name).ForkOf, to.Show(name).ForkOf)
			require.Equal(f, harness.RewindsOf(f, f.c.API, name), harness.RewindsOf(f, to.API, name))
			gittest.New(f, git.SHA1).Git("fetch", to.Remote(0, name), "+refs/*:refs/all/*")
		}
	}
}

func forksWithSeveralStates(f family, to *harness.Cluster) {
	f.pushBulk(parent)
	f.work.Git("tag", "-a", "-m", "first", "v1")
	f.work.Git("push", "origin", "v1", "main:side")
	f.forkAll()
	f.c.Quorate("repo", "fork", f.name, f.name+"~untouched")
	f.c.Quorate("repo", "fork", f.name, f.name+"~empty", "--refs=none")
	f.push(parent, "later")
	f.save()
	for _, file := range []string{"second", "third"} {
		f.push("~1", file)
		f.save()
	}
	f.restore(to, 1)
}

func forksOfForks(f family, to *harness.Cluster) {
	f.pushBulk(parent)
	f.fork("~team")
	f.pushBulk("~team")
	for _, member := range someForks { // By name they come before their parent.
		f.c.Quorate("repo", "fork", f.name+"~team", f.name+member)
		f.push(member, "of"+member)
	}
	f.push("~team", "later")
	f.save()
	f.restore(to, 2)
}

func forksOfAPurgedParent(f family, to *harness.Cluster) {
	f.pushBulk(parent)
	f.forkAll()
	f.save()
	f.destroy("purge", parent)
	f.save()
	f.restore(to, 1)
}

func forksOfARewrittenParent(f family, to *harness.Cluster, savedBefore, pruned bool) {
	kept := f.push(parent, "kept")
	f.pushBulk(parent)
	f.forkAll()
	if savedBefore {
		f.save()
	}
	f.work.Git("reset", "--hard", kept)
	f.push(parent, "instead")
	if pruned {
		f.destroy("prune", parent)
	}
	f.save()
	f.restore(to, 1)
}

func forksByName(f family, to *harness.Cluster) {
	f.pushBulk(parent)
	f.forkAll()
	f.save()
	f.restore(to, 1, "~1", "~2")
	f.restore(to, 0, "~3")
}

func forksOverEarlierOnes(f family, to *harness.Cluster) {
	f.push(parent, "first")
	f.forkAll()
	f.save()
	f.restore(to, 0)
	to.Quorate("repo", "delete", f.name+"~3")
	f.pushBulk(parent)
	for _, member := range someForks {
		f.work.Git("fetch", f.c.Remote(0, f.name+member), "main")
		f.work.Git("merge", "--no-edit", "FETCH_HEAD")
		f.push(member, "merged"+member)
	}
	f.save()
	f.restore(to, 1)
}

func aForkWithATagThatItsParentLost(f family, to *harness.Cluster) {
	f.pushBulk(parent)
	f.work.Git("tag", "-a", "-m", "first", "v1")
	f.work.Git("push", "origin", "v1")
	f.fork(fork)
	f.save()
	f.work.Git("push", "origin", ":v1")
	f.save()
	f.restore(to, 1)
}

func forksAfterAFailedRun(f family, to *harness.Cluster) {
	f.pushBulk(parent)
	f.forkAll()
	f.save()
	var reads atomic.Int64
	t := f.transfer(func(request string, do func() error) error {
		if matching(`^GET .*~2.git/.*bundle`)(request) && reads.Add(1) > 2 { // Its header has been read twice, and its stage is open.
			return errRefused
		}
		return do()
	})
	t.Client = to.API
	require.ErrorContains(f, outcome(t.Restore(f.Context(), f.dir, backup.Selection{})), "~2")
	to.REST(to.Token, 0).Call("GET repos/"+f.name+"~2~@/-/rewinds", "").Is(http.StatusOK)
	f.restore(to, 0)
}

func aRestoredForkShowsNothingOfItsParents(f family, to *harness.Cluster) {
	f.pushBulk(parent)
	hidden := f.work.Commit("hidden", "secret", "hidden").String()
	f.work.Git("push", "origin", "HEAD:refs/heads/private/x")
	f.work.Git("reset", "--hard", "HEAD~")
	f.c.Quorate("repo", "settings", f.name, "--hidden-from-fetch=refs/heads/private/")
	f.fork(fork)
	later := f.push(parent, "later")
	f.save()
	f.restore(to, 1)
	for _, id := range []string{hidden, later, f.work.ID(hidden + ":secret").String()} {
		_, err := gittest.New(f, git.SHA1).Try(nil, "fetch", to.Remote(0, f.name+fork), id)
		require.ErrorContains(f, err, "not our ref")
		update := `{"updates": [{"ref": "refs/tags/t", "new": "` + id + `"}]}`
		to.REST(to.Token, 0).Call("POST repos/"+f.name+fork+"/-/refs", update).Is(http.StatusUnprocessableEntity)
	}
}

func onlyAForkTakesARelativesObjects(f family, _ *harness.Cluster) {
	tip, api := f.push(parent, "first"), f.c.REST(f.c.Token, 0)
	open := fmt.Sprintf(`{"source": "s", "fork_of": %q, "updates": [{"ref": "refs/heads/main", "new": %q}]}`, f.name, tip)
	narrow := strings.TrimSpace(f.c.Quorate("token", "create", "--scope=admin", "--repo="+f.name, "--repo="+f.name+"~*"))
	f.c.REST(narrow, 0).Call("PUT repos/"+f.name+"~new/-/stage", open).Is(http.StatusForbidden)
	f.c.Quorate("repo", "create", f.name+"~plain")
	api.Call("PUT repos/"+f.name+"~plain/-/stage", open).Is(http.StatusConflict, "is no fork")

	stage := harness.Decode[types.Summary](api.Call("PUT repos/"+f.name+"~new/-/stage", open).Is(http.StatusOK))
	replace := fmt.Sprintf(`{"stage": %d, "digest": %q, "settings": {}`, stage.Generation, f.c.Converge(f.name).Replicas[0].Digest)
	api.Call("POST repos/"+f.name+"~new/-/replace", replace+"}").Is(http.StatusConflict, "is no fork")
	api.Call("POST repos/"+f.name+"~new/-/replace", fmt.Sprintf(`%s, "fork_of": %q}`, replace, f.name)).Is(http.StatusOK)

	later := f.push(parent, "later")
	f.c.Converge(f.name)
	api.Call("PUT repos/"+f.name+"~other/-/stage", open).Is(http.StatusOK)
	for i, token := range []string{narrow, f.c.Token} {
		verdict := []string{"ng", "ok"}[i] + " refs/heads/later"
		command := fmt.Sprintf("%040d %s refs/heads/later\x00report-status", 0, later)
		request := append(fmt.Appendf(nil, "%04x%s0000", len(command)+4, command), gittest.Pack(git.SHA1)...)
		restorer := client.New(f.c.URLs, token, nil)
		restorer.TransferAs = types.TransferAsRestore
		answer, err := restorer.Transfer(f.Context(), f.name+"~other~@", "git-receive-pack", bytes.NewReader(request), int64(len(request)))
		require.NoError(f, err)
		report, err := io.ReadAll(answer)
		require.NoError(f, errors.Join(err, answer.Close()))
		require.Contains(f, string(report), verdict, "only an admin of everything may name what the stage does not reach")
	}
}
