package regions_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
	"quorate/internal/node"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

const eachWasPromoted = "were each made the primary without knowing of the other"

// rivals returns two regions that have each been promoted and taken a push to "app", of which west is down and north is serving.
func rivals(t *testing.T, link *relay.Link) (west, north *harness.Cluster, work *gittest.Repo, wests, norths string) {
	east, west, work := pairWithApp(t, link)
	north = follow(t, east, link, small...)
	awaitSameList(t, east, north, "")
	awaitStatus(t, north, "Healthy.")
	awaitStatus(t, west, nameOf(t, north))
	north.Kill("gateway1")
	promote(t, west)
	base := work.ID("main").String()
	wests = advance(work, west)
	killAll(east)
	lose(west, north)
	work.Git("reset", "--hard", base)
	return west, north, work, wests, advance(work, north)
}

// requireChosen requires that the loser follows the winner, and keeps its own push in a fork.
func requireChosen(t *testing.T, work *gittest.Repo, winner, loser *harness.Cluster, kept, lost string) {
	t.Helper()
	awaitStatus(t, loser, "this cluster, a follower", "Healthy.")
	awaitStatus(t, winner, "this cluster, the primary", "Healthy.")
	require.Contains(t, work.Git("ls-remote", loser.Remote(0, "app")), kept)
	list, err := loser.API.ListUnsent(t.Context())
	require.NoError(t, err)
	require.Len(t, list.Unsent, 1)
	require.Contains(t, work.Git("ls-remote", loser.Remote(0, list.Unsent[0].KeptIn)), lost)
	work.Git("reset", "--hard", kept)
	advance(work, loser)
	requireSame(t, winner, loser, "app")
}

func TestARivalThatReturnsStaysStoppedUntilAnOperatorChooses(t *testing.T) {
	t.Parallel()
	west, north, work, wests, _ := rivals(t, new(relay.Link))
	west.Start("gateway1")
	awaitStatus(t, west, eachWasPromoted, "this one refuses clients", "promote --over "+nameOf(t, north))
	gitFails(t, work, eachWasPromoted, "push", west.Remote(0, "app"), "main:other")
	west.Try("promote").Fails(t, eachWasPromoted)
	awaitStatus(t, north, "Healthy.", "a rival primary, refusing all", "promote --over "+nameOf(t, west))
	north.Kill("gateway1")
	north.Up()
	norths := advance(work, north)

	name := nameOf(t, north)
	north.Kill("gateway1")
	west.Kill("gateway1")
	west.Start("gateway1")
	awaitStatus(t, west, eachWasPromoted)
	west.Try("promote", "--over", "nobody").Fails(t, "knows of no promotion")
	west.Quorate("promote", "--over", name)
	north.Up()
	requireChosen(t, work, west, north, wests, norths)
}

func TestAPrimaryThatIsServingCanBeChosenOverItsRival(t *testing.T) {
	t.Parallel()
	west, north, work, wests, norths := rivals(t, new(relay.Link))
	west.Start("gateway1")
	awaitStatus(t, north, "Healthy.", "promote --over")
	north.Quorate("promote", "--over", nameOf(t, west))
	requireChosen(t, work, north, west, norths, wests)
}

func TestRivalsThatAreBothServingBothStop(t *testing.T) {
	t.Parallel()
	link := new(relay.Link)
	west, north, work, wests, norths := rivals(t, link)
	heal := link.Hold()
	defer heal()
	west.Up()
	require.Contains(t, work.Git("ls-remote", west.Remote(0, "app")), wests)
	link.Break()
	heal()
	for _, c := range []*harness.Cluster{west, north} {
		awaitStatus(t, c, eachWasPromoted, "both refuse clients")
		gitFails(t, work, eachWasPromoted, "push", c.Remote(0, "app"), "main:other")
	}
	north.Quorate("promote", "--over", nameOf(t, west))
	requireChosen(t, work, north, west, norths, wests)
}

func TestARivalThatHasBeenRemovedCannotBeChosen(t *testing.T) {
	t.Parallel()
	west, north, work, _, _ := rivals(t, new(relay.Link))
	west.Start("gateway1")
	awaitStatus(t, west, eachWasPromoted)
	north.Quorate("regions", "remove", nameOf(t, west))
	require.NotContains(t, awaitStatus(t, west, "refuses this one"), "--over")
	west.Try("promote", "--over", nameOf(t, north)).Fails(t, "has removed this region")
	advance(work, north)
}

func TestARemovedRegionThatIsForcedStopsNoPrimaryThatIsServing(t *testing.T) {
	t.Parallel()
	link := new(relay.Link)
	a, b, work := pairWithApp(t, link)
	name := nameOf(t, b)
	heal := link.Hold()
	defer heal()
	a.Quorate("regions", "remove", name)
	b.Quorate("promote", "--accept-loss")
	link.Break()
	heal()
	awaitStatus(t, b, "refuses this one")
	harness.Eventually(t, func() error {
		advance(work, a)
		if !isSplit(t, a, name) {
			return fmt.Errorf("the primary still asks %s", name)
		}
		return nil
	})
	a.Kill("gateway1")
	a.Up()
	advance(work, a)
}

// isSplit reports whether a cluster has stored that it no longer asks a region.
func isSplit(t *testing.T, c *harness.Cluster, name string) bool {
	return strings.Contains(storedRow(t, c, "regions", name), `"urls":[]`)
}

// storedRow returns a row of one of control's tables, as a node has last saved it.
func storedRow(t *testing.T, c *harness.Cluster, table, key string) string {
	view, err := node.LastView(c.Process("node1").Data)
	require.NoError(t, err)
	return string(view.TableRow(table, key).GetValue())
}

func TestAPrimaryThatIsPutBackToBeforeItWasForcedTakesOverAgain(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	putBack := snapshot(t, b)
	lose(a, b)
	a.Up()
	tip := advance(work, b)
	awaitSameList(t, b, a, "")
	awaitStatus(t, a, "this cluster, a follower", "Healthy.")
	putBack()
	awaitStatus(t, b, "this cluster, the primary", "Healthy.")
	require.Contains(t, work.Git("ls-remote", b.Remote(0, "app")), tip, "it has copied its own later push back")
	advance(work, a)
	requireSame(t, b, a, "app")
	list, err := a.API.ListUnsent(t.Context())
	require.NoError(t, err)
	require.Empty(t, list.Unsent)
}

func TestRegionsThatFollowEachOtherSaySo(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	replaced := follow(t, a, new(relay.Link), small...) // Only this one could hand over to b again.
	awaitStatus(t, replaced, "Healthy.")
	putBack := snapshot(t, b)
	promote(t, replaced)
	awaitStatus(t, b, nameOf(t, replaced), "Healthy.")
	lose(replaced, b)
	advance(work, b)
	awaitSameList(t, b, a, "")
	awaitStatus(t, a, "this cluster, a follower", "Healthy.")
	putBack()
	for _, c := range []*harness.Cluster{a, b} {
		awaitStatus(t, c, "each follow the other", "promote --accept-loss")
	}
	a.Quorate("promote", "--accept-loss")
	awaitStatus(t, b, "this cluster, a follower", "Healthy.")
	advance(work, b)
}
