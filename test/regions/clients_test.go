package regions_test

import (
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/relay"
)

func TestClientsNeedOnlyTheFollower(t *testing.T) {
	t.Parallel()
	a, link := start(t, small...), &relay.Link{Delay: 10 * time.Millisecond}
	b := follow(t, a, link, "--nodes=1", "--replicas=1", "--follow-prefix=team/")
	key := filepath.Join(t.TempDir(), "key")
	require.NoError(t, exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key).Run())
	a.Quorate("ssh-key", "add", key+".pub", "--subject=ann", "--repo=*", "--scope=write")
	token := strings.TrimSpace(a.Quorate("token", "create", "--subject=bob", "--repo=*", "--scope=write"))
	work := gittest.New(t, git.SHA1)
	work.Git("config", "core.sshCommand", "ssh -F /dev/null -o BatchMode=yes -o IdentitiesOnly=yes -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -i "+key)

	for _, repo := range []string{"team/app", "elsewhere"} {
		b.Quorate("repo", "create", repo)
		remotes := []string{b.RemoteAs(token, 0, repo), b.SSH[1] + "/" + repo + ".git", a.Remote(0, repo)}
		for _, to := range remotes {
			for _, size := range []int{10, 1 << 20} {
				tip := work.Commit("next", "file", noise(size))
				work.Git("push", to, "main", "main:gone")
				work.Git("push", to, ":gone")
				for _, from := range remotes {
					require.Equal(t, tip.String()+"\trefs/heads/main", work.Git("ls-remote", "--heads", from))
				}
			}
		}
		b.REST(b.Token, 1).Call("PUT repos/"+url.PathEscape(repo)+"/-/protections", `{"pattern": "refs/heads/main", "no_force": true}`).Is(200)
		for _, to := range remotes {
			gitFails(t, work, "protected", "push", "--force", to, "main~:refs/heads/main")
		}
		events := b.REST(b.Token, 0).Call("GET repos/"+url.PathEscape(repo)+"/-/events", "")
		events.Is(200, `"pusher":"ann"`, `"pusher":"bob"`)
		b.REST(token, 1).Call("GET repos/"+url.PathEscape(repo)+"/-/commits", "").Is(200, work.ID("main").String())
	}
	require.NotContains(t, b.Quorate("repo", "list"), "elsewhere")
	b.Try("promote", "--accept-loss").Fails(t, "only some prefixes")

	a.REST(a.Token, 0).Call("POST tokens/revoke", `{"token": "`+token+`"}`).Is(204)
	for gateway := range 2 {
		b.REST(token, gateway).Call("GET repos/team%2Fapp/-/refs", "").Is(401, "revoked")
	}
	a.REST(a.Token, 0).Call("POST regions/followers", `{"follower": {"name": "x", "urls": []}, "primary": {"name": "y", "urls": []}}`).Is(403, "outlives any token")

	b.REST(b.Token, 0).Call("PUT repos/team%2Fstale", `{"stale_reads": true}`).Is(201)
	work.Git("push", a.Remote(0, "team/stale"), "main~:refs/heads/main")
	awaitSameList(t, a, b, "team/")
	heal := link.Hold()
	defer heal()
	work.Git("push", a.Remote(0, "team/stale"), "main")
	passing := work.Commit("passing", "file", "passing")
	work.Git("push", a.Remote(0, "team/app"), "main:passing")
	work.Git("push", a.Remote(0, "team/app"), ":passing")
	work.Git("reset", "--quiet", "--hard", "main~")
	const stale = "http.extraHeader=Quorate-Stale-Reads: any"
	require.Contains(t, work.Git("-c", stale, "ls-remote", b.Remote(0, "team/stale")), work.ID("main~").String())
	gitFails(t, work, "cannot reach its primary", "ls-remote", b.Remote(1, "team/stale"))
	gitFails(t, work, "does not allow stale reads", "-c", stale, "ls-remote", b.Remote(0, "team/app"))
	gitFails(t, work, "cannot reach its primary", "push", b.Remote(0, "team/stale"), "main:other")
	heal()
	awaitSameList(t, a, b, "team/")
	reader := strings.TrimSpace(b.Quorate("token", "create", "--repo=team/*", "--scope=read"))
	gittest.New(t, git.SHA1).Git("fetch", b.RemoteAs(reader, 0, "team/app"), passing.String())

	status, err := b.API.GetStatus(t.Context())
	require.NoError(t, err)
	a.Quorate("regions", "remove", status.Regions[slices.IndexFunc(status.Regions, func(r types.RegionStatus) bool { return r.Self })].Name)
	gitFails(t, work, "has been removed", "ls-remote", b.Remote(0, "team/app"))
}
