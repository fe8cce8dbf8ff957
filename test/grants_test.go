package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestATokenMayHaveAnotherScopeForEachGlob(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1")
	work := c.NewRepo("team/app")
	work.Commit("first")
	work.Git("push", "origin", "main")
	c.Quorate("repo", "fork", "team/app", "team/app~bot")
	tip := work.Commit("second").String()
	work.Git("push", "origin", "main")

	bot := c.REST(c.Quorate("token", "create", "--grant", "read:team/app", "--grant", "write:team/app~bot", "--ref", "refs/heads/bot/"), 0)
	update := func(repo, ref string) harness.Answer {
		return bot.Call("POST repos/"+repo+"/-/refs", fmt.Sprintf(`{"from": "team/app", "updates": [{"ref": %q, "new": %q}]}`, ref, tip))
	}
	update("team/app~bot", "refs/heads/bot/a").Is(http.StatusOK)
	update("team/app~bot", "refs/heads/other").Is(http.StatusForbidden)
	update("team/app", "refs/heads/bot/a").Is(http.StatusForbidden)

	for flags, cause := range map[string]string{
		"--grant team/app": "has no colon", "--grant own:team/app": "scope must be", "--grant read:": "repo must be",
		"--grant read:a --repo b": "--scope", "--grant read:a --scope write": "--repo", "--grant admin:a --ref refs/heads/a": "write",
	} {
		c.Try(append([]string{"token", "create"}, strings.Fields(flags)...)...).Fails(t, cause)
	}
}

func TestTheAccessLogCountsBytes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--nodes=1", "--replicas=1", "--gateways=1")
	work := c.NewRepo("app")
	var text strings.Builder
	for i := range 4000 { // Hexadecimal deflates to a little over half.
		text.WriteString(harness.LFSID(fmt.Sprint(i)))
	}
	work.Commit("first", "file", text.String())
	work.Git("push", "origin", "main")
	work.Git("clone", "--quiet", c.Remote(0, "app"), filepath.Join(t.TempDir(), "clone"))
	c.REST(c.Token, 0).Call("GET repos/app/-/raw?path=file", "").Is(http.StatusOK)
	for _, want := range []struct {
		line        string
		least, most int
	}{
		{`msg=push .*OP_PUSH.* bytes_in=(\d+)`, text.Len() / 2, text.Len() * 2 / 3},
		{`msg=fetch .* bytes_out=(\d+)`, text.Len() / 2, text.Len() * 2 / 3},
		{`msg=api .*/raw.* bytes_out=(\d+)`, text.Len(), text.Len()},
	} {
		harness.Eventually(t, func() error {
			log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "gateway1.log"))
			require.NoError(t, err)
			if found := regexp.MustCompile(want.line).FindSubmatch(log); found != nil {
				if bytes, _ := strconv.Atoi(string(found[1])); want.least <= bytes && bytes <= want.most {
					return nil
				}
			}
			return fmt.Errorf("no line matches %+v in\n%s", want, log)
		})
	}
}
