package regions_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// snapshot copies all of a region's folders, and returns what puts them back.
func snapshot(t *testing.T, c *harness.Cluster) (putBack func()) {
	saved := c.Dir + ".snapshot"
	killAll(c)
	require.NoError(t, exec.Command("cp", "-a", "--sparse=always", c.Dir, saved).Run())
	c.Up()
	return func() {
		killAll(c)
		require.NoError(t, os.RemoveAll(c.Dir))
		require.NoError(t, os.Rename(saved, c.Dir))
		c.Up()
	}
}

func TestSwitchesHideNoPushThatASnapshotLacks(t *testing.T) {
	t.Parallel()
	for _, switches := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(switches), func(t *testing.T) {
			t.Parallel()
			link := new(relay.Link)
			a, away, work := pairWithApp(t, link)
			regions := []*harness.Cluster{a}
			for range switches {
				regions = append(regions, follow(t, a, link, small...))
			}
			push := func(repo string, refspecs ...string) {
				for _, refspec := range refspecs {
					work.Git("push", "--force", a.Remote(0, repo), refspec)
				}
			}
			erased := work.Commit("erased", "file", "erased").String()
			work.Git("reset", "--hard", "HEAD~")
			lost := work.Commit("lost", "file", "lost").String()
			work.Git("reset", "--hard", "HEAD~")
			for _, repo := range []string{"deletion", "erased", "restored", "purged", "anew"} {
				a.Quorate("repo", "create", repo)
				push(repo, "main", erased+":refs/heads/topic")
			}
			a.REST(a.Token, 0).Call("PUT repos/app~fork", `{"fork_of": "app"}`).Is(201)
			awaitSameList(t, a, away, "")
			for _, c := range regions[1:] {
				awaitSameList(t, a, c, "")
				awaitStatus(t, c, "Healthy.")
				c.Kill("gateway1")
			}

			putBack := snapshot(t, a)
			a.Quorate("repo", "create", "twice")
			for _, repo := range []string{"app", "app~fork", "twice"} {
				push(repo, lost+":refs/heads/lost")
			}
			push("deletion", ":topic")
			awaitSameList(t, a, away, "")
			away.Kill("gateway1")
			putBack()
			a.Quorate("repo", "create", "twice")
			// In these the follower only lags, though the primary no longer has what it has.
			push("erased", ":topic")
			a.Quorate("repo", "erase", "erased", erased, "--yes")
			a.Quorate("repo", "restore", "restored", "--position", "2")
			a.Quorate("repo", "purge", "--yes", "purged")
			a.Quorate("repo", "purge", "--yes", "anew")
			a.Quorate("repo", "create", "anew")
			for _, repo := range []string{"app", "app~fork", "twice", "deletion", "anew"} {
				push(repo, "main:one", "main:two")
			}

			for i, c := range regions[1:] {
				c.Up()
				awaitSameList(t, regions[i], c, "")
				promote(t, c)
				work.Git("push", c.Remote(0, "app"), fmt.Sprint("main:after", i))
			}
			away.Up()
			awaitSameList(t, regions[switches], away, "")
			kept := []string{"copy refs/heads/lost " + lost}
			require.Equal(t, map[string][]string{
				"app": kept, "app~fork": kept, "twice": kept, "deletion": {fmt.Sprintf("copy refs/heads/topic %040d", 0)},
			}, listedUnsent(t, away))
			require.Contains(t, unsentOf(t, away, "app"), lost)
			for _, c := range regions {
				require.Empty(t, listedUnsent(t, c))
			}
		})
	}
}

func TestAFormerPrimaryThatIsPutBackKeepsWhatItThenTakes(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	putBack := snapshot(t, a)
	for _, branch := range []string{"one", "two", "three"} {
		work.Git("push", a.Remote(0, "app"), "main:"+branch)
	}
	promote(t, b)
	b.Kill("gateway1")
	putBack()
	work.Git("push", a.Remote(0, "app"), "main:lost")
	b.Up()
	awaitSameList(t, b, a, "")
	require.Equal(t, map[string][]string{"app": {"push refs/heads/lost " + work.ID("main").String()}}, listedUnsent(t, a))
}
