package clients

import (
	"net/http"
	"strings"
	"testing"

	"quorate/internal/config"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestAForkObeysTheLimitsOfAPush(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	f.setLimits(t, func(l *config.Limits) { l.MaxUpdates, l.MaxUpdateBytes = 3, 200 })
	admin := f.REST(f.Token, 0)
	for limit, tags := range map[string][]string{
		"max_updates":      {"a", "b", "c"},
		"max_update_bytes": {strings.Repeat("a", 100), strings.Repeat("b", 100)},
	} {
		work := gittest.New(t, git.SHA1)
		work.Commit("first", "a", "1")
		admin.Call("PUT repos/"+limit, "").Is(http.StatusCreated)
		work.Git("push", f.Remote(0, limit), "main")
		fork := `{"fork_of": "` + limit + `"}`
		admin.Call("PUT repos/"+limit+"~early", fork).Is(http.StatusCreated)
		for _, tag := range tags {
			work.Git("push", f.Remote(0, limit), "main:refs/tags/"+tag)
		}
		admin.Call("PUT repos/"+limit+"~late", fork).Is(http.StatusBadRequest, "limits."+limit)
		admin.Call("GET repos/"+limit+"~late", "").Is(http.StatusNotFound)
		admin.Call("PUT repos/"+limit+"~late", `{"fork_of": "`+limit+`", "fork_refs": "default"}`).Is(http.StatusCreated)
		admin.Call("PUT repos/"+limit+"~early", fork).Is(http.StatusOK)
	}
}
