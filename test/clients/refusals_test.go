package clients

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	gogit "github.com/go-git/go-git/v5"
	"github.com/go-git/go-git/v5/plumbing/transport"
	gitssh "github.com/go-git/go-git/v5/plumbing/transport/ssh"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/git/wire"
)

// postAs sends a push's request with a User-Agent, and returns the status and the body.
func postAs(t *testing.T, agent, repoURL string, body []byte) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, repoURL+"/git-receive-pack", bytes.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"User-Agent": {agent}, "Content-Type": {"application/x-git-receive-pack-request"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func TestClientsUnderstandWhatIsRefused(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	t.Run("a probe that lacks its Bearer credential passes, and nothing else does", func(t *testing.T) {
		s := f.stage(t, way{})
		push := s.request(trunk, s.commit(s.work, 1), s.work.Pack("main"))
		for _, name := range []string{s.name, "missing"} {
			url := f.URLs[0] + "/" + name + ".git"
			for _, agent := range []string{"git/2.46.0", "git/2.50.1 (Apple Git-155)", "git/2.53.0"} {
				status, text := postAs(t, agent, url, []byte(wire.FlushPacket))
				require.Equal(t, http.StatusOK, status)
				require.Empty(t, text)
				for _, body := range [][]byte{push, []byte("0001"), []byte("00000000")} {
					status, _ = postAs(t, agent, url, body)
					require.Equal(t, http.StatusUnauthorized, status)
				}
			}
			status, _ := postAs(t, "git/2.54.0", url, []byte(wire.FlushPacket))
			require.Equal(t, http.StatusUnauthorized, status)
		}
	})
	t.Run("a push that asks for no report is told that the fault is its own", func(t *testing.T) {
		s := f.stage(t, way{})
		tip, pack := s.publish(1), s.work.Pack("main")
		for ref, reason := range map[string]string{trunk: "already at your value", trunk + "/inner": "exists"} {
			create := wire.Append(nil, strings.Repeat("0", 40), " ", tip.String(), " ", ref)
			status, text := postAs(t, "other", s.url, slices.Concat(create, []byte(wire.FlushPacket), pack))
			require.Equal(t, http.StatusBadRequest, status, text)
			require.Contains(t, text, reason)
		}
	})
	t.Run("go-git knows a missing repository over SSH", func(t *testing.T) {
		keys, err := gitssh.NewPublicKeysFromFile("git", f.keyFile, "")
		require.NoError(t, err)
		keys.HostKeyCallback = ssh.InsecureIgnoreHostKey()
		_, err = gogit.PlainClone(t.TempDir(), true, &gogit.CloneOptions{URL: f.SSH[0] + "/missing.git", Auth: keys})
		require.ErrorIs(t, err, transport.ErrRepositoryNotFound)
	})
}
