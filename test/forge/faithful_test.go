package forge_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/test/harness"
)

func TestAnswersAreThoseOfAClone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t)
	for name, test := range map[string]func(*testing.T, *harness.Cluster){
		"a tag cannot empty a pull request":     aTagCannotEmptyAPullRequest,
		"people and messages are Git's":         peopleAndMessagesAreGits,
		"an archive describes by visible tags":  anArchiveDescribesByVisibleTags,
		"attributes reach merges and patches":   attributesReachMergesAndPatches,
		"a commit has people that Git can read": aCommitHasSoundPeople,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster.For(t))
		})
	}
}

func aTagCannotEmptyAPullRequest(_ *testing.T, c *harness.Cluster) {
	work, api := c.NewRepo("shadow"), c.REST(c.Token, 0)
	base := work.Commit("base", "a", "1").String()
	work.Commit("change", "a", "2")
	work.Git("push", "origin", base+":refs/heads/main", "main:refs/pull/1/head", "main:refs/tags/main")
	api.Call("GET repos/shadow/-/compare?base=main&head=refs/pull/1/head", "").Is(http.StatusBadRequest, "ambiguous", "refs/tags/main")
	api.Call("GET repos/shadow/-/compare?base=refs/heads/main&head=refs/pull/1/head", "").Is(http.StatusOK, `"ahead":1`)
	api.Call("POST repos/shadow/-/merge", `{"branch": "`+base+`", "source": "refs/pull/1/head", "dry_run": true}`).Is(http.StatusBadRequest, "object's id")
	api.Call("GET repos/shadow/-/raw?ref=refs/tags/main&path=a", "").Is(http.StatusBadRequest, "unknown parameter", "path, rev")
}

func peopleAndMessagesAreGits(t *testing.T, c *harness.Cluster) {
	work, api := c.NewRepo("people"), c.REST(c.Token, 0)
	for encoding, message := range map[string]string{"cp1251": "\xc8\xe2\xe0\xed\n", "SJIS": "\x93\xfa\x96\x7b\n"} {
		work.Pipe([]byte(message), "-c", "i18n.commitEncoding="+encoding, "commit", "--allow-empty", "--file=-")
	}
	work.Git("push", "origin", "main")
	old := work.ID("main").String()
	before := api.Call("GET repos/people/-/commits?rev="+old, "").Is(http.StatusOK).Header
	require.Equal(t, "private, no-cache", before.Get("Cache-Control"), "a .mailmap may yet come")
	tag := before.Get("ETag")
	api.Call("GET repos/people/-/commits?rev="+old, "", "If-None-Match", tag).Is(http.StatusNotModified)
	work.Commit("mailmap", ".mailmap", "Ada Lovelace <al@example.com> <ada@example.com>\n")
	work.Git("push", "origin", "main")

	answer, log := api.Call("GET repos/people/-/commits?rev="+old, "", "If-None-Match", tag).Is(http.StatusOK, "Lovelace", "Иван", "日本"), ""
	for _, commit := range harness.Decode[types.CommitPage](answer).Commits {
		log += commit.Author.Name + " " + commit.Author.Email + " " + commit.Committer.Name + " " + commit.Message
	}
	require.Equal(t, work.Git("log", "--format=%aN %aE %cN %s", old)+"\n", log)
	require.Equal(t, "private, no-cache", answer.Header.Get("Cache-Control"))
	api.Call("GET repos/people/-/commits?rev="+old, "", "If-None-Match", answer.Header.Get("ETag")).Is(http.StatusNotModified)
}

func anArchiveDescribesByVisibleTags(_ *testing.T, c *harness.Cluster) {
	work, admin, reader := c.NewRepo("described"), c.REST(c.Token, 0), c.REST(token(c, "read", "reader"), 1)
	work.Commit("first", ".gitattributes", "version export-subst", "version", "[$Format:%(describe)$]")
	work.Git("tag", "-am", "v1", "v1")
	tip := work.Commit("second").String()
	work.Git("push", "origin", "main", "v1")
	path := "GET repos/described/-/archive?format=tar&rev=" + tip
	tag := reader.Call(path, "").Is(http.StatusOK, "["+work.Git("describe")+"]").Header.Get("ETag")

	work.Git("tag", "-am", "embargoed", "embargo/v2")
	work.Git("push", "origin", "embargo/v2")
	admin.Call("PATCH repos/described/-/settings", `{"hidden_from_fetch": ["refs/tags/embargo/"]}`).Is(http.StatusOK)
	admin.Call(path, "", "If-None-Match", tag).Is(http.StatusOK, "[embargo/v2]")
	reader.Call(path, "", "If-None-Match", tag).Is(http.StatusNotModified)
	reader.Call(path, "").Is(http.StatusOK, "[v1-1-g")
}

func attributesReachMergesAndPatches(_ *testing.T, c *harness.Cluster) {
	work, api := c.NewRepo("attributes"), c.REST(c.Token, 0)
	work.Commit("base", "dir/.gitattributes", "lock binary", "dir/lock", "1\n2\n3\n4\n5\n")
	work.Git("checkout", "-b", "topic")
	work.Commit("five", "dir/lock", "1\n2\n3\n4\nfive\n")
	work.Git("checkout", "main")
	work.Commit("one", "dir/lock", "one\n2\n3\n4\n5\n")
	work.Git("push", "origin", "main", "topic")
	for _, method := range []string{"merge", "squash", "rebase"} {
		api.Call("POST repos/attributes/-/merge", `{"branch": "main", "source": "topic", "dry_run": true, "method": "`+method+`"}`).
			Is(http.StatusOK, `"conflicts":["dir/lock"]`)
	}
	api.Call("GET repos/attributes/-/compare?patches=true", "").Is(http.StatusOK, `"binary":true`)
}

func aCommitHasSoundPeople(t *testing.T, c *harness.Cluster) {
	work, api := c.NewRepo("authors"), c.REST(c.Token, 0)
	commit := func(author string) harness.Answer {
		return api.Call("POST repos/authors/-/commits", `{"branch": "main", "old": "", "message": "m", "changes": [], "author": {`+author+`}}`)
	}
	for _, author := range []string{
		`"name": "\u0001", "email": "a@b"`, `"name": "\";", "email": "a@b"`, `"name": "A", "email": "` + strings.Repeat("a", 2000) + `"`,
		`"name": "A", "email": "a@b", "date": "2030-01-31T12:00:00+24:30"`,
	} {
		commit(author).Is(http.StatusBadRequest, "author")
	}
	commit(`"name": "\tAda\r", "email": " a@b\r"`).Is(http.StatusOK)
	work.Git("fetch", "origin")
	require.Contains(t, work.Git("cat-file", "commit", "origin/main"), "\nauthor Ada <a@b> ")
}
