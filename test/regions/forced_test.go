package regions_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/region/regionpb"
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
