package lfs

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestAFileCountsOnlyOnceItMatchesItsIDAndIsStored(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("team/app")
	first, second, file := c.LFS(c.Token, 0, "team/app"), c.LFS(c.Token, 1, "team/app"), noise(1, 300<<10)
	path := "objects/" + harness.LFSID(file)
	first.Batch("download", file).Is(http.StatusOK, `"code":404`)
	first.Batch("upload", file).Is(http.StatusOK, `"href":"`+first.URL+"/"+path, `"authenticated":true`)
	for _, wrong := range []string{file[1:], file + "x", "", "x" + file[1:]} {
		first.Call("PUT "+path, wrong).Is(http.StatusUnprocessableEntity, "not the file's id")
	}
	require.False(t, second.Has(file))
	require.Empty(t, storedFiles(t, c))

	first.Upload(file)
	require.True(t, second.Has(file))
	require.NotContains(t, second.Batch("upload", file).Is(http.StatusOK).Body, "actions")
	require.Equal(t, file[1000:], second.Call("GET "+path, "", "Range", "bytes=1000-").Is(http.StatusPartialContent).Body)
	first.Call("PUT "+path, "other bytes").Is(http.StatusUnprocessableEntity)
	require.True(t, second.Has(file))

	// The store loses it. A client that still has it must be asked for it again.
	require.NoError(t, os.Remove(storedFiles(t, c)[0]))
	second.Call("GET "+path, "").Is(http.StatusGone, "lost this file")
	second.Batch("upload", file).Is(http.StatusOK, `"actions"`)
	second.Upload(file)
	require.True(t, first.Has(file))
	require.Len(t, storedFiles(t, c), 1)

	first.Upload("")
	require.True(t, second.Has(""))
}

func TestBadRequestsAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	lfs, id := c.LFS(c.Token, 0, "app"), harness.LFSID("file")
	lfs.Upload("file")
	batch := func(operation, object string) string {
		return fmt.Sprintf(`{"operation": %q, "objects": [%s]}`, operation, object)
	}
	for body, want := range map[string]struct {
		status int
		text   string
	}{
		"{":                {422, "JSON"},
		batch("erase", ""): {422, "upload or download"},
		`{"operation": "upload", "transfers": ["tus"]}`:                             {422, "basic"},
		`{"operation": "upload", "hash_algo": "md5"}`:                               {409, "sha256"},
		batch("upload", strings.Repeat("{},", 999)+"{}"):                            {413, "at most 999"},
		strings.Repeat(" ", 1<<20+1):                                                {413, "at most"},
		batch("upload", `{"oid": "../../x", "size": 1}`):                            {200, `"code":422`},
		batch("upload", `{"oid": "`+harness.LFSID("x")+`", "size": -1}`):            {200, `"code":422`},
		batch("upload", `{"oid": "`+harness.LFSID("x")+`", "size": 1099511627776}`): {200, "max_lfs_file_bytes"},
		batch("download", `{"oid": "`+id+`", "size": 5}`):                           {200, "has 4 bytes"},
		batch("download", ""):                                                       {200, `"objects":[]`},
	} {
		lfs.Call("POST objects/batch", body).Is(want.status, want.text)
	}
	lfs.Call("GET objects/"+strings.ToUpper(id), "").Is(http.StatusUnprocessableEntity)
	lfs.Call("DELETE objects/"+id, "").Is(http.StatusNotFound)
	c.LFS(c.Token, 0, "missing").Batch("download", "file").Is(http.StatusNotFound, "repository not found")

	// A proxy that ends TLS must not have the client send its credentials in the clear.
	lfs.Call("POST objects/batch", batch("download", `{"oid": "`+id+`", "size": 4}`), "X-Forwarded-Proto", "https", "X-Forwarded-Host", "git.example.com").
		Is(http.StatusOK, `"href":"https://git.example.com/app.git/info/lfs/objects/`+id)
}

func TestAFileIsReadOnlyThroughARepositoryThatHasIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	work := c.NewRepo("acme/app")
	work.Commit("first", "a.bin", harness.LFSPointer("shared"))
	work.Git("push", "origin", "main")
	c.NewRepo("other/app")
	parent := c.LFS(token(c, "ada", "write", "acme/*"), 0, "acme/app")
	parent.Upload("shared")

	stranger := token(c, "eve", "write", "other/*")
	c.LFS(stranger, 0, "acme/app").Call("GET objects/"+harness.LFSID("shared"), "").Is(http.StatusForbidden)
	c.LFS("", 0, "acme/app").Call("GET objects/"+harness.LFSID("shared"), "").Is(http.StatusUnauthorized)
	require.False(t, c.LFS(stranger, 0, "other/app").Has("shared"))
	c.LFS(stranger, 0, "other/app").Batch("upload", "shared").Is(http.StatusOK, `"actions"`)

	reader := c.LFS(token(c, "bot", "read", "acme/*"), 1, "acme/app")
	require.True(t, reader.Has("shared"))
	reader.Batch("upload", "new").Is(http.StatusForbidden)
	reader.Call("PUT objects/"+harness.LFSID("new"), "new").Is(http.StatusForbidden)

	for _, which := range []string{"all", "default", "none"} {
		c.Quorate("repo", "fork", "acme/app", "acme/app~"+which, "--refs", which)
		require.True(t, c.LFS(c.Token, 1, "acme/app~"+which).Has("shared"), which)
	}
	require.Len(t, storedFiles(t, c), 1)
	fork := c.LFS(c.Token, 1, "acme/app~all")
	parent.Upload("the parent's")
	fork.Upload("the fork's")
	require.False(t, fork.Has("the parent's"))
	require.False(t, parent.Has("the fork's"))

	c.Quorate("repo", "settings", "acme/app", "--read-only")
	parent.Call("PUT objects/"+harness.LFSID("new"), "new").Is(http.StatusForbidden, "read-only")
	parent.Call("POST locks", `{"path": "a.bin"}`).Is(http.StatusForbidden, "read-only")
	require.True(t, parent.Has("shared"))
	c.Quorate("repo", "settings", "acme/app", "--blocked")
	parent.Call("GET objects/"+harness.LFSID("shared"), "").Is(http.StatusForbidden, "blocked")
}

func TestUploadsThatArriveTogetherKeepToTheQuota(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	c.Quorate("repo", "settings", "app", "--quota", "1100KiB")
	var taken atomic.Int32
	var uploads sync.WaitGroup
	for i := range 24 {
		uploads.Go(func() {
			file := noise(byte(i), 200<<10)
			if answer := c.LFS(c.Token, i%2, "app").Call("PUT objects/"+harness.LFSID(file), file); answer.Status == http.StatusOK {
				taken.Add(1)
			} else {
				answer.Is(http.StatusInsufficientStorage, "over quota")
			}
		})
	}
	uploads.Wait()
	require.EqualValues(t, 5, taken.Load())
	require.Len(t, storedFiles(t, c), 5)
	c.LFS(c.Token, 0, "app").Batch("upload", noise(99, 200<<10)).Is(http.StatusOK, `"code":507`)

	// What a fork shares does not count against its own quota.
	c.Quorate("repo", "fork", "app", "app~fork")
	c.Quorate("repo", "settings", "app~fork", "--quota", "300KiB")
	c.LFS(c.Token, 0, "app~fork").Upload(noise(99, 200<<10))
}

func TestUploadsThroughBothGatewaysOutliveTheCoordinator(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	coordinator := c.Coordinator("app")
	const clients, each = 16, 12
	var uploads sync.WaitGroup
	for i := range clients {
		uploads.Go(func() {
			for n := range each {
				if i == 0 && n == each/3 {
					c.Kill(coordinator)
				}
				c.LFS(c.Token, i%2, "app").Upload(fmt.Sprint(i/2, " ", n)) // Each file comes through both gateways at once.
			}
		})
	}
	uploads.Wait()
	for i := range clients / 2 * each {
		require.True(t, c.LFS(c.Token, i%2, "app").Has(fmt.Sprint(i/each, " ", i%each)))
	}
	require.Len(t, storedFiles(t, c), clients/2*each)
}

func TestAClientThatRepeatsItsExtraHeadersIsNotGivenASecondAuthorization(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.NewRepo("app")
	lfs, id := c.LFS(c.Token, 0, "app"), harness.LFSID("file")
	lfs.Upload("file")
	batch := `{"operation": "download", "objects": [{"oid": "` + id + `", "size": 4}]}`
	lfs.Call("POST objects/batch", batch, "User-Agent", "git-lfs/3.8.1 (GitHub)").Is(http.StatusOK, `"Authorization"`)
	answer := lfs.Call("POST objects/batch", batch, "User-Agent", "git-lfs/3.3.0 (GitHub)").Is(http.StatusOK, `"Quorate-Authorization"`)
	require.NotContains(t, answer.Body, `"Authorization"`)

	download := func() harness.Answer {
		return c.LFS("", 1, "app").Call("GET objects/"+id, "", "Authorization", "", "Quorate-Authorization", "Bearer "+c.Token)
	}
	download().Is(http.StatusOK, "file")
	c.Quorate("repo", "settings", "app", "--lfs-url", "https://lfs.example.com/app")
	download().Is(http.StatusConflict)
}
