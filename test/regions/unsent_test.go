package regions_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

// listedUnsent returns, by repository, the updates that a region says never crossed.
func listedUnsent(t *testing.T, c *harness.Cluster) map[string][]string {
	list, err := c.API.ListUnsent(t.Context())
	require.NoError(t, err)
	listed := map[string][]string{}
	for _, fork := range list.Unsent {
		var updates []string
		for _, e := range fork.Events {
			for _, u := range e.Updates {
				updates = append(updates, fmt.Sprint(e.Op, " ", u.Ref, " ", *u.New))
			}
		}
		listed[fork.Repository] = append(listed[fork.Repository], updates...)
	}
	return listed
}

func TestEachRegionListsJustThePushesThatASwitchLost(t *testing.T) {
	t.Parallel()
	a, link := start(t, small...), new(relay.Link)
	b, third := follow(t, a, link, small...), follow(t, a, link, small...)
	work := a.NewRepo("app")
	good := work.Commit("good", "file", "good")
	for _, repo := range []string{"app", "undone", "emptied", "purged"} {
		a.Quorate("repo", "create", repo)
		work.Git("push", a.Remote(0, repo), "main:topic")
	}
	promote(t, b)
	work.Git("commit", "--amend", "--message", "mistake")
	for _, repo := range []string{"app", "undone", "purged"} {
		work.Git("push", b.Remote(0, repo), "+main:topic")
	}
	awaitSameList(t, b, a, "")
	awaitSameList(t, b, third, "")
	awaitStatus(t, third, "Healthy.")

	third.Kill("gateway1")
	lost := work.Commit("lost", "file", "lost")
	work.Git("push", b.Remote(0, "app"), "main:topic")
	work.Git("push", b.Remote(0, "undone"), "+"+good.String()+":topic")
	work.Git("push", b.Remote(0, "emptied"), ":topic")
	b.Quorate("repo", "purge", "--yes", "purged")
	awaitSameList(t, b, a, "")
	a.Kill("gateway1")
	lose(b, third)
	for op, c := range map[string]*harness.Cluster{"copy": a, "push": b} {
		c.Up()
		awaitSameList(t, third, c, "")
		assert.Equal(t, map[string][]string{
			"app":     {op + " refs/heads/topic " + lost.String()},
			"undone":  {op + " refs/heads/topic " + good.String()},
			"emptied": {fmt.Sprintf("%s refs/heads/topic %040d", op, 0)},
		}, listedUnsent(t, c))
		c.Quorate("verify")
	}
}

func TestAFollowerListsJustThePushesThatASnapshotLacks(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	putBack := snapshot(t, a)
	work.Git("push", a.Remote(0, "app"), "main:lost")
	awaitSameList(t, a, b, "")
	b.Kill("gateway1")
	putBack()
	for _, branch := range []string{"one", "two", "three"} { // These take the position of the lost push.
		work.Git("push", a.Remote(0, "app"), "main:"+branch)
	}
	b.Up()
	requireSame(t, a, b, "app")
	require.Equal(t, map[string][]string{"app": {"copy refs/heads/lost " + work.ID("main").String()}}, listedUnsent(t, b))
}
