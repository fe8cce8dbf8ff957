package handlers

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/gateway"
	"quorate/internal/services/inspect"
)

// promiseSecondVersion has every node answer as one that has promised version 2 of each group.
func (w *world) promiseSecondVersion() {
	w.page = func(_ string, page *inspect.Page) { page.Versions = slices.Repeat([]uint64{2}, len(page.Groups)) }
}

func TestListCountsNoMajorityOfAnOutdatedMap(t *testing.T) {
	w := newWorld(t, 3)
	w.put("a", newHistory(0))
	w.promiseSecondVersion()
	require.Contains(t, ask[types.Error](w, "GET repos", "", http.StatusServiceUnavailable).Message, "could be incomplete")
	require.True(t, ask[types.RepoPage](w, "GET repos?partial=true", "", http.StatusOK).Incomplete)
}

func TestListWaitsForAMapThatIsOnItsWay(t *testing.T) {
	w := newWorld(t, 3)
	w.put("a", newHistory(0))
	w.promiseSecondVersion()
	answer, learn := w.page, sync.OnceFunc(func() {
		time.AfterFunc(2*mapGap, func() {
			for group := range w.groups.Groups() {
				next := w.groups.Config(group).CloneVT()
				next.Version = 2
				w.groups.Learn(next)
			}
		})
	})
	w.page = func(node string, page *inspect.Page) {
		answer(node, page)
		learn()
	}
	require.Equal(t, []string{"a"}, w.list(100))
}

func TestATokenListsWhatItsGlobMatchesAndLearnsNoOtherName(t *testing.T) {
	w := newWorld(t, 3)
	for _, name := range []string{"a/app", "a/apple", "b/app", "z/app"} {
		w.put(name, newHistory(0))
	}
	for i := range types.MaxPage + 1 {
		w.put(fmt.Sprint("secret/", i), newHistory(0))
	}
	access, admin := authtest.NewAccess(t)
	api := New(Options{Access: access, Cluster: w, Repos: w, Inspect: w, Map: w.groups, Memory: gateway.NewBudget("test", 1<<30)})
	for glob, want := range map[string][]string{"a/app": {"a/app"}, "*/app": {"a/app", "b/app", "z/app"}, "*/none": nil} {
		token, err := access.Issue(&admin.Token, auth.Grant{Subject: "ann", Repo: glob, Scope: auth.Read}, time.Hour)
		require.NoError(t, err)
		var names []string
		for after, more := "", true; more; more = after != "" {
			request, answer := httptest.NewRequest(http.MethodGet, types.Prefix+"repos?limit=1&after="+after, nil), httptest.NewRecorder()
			request.SetBasicAuth("", token.Secret)
			api.ServeHTTP(answer, request)
			require.Equal(t, http.StatusOK, answer.Code, answer.Body.String())
			require.NotRegexp(t, "secret|apple", answer.Body.String())
			var page types.RepoPage
			require.NoError(t, json.Unmarshal(answer.Body.Bytes(), &page))
			for _, repo := range page.Repos {
				names = append(names, repo.Name)
			}
			after = page.Next
		}
		require.Equal(t, want, names)
	}
}
