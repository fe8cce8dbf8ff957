package forge_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/test/harness"
)

// entriesOf counts the writes to a repository since it was last created.
func entriesOf(t *testing.T, c *harness.Cluster, repo string) (count uint64) {
	page, err := c.API.Events(t.Context(), repo, 0, true)
	require.NoError(t, err)
	for _, e := range page.Events {
		if e.Op != "reset" {
			count++
		}
	}
	return count
}

func (b backups) stageListing(token string) (string, error) {
	out, err := varied(b.T, git.SHA1).Try(nil, "ls-remote", b.to.RemoteAs(token, 0, b.repo+"~@"))
	return string(out), err
}

func anInterruptionChangesNothing(b backups) {
	source := varied(b.T, git.SHA1)
	b.stopReplacing(0, "import", b.repo, source.Dir)
	require.Empty(b, b.to.Quorate("repo", "list", b.repo))
	b.from.Try("backup", b.dir, "--prefix", b.repo).Fails(b, "nothing was saved")
	require.Zero(b, report(b.T, b.to, "import", b.repo, source.Dir).Bytes, "the stage had it all")
	require.Equal(b, uint64(1), entriesOf(b.T, b.to, b.repo))
	require.Empty(b, b.to.Quorate("repo", "list", b.repo+"~", "--deleted"))
	b.save()

	l := timeline{b, source}
	l.spoil()
	before := l.now()
	b.stopReplacing(0, "restore", b.dir, "--force")
	require.Equal(b, before.position, l.now().position)
	require.Equal(b, b.repo, b.to.Quorate("repo", "list", b.repo))
	require.Zero(b, report(b.T, b.to, "restore", b.dir, "--force").Bytes, "the stage had it all")
	b.requireRestored(source)
	l.restore(before.at()).OK(b)
	require.Equal(b, before.listing, l.refs(), "the replaced references are in the history")

	harness.Eventually(b, func() error {
		for cursor, more, last := "", true, b.to.LastWrite(b.repo); more; {
			page := harness.Decode[types.FeedPage](b.to.REST(b.to.Token, 0).Call("GET events"+cursor, "").Is(http.StatusOK))
			for _, e := range page.Events {
				require.NotContains(b, e.Repository, "@")
				if e.Repository == b.repo && e.Position == last {
					return nil
				}
			}
			cursor, more = "?cursor="+page.Cursor, page.More
		}
		return fmt.Errorf("the feed lacks the last event of %s", b.repo)
	})
}

func aPushStopsAnUnforcedRestore(b backups) {
	source := b.imported(git.SHA1)
	b.save()
	push := func() { _, _ = source.Try(nil, "push", b.to.Remote(0, b.repo), "trunk:refs/heads/newer") }
	b.interrupting("/replace", push, "restore", b.dir).Fails(b, "give --force")
	require.Contains(b, b.refNames(), "refs/heads/newer")
}

func noPusherStopsAForcedRestore(b backups) {
	source := b.imported(git.SHA1)
	b.configure(b.to, types.Settings{ReadOnly: new(true)}) // The restore brings this back, which ends the pushes.
	b.save()
	b.configure(b.to, types.Settings{ReadOnly: new(false)})
	source.Git("push", b.to.Remote(0, b.repo), "trunk:refs/heads/newer")
	tip, restored := source.ID("trunk").String(), make(chan struct{})
	var pushers sync.WaitGroup
	for pusher := range 4 {
		pushers.Go(func() {
			for i := 0; ; i++ {
				select {
				case <-restored:
					return
				default:
					update := types.Update{Ref: fmt.Sprintf("refs/busy/%d/%d", pusher, i), New: &tip}
					_, _ = b.to.API.UpdateRefs(b.Context(), b.repo, "", update) // The last are refused.
				}
			}
		})
	}
	result := b.to.Try("restore", b.dir, "--force")
	close(restored)
	pushers.Wait()
	result.OK(b)
	b.requireRestored(source)
}

func aStageIsForItsTargetsAdmins(b backups) {
	source := b.imported(git.SHA1)
	b.save()
	secret := source.Commit("oops", "secret", "hunter2").String()
	source.Git("push", b.to.Remote(0, b.repo), "trunk")
	b.stopReplacing(0, "restore", b.dir, "--force")
	for _, token := range []string{tokenFor(b.to, "write", "*"), tokenFor(b.to, "admin", b.repo+"~*")} {
		_, err := b.stageListing(token)
		require.ErrorContains(b, err, "may not read")
	}
	_, err := b.stageListing(tokenFor(b.to, "admin", b.repo))
	require.ErrorContains(b, err, "not found", "a restore's stage is the operator's, as it may hold another owner's repository")
	listed, err := b.stageListing(b.to.Token)
	require.NoError(b, err)
	require.Contains(b, listed, "refs/heads/trunk")
	b.to.REST(b.to.Token, 0).Call("PUT repos/"+b.repo+"x~@", "").Is(http.StatusBadRequest, "invalid repository name")

	source.Git("push", "--force", b.to.Remote(0, b.repo), "trunk~:trunk")
	b.to.Quorate("repo", "erase", b.repo, secret, "--yes")
	_, err = b.stageListing(b.to.Token)
	require.ErrorContains(b, err, "not found", "the stage had the secret too")
}

func eraseFindsTheStagesOfUnusedNames(b backups) {
	source, fork := varied(b.T, git.SHA1), b.repo+"~eve"
	secret := source.Commit("oops", "secret", "hunter2").String()
	b.stopReplacing(0, "import", b.repo, source.Dir)
	listed, err := b.stageListing(tokenFor(b.to, "admin", b.repo))
	require.NoError(b, err, "an import's stage is for its target's admins")
	require.Contains(b, listed, secret)
	b.to.Quorate("repo", "erase", b.repo, secret, "--yes")
	_, err = b.stageListing(b.to.Token)
	require.ErrorContains(b, err, "not found")
	b.to.Try("repo", "erase", b.repo+"-unused", secret, "--yes").Fails(b, "no such repository")

	b.to.Quorate("repo", "create", b.repo)
	b.to.Quorate("repo", "create", fork)
	b.to.Quorate("repo", "purge", fork, "--yes")
	b.stopReplacing(0, "import", fork, source.Dir)
	result := b.to.Try("repo", "erase", b.repo, secret, "--yes")
	require.NotZero(b, result.Code)
	require.Contains(b, result.Stdout, "the stage of this related repository")
	b.to.Quorate("repo", "erase", fork, secret, "--yes")
	b.to.Quorate("repo", "erase", b.repo, secret, "--yes")
}

// The admin of a fork knows the id of a commit that only its parent reaches.
func aForksStageIsConfined(b backups) {
	source, fork := varied(b.T, git.SHA1), b.repo+"~eve"
	b.to.Quorate("import", b.repo, source.Dir)
	b.to.Quorate("repo", "fork", b.repo, fork)
	_, err := b.to.API.OpenStage(b.Context(), fork, types.StageRequest{Source: "any"})
	require.NoError(b, err)
	zero, foreign := strings.Repeat("0", 40), source.ID("refs/pull/1/head").String()
	command := zero + " " + foreign + " refs/heads/stolen\x00report-status"
	push := fmt.Sprintf("%04x%s0000%s", 4+len(command), command, source.Pipe(nil, "pack-objects", "--stdout"))
	for repo, refusal := range map[string]string{fork + "~@": "missing", fork: "another run has changed it"} {
		answer, err := b.to.API.Transfer(b.Context(), repo, "git-receive-pack", strings.NewReader(push), int64(len(push)), func(h http.Header) {
			if repo == fork {
				h.Set(types.StagedHeader, "true")
			}
		})
		require.NoError(b, err)
		said, _ := io.ReadAll(answer)
		require.NoError(b, answer.Close())
		require.Contains(b, string(said), refusal)
	}
}

func TestMoreReferencesThanOneEntryHoldsAreRestoredBehindABlock(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	configure(t, c, "[limits]", "max_updates = 2", "gateway1")
	b := backups{t, c, c, "app", t.TempDir()}
	source := b.imported(git.SHA1)
	source.Commit("later")
	c.Quorate("import", b.repo, source.Dir) // The first import's several entries did not pass for a restore's.
	b.configure(c, types.Settings{StaleReads: new(true), Protections: &[]types.Protection{{Pattern: "refs/*", NoForce: true}}})
	want := b.settings()
	b.save()
	stopHalfway := func() {
		c.Quorate("repo", "purge", b.repo, "--yes")
		b.stopReplacing(1, "restore", b.dir, "--force")
	}

	stopHalfway()
	_, err := source.Try(nil, "ls-remote", c.Remote(0, b.repo))
	require.ErrorContains(t, err, "blocked")
	admin, update := c.REST(c.Token, 0), fmt.Sprintf(`{"updates": [{"ref": "refs/heads/forge", "old": "", "new": "%s"}]}`, source.ID("main"))
	admin.Call("POST repos/app/-/refs", update).Is(http.StatusForbidden, "blocked")
	admin.Call("PATCH repos/app/-/settings", `{"blocked": false}`).Is(http.StatusConflict, "has not finished")
	admin.Call("PATCH repos/app/-/settings", `{"default_branch": "main"}`, types.TransferHeader, types.TransferAsImport).Is(http.StatusConflict)
	_, err = source.Try(nil, "-c", "http.extraHeader="+types.TransferHeader+": import", "push", c.Remote(0, b.repo), "main:refs/heads/imported")
	require.ErrorContains(t, err, "blocked", "an import that looked before the block must not write behind it")
	c.Try("import", b.repo, source.Dir).Fails(t, "its restore has not finished")
	c.Try("backup", b.dir).Fails(t, "its restore has not finished")
	c.Converge(b.repo)
	c.Stop("node1")
	c.Try("export", "--data", c.Process("node1").Data, b.repo, t.TempDir()).Fails(t, "had not finished")
	c.Up()
	c.Quorate("restore", b.dir)
	require.Equal(t, want, b.settings())
	b.requireRestored(source)

	// An admin who gives up loses no setting, and the repository stays closed.
	stopHalfway()
	b.configure(c, types.Settings{DefaultBranch: want.DefaultBranch})
	want.Blocked = new(true)
	require.Equal(t, want, b.settings())
}

func TestTheClustersWebhookReadsAFirstImportUnderItsName(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	configure(t, c, "[webhooks]", allowLoopback, "gateway1", "gateway2")
	s, source := newScanner(t, c), varied(t, git.SHA1)
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	_, err := c.API.ChangeWebhooks(t.Context(), types.Webhooks{PreReceive: &types.Webhook{URL: server.URL, Secret: hookSecret}})
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(source.Dir, ".git/refs/tags/blob")))
	for _, status := range []int{http.StatusForbidden, http.StatusOK} {
		var result harness.Result
		require.NoError(t, s.during(t, func() error { result = c.Try("import", "app", source.Dir); return nil }, status, func(api harness.REST) {
			requireListed(t, api, source, "--all")
		}))
		if status == http.StatusOK {
			result.OK(t)
		} else {
			result.Fails(t, "hook declined")
			c.Try("repo", "show", "app").Fails(t, "no such repository")
		}
	}
}

func TestAReplicaThatMissedTheStageGetsItsObjectsFromAPeer(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	b := backups{t, c, c, "app", t.TempDir()}
	c.Stop("node1")
	source := b.imported(git.SHA1)
	b.save()
	timeline{b, source}.spoil()
	c.Quorate("repo", "prune", b.repo, "--yes")
	c.Quorate("restore", b.dir, "--force", "--slice-size=8KiB")
	c.Up()
	c.Converge(b.repo)
	b.requireRestored(source)
}
