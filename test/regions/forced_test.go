package regions_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
)

func TestAPrimaryThatRemovedItsSuccessorServesOnlyWithoutIt(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	former, successor := nameOf(t, a), nameOf(t, b)
	b.Kill("gateway1")
	a.Quorate("regions", "remove", successor)
	lose(a, b)
	b.Quorate("regions", "remove", former)
	tip := advance(work, b)

	a.Start("gateway1")
	awaitStatus(t, a, "the region "+successor+" refuses this one")
	gitFails(t, work, "may be the primary", "ls-remote", a.Remote(0, "app"))
	gitFails(t, work, "may be the primary", "push", a.Remote(0, "app"), "main:rival")
	require.Contains(t, work.Git("ls-remote", b.Remote(0, "app")), tip)

	killAll(b)
	awaitStatus(t, a, "Healthy.")
	advance(work, a)
}

func TestAPlannedSwitchHandsOverTheResetsOfAForcedOne(t *testing.T) {
	t.Parallel()
	a, hooks := start(t, small...), newReceiver(t)
	allowWebhooks(t, a)
	b := follow(t, a, new(relay.Link), small...)
	allowWebhooks(t, b)
	hooks.down.Store(true)
	a.REST(a.Token, 0).Call("PATCH webhooks", hooks.setting("/all")).Is(200)
	advance(a.NewRepo("app"), a)
	awaitSameList(t, a, b, "")
	awaitStatus(t, b, "Healthy.")

	configure(t, b, "", "reserve_bytes = 1000000000000000\n", "node1") // So it makes no reset.
	a.Kill("gateway1")
	b.Quorate("promote", "--accept-loss")
	a.Up()
	promote(t, a)
	hooks.down.Store(false)
	hooks.await(t, "/all/app", "list")
}
