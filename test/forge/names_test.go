package forge_test

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestNames(t *testing.T) {
	t.Parallel()
	shared := harness.Start(t, "--gateways=1")
	t.Run("that are not UTF-8 stay apart", func(t *testing.T) {
		c, source := shared.For(t), gittest.New(t, git.SHA1)
		id := source.Commit("first", "a", "1").String()
		source.Git("branch", "caf\xe8")
		source.Git("checkout", "--quiet", "-b", "caf\xe9")
		c.Quorate("import", "latin", source.Dir)
		require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "latin")))
		require.Equal(t, 1, report(t, c, "import", "latin", source.Dir).Unchanged)

		admin := c.REST(c.Token, 0)
		first := harness.Decode[types.RefPage](admin.Call("GET repos/latin/-/refs?limit=1", ""))
		second := harness.Decode[types.RefPage](admin.Call("GET repos/latin/-/refs?limit=1&after="+url.QueryEscape(first.Next), ""))
		require.Equal(t, []string{`refs/heads/caf\xe8`, `refs/heads/caf\xe9`}, []string{first.Refs[0].Ref, second.Refs[0].Ref})
		admin.Call("GET repos/latin/-/events", "").Is(http.StatusOK, `caf\\xe8`, `caf\\xe9`)
		admin.Call("POST repos/latin/-/refs", `{"updates": [{"ref": "refs/heads/caf`+"\xe8"+`", "new": ""}]}`).Is(http.StatusBadRequest, "not UTF-8")

		c.Quorate("repo", "protect", "latin", "refs/heads/caf\xe8", "--no-delete")
		dir := t.TempDir()
		c.Quorate("backup", dir, "--prefix=latin")
		c.Quorate("repo", "purge", "latin", "--yes")
		c.Quorate("restore", dir, "--force")
		require.Equal(t, listing(source, "."), listing(source, c.Remote(0, "latin")))
		c.Try("repo", "update", "latin", first.Refs[0].Ref, "--old", id, "--new", types.HexID(nil, git.SHA1.Size())).Fails(t, "protected")
	})
	t.Run("with invisible characters are refused", func(t *testing.T) {
		c := shared.For(t)
		c.NewRepo("pasted")
		c.Try("repo", "protect", "pasted", "refs/heads/main\u200b", "--no-force").Fails(t, "U+200B")
		c.Try("repo", "protect", "pasted", "refs/heads/main", "--pusher=ada\u00a0").Fails(t, "U+00A0")
		c.Try("repo", "settings", "pasted", "--hidden=refs/pull\ufeff/").Fails(t, "U+FEFF")
		c.Try("repo", "create", "pasted2", "--default-branch=main\ufe0f").Fails(t, "U+FE0F")
		harness.Run(t, nil, "init", "--dir", t.TempDir(), "a@east", "b@east\u200b", "c@west").Fails(t, "U+200B")
		require.Contains(t, c.Quorate("repo", "protect", "pasted", `refs/heads/main\xe2\x80\x8b`, "--no-force"), "main\u200b")
	})
	t.Run("given again add to what was given", func(t *testing.T) {
		c := shared.For(t)
		c.NewRepo("ruled")
		c.Quorate("repo", "protect", "ruled", "refs/heads/main", "--no-force")
		c.Quorate("repo", "protect", "ruled", "refs/heads/main", "--pusher=ci")
		require.Contains(t, c.Quorate("repo", "protect", "ruled", "refs/heads/main", "--no-delete"), `no-force=true no-delete=true pushers=["ci"]`)
		require.Contains(t, c.Quorate("repo", "settings", "ruled", "--hidden=refs/a/,refs/b/", "--hidden=refs/c/"), "refs/a/,refs/b/,refs/c/")
		require.NotContains(t, c.Quorate("repo", "settings", "ruled", "--hidden="), "refs/a/")
	})
}
