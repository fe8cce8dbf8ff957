package forge_test

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/test/harness"
)

// failover has a repository that starts on from, is served by to for a while, and comes back.
type failover struct {
	backups
	work *gittest.Repo
}

func TestAFailback(t *testing.T) {
	t.Parallel()
	from, to := harness.Start(t), harness.Start(t)
	for name, scenario := range map[string]func(failover){
		"keeps-the-skips-of-both": aFailbackKeepsTheSkipsOfBoth,
		"doubts-what-has-no-room": aFailbackDoubtsTheSkipsThatDoNotFit,
		"saves-only-new-rows":     aBackupSavesOnlyTheNewRows,
		"forks-take-the-newest":   aForkTakesTheNewestCommitsThatWereLeftOut,
		"many-deleted-branches":   aRestoreBringsMoreRecordsThanOneEntryHolds,
		"then-a-rollback":         aRollbackPassesOverNoFailover,
		"then-a-retry":            aRetryAtAnotherGatewayGetsTheRaisedPosition,
		"then-another-failover":   positionsRiseThroughASecondFailover,
		"twice-then-a-rollback":   aRollbackPassesOverNoSecondFailover,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := failover{backups: backups{t, from.For(t), to.For(t), name, t.TempDir()}}
			f.work = f.from.NewRepo(name)
			f.from.Quorate("repo", "settings", name, "--landing")
			f.push(f.from, "first")
			scenario(f)
		})
	}
}

func (f failover) push(c *harness.Cluster, text string) string {
	id := f.work.Commit(text, "file", text).String()
	f.work.Git("push", c.Remote(0, f.repo), "HEAD:refs/heads/main")
	return id
}

func (f failover) move(from, to *harness.Cluster) {
	from.Quorate("backup", f.dir, "--prefix", f.repo)
	to.Quorate("restore", f.dir, f.repo, "--force")
}

// skipAndRevert returns a commit that a landing has left out, and whose change has been undone since.
func (f failover) skipAndRevert(c *harness.Cluster, text string) string {
	skipped := f.work.Commit("to be left out", "file", text).String()
	f.work.Git("reset", "--hard", "HEAD~")
	f.work.Commit("its twin", "file", text, "other", text)
	f.work.Git("push", c.Remote(0, f.repo), "HEAD:refs/heads/main")
	f.work.Git("push", c.Remote(0, f.repo), skipped+":refs/land/main")
	f.push(c, "first")
	return skipped
}

func aFailbackKeepsTheSkipsOfBoth(f failover) {
	here := f.skipAndRevert(f.from, "here")
	f.move(f.from, f.to)
	elsewhere := f.skipAndRevert(f.to, "elsewhere")
	f.move(f.to, f.from)
	f.requireOmitted(f.from, f.repo, here)
	f.requireOmitted(f.from, f.repo, elsewhere)
	require.Equal(f, 1, report(f.T, f.from, "restore", f.dir, f.repo).Unchanged)
}

// Only an earlier release's landings leave skips, so these are put in by hand.
func aFailbackDoubtsTheSkipsThatDoNotFit(f failover) {
	f.move(f.from, f.to)
	full, off := &pb.Rewinds{Ref: "refs/heads/main"}, make([]byte, 20)
	for i := range uint64(protocol.MaxSkips) {
		full.Skips = append(full.Skips, &pb.Skip{Commit: i, Old: off, New: off})
	}
	require.NoError(f, f.from.API.AddRewinds(f.Context(), f.repo, types.EncodeRewinds([]*pb.Rewinds{full})))
	known := f.skipAndRevert(f.to, "elsewhere")
	skipped := f.work.Commit("left out by an earlier release", "file", "earlier")
	full.Skips = []*pb.Skip{{Commit: binary.BigEndian.Uint64(skipped.Bytes()), Old: off, New: off}}
	require.NoError(f, f.to.API.AddRewinds(f.Context(), f.repo, types.EncodeRewinds([]*pb.Rewinds{full})))
	f.move(f.to, f.from)
	_, err := f.work.Try(nil, "push", "origin", skipped.String()+":refs/land/main")
	require.ErrorContains(f, err, "too old to tell")
	f.requireOmitted(f.from, f.repo, known)
}

func (f failover) requireOmitted(c *harness.Cluster, repo, id string) {
	before := c.Quorate("repo", "refs", repo)
	f.work.Git("push", c.Remote(0, repo), id+":refs/land/main")
	require.Equal(f, before, c.Quorate("repo", "refs", repo))
}

// addRows adds a page of rows of commits that were left out at a date, and that nobody has.
func (f failover) addRows(date int64) {
	request := types.AddLandingsRequest{}
	for range types.MaxPage {
		id := []byte(rand.Text()[:20])
		row, err := (&pb.Consumed{Ref: "refs/heads/main", Commit: id, Old: id, New: id, LeftOut: true, Date: date}).MarshalVT()
		require.NoError(f, err)
		request.Rows = append(request.Rows, row)
	}
	_, err := f.from.API.AddLandings(f.Context(), f.repo, request)
	require.NoError(f, err)
}

func aBackupSavesOnlyTheNewRows(f failover) {
	sizes := func() (all []int64) {
		files, err := filepath.Glob(filepath.Join(f.dir, f.repo+"*", "*.landings"))
		require.NoError(f, err)
		for _, file := range files {
			info, err := os.Stat(file)
			require.NoError(f, err)
			all = append(all, info.Size())
		}
		return slices.Sorted(slices.Values(all))
	}
	f.addRows(1)
	f.addRows(1)
	f.move(f.from, f.to)
	skipped := f.skipAndRevert(f.from, "here")
	f.move(f.from, f.to)
	require.Len(f, sizes(), 2)
	require.Less(f, sizes()[0], int64(300))
	f.requireOmitted(f.to, f.repo, skipped)
	page, err := f.to.API.ListLandings(f.Context(), f.repo, types.ListLandingsParams{})
	require.NoError(f, err)
	require.EqualValues(f, 2*types.MaxPage+1, page.Count)
	f.to.Quorate("verify", f.repo)

	last, err := filepath.Glob(filepath.Join(f.dir, f.repo+"*", fmt.Sprint(page.Count, "-*.landings")))
	require.NoError(f, err)
	require.NoError(f, os.WriteFile(last[0], []byte("[]\n"), 0o600))
	f.to.Try("restore", f.dir, f.repo, "--dry-run").Fails(f, "checksum")
}

func aForkTakesTheNewestCommitsThatWereLeftOut(f failover) {
	fork := func(name string) string {
		_, err := f.from.API.Create(f.Context(), f.repo+name, types.CreateRequest{ForkOf: f.repo, Landing: true})
		require.NoError(f, err)
		return f.repo + name
	}
	skipped := f.skipAndRevert(f.from, "here")
	f.addRows(1)
	f.addRows(1)
	f.requireOmitted(f.from, fork("~ada"), skipped)
	f.from.Quorate("verify", f.repo+"~ada")

	later := time.Now().Add(time.Hour).Unix()
	f.addRows(later)
	f.addRows(later)
	_, err := f.work.Try(nil, "push", f.from.Remote(0, fork("~bob")), skipped+":refs/land/main")
	require.ErrorContains(f, err, "too old to tell")
}

func aRollbackPassesOverNoFailover(f failover) {
	now := func() string {
		defer time.Sleep(10 * time.Millisecond)
		return "--time=" + time.Now().Format(time.RFC3339Nano)
	}
	early, beforeFailover := f.push(f.from, "early"), now()
	f.push(f.from, "last")
	f.move(f.from, f.to)
	good := f.push(f.to, "good")
	f.to.Quorate("backup", f.dir, "--prefix", f.repo)
	position, meanwhile := fmt.Sprint("--position=", f.to.Show(f.repo).Position), now()
	f.push(f.to, "bad")
	f.from.Quorate("repo", "settings", f.repo, "--stale-reads") // An event that is no push does not show who served.
	f.move(f.to, f.from)

	f.from.Try("repo", "restore", f.repo, position, "--backup", f.dir).Fails(f, "give --time")
	f.from.Try("repo", "restore", f.repo, meanwhile).Fails(f, "another cluster may have served")
	f.from.Quorate("repo", "restore", f.repo, meanwhile, "--backup", f.dir)
	require.Contains(f, f.from.Quorate("repo", "refs", f.repo), good)
	f.from.Quorate("repo", "restore", f.repo, beforeFailover)
	require.Contains(f, f.from.Quorate("repo", "refs", f.repo), early)
}

func aRetryAtAnotherGatewayGetsTheRaisedPosition(f failover) {
	update := fmt.Sprintf(`{"updates": [{"ref": "refs/heads/topic", "old": "", "new": %q}]}`, f.push(f.from, "second"))
	write := func(gateway int) types.Written {
		answer := f.from.REST(f.from.Token, gateway).Call("POST repos/"+f.repo+"/-/refs", update, "Idempotency-Key", "k")
		return harness.Decode[types.Written](answer.Is(http.StatusOK))
	}
	f.move(f.from, f.to)
	f.work.Git("ls-remote", f.from.Remote(1, f.repo)) // This fills its cache.
	f.move(f.to, f.from)
	require.Equal(f, write(0), write(1))
}

func positionsRiseThroughASecondFailover(f failover) {
	f.move(f.from, f.to)
	f.move(f.to, f.from)
	f.push(f.from, "lost with its cluster")
	f.to.Quorate("restore", f.dir, f.repo, "--force")
	require.Greater(f, f.to.Show(f.repo).Position, f.from.Show(f.repo).Position)
	f.from.Quorate("restore", f.dir, f.repo, "--force")
	f.to.Quorate("restore", f.dir, f.repo)
	require.Greater(f, f.to.Show(f.repo).Position, f.from.Show(f.repo).Position, "without --force")
}

func aRollbackPassesOverNoSecondFailover(f failover) {
	f.move(f.from, f.to)
	f.push(f.to, "second")
	f.move(f.to, f.from)
	f.push(f.from, "served elsewhere")
	meanwhile := "--time=" + time.Now().Format(time.RFC3339Nano)
	f.push(f.from, "last")
	f.to.Quorate("restore", f.dir, f.repo, "--force")
	f.to.Try("repo", "restore", f.repo, meanwhile).Fails(f, "another cluster may have served")
}

func TestOnlyImportsAndRestoresMakeSlices(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work, ref := c.NewRepo("app"), types.SliceRefs+"mine"
	id := work.Commit("first", "file", "1")
	work.Git("push", "origin", "main")
	_, err := work.Try(nil, "push", "origin", "HEAD:"+ref)
	require.ErrorContains(t, err, "is reserved")
	update := fmt.Sprintf(`{"updates": [{"ref": %q, "old": "", "new": %q}]}`, ref, id.String())
	c.REST(c.Token, 0).Call("POST repos/app/-/refs", update).Is(http.StatusForbidden, "is reserved")
}

func TestAFirstRestoreWithoutControlLeavesTheRepositoryOpen(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, "--gateways=1"), t.TempDir()
	work := c.NewRepo("app")
	id := work.Commit("saved")
	work.Git("push", "origin", "main")
	c.Quorate("backup", dir)
	work.Commit("in no backup")
	work.Git("push", "origin", "main")
	c.Stop("control1")
	c.Quorate("restore", dir, "app", "--force")
	require.Contains(t, work.Git("ls-remote", "origin", "main"), id.String())
}
