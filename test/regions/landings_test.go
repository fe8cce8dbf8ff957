package regions_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestAFormerPrimaryForgetsTheLandingsThatNeverCrossed(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	repos := []string{"first", "later"}
	base := work.Commit("base", "base", "base").String()
	work.Commit("tip", "tip", "tip")
	for _, repo := range repos {
		a.Quorate("repo", "create", repo)
		a.Quorate("repo", "settings", repo, "--landing")
		work.Git("push", a.Remote(0, repo), "main")
	}
	land := func(c *harness.Cluster, repo, file string) {
		work.Git("reset", "--hard", base)
		work.Commit(file, file, file)
		work.Git("push", c.Remote(0, repo), "main:refs/land/main")
	}
	rows := func(c *harness.Cluster, repo string) string {
		return c.REST(a.Token, 0).Call("GET repos/"+repo+"/-/landings", "").Is(200).Body
	}
	land(a, "later", "crossed")
	awaitSameList(t, a, b, "")
	b.Kill("gateway1")
	for _, repo := range repos {
		land(a, repo, "lost")
	}
	lose(a, b)
	land(b, "later", "next")
	wanted := []string{rows(b, "first"), rows(b, "later")}
	a.Up()
	promote(t, a)
	require.Equal(t, wanted, []string{rows(a, "first"), rows(a, "later")})
	killAll(a)
	a.Up()
	require.Equal(t, wanted, []string{rows(a, "first"), rows(a, "later")})
	a.Quorate("verify")
}
