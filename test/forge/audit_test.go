package forge_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestAudit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	configure(t, c, "[webhooks]", allowLoopback, "gateway1")
	configure(t, c, "# behind_proxy = false", "behind_proxy = true", "gateway1")
	for name, scenario := range map[string]func(*testing.T, *harness.Cluster, string){
		"forced":   eventsSayWhatWasForced,
		"settings": eventsSayWhichSettingsChanged,
		"proxy":    theLogHasTheClientBehindAProxy,
		"behalf":   aForgeNamesItsUser,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t, c.For(t), name)
		})
	}
}

func eventsAs(c *harness.Cluster, token, repo string) []types.Event {
	return harness.Decode[types.EventPage](c.REST(token, 0).Call("GET repos/"+repo+"/-/events?all=true", "").Is(http.StatusOK)).Events
}

func forcedIn(events []types.Event) string {
	var words []string
	for _, event := range events {
		for _, u := range event.Updates {
			if u.Forced == nil {
				words = append(words, "unknown")
			} else {
				words = append(words, fmt.Sprint(*u.Forced))
			}
		}
	}
	return strings.Join(words, " ")
}

func eventsSayWhatWasForced(t *testing.T, c *harness.Cluster, repo string) {
	work := c.NewRepo(repo)
	push := func(refspecs ...string) { work.Git(append([]string{"push", "--force", "origin"}, refspecs...)...) }
	work.Commit("first")
	push("HEAD:refs/heads/main", "HEAD:refs/heads/topic", "HEAD:refs/tags/v1")
	work.Commit("second")
	third := work.Commit("third")
	push("HEAD:main", "HEAD:topic", "HEAD:refs/tags/v1")
	push("HEAD~:refs/tags/v1")
	work.Git("commit", "--amend", "--allow-empty", "--message=reworded")
	push("HEAD:main", "HEAD:topic")
	push("HEAD~:topic")
	push(":topic")
	const want = "false false false false false true true true true true false"
	require.Equal(t, want, forcedIn(eventsAs(c, c.Token, repo)))
	harness.Eventually(t, func() error {
		var events []types.Event
		for _, e := range harness.Decode[types.FeedPage](c.REST(c.Token, 0).Call("GET events", "").Is(http.StatusOK)).Events {
			if e.Repository == repo {
				events = append(events, e.Event)
			}
		}
		if got := forcedIn(events); got != want {
			return fmt.Errorf("the cluster's feed has %s", got)
		}
		return nil
	})

	c.Quorate("repo", "erase", repo, third.String(), "--yes")
	require.Equal(t, "false false false unknown unknown true true true true true false", forcedIn(eventsAs(c, c.Token, repo)))
}

func eventsSayWhichSettingsChanged(t *testing.T, c *harness.Cluster, repo string) {
	c.NewRepo(repo)
	const main = `{"no_force":true,"no_delete":false,"pattern":"refs/heads/main"}`
	const tags = `{"no_force":false,"no_delete":true,"pattern":"refs/tags/*"}`
	const hook = `{"pre_receive":{"url":"https://example.com/"}}`
	rules := func(list string) string { return `{"protections":[` + list + `]}` }
	for _, step := range []struct{ request, body, old, new string }{
		{"PUT protections", main, rules(""), rules(main)},
		{"PUT protections", tags, rules(""), rules(tags)},
		{"PATCH protections", `{"pattern":"refs/heads/main","pushers":["ci"]}`,
			rules(main), rules(main[:len(main)-1] + `,"pushers":["ci"]}`)},
		{"DELETE protections?pattern=refs/tags/*", "", rules(tags), rules("")},
		{"PATCH settings", `{"read_only":true,"blocked":false}`, `{"read_only":false}`, `{"read_only":true}`},
		{"PATCH settings", `{"pre_receive":{"url":"https://example.com/","secret":"one"}}`, `{"pre_receive":{"url":""}}`, hook},
		{"PATCH settings", `{"pre_receive":{"url":"https://example.com/","secret":"two"}}`, hook, hook},
	} {
		c.REST(c.Token, 0).Call(strings.Replace(step.request, " ", " repos/"+repo+"/-/", 1), step.body).Is(http.StatusOK)
		events := eventsAs(c, c.Token, repo)
		change, err := json.Marshal(events[len(events)-1].Settings)
		require.NoError(t, err)
		require.JSONEq(t, `{"old":`+step.old+`,"new":`+step.new+`}`, string(change))
	}
	for _, event := range eventsAs(c, tokenFor(c, "write", repo), repo) {
		require.Nil(t, event.Settings, "only an admin may read settings")
	}
}

func aForgeNamesItsUser(t *testing.T, c *harness.Cluster, repo string) {
	work, asked := c.NewRepo(repo), make(chan string, 1)
	old := work.Commit("first")
	work.Commit("second")
	work.Git("push", "origin", "HEAD~:refs/heads/main", "HEAD:refs/heads/topic")
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		question, _ := io.ReadAll(r.Body)
		asked <- string(question)
	}))
	defer hook.Close()
	_, err := c.API.Configure(t.Context(), repo, types.Settings{
		PreReceive:  &types.Webhook{URL: hook.URL, Secret: hookSecret},
		Protections: &[]types.Protection{{Pattern: "refs/heads/main", Pushers: []string{"forge"}}},
	})
	require.NoError(t, err)
	forge := c.Quorate("token", "create", "--repo", repo, "--scope=admin", "--subject=forge")
	merge := func(token, user string) harness.Answer {
		body := fmt.Sprintf(`{"branch": "main", "old": "%s", "source": "topic"}`, old)
		return c.REST(token, 0).Call("POST repos/"+repo+"/-/merge", body, types.OnBehalfOfHeader, user)
	}
	merge(c.Quorate("token", "create", "--repo", repo, "--scope=write", "--subject=forge"), "ada").Is(http.StatusForbidden, "admin scope")
	merge(forge, "").Is(http.StatusBadRequest, "1 to 200 bytes")
	merge(forge, "ada\u200b").Is(http.StatusBadRequest, "invisible")
	merge(forge, "adá").Is(http.StatusOK)

	require.Contains(t, <-asked, `"on_behalf_of":"adá"`)
	events := eventsAs(c, c.Token, repo)
	require.Equal(t, "forge for adá", events[len(events)-1].Pusher+" for "+events[len(events)-1].OnBehalfOf)
	awaitLogged(t, c, "on_behalf_of=adá")
}

func awaitLogged(t *testing.T, c *harness.Cluster, pattern string) {
	harness.Eventually(t, func() error {
		if log, err := os.ReadFile(c.Process("gateway1").Log); !regexp.MustCompile(pattern).Match(log) {
			return fmt.Errorf("the log lacks %s: %w", pattern, err)
		}
		return nil
	})
}

func theLogHasTheClientBehindAProxy(t *testing.T, c *harness.Cluster, repo string) {
	work := c.NewRepo(repo)
	work.Commit("first")
	work.Git("-c", "http.extraHeader=X-Forwarded-For: 198.51.100.1, 192.0.2.7", "push", "origin", "HEAD:refs/heads/main")
	awaitLogged(t, c, `msg=push .*remote=192.0.2.7 proxy=127.0.0.1:\d+ repo=`+repo)
	c.REST(c.Token, 0).Call("POST repos/"+repo+"/-/prune", "", "X-Forwarded-For", "192.0.2.8").Is(http.StatusNoContent)
	awaitLogged(t, c, `msg=push .*remote=192.0.2.8 proxy=127.0.0.1:\d+ repo=`+repo)
}
