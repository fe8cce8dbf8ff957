// Package regions_test runs a primary and its followers, with a link between them that can be cut.
package regions_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/client"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// small is a cluster of three processes.
var small = []string{"--nodes=1", "--replicas=1", "--gateways=1"}

// prepare returns a cluster that is killed when its test ends. A gateway that is asked to stop would wait for its clients.
func prepare(t testing.TB) *harness.Cluster {
	c := harness.Prepare(t)
	t.Cleanup(func() { killAll(c) })
	return c
}

func start(t testing.TB, flags ...string) *harness.Cluster {
	c := prepare(t)
	c.Up(append([]string{"--controls=1", "--groups=256"}, flags...)...)
	return c
}

// through returns flags that lead to the first gateways of a cluster by way of a link.
func through(t testing.TB, link *relay.Link, flag string, c *harness.Cluster, gateways int) (flags []string) {
	for i := range gateways {
		flags = append(flags, flag+"=http://"+link.Proxy(t, fmt.Sprint("127.0.0.1:", c.Port+i)))
	}
	return flags
}

// follow starts a follower at the far end of a link.
func follow(t testing.TB, primary *harness.Cluster, link *relay.Link, flags ...string) *harness.Cluster {
	c, gateways := prepare(t), 2
	if slices.Contains(flags, "--gateways=1") {
		gateways = 1
	}
	c.Up(slices.Concat([]string{"--controls=1", "--groups=64", "--follow", primary.Dir},
		through(t, link, "--primary-url", primary, len(primary.URLs)), through(t, link, "--own-url", c, gateways), flags)...)
	return c
}

// awaitSameList waits until a follower lists its primary's repositories, at their present positions. A listing asks no other region.
func awaitSameList(t testing.TB, primary, follower *harness.Cluster, prefix string) {
	t.Helper()
	list := func(c *harness.Cluster) ([]types.Summary, error) {
		live, err := client.Collect(c.API.Repos(t.Context(), prefix, false))
		deleted, deletedErr := client.Collect(c.API.Repos(t.Context(), prefix, true))
		neverCrossed := func(s types.Summary) bool { return strings.Contains(s.Name, "~unsent@") || s.Purged && s.Position == 0 }
		return slices.DeleteFunc(append(live, deleted...), neverCrossed), errors.Join(err, deletedErr)
	}
	harness.Eventually(t, func() error {
		ours, err := list(primary)
		for i := 0; i < len(ours) && err == nil && ours[i].Deleted.IsZero(); i++ { // A listing may lack the last push.
			var page types.RefPage
			page, err = primary.API.ListRefs(t.Context(), ours[i].Name, types.ListRefsParams{Limit: 1})
			ours[i].Position = page.Position
		}
		theirs, theirErr := list(follower)
		if err = errors.Join(err, theirErr); err == nil && !reflect.DeepEqual(ours, theirs) {
			err = fmt.Errorf("one region lists\n%+v\nand the other\n%+v\n%s", ours, theirs, follower.Try("regions", "list").Stdout)
		}
		return err
	})
}

// requireSame requires that two regions show the same of a repository.
func requireSame(t testing.TB, a, b *harness.Cluster, repo string) {
	t.Helper()
	work := gittest.New(t, git.SHA1)
	require.Equal(t, work.Git("ls-remote", "--symref", a.Remote(0, repo)), work.Git("ls-remote", "--symref", b.Remote(len(b.URLs)-1, repo)))
	for _, path := range []string{"/-/refs", "/-/settings"} {
		call := func(c *harness.Cluster) string {
			return c.REST(a.Token, 0).Call("GET repos/"+url.PathEscape(repo)+path, "").Is(200).Body
		}
		require.Equal(t, call(a), call(b))
	}
}

// noise returns text that does not compress.
func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

func gitFails(t testing.TB, work *gittest.Repo, text string, args ...string) {
	t.Helper()
	_, err := work.Try(nil, args...)
	require.ErrorContains(t, err, text)
}

func killAll(c *harness.Cluster) {
	for _, p := range c.Processes {
		if c.PID(p.Name) != 0 {
			c.Kill(p.Name)
		}
	}
}
