package renames_test

import (
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/test/harness"
)

func TestATransferKeepsAllAndEndsTheOldOwnersRights(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	work := h.seed("acme/app")
	h.Quorate("repo", "protect", "acme/app", "refs/heads/main", "--no-force")
	h.LFS(h.acme, 0, "acme/app").Upload("a large file")
	h.Quorate("repo", "fork", "acme/app", "acme/app~fix")
	h.serves(h.acme, "acme/app", work) // Both gateways have it in their caches.
	before := h.Show("acme/app")
	cursor := harness.Decode[types.FeedPage](h.REST(h.Token, 0).Call("GET events?cursor=now", "")).Cursor

	h.rename(h.acme, 0, "acme/app", "newco/app").Is(http.StatusForbidden, "newco/app")
	h.Quorate("repo", "rename", "acme/app", "newco/app")

	require.ErrorContains(t, push(work, h.RemoteAs(h.acme, 1, "acme/app")), "not found")
	h.hides(h.acme, "acme/app")
	h.hides(h.acme, "newco/app")
	h.hides(h.token("read:third/*"), "acme/app")
	h.LFS(h.acme, 1, "acme/app").Batch("download", "a large file").Is(http.StatusNotFound)
	require.NoError(t, push(work, h.RemoteAs(h.newco, 1, "newco/app")))
	require.NoError(t, push(work, h.RemoteAs(h.newco, 0, "acme/app")))
	h.serves(h.newco, "newco/app", work)
	h.serves(h.newco, "acme/app", work)
	require.True(t, h.LFS(h.newco, 1, "newco/app").Has("a large file"))
	require.True(t, h.LFS(h.newco, 0, "acme/app").Has("a large file"))
	h.LFS(h.newco, 1, "newco/app").Upload("another")
	_, err := work.Try(nil, "push", "--force", h.RemoteAs(h.newco, 0, "newco/app"), "HEAD~:main")
	require.ErrorContains(t, err, "protected")

	moved := h.REST(h.newco, 1).Call("GET repos/acme/app/-/refs?limit=1", "").Is(http.StatusTemporaryRedirect)
	require.Equal(t, "/api/v1/repos/newco/app/-/refs?limit=1", moved.Header.Get("Location"))
	after := h.Show("acme/app")
	require.Equal(t, []any{"newco/app", "acme/app", before.Generation}, []any{after.Name, after.StoredName, after.Generation})
	h.Try("repo", "delete", "acme/app").Fails(t, "is now named newco/app")
	h.REST(h.acme, 0).Call("PUT repos/acme/app", "").Is(http.StatusConflict, `"the name acme/app is taken"`)

	require.Equal(t, []string{"acme/app~fix"}, h.names(h.acme, ""))
	require.Equal(t, []string{"newco/app"}, h.names(h.newco, ""))
	require.Equal(t, []string{"acme/app~fix", "newco/app"}, h.names(h.Token, ""))
	require.Empty(t, h.names(h.Token, "deleted=true"))
	require.Equal(t, "newco/app", h.Show("acme/app~fix").ForkOf)
	for _, line := range []string{"GET repos/acme/app~fix", "GET repos"} {
		require.NotContains(t, h.REST(h.acme, 0).Call(line, "").Is(http.StatusOK).Body, "newco")
	}
	require.Len(t, harness.Decode[types.EventPage](h.REST(h.newco, 0).Call("GET repos/newco/app/-/events", "")).Events, 3)
	var told []string
	for len(told) < 4 {
		page := harness.Decode[types.FeedPage](h.REST(h.Token, 0).Call("GET events?wait=10&cursor="+cursor, "").Is(http.StatusOK))
		for _, e := range page.Events {
			if cursor = page.Cursor; e.Position > before.Position || e.Stored() != "acme/app" && e.Op != "create" {
				told = append(told, strings.Join([]string{e.Op, e.Repository, e.StoredName, e.RenamedFrom}, " "))
			}
		}
		require.NotEmpty(t, page.Events)
	}
	require.Equal(t, []string{"rename newco/app acme/app acme/app", "push newco/app acme/app ", "push newco/app acme/app ", "table newco/app acme/app "}, told)
	h.Quorate("verify")
	h.Quorate("verify", "newco/app", "acme/app")
}

// Each endpoint reads the repository in its own way, so each could forget to look at its name.
func TestNoEndpointServesTheOldOwner(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	spec, err := harness.Specification()
	require.NoError(t, err)
	admin, work := h.token("admin:acme/*"), h.seed("acme/app")
	id := work.ID("HEAD").String()
	bodies := map[string]string{
		"commits": `{"branch": "main", "old": "` + id + `", "message": "m", "author": {"name": "a", "email": "a@b"}, "changes": [{"path": "f", "content": "x"}]}`,
		"refs":    `{"updates": [{"ref": "refs/heads/new", "new": "` + id + `"}]}`, "rename": `{"name": "acme/back"}`,
		"objects": `{"objects": [{"rev": "main", "path": "file"}]}`, "merge": `{"branch": "main", "source": "main", "dry_run": true}`,
		"protections": `{"pattern": "refs/heads/*", "no_force": true}`,
	}
	queries := map[string]string{
		"GET raw": "?rev=main&path=file", "GET blame": "?rev=main&path=file", "GET compare": "?base=main&head=main", "GET archive": "?rev=main",
		"DELETE protections": "?pattern=refs/heads/*",
	}
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	position := h.Show("newco/app").Position
	for _, path := range slices.Sorted(maps.Keys(spec.Paths.Map())) {
		rest, ofRepo := strings.CutPrefix(path, "/repos/{name}")
		for method, operation := range spec.Paths.Value(path).Operations() {
			if !ofRepo || method+rest == http.MethodPut || operation.OperationID == "listPushedObjects" { // That takes no ordinary token.
				continue
			}
			// A gateway that has not heard of a repository's rename has only the handler's own checks to go by.
			name := "acme/" + strings.ToLower(operation.OperationID)
			work.Git("push", h.NewRepo(name).Git("remote", "get-url", "origin"), "HEAD:refs/heads/main")
			t.Run(operation.OperationID, func(t *testing.T) {
				t.Parallel()
				c, call := h.For(t), strings.TrimPrefix(rest, "/-/")
				body := ""
				if operation.RequestBody != nil {
					if body = bodies[call]; body == "" {
						body = "{}"
					}
				}
				c.REST(c.Token, 0).Call("POST repos/"+name+"/-/rename", `{"name": "newco/`+name+`"}`).Is(http.StatusOK)
				before := c.Show("newco/" + name).Position
				answer := c.REST(admin, 1).Call(method+" repos/"+name+rest+queries[method+" "+call], body)
				answer.Is(http.StatusNotFound, "no such repository")
				require.Empty(t, answer.Header.Get(types.PositionHeader)+answer.Header.Get("ETag"))
				require.Equal(t, before, c.Show("newco/"+name).Position)
			})
		}
	}
	h.REST(admin, 1).Call("PUT repos/acme/fork", `{"fork_of": "acme/app"}`).Is(http.StatusNotFound)
	h.NewRepo("acme/other")
	h.REST(admin, 1).Call("POST repos/acme/other/-/refs", `{"from": "acme/app", `+bodies["refs"][1:]).Is(http.StatusNotFound)
	h.REST(admin, 1).Call("POST verify", `{"names": ["acme/app"]}`).Is(http.StatusOK, "no such repository")
	require.Equal(t, position, h.Show("newco/app").Position)
}

func TestAForkOfAnyNameGoesByThatNameAlone(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	work := h.seed("acme/app")
	h.LFS(h.acme, 0, "acme/app").Upload("a large file")
	both := h.token("read:acme/app", "create:newco/*")
	h.REST(h.newco, 0).Call("PUT repos/newco/app", `{"fork_of": "acme/app"}`).Is(http.StatusForbidden)
	h.REST(both, 0).Call("PUT repos/newco/app", `{"fork_of": "acme/app"}`).Is(http.StatusCreated, `"name":"newco/app"`, `"fork_of":"acme/app"`)
	h.REST(both, 1).Call("PUT repos/newco/app", `{"fork_of": "acme/app"}`).Is(http.StatusOK)
	h.NewRepo("acme/lib")
	h.REST(h.Token, 1).Call("PUT repos/newco/app", `{"fork_of": "acme/lib"}`).Is(http.StatusConflict)
	h.serves(h.newco, "newco/app", work)
	require.True(t, h.LFS(h.newco, 1, "newco/app").Has("a large file"))
	require.NoError(t, push(work, h.RemoteAs(h.newco, 1, "newco/app")))

	stored := h.Show("newco/app").StoredName
	require.Equal(t, "acme/app", protocol.FamilyOf(stored))
	h.hides(h.acme, stored)
	h.hides(h.acme, "newco/app")
	require.Equal(t, []string{"acme/app", "acme/lib"}, h.names(h.acme, ""))
	require.Equal(t, []string{"newco/app"}, h.names(h.newco, ""))

	h.REST(h.newco, 0).Call("PUT repos/newco/app~fix", `{"fork_of": "newco/app"}`).Is(http.StatusCreated)
	h.serves(h.newco, "newco/app~fix", work)
	require.Equal(t, "newco/app", h.Show("newco/app~fix").ForkOf)
	h.REST(h.token("write:acme/app", "read:newco/app"), 1).Call("POST repos/acme/app/-/refs",
		`{"from": "newco/app", "updates": [{"ref": "refs/pull/1/head", "new": "`+work.ID("HEAD").String()+`"}]}`).Is(http.StatusOK)

	h.Quorate("repo", "purge", "--yes", "acme/app")
	h.serves(h.newco, "newco/app", work)
}

func TestNamesThroughDeletesAndPurges(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	work := h.seed("acme/app")
	h.Quorate("repo", "rename", "acme/app", "acme/tool")
	h.Quorate("repo", "rename", "acme/tool", "newco/app")
	h.serves(h.newco, "acme/tool", work)
	h.rename(h.Token, 1, "acme/tool", "newco/app").Is(http.StatusOK)
	h.rename(h.Token, 1, "acme/tool", "newco/other").Is(http.StatusConflict, "is now named newco/app")

	h.REST(h.newco, 0).Call("DELETE repos/newco/app", "").Is(http.StatusNoContent)
	require.Equal(t, []string{"newco/app"}, h.names(h.Token, "deleted=true"))
	require.Empty(t, h.names(h.acme, "deleted=true"))
	h.REST(h.acme, 1).Call("POST repos/acme/app/-/undelete", "").Is(http.StatusNotFound)
	h.REST(h.newco, 1).Call("PUT repos/newco/app", "").Is(http.StatusConflict, "deleted")
	h.rename(h.newco, 1, "newco/app", "newco/other").Is(http.StatusNotFound)
	h.REST(h.newco, 1).Call("POST repos/newco/app/-/undelete", "").Is(http.StatusNoContent)
	h.serves(h.newco, "newco/app", work)

	h.Quorate("repo", "rename", "newco/app", "acme/app")
	h.serves(h.acme, "acme/app", work)
	h.hides(h.newco, "newco/app")
	h.Quorate("repo", "rename", "acme/app", "newco/app")
	h.serves(h.newco, "newco/app", work)

	// A purge frees every name, though the other gateway still remembers where they led.
	h.REST(h.Token, 0).Call("POST repos/newco/app/-/purge", "").Is(http.StatusNoContent)
	h.hides(h.newco, "newco/app")
	for _, name := range []string{"acme/app", "acme/tool", "newco/app"} {
		h.serves(h.Token, name, h.seed(name))
	}
}

func TestBadRenamesAreRefused(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	work := h.seed("acme/app")
	h.NewRepo("acme/lib")
	for _, name := range []string{"", "acme/a b", "acme/x.git", "acme/app~@", "acme/app~unsent@1", "acme/" + strings.Repeat("x", 200)} {
		h.rename(h.Token, 0, "acme/app", name).Is(http.StatusBadRequest)
	}
	h.rename(h.acme, 0, "acme/none", "acme/new").Is(http.StatusNotFound)
	h.rename(h.acme, 0, "acme/app", "acme/lib").Is(http.StatusConflict, "taken")
	h.rename(h.token("write:*"), 0, "acme/app", "acme/new").Is(http.StatusForbidden)
	h.rename(h.token("create:acme/*", "admin:mine/*"), 0, "acme/app", "mine/app").Is(http.StatusForbidden, "admin")
	h.REST(h.acme, 0).Call("POST repos/acme/app/-/rename", `{"name": "acme/new"}`, "If-Match", `"1"`).Is(http.StatusPreconditionFailed)
	h.REST(h.Token, 0).Call("PATCH repos/acme/app/-/settings", `{"read_only": true}`).Is(http.StatusOK)
	h.rename(h.acme, 0, "acme/app", "acme/new").Is(http.StatusForbidden, "read-only")
	h.serves(h.acme, "acme/app", work)
	require.Equal(t, []string{"acme/app", "acme/lib"}, h.names(h.Token, ""))
}

func TestATransferMovesUsageAndRespectsLimits(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	work := h.NewRepo("acme/app")
	noise := make([]byte, 100_000)
	_, _ = rand.Read(noise)
	work.Commit("noise", "noise", string(noise))
	require.NoError(t, push(work, "origin"))
	h.LFS(h.acme, 0, "acme/app").Upload(string(noise))
	h.NewRepo("newco/first")
	holds := func(prefix string, repos, least, most uint64) {
		t.Helper()
		harness.Eventually(t, func() error {
			list, err := h.API.ListTenants(t.Context(), types.ListTenantsParams{Prefix: prefix})
			if err == nil && (list.Tenants[0].Repos != repos || list.Tenants[0].Bytes < least || list.Tenants[0].Bytes > most) {
				err = fmt.Errorf("still %+v", list)
			}
			return err
		})
	}
	h.Quorate("tenant", "set", "acme/", "--max-repos=1")
	h.Quorate("tenant", "set", "newco/", "--max-repos=1")
	holds("acme/", 1, 200_000, 220_000)
	h.Quorate("repo", "rename", "acme/app", "acme/tool") // It takes no more of its own tenant's room.
	h.Try("repo", "rename", "acme/tool", "newco/app").Fails(t, "over the tenant's limit")
	h.Try("repo", "fork", "acme/tool", "newco/app").Fails(t, "over the tenant's limit")
	h.Quorate("tenant", "set", "newco/", "--max-repos=3", "--max-bytes=150KB")
	h.Try("repo", "rename", "acme/tool", "newco/app").Fails(t, "over the tenant's limit")
	h.Quorate("tenant", "set", "newco/", "--max-bytes=250KB")
	h.Quorate("repo", "rename", "acme/tool", "newco/app")
	h.Quorate("repo", "fork", "newco/app", "newco/fork")
	holds("acme/", 0, 0, 0)
	holds("newco/", 3, 200_000, 220_000)
	h.Stop("node1")
	h.Up()
	holds("acme/", 0, 0, 0)
	holds("newco/", 3, 200_000, 220_000)

	_, _ = rand.Read(noise)
	work.Commit("noise", "noise", string(noise))
	require.ErrorContains(t, push(work, h.RemoteAs(h.newco, 1, "acme/app")), "newco/ may store")
	h.Quorate("repo", "create", "acme/more")
}
