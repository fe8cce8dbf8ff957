package regions_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/control/clustermap"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/node"
	"quorate/internal/tools/relay"
	"quorate/test/harness"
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

func TestRemovingARegionAgainChoosesAgainstItsPromotion(t *testing.T) {
	t.Parallel()
	a, b, work := pairWithApp(t, new(relay.Link))
	name, former := nameOf(t, b), nameOf(t, a)
	b.Kill("gateway1")
	a.Quorate("regions", "remove", name)
	lose(a, b)
	a.Start("gateway1")
	awaitStatus(t, a, "the region "+name+" refuses this one")
	a.Quorate("regions", "remove", name)
	awaitStatus(t, a, "Healthy.")
	advance(work, a)
	awaitStatus(t, b, "refuses this one")

	b.Quorate("regions", "remove", former)
	awaitStatus(t, b, "Healthy.")
	time.Sleep(8 * time.Second) // Every look from before the removals has then run out.
	advance(work, a)
	advance(work, b)

	c := prepare(t)
	defer killAll(c)
	c.Up(append([]string{"--controls=1", "--groups=64", "--follow", a.Dir}, small...)...)
	awaitSameList(t, a, c, "")
	promote(t, c)
	awaitSameList(t, c, a, "")
	promote(t, a)
	time.Sleep(8 * time.Second)
	advance(work, b)

	d := prepare(t)
	defer killAll(d)
	d.Up(append([]string{"--controls=1", "--groups=64", "--follow", b.Dir}, small...)...)
	awaitSameList(t, b, d, "")
	promote(t, d)
	a.Kill("gateway1")
	a.Up()
	advance(work, a)
	advance(work, d)
}

// The primary is put back to before it had this follower, so it refuses one that nobody has removed.
func TestAFollowerThatItsPrimaryDoesNotKnowCanStillBeForced(t *testing.T) {
	t.Parallel()
	a, b, _ := pairWithApp(t, new(relay.Link))
	killAll(b) // Or it would give the primary the new follower's row.
	putBack := snapshot(t, a)
	c := prepare(t)
	defer killAll(c)
	c.Up(append([]string{"--controls=1", "--groups=64", "--follow", a.Dir}, small...)...)
	awaitSameList(t, a, c, "")
	c.Kill("gateway1")
	putBack()
	c.Start("gateway1")
	awaitStatus(t, c, "has been removed")
	time.Sleep(3 * time.Second) // A removal is stored within a second.
	killAll(a)
	c.Kill("gateway1")
	c.Start("gateway1")
	awaitStatus(t, c, "cannot reach its primary")
	c.Quorate("promote", "--accept-loss")
}

func TestARemovedFollowerRemembersThatThroughARestart(t *testing.T) {
	t.Parallel()
	a, b, _ := pairWithApp(t, new(relay.Link))
	a.Quorate("regions", "remove", nameOf(t, b))
	harness.Eventually(t, func() error {
		view, err := node.LastView(b.Process("node1").Data)
		if err == nil && !bytes.Contains(view.TableRow(clustermap.RegionTable, clustermap.RegionRow).GetValue(), []byte("refused")) {
			err = errors.New("the follower has not stored its removal")
		}
		return err
	})
	killAll(a)
	b.Kill("gateway1")
	b.Start("gateway1")
	awaitStatus(t, b, "has been removed")
	b.Try("promote", "--accept-loss").Fails(t, "has been removed")
}

// Real resets end too soon to be overtaken every time, so the link says that some are owed.
func TestASuccessorMakesTheResetsThatItsPrimaryOwes(t *testing.T) {
	t.Parallel()
	a, b, hooks := start(t, small...), prepare(t), newReceiver(t)
	allowWebhooks(t, a)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", a.Port)})
	proxy.ModifyResponse = func(r *http.Response) error {
		if path.Base(r.Request.URL.Path) != "yield" || r.StatusCode != http.StatusOK {
			return nil
		}
		owes, err := (&regionpb.Yield{OwesResets: true}).MarshalVT() // Two messages in a row are read as one.
		r.Body = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(r.Body, bytes.NewReader(owes)), r.Body}
		r.Header.Del("Content-Length")
		return err
	}
	link := httptest.NewServer(proxy)
	defer link.Close()
	defer killAll(b)
	b.Up(append([]string{"--controls=1", "--groups=64", "--follow", a.Dir, "--primary-url", link.URL}, small...)...)
	allowWebhooks(t, b)
	a.REST(a.Token, 0).Call("PATCH webhooks", hooks.setting("/all")).Is(200)
	a.Quorate("repo", "create", "app")
	promote(t, b)
	hooks.await(t, "/all/app", "list")
}
