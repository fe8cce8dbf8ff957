package regions_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestOnlyThePrimaryConfirmsAnExportOfAFollowersReplica(t *testing.T) {
	t.Parallel()
	east := start(t, small...)
	west := follow(t, east, new(relay.Link), "--gateways=1")
	work := east.NewRepo("app")
	work.Commit("crossed")
	work.Git("push", "origin", "main")
	awaitSameList(t, east, west, "")
	west.Converge("app")
	west.Stop("node3")
	export := func() harness.Result {
		return harness.Run(t, nil, "export", "--data", west.Process("node3").Data, "app", t.TempDir())
	}
	require.Eventually(t, func() bool { return export().Code == 0 }, harness.Timeout, harness.Timeout/1000)

	west.Kill("gateway1")
	work.Commit("uncrossed")
	work.Git("push", "origin", "main")
	killAll(east)
	west.Start("gateway1")
	awaitGateway(t, west)
	require.Equal(t, 3, export().Code, "the follower is cut off")
	killAll(west)
	require.Equal(t, 3, export().Code, "all its folders lack the push")
}

func TestAfterASwitchOnlyTheNewPrimarysFoldersConfirmAnExport(t *testing.T) {
	t.Parallel()
	east := start(t, small...)
	west := follow(t, east, new(relay.Link), small...)
	east.NewRepo("app")
	promote(t, west)
	west.REST(west.Token, 0).Call("PATCH webhooks", `{"post_receive": {"url": ""}}`).Is(200) // It returns once the node has every table.
	for c, code := range map[*harness.Cluster]int{east: 3, west: 0} {
		c.Stop("node1")
		result := harness.Run(t, nil, "export", "--data", c.Process("node1").Data, "app", t.TempDir())
		require.Equal(t, code, result.Code, result.Stderr)
	}
}
