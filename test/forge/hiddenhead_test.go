package forge_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"quorate/test/harness"
)

func TestAHiddenDefaultBranchIsNamedOnlyToAnAdmin(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	work.Commit("first")
	work.Git("push", "origin", "main", "main:security/cve-1")
	c.Quorate("repo", "settings", "app", "--hidden-from-fetch", "refs/heads/security/", "--default-branch", "security/cve-1")
	c.Converge("app")
	admin, reader := c.REST(c.Token, 0), c.REST(tokenFor(c, "read", "app*"), 0)
	admin.Call("PUT repos/app~eve", `{"fork_of": "app"}`).Is(http.StatusCreated, `"head":"refs/heads/main"`)
	for _, line := range []string{"GET repos/app", "GET repos?prefix=app", "GET repos/app/-/events?all=true"} {
		admin.Call(line, "").Is(http.StatusOK, `"head":"refs/heads/security/cve-1"`)
		assert.NotContains(t, reader.Call(line, "").Is(http.StatusOK).Body, "cve-1", line)
	}
}
