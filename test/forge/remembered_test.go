package forge_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/dev/knownissue"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// The guess is pushed without compression, so a fetch has it in plain text unless the family had it already.
func TestAForksWriterCannotConfirmAGuessAtAHiddenFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	right, wrong := strings.Repeat("the password is hunter2\n", 100), strings.Repeat("the password is hunter3\n", 100)
	work.Commit("public", "bulk", noise(600<<10))
	work.Commit("embargoed", "password", right)
	work.Git("push", "origin", "main~:refs/heads/main", "main:refs/private/fix")
	c.Quorate("repo", "settings", "app", "--hidden-from-fetch", "refs/private/")
	c.Quorate("repo", "fork", "app", "app~eve")
	token := tokenFor(c, "write", "app~eve")
	returnsAsPushed := func(branch, guess string) bool {
		guesser := gittest.New(t, git.SHA1)
		commit := guesser.Commit("a guess", "guess", guess).String()
		guesser.Git("-c", "pack.compression=0", "push", c.RemoteAs(token, 0, "app~eve"), "main:"+branch)
		c.Converge("app~eve")
		fetch := probe{method: http.MethodPost, path: "/REPO.git/git-upload-pack", protocol: "version=2"}
		fetch.body = packets("command=fetch", "--", "want "+commit, "done", "")
		return strings.Contains(fetch.send(t, c, token, "app~eve"), guess)
	}
	var broken error
	if returnsAsPushed("right", right) != returnsAsPushed("wrong", wrong) {
		broken = errors.New("a fetch tells the right guess from the wrong one")
	}
	knownissue.Expect(t, "fork-confirms-a-guess", "tells the right guess", broken)
}

// A guess that is stored already takes no room, so a second push fits only after the right one.
func TestAForksQuotaCannotConfirmAGuessAtAHiddenFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	right := noise(100 << 10)
	work.Commit("public", "bulk", noise(600<<10))
	work.Commit("embargoed", "key", right)
	work.Git("push", "origin", "main~:refs/heads/main", "main:refs/private/fix")
	c.Quorate("repo", "settings", "app", "--hidden-from-fetch", "refs/private/")
	leavesRoom := func(fork, guess string) bool {
		c.Quorate("repo", "fork", "app", fork)
		c.Quorate("repo", "settings", fork, "--quota", "150KiB")
		guesser, remote := gittest.New(t, git.SHA1), c.RemoteAs(tokenFor(c, "write", fork), 0, fork)
		guesser.Commit("a guess", "guess", guess)
		guesser.Git("push", remote, "main:guess")
		c.Converge(fork)
		guesser.Commit("a filler", "filler", noise(101<<10))
		_, err := guesser.Try(nil, "push", remote, "main:guess")
		if err != nil {
			require.ErrorContains(t, err, "over quota")
		}
		return err == nil
	}
	require.False(t, leavesRoom("app~wrong", right+"!"))
	var broken error
	if leavesRoom("app~right", right) {
		broken = errors.New("the quota tells the right guess from the wrong one")
	}
	knownissue.Expect(t, "fork-confirms-a-guess", "tells the right guess", broken)
}

func TestACommitThatWasForcedAwayIsServedToNoReader(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("clean")
	secret := work.Commit("oops", "secret", "hunter2").String()
	work.Git("push", "origin", "main")
	work.Git("push", "--force", "origin", "main~:main")
	remote := c.RemoteAs(tokenFor(c, "read", "app"), 0, "app")
	var broken error
	if _, err := gittest.New(t, git.SHA1).Try(nil, "fetch", remote, secret); err == nil {
		broken = errors.New("a read token fetched it by its id")
	}
	knownissue.Expect(t, "deleted-data-stays-readable", "fetched it by its id", broken)

	c.Quorate("repo", "prune", "app", "--yes")
	_, err := gittest.New(t, git.SHA1).Try(nil, "fetch", remote, secret)
	require.ErrorContains(t, err, "not our ref", "a prune ends that at once")
}
