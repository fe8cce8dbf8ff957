package clients

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
)

func TestCredentialsLimitedToPrefixes(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	create := []string{"token", "create", "--repo", "team/*", "--subject", "bot", "--scope"}
	f.Try(append(create, "admin", "--ref", "refs/heads/bot/")...).Fails(t, "write scope only")
	f.Try(append(create, "write", "--ref", "bot/")...).Fails(t, "such as refs/heads/bot/")
	token := f.Quorate(append(create, "write", "--ref", "refs/heads/bot/", "--ref", "refs/heads/release")...)
	lander := f.Quorate(append(create, "write", "--ref", "refs/land")...)
	key, keyFile := newKey(t)
	register(t, f.Cluster, key, auth.SSHKey{Grant: auth.Grant{
		Subject: "bot", Repo: "team/*", Scope: auth.Write, Refs: []string{"refs/heads/bot/", "refs/heads/release"},
	}})

	for _, w := range []way{{version: 2}, {ssh: true, version: 2}} {
		t.Run(w.String(), func(t *testing.T) {
			s := f.stage(t, w)
			f.configure(s, types.Settings{Landing: new(true)})
			tip := s.publish(1).String()
			s.work.Git("push", "origin", "main:theirs", "main:release")
			s.commit(s.work, 1)
			trace := filepath.Join(t.TempDir(), "packets")
			s.work.Env = append(slices.Clip(s.env), keyVariable+"="+keyFile, "GIT_TRACE_PACKET="+trace)
			if !w.ssh {
				s.work.Git("remote", "set-url", "origin", f.RemoteAs(token, 0, s.name))
			}

			s.work.Git("push", "origin", "main:bot/1")
			s.work.Git("push", "origin", "main:refs/land/release")
			packets, err := os.ReadFile(trace)
			require.NoError(t, err)
			require.Contains(t, string(packets), tip+" refs/heads/main")
			require.NotContains(t, string(packets), "refs/heads/theirs")
			for _, refspec := range []string{"main", "main:refs/land/main", "main:refs/heads/theirs", ":refs/heads/theirs", "main:refs/tags/v1"} {
				require.Contains(t, s.fails(s.work, "push", "origin", "main:bot/2", refspec), "rejected", refspec)
				require.Contains(t, s.fails(s.work, "push", "origin", refspec), "may write only references that start with refs/heads/bot/", refspec)
			}
			listed := s.work.Git("ls-remote")
			require.Contains(t, listed, tip+"\trefs/heads/theirs")
			require.Contains(t, listed, tip+"\trefs/heads/main")
			require.NotContains(t, listed, "bot/2")

			api := f.For(t).REST(token, 0)
			update := func(ref string) string { return `{"updates": [{"ref": "` + ref + `", "new": "` + tip + `"}]}` }
			api.Call("POST repos/"+s.name+"/-/refs", update("refs/heads/other")).Is(http.StatusForbidden, "may write only")
			api.Call("POST repos/"+s.name+"/-/refs", update("refs/heads/bot/3")).Is(http.StatusOK)

			next := s.work.Commit("next", "next", "1").String()
			s.work.Git("push", "origin", "main:bot/4")
			land := func(branch string) string {
				return `{"updates": [{"ref": "refs/land/` + branch + `", "new": "` + next + `"}]}`
			}
			f.For(t).REST(lander, 0).Call("POST repos/"+s.name+"/-/refs", land("main")).Is(http.StatusForbidden, "may write only")
			api.Call("POST repos/"+s.name+"/-/refs", land("release")).Is(http.StatusOK)
			require.Contains(t, s.work.Git("ls-remote"), next+"\trefs/heads/release")
		})
	}
}
