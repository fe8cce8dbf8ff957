package forge_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/feedpb"
	"quorate/test/harness"
)

// place is a cluster with a backup in a folder or a bucket.
type place struct {
	*testing.T
	c     *harness.Cluster
	where string
	files bucket.Bucket
}

// inAnyPlace are the scenarios that hold for folders and for buckets.
var inAnyPlace = map[string]func(place){
	"forks":  forksShareAndOutliveTheirParent,
	"follow": followingSurvivesAKillAndAnotherCluster,
}

func runIn(t *testing.T, scenarios map[string]func(place), where func(*testing.T) string) {
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := place{T: t, c: harness.Start(t, "--gateways=1"), where: where(t)}
			var err error
			p.files, err = bucket.Create(p.where)
			require.NoError(t, err)
			defer p.files.Close()
			scenario(p)
		})
	}
}

func TestABackupInAFolder(t *testing.T) {
	t.Parallel()
	runIn(t, inAnyPlace, (*testing.T).TempDir)
	runIn(t, map[string]func(place){
		"long-chain": aLongChainCopiesNothingTwice, "damage": mendingAParentMendsItsForks, "references": followingSavesOnlyTheReferencesThatChange,
	}, (*testing.T).TempDir)
}

// keys lists the files whose keys start with prefix.
func (p place) keys(prefix string) (keys []string) {
	for dirs := []string{"."}; len(dirs) > 0; dirs = dirs[1:] {
		listing, err := p.files.List(p.Context(), dirs[0])
		require.NoError(p, err)
		for _, entry := range listing {
			if key := path.Join(dirs[0], entry.Name); entry.Type.IsDir() {
				dirs = append(dirs, key)
			} else if strings.HasPrefix(key, prefix) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func (p place) contents() (all []byte) {
	for _, key := range p.keys("") {
		data, err := bucket.ReadFile(p.Context(), p.files, key)
		require.NoError(p, err)
		all = append(all, data...)
	}
	return all
}

func (p place) copies() int { return len(p.contents()) / bulkBytes }

func (p place) forget(repos ...string) {
	for _, repo := range repos {
		p.c.Quorate("repo", "purge", repo, "--yes")
	}
	p.c.Quorate("backup", p.where)
	for _, repo := range repos {
		for _, key := range p.keys(repo + ".git") {
			require.NoError(p, p.files.Remove(p.Context(), key))
		}
	}
	p.c.Quorate("backup", p.where)
}

func forksShareAndOutliveTheirParent(p place) {
	c, other := p.c, harness.Start(p, "--gateways=1")
	work, saved := bulky(c), map[string]string{}
	fork := func(parent, name string) {
		c.Quorate("repo", "fork", parent, name)
		work.Git("fetch", c.Remote(0, name), "main")
		work.Git("checkout", "--detach", "FETCH_HEAD")
		work.Commit("own", "dir/file", strings.Repeat("a line\n", 100)+name)
		work.Git("push", c.Remote(0, name), "HEAD:main", "HEAD:side")
		saved[name] = listing(work, c.Remote(0, name))
		work.Git("checkout", "main")
	}
	restore := func(name string) {
		other.Quorate("restore", p.where, name)
		require.Equal(p, saved[name], listing(work, other.Remote(0, name)))
	}
	for _, name := range []string{"app~a", "app~b", "app~deleted"} {
		fork("app", name)
		work.Commit("later", "a", name)
		work.Git("push", "origin", "main", "main:side")
	}
	secret := noise(1000)
	work.Commit("oops", "secret", secret)
	work.Git("push", "origin", "main")
	erase := []string{"repo", "erase", "app", work.ID("HEAD:secret").String(), "--yes", "--backup", p.where}
	c.Quorate("backup", p.where)
	require.Equal(p, 1, p.copies())
	restore("app~a")

	c.Quorate("repo", "delete", "app~deleted")
	work.Git("push", "--force", "origin", "main~:main")
	c.Try(erase...).Fails(p, "copies remain")
	c.Quorate("backup", p.where)
	c.Try(erase...).OK(p)
	require.False(p, bytes.Contains(p.contents(), []byte(secret[100:132])))
	require.Equal(p, 2, p.copies())
	restore("app~deleted")

	fork("app", "app~c")
	c.Quorate("backup", p.where)
	p.forget("app")
	fork("app~b", "app~d")
	c.Quorate("backup", p.where)
	require.Equal(p, 1, p.copies())
	for _, name := range []string{"app~b", "app~c", "app~d"} {
		restore(name)
	}
	p.forget(slices.Collect(maps.Keys(saved))...)
	require.Empty(p, p.keys("app"))
}

func mendingAParentMendsItsForks(p place) {
	work := bulky(p.c)
	p.c.Quorate("repo", "fork", "app", "app~a/b")
	p.c.Quorate("backup", p.where)
	backups{T: p.T, repo: "app", dir: p.where}.flipABit()
	require.Equal(p, 1, report(p.T, p.c, "backup", p.where).Changed)
	require.Equal(p, 1, p.copies())

	p.requireStockGitReads("app~a/b", work)
}

func (p place) requireStockGitReads(repo string, work *gittest.Repo) {
	stock := gittest.New(p, git.SHA1)
	for _, b := range p.manifest(repo).Bundles {
		for _, ref := range b.Deleted {
			stock.Git("update-ref", "-d", ref)
		}
		stock.Git("-c", fmt.Sprint("fetch.prune=", !b.Partial), "fetch", "--update-head-ok", filepath.Join(p.where, repo+".git", b.File), "+refs/*:refs/*")
	}
	stock.Git("fsck", "--strict")
	require.Equal(p, listing(work, p.c.Remote(0, repo)), listing(stock, "."))
}

func followingSavesOnlyTheReferencesThatChange(p place) {
	work := p.c.NewRepo("app")
	first, many := work.Commit("first", "a", "1").String(), []string{"push", "origin", "main"}
	for i := range 300 {
		many = append(many, fmt.Sprint("main:b", i))
	}
	work.Git(many...)
	work.Commit("second", "a", "2")
	process, wait := p.follow()
	var states []moment
	for _, refspec := range []string{"main:b0", "main:b1", "+" + first + ":b1", ":b1", "main:b1/x", ":b2", first + ":refs/heads/b2"} {
		work.Git("push", "origin", refspec)
		p.awaitSaved("app")
		states = append(states, moment{time: time.Now().Format(time.RFC3339Nano), listing: listing(work, "origin")})
	}
	require.NoError(p, process.Signal(syscall.SIGTERM))
	wait().OK(p)
	bundles := p.manifest("app").Bundles
	require.Less(p, bundles[len(bundles)-1].Bytes, 1000)
	p.requireStockGitReads("app", work)

	p.c.Quorate("repo", "purge", "app", "--yes")
	p.c.Quorate("restore", p.where, "app", "--force")
	for _, then := range states {
		p.c.Quorate("repo", "restore", "app", "--time", then.time, "--backup", p.where)
		require.Equal(p, then.listing, listing(work, "origin"))
	}
}

type savedRepo struct {
	types.Description
	Bundles []struct {
		File    string
		Bytes   int
		Partial bool
		Deleted []string
	}
}

// manifest returns the zero value if there is none.
func (p place) manifest(repo string) (m savedRepo) {
	if text, err := bucket.ReadFile(p.Context(), p.files, repo+".git/manifest.json"); err == nil {
		require.NoError(p, json.Unmarshal(text, &m))
	}
	return m
}

func aLongChainCopiesNothingTwice(p place) {
	work, times := bulky(p.c), []string{}
	for i := range 102 {
		work.Git("push", "origin", fmt.Sprint("main:b", i))
		p.c.Quorate("backup", p.where, "--quick")
		times = append(times, "--time="+time.Now().Format(time.RFC3339Nano))
	}
	require.Equal(p, 1, p.copies())
	require.Len(p, p.manifest("app").Bundles, 3)

	before := listing(work, "origin")
	p.c.Quorate("repo", "purge", "app", "--yes")
	p.c.Quorate("restore", p.where, "app", "--force")
	require.Equal(p, before, listing(work, "origin"))
	back := []string{"repo", "restore", "app", times[98], "--backup", p.where, "--dry-run"}
	require.Contains(p, p.c.Quorate(back...), "References to change: 3.")
	earlier, err := filepath.Glob(filepath.Join(p.where, "app.git", "manifest-*-until-*"))
	require.NoError(p, err)
	require.NoError(p, os.Remove(earlier[0]))
	p.c.Try(back...).Fails(p, "the backup's oldest state") // The base is no state.
}

// follow starts a run, and returns a function that waits for its end.
func (p place) follow() (_ *os.Process, wait func() harness.Result) {
	var stdout, stderr bytes.Buffer
	cmd := harness.Command(p.Context(), "backup", p.where, "--follow", "--dir", p.c.Dir)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	require.NoError(p, cmd.Start())
	wait = sync.OnceValue(func() harness.Result {
		_ = cmd.Wait() // The exit code says the same.
		p.Log(stderr.String())
		return harness.Result{Stdout: stdout.String(), Stderr: stderr.String(), Code: cmd.ProcessState.ExitCode()}
	})
	p.Cleanup(func() { wait() })
	return cmd.Process, wait
}

func (p place) await(what string, done func() bool) {
	p.Helper()
	require.Eventually(p, done, harness.Timeout, 50*time.Millisecond, what)
}

func (p place) awaitSaved(repo string) {
	p.Helper()
	now, err := p.c.API.Describe(p.Context(), repo, types.DescribeRepoParams{Deleted: true})
	require.NoError(p, err)
	p.await(repo, func() bool {
		m := p.manifest(repo)
		return m.Generation == now.Generation && (m.Position >= now.Position || !now.Deleted.IsZero() && !m.Deleted.IsZero())
	})
}

func (p place) awaitText(key, text string) {
	p.Helper()
	p.await(key, func() bool {
		data, _ := bucket.ReadFile(p.Context(), p.files, key)
		return bytes.Contains(data, []byte(text))
	})
}

// firstSession returns the id of the feed's session with which the saved cursor began.
func (p place) firstSession() uint64 {
	text, err := bucket.ReadFile(p.Context(), p.files, "@follow/checkpoint.json")
	require.NoError(p, err)
	var saved struct{ Cursor string }
	require.NoError(p, json.Unmarshal(text, &saved))
	data, err := base64.RawURLEncoding.DecodeString(saved.Cursor)
	require.NoError(p, err)
	var cursor feedpb.Cursor
	require.NoError(p, cursor.UnmarshalVT(data[1:len(data)-crc32.Size]))
	return cursor.Links[len(cursor.Links)-1].Id
}

func followingSurvivesAKillAndAnotherCluster(p place) {
	work := bulky(p.c)
	push := func(repo string) {
		work.Commit("more", "a", noise(10))
		work.Git("push", p.c.Remote(0, repo), "main")
	}
	process, wait := p.follow()
	p.awaitText("@follow/checkpoint.json", "swept")
	p.c.Quorate("repo", "fork", "app", "app~a")
	p.c.Quorate("repo", "create", "gone")
	for _, repo := range []string{"app", "app~a", "app"} {
		push(repo)
		p.awaitSaved(repo)
	}
	p.awaitSaved("gone")
	then, state := "--time="+time.Now().Format(time.RFC3339Nano), listing(work, p.c.Remote(0, "app"))
	require.NoError(p, process.Kill())
	wait()
	session := p.firstSession()

	push("app")
	p.c.Quorate("repo", "delete", "gone")
	process, wait = p.follow()
	p.awaitSaved("app")
	p.awaitSaved("gone")
	other := harness.Start(p, "--gateways=1")
	require.Equal(p, 2, report(p.T, other, "restore", p.where).Changed, "a restore runs beside it")
	require.Equal(p, listing(work, p.c.Remote(0, "app")), listing(work, other.Remote(0, "app")))
	require.NoError(p, process.Signal(syscall.SIGTERM))
	wait().OK(p)
	require.Equal(p, session, p.firstSession(), "it went on from its cursor")
	require.Equal(p, 1, p.copies())

	// This cluster answers the saved cursor as it does one that has expired.
	p.c = other
	other.Quorate("repo", "restore", "app", then, "--backup", p.where)
	require.Equal(p, state, listing(work, other.Remote(0, "app")))
	p.follow()
	p.awaitSaved("app")
	p.awaitSaved("app~a")
	_, err := other.API.ChangeWebhooks(p.Context(), types.Webhooks{PreReceive: &types.Webhook{URL: other.URLs[0] + "/healthz", Secret: hookSecret}})
	require.NoError(p, err)
	p.awaitText("@cluster.json", hookSecret)
}
