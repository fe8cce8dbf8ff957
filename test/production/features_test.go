//go:build otherclients

package production

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/s3test"
	"quorate/test/harness"
)

func TestEachFeatureWorksInTheManualsSetUp(t *testing.T) {
	s3test.Start(t)
	for name, build := range map[string]func(*testing.T, ...string) *site{"haproxy": behindHAProxy, "nginx": behindNginx} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := "s3://" + s3test.Plain + "/" + name
			v := newVisit(build(t, "--lfs-store", bucket+"/lfs"))
			v.pushAndClone()
			v.lock()
			v.land()
			v.browseAndCommit()
			v.pullRequest()
			v.transfer()
			v.backUpAndRestore(bucket + "/backup")
			v.importFromItself()
			v.stopAGateway()
		})
	}
}

// visit is one customer's use of a site. Each step builds on those before it.
type visit struct {
	*site
	// repo is the repository's present name, token its owner's, and file what its cover.psd must hold.
	repo, token, file string
	work              *gittest.Repo
	cursor            string
}

func newVisit(s *site) *visit {
	v := &visit{site: s, repo: "acme/app"}
	s.Quorate("tenant", "set", "acme/", "--max-repos=10", "--max-bytes=1GiB")
	v.token = s.Quorate("token", "create", "--repo", "acme/*", "--scope", "create", "--subject", "acme")
	s.as(v.token, "repo", "create", v.repo, "--landing").OK(s.t)
	s.shell("ssh-keygen -qt ed25519 -N '' -f user_key")
	s.Quorate("ssh-key", "add", filepath.Join(s.proxyDir, "user_key.pub"), "--repo", "*", "--scope", "write", "--subject", "ada")

	hooks := s.ServeHooks()
	hooks.Script("pre-receive", `read -r old new ref; [ "$(git log -1 --format=%s "$new")" != forbidden ] || { echo "not that commit"; exit 1; }`)
	hooks.Script("post-receive", `echo "$QUORATE_PUSHER pushed to $QUORATE_REPOSITORY"`)
	var page types.FeedPage
	require.NoError(s.t, json.Unmarshal([]byte(s.api(s.Token, "events?cursor=now", nil)), &page))
	v.cursor, v.work = page.Cursor, v.newClient()
	v.work.Git("remote", "add", "origin", v.remote(v.repo))
	return v
}

// newClient returns a work tree with Git LFS, which trusts only the load balancer's certificate.
func (v *visit) newClient() *gittest.Repo {
	work := gittest.New(v.t, git.SHA1)
	work.Env = []string{
		"GIT_CONFIG_PARAMETERS='core.hooksPath=" + v.t.TempDir() + "' 'lfs.transfer.maxretries=1'",
		"GIT_SSL_CAINFO=" + filepath.Join(v.proxyDir, "tls.crt"),
		"GIT_SSH_COMMAND=ssh -F none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o IdentitiesOnly=yes -i " + filepath.Join(v.proxyDir, "user_key"),
	}
	work.Git("lfs", "install", "--local")
	return work
}

func (v *visit) remote(repo string) string {
	return strings.Replace(v.https, "://", "://git:"+v.token+"@", 1) + "/" + repo + ".git"
}

func (v *visit) sshRemote(repo string) string { return v.ssh + "/" + repo + ".git" }

// commitFile makes a commit with a new file of Git LFS.
func (v *visit) commitFile(message string) {
	v.file = strings.Repeat(rand.Text(), 10_000)
	v.work.Commit(message, ".gitattributes", "*.psd filter=lfs -text\n", "cover.psd", v.file)
}

// requireServed has a new client check main out, with its file.
func (v *visit) requireServed(remote string) {
	v.t.Helper()
	reader := v.newClient()
	reader.Git("remote", "add", "origin", remote)
	reader.Git("pull", "--depth=1", "origin", "main")
	file, err := os.ReadFile(filepath.Join(reader.Dir, "cover.psd"))
	require.NoError(v.t, err)
	require.Equal(v.t, harness.LFSID(v.file), harness.LFSID(string(file)))
}

func (v *visit) pushAndClone() {
	for _, way := range []struct{ pusher, remote string }{{"acme", "origin"}, {"ada", v.sshRemote(v.repo)}} {
		v.commitFile("by " + way.pusher)
		said, applied := harness.PushAloud(v.work, way.remote, "main")
		require.True(v.t, applied, said)
		require.Equal(v.t, way.pusher+" pushed to acme/app\n", said)
		v.requireServed(v.remote(v.repo))
		v.requireServed(v.sshRemote(v.repo))

		v.work.Commit("forbidden")
		said, applied = harness.PushAloud(v.work, way.remote, "main")
		require.False(v.t, applied)
		require.Equal(v.t, "not that commit\n", said)
		v.work.Git("reset", "--hard", "main^")
	}
	// Git sends a pack of over 1 MiB in chunks, and the gateway stages it.
	noise := make([]byte, 3<<20)
	_, _ = rand.Read(noise)
	v.work.Commit("large", "noise", string(noise))
	v.work.Git("push", "origin", "main")
}

func (v *visit) lock() {
	v.work.Git("lfs", "lock", "cover.psd")
	other := v.newClient()
	other.Git("remote", "add", "origin", v.sshRemote(v.repo))
	require.Regexp(v.t, `cover.psd\s+acme`, other.Git("lfs", "locks"))
}

func (v *visit) land() {
	v.work.Commit("ahead", "ahead", "1")
	v.work.Git("push", "origin", "main")
	v.work.Git("reset", "--hard", "main^")
	v.work.Commit("behind", "behind", "1")
	v.work.Git("push", "origin", "HEAD:refs/land/main")
	v.work.Git("pull", "--rebase", "origin", "main")
	require.Equal(v.t, "behind\nahead", v.work.Git("log", "-2", "--format=%s", "origin/main"))
}

func (v *visit) browseAndCommit() {
	path := "repos/" + v.repo + "/-/"
	v.api(v.token, path+"commits", map[string]any{
		"branch": "main", "old": v.work.ID("origin/main").String(), "message": "through the API",
		"author": map[string]string{"name": "Ada", "email": "ada@example.com"}, "changes": []map[string]string{{"path": "note", "content": "written"}},
	})
	require.Equal(v.t, "written", v.api(v.token, path+"raw?rev=main&path=note", nil))
	require.Contains(v.t, v.api(v.token, path+"blame?rev=main&path=note", nil), "ada@example.com")
	require.Contains(v.t, v.api(v.Token, "events?wait=60&cursor="+v.cursor, nil), v.repo)
	v.work.Git("pull", "--rebase", "origin", "main")
}

func (v *visit) pullRequest() {
	const fork = "acme/app~fix"
	v.as(v.token, "repo", "fork", v.repo, fork).OK(v.t)
	v.requireServed(v.remote(fork))
	v.commitFile("in the fork")
	v.work.Git("push", v.remote(fork), "main")
	update := map[string]string{"ref": "refs/heads/main", "old": v.work.ID("main^").String(), "new": v.work.ID("main").String()}
	v.api(v.token, "repos/"+v.repo+"/-/refs", map[string]any{"from": fork, "updates": []any{update}})
	v.requireServed(v.remote(v.repo))
}

func (v *visit) transfer() {
	old := v.repo
	v.Quorate("repo", "rename", old, "newco/app")
	_, err := v.work.Try(nil, "ls-remote", "origin")
	require.ErrorContains(v.t, err, "not found")
	v.repo, v.token = "newco/app", v.Quorate("token", "create", "--repo", "newco/*", "--scope", "write", "--subject", "newco")
	v.work.Git("remote", "set-url", "origin", v.remote(old))
	v.commitFile("at the old address")
	said, applied := harness.PushAloud(v.work, "origin", "main")
	require.True(v.t, applied, said)
	require.Equal(v.t, "newco pushed to newco/app\n", said)
	v.requireServed(v.sshRemote(old))
	require.Equal(v.t, "written", v.api(v.token, "repos/"+old+"/-/raw?rev=main&path=note", nil))
	v.work.Git("remote", "set-url", "origin", v.remote(v.repo))
}

func (v *visit) backUpAndRestore(bucket string) {
	v.as(v.Token, "backup", bucket).OK(v.t)
	v.as(v.Token, "repo", "purge", v.repo, "--yes").OK(v.t)
	v.as(v.Token, "restore", bucket, v.repo, "--force").OK(v.t)
	v.requireServed(v.remote(v.repo))
	require.Contains(v.t, v.work.Git("lfs", "locks"), "cover.psd")
}

func (v *visit) importFromItself() {
	mirror := v.newClient()
	mirror.Git("remote", "add", "origin", v.remote(v.repo))
	mirror.Git("pull", "origin", "main")
	mirror.Git("lfs", "fetch", "--all", "origin")
	v.as(v.Token, "import", "newco/copy", filepath.Join(mirror.Dir, ".git")).OK(v.t)
	v.requireServed(v.remote("newco/copy"))
}

// stopAGateway requires that no push fails while the first gateway stops, or after it has gone.
func (v *visit) stopAGateway() {
	require.NoError(v.t, v.gateways["gateway1"].Process.Signal(syscall.SIGTERM))
	for after, i := 0, 0; after < 2; i++ {
		v.commitFile(fmt.Sprint("push ", i))
		v.work.Git("push", []string{"origin", v.sshRemote(v.repo)}[i%2], "main")
		if hasEnded(v.gateways["gateway1"].Process.Pid) {
			after++
		}
	}
	v.requireServed(v.remote(v.repo))
}

// hasEnded is for a child that nobody has waited for yet.
func hasEnded(pid int) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // A zombie still has one.
	return strings.Contains(string(stat), ") Z ")
}
