package lfs

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/test/harness"
)

func TestClientsNeitherSeeNorWriteTables(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("app")
	tip := work.Commit("first").String()
	work.Git("push", "origin", "main")
	// Nothing answers at this webhook, so it would refuse any write that it was asked about.
	c.Quorate("repo", "protect", "app", "refs/*", "--pusher", "nobody")
	c.REST(c.Token, 0).Call("PATCH repos/app/-/settings", `{"pre_receive": {"url": "http://127.0.0.1:1/", "secret": "a long enough secret"}}`).Is(http.StatusOK)
	lfs := c.LFS(c.Token, 0, "app")
	lfs.Upload("file")
	lfs.Lock("a.bin")
	c.Quorate("repo", "fork", "app", "app~open")
	work.Git("remote", "set-url", "origin", c.Remote(1, "app~open"))

	table := protocol.InheritedTableRefs + "lfs"
	asBackup := []string{"-c", "http.extraHeader=" + types.TransferHeader + ": " + types.TransferAsSelf}
	require.Contains(t, work.Git(append(asBackup, "ls-remote", "origin")...), table)
	for _, version := range []string{"0", "2"} {
		require.NotContains(t, work.Git("-c", "protocol.version="+version, "ls-remote", "origin"), protocol.ReservedRefs)
	}
	for _, secret := range []string{c.Token, token(c, "bot", "read", "*")} {
		for _, path := range []string{"refs", "refs?commits=true", "refs?prefix=refs/quorate/", "events", "events?all=true"} {
			require.NotContains(t, c.REST(secret, 0).Call("GET repos/app/-/"+path, "").Is(http.StatusOK).Body, protocol.ReservedRefs)
		}
	}
	require.NotContains(t, c.REST(c.Token, 0).Call("GET repos/app/-/events", "").Body, `"table"`)
	c.REST(token(c, "bot", "read", "*"), 0).Call("GET repos/app/-/tree?rev="+table, "").Is(http.StatusNotFound)

	for _, ref := range []string{table, protocol.ReservedRefs + "mine"} {
		_, err := work.Try(nil, "push", "--force", "origin", "main:"+ref)
		require.ErrorContains(t, err, "is reserved")
	}
	update := func(ref, old, value string) harness.Answer {
		return c.REST(c.Token, 0).Call("POST repos/app~open/-/refs", fmt.Sprintf(`{"updates": [{"ref": %q, "old": %q, "new": %q}]}`, ref, old, value))
	}
	commit, _, _ := strings.Cut(work.Git(append(asBackup, "ls-remote", "origin", table)...), "\t")
	update(table, commit, strings.Repeat("0", 40)).Is(http.StatusForbidden, "is reserved")
	update("refs/quorate", "", tip).Is(http.StatusForbidden, "is reserved")
	work.Git("push", "--mirror", "origin")
	require.True(t, c.LFS(c.Token, 0, "app~open").Has("file"))

	// An earlier release let clients use the prefix. What they left there can be fetched, and deleted.
	work.Git(append(asBackup, "push", "origin", "main:"+protocol.ReservedRefs+"old")...)
	work.Git("fetch", "origin", protocol.ReservedRefs+"old")
	work.Git("push", "origin", ":"+protocol.ReservedRefs+"old")
}
