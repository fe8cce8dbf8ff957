package lfs

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestNoUploadBringsBackAFileThatWasErased(t *testing.T) {
	t.Parallel()
	const secret = "hunter2"
	c := harness.Start(t)
	work, files := c.NewRepo("app"), c.LFS(c.Token, 0, "app")
	work.Commit("base")
	work.Commit("leak", "key.bin", harness.LFSPointer(secret))
	work.Git("push", "origin", "main")
	work.Git("push", "--force", "origin", "main^:main")

	// The gateway asks for the body once it has read the repository, which is before the erase.
	slow, err := net.Dial("tcp", strings.TrimPrefix(c.URLs[0], "http://"))
	require.NoError(t, err)
	defer slow.Close()
	answers := bufio.NewReader(slow)
	send := func(text string) int {
		_, err := fmt.Fprint(slow, text)
		require.NoError(t, err)
		answer, err := http.ReadResponse(answers, nil)
		require.NoError(t, err)
		defer answer.Body.Close()
		return answer.StatusCode
	}
	require.Equal(t, http.StatusContinue, send(fmt.Sprintf(
		"PUT /app.git/info/lfs/objects/%s HTTP/1.1\r\nHost: quorate\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n",
		harness.LFSID(secret), c.Token, len(secret))))
	c.Try("repo", "erase", "app", work.Git("rev-parse", "main:key.bin"), "--yes")
	require.Equal(t, http.StatusForbidden, send(secret))

	require.Contains(t, files.Batch("upload", secret).Body, "was erased")
	files.Call("PUT objects/"+harness.LFSID(secret), secret).Is(http.StatusForbidden)
	requireStored(t, c)
	files.Upload("another")
}
