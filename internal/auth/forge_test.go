package auth

import (
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/auth/webhook"
	"quorate/internal/base/cache"
	"quorate/internal/config"
)

// forgeThatSays returns a Forge whose server gives one answer, and counts the questions.
func forgeThatSays(t *testing.T, status int, body string) (*Forge, *atomic.Int32) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		question, _ := io.ReadAll(r.Body)
		assert.Equal(t, webhook.Sign("s3cret", question), r.Header.Get(webhook.SignatureHeader))
		asked.Add(1)
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}))
	t.Cleanup(server.Close)
	cfg := config.DefaultGateway().Forge
	cfg.URL, cfg.SecretFile = server.URL, filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(cfg.SecretFile, []byte("s3cret\r\n"), 0o600))
	forge, err := NewForge(cfg)
	require.NoError(t, err)
	return forge, &asked
}

var push = Question{Credential: Credential{Type: "basic", User: "ada", Secret: "pw"}, Name: "ada/app", Action: Write}

func TestOnlyAClearYesFromTheForgeAllows(t *testing.T) {
	const yes = `{"subject": "ada", "repository": "r/1"}`
	for _, c := range []struct {
		status int
		body   string
	}{
		{500, yes}, {302, yes}, {204, ""}, {200, ""}, {200, "<html>log in</html>"}, {200, "{}"}, {200, `{"subject": "ada"}`},
		{200, `{"repository": "r/1"}`}, {200, `{"subject": "ada", "repository": "*"}`}, {200, `{"subject": "a\nb", "repository": "r/1"}`},
		{200, `{"subject": "ada", "repository": "r/1", "refs": ["main"]}`},
	} {
		forge, asked := forgeThatSays(t, c.status, c.body)
		for range 2 {
			_, err := forge.Ask(push)
			require.ErrorIs(t, err, ErrForgeFailed, "%v", c)
		}
		require.EqualValues(t, 2, asked.Load(), "a failure is not cached")
	}
}

func TestAForgeMayListManyReferences(t *testing.T) {
	listing := func(n int) *Forge {
		forge, _ := forgeThatSays(t, 200, `{"subject": "ada", "repository": "r/1", "refs": [`+strings.Repeat(`"refs/heads/feature/some-branch", `, n)+`"refs/heads/last"]}`)
		return forge
	}
	grant, err := listing(20_000).Ask(push)
	require.NoError(t, err)
	require.NoError(t, grant.Refs.Check("refs/heads/last"))
	require.ErrorContains(t, grant.Refs.Check("refs/heads/main"), "or 19981 more")
	_, err = listing(40_000).call(push, nil)
	require.ErrorContains(t, err, "over 1048576 bytes")
}

func TestAnAnswerStandsBrieflyAndForOneQuestion(t *testing.T) {
	forge, asked := forgeThatSays(t, 200, `{"subject": "ada", "repository": "r/1"}`)
	now := time.Now()
	forge.now = func() time.Time { return now }
	otherPassword, otherName, otherAction := push, push, push
	otherPassword.Credential.Secret, otherName.Name, otherAction.Action = "pw2", "ada/other", Read
	for _, q := range []Question{push, otherPassword, otherName, otherAction, push} {
		grant, err := forge.Ask(q)
		require.NoError(t, err)
		require.True(t, grant.Allows("r/1", q.Action))
		require.False(t, grant.Allows("r/1", Admin) || grant.Allows("r/2", Read))
	}
	require.EqualValues(t, 4, asked.Load())
	now = now.Add(forge.cacheFor)
	_, _ = forge.Ask(push)
	require.EqualValues(t, 5, asked.Load())
}

func TestTheForgesReasonIsShownAsText(t *testing.T) {
	forge, _ := forgeThatSays(t, 403, "it is \x1b[2Jarchived\nsecond line")
	_, err := forge.Ask(push)
	require.EqualError(t, err, "forbidden: it is [2Jarchived")
}

func TestTheStatusScopeIncludesNoOther(t *testing.T) {
	scopes := []Scope{Read, Write, Admin, Status}
	for _, scope := range scopes {
		require.Equal(t, scope == Status, (&Grant{Repo: Everything, Scope: Status}).Allows(Everything, scope))
		require.Equal(t, scope == Status || scope == Admin, (&Grant{Repo: Everything, Scope: scope}).Allows(Everything, Status))
	}
}

func TestAForgeThatListsNoReferencesAllowsNoWrite(t *testing.T) {
	fetch := push
	fetch.Action = Read
	for _, refs := range []string{"[]", "null"} {
		forge, _ := forgeThatSays(t, 200, `{"subject": "ada", "repository": "r/1", "refs": `+refs+`}`)
		_, err := forge.Ask(push)
		require.ErrorIs(t, err, ErrForbidden, refs)
		_, err = forge.Ask(fetch)
		require.NoError(t, err, refs)
	}
}

func TestOnlyWhatTheForgeHasLatelyAllowedIsRecalled(t *testing.T) {
	forge, asked := forgeThatSays(t, 200, `{"subject": "ada", "repository": "r/1"}`)
	now := time.Now()
	forge.now = func() time.Time { return now }
	access := &Access{Forge: forge, verified: cache.New(cache.Options[string, verifiedToken]{Bytes: 1 << 20})}
	recalled := func(login string, action Scope) string {
		grant, repo := access.Recall([]byte("Basic "+base64.StdEncoding.EncodeToString([]byte(login))), push.Name, action)
		if grant == nil {
			return ""
		}
		return grant.Subject + " " + repo
	}
	require.Empty(t, recalled("ada:pw", Write))
	_, err := forge.Ask(push)
	require.NoError(t, err)
	require.Equal(t, "ada r/1", recalled("ada:pw", Write))
	require.Empty(t, recalled("ada:guess", Write)+recalled("ada:pw", Admin))
	now = now.Add(forge.cacheFor)
	require.Empty(t, recalled("ada:pw", Write))
	require.EqualValues(t, 1, asked.Load())
}
