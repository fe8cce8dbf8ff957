// Package upgrade_test starts this build on what released versions wrote. testdata/write.sh makes an archive for each.
package upgrade_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/tools/provision"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const firstRelease = "6df6f7f.tar.xz"

// release is an unpacked archive.
type release struct {
	*testing.T
	dir string
}

func unpack(t *testing.T, archive, dir string) release {
	out, err := exec.Command("tar", "--extract", "--xz", "--no-same-owner", "--file", archive, "--directory", dir).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return release{t, dir}
}

func read[T any](r release, name string) (value T) {
	text, err := os.ReadFile(filepath.Join(r.dir, name))
	require.NoError(r, err)
	require.NoError(r, json.Unmarshal(text, &value))
	return value
}

func eachRelease(t *testing.T, test func(t *testing.T, archive string)) {
	archives, err := filepath.Glob("testdata/*.tar.xz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) { test(t, archive) })
	}
}

// start runs the archive's cluster on free ports, with new certificates.
func start(t *testing.T, archive string) (*harness.Cluster, release) {
	c := harness.Prepare(t)
	r := unpack(t, archive, filepath.Dir(c.Dir))
	written := netip.MustParseAddrPort(strings.TrimPrefix(read[provision.Cluster](r, "cluster/cluster.json").URLs[0], "http://"))
	writtenPort := int(written.Port())
	files, err := filepath.Glob(filepath.Join(c.Dir, "config", "*", "config.toml"))
	require.NoError(t, err)
	for _, file := range append(files, filepath.Join(c.Dir, "plan.json")) {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		moved := regexp.MustCompile(fmt.Sprintf(`\b%d\d\d\b`, writtenPort/100)).ReplaceAllStringFunc(string(text), func(old string) string {
			port, _ := strconv.Atoi(old)
			return strconv.Itoa(port - writtenPort + c.Port)
		})
		require.NoError(t, os.WriteFile(file, []byte(moved), 0o600))
	}
	c.Quorate("renew")
	c.Up()
	return c, r
}

// requireCovers requires that got has all of want. An object may have gained fields.
func requireCovers(t *testing.T, want, got any, where string) {
	switch want := want.(type) {
	case map[string]any:
		require.IsType(t, want, got, where)
		for key, value := range want {
			requireCovers(t, value, got.(map[string]any)[key], where+"."+key)
		}
	case []any:
		require.Len(t, got, len(want), where)
		for i, value := range want {
			requireCovers(t, value, got.([]any)[i], fmt.Sprintf("%s[%d]", where, i))
		}
	default:
		require.Equal(t, want, got, where)
	}
}

// requireWhole clones a repository, and requires sound objects and these references.
func requireWhole(t *testing.T, c *harness.Cluster, name string, want []types.Ref) {
	work, mirror := gittest.New(t, git.SHA1), t.TempDir()
	work.Git("-c", "http.extraHeader="+types.TransferHeader+": 1", "clone", "--mirror", c.Remote(0, name), mirror) // With hidden references.
	work.Git("-C", mirror, "fsck", "--strict", "--full")
	var lines []string
	for _, ref := range want {
		lines = append(lines, ref.ID+" "+ref.Ref)
	}
	cloned := strings.Split(work.Git("-C", mirror, "for-each-ref", "--format=%(objectname) %(refname)"), "\n")
	isTable := func(line string) bool { return strings.Contains(line, " refs/quorate/tables/") } // The API lists none.
	require.Equal(t, strings.Join(lines, "\n"), strings.Join(slices.DeleteFunc(cloned, isTable), "\n"), name)
}

// repositories returns the references of each repository that the release served.
func (r release) repositories() map[string][]types.Ref {
	repos := map[string][]types.Ref{}
	for path, answer := range read[map[string]json.RawMessage](r, "answers.json") {
		if name, found := strings.CutSuffix(strings.TrimPrefix(path, "repos/"), "/-/refs"); found {
			var page types.RefPage
			require.NoError(r, json.Unmarshal(answer, &page))
			repos[name] = page.Refs
		}
	}
	require.Contains(r, repos, "team/app")
	return repos
}

// requireAdditions checks what the first release did not have, beyond its answers.
func (r release) requireAdditions(c *harness.Cluster) {
	added := read[struct{ Cursor, Limited, Landed, Hidden string }](r, "second.json")
	c.REST(c.Token, 0).Call("GET events?wait=60&cursor="+added.Cursor, "").Is(http.StatusOK, added.Landed)

	work := gittest.New(r.T, git.SHA1)
	work.Git("fetch", c.RemoteAs(added.Limited, 0, "team/app~ada"), "forked")
	work.Git("push", c.RemoteAs(added.Limited, 0, "team/app~ada"), "FETCH_HEAD:refs/heads/bot/1")
	_, err := work.Try(nil, "push", c.RemoteAs(added.Limited, 0, "team/app~ada"), "FETCH_HEAD:refs/heads/other")
	require.ErrorContains(r, err, "rejected")
	for _, name := range []string{"team/app", "team/app~ada"} {
		_, err := work.Try(nil, "fetch", c.RemoteAs(added.Limited, 0, name), added.Hidden)
		require.ErrorContains(r, err, "not our ref", name)
	}
}

// requireFilesAndNames checks what release 0.8.0 added: Git LFS, renames, forks under any name, and tenants.
func (r release) requireFilesAndNames(c *harness.Cluster) {
	if _, has := r.repositories()["studio/art"]; !has {
		require.NotContains(r, r.Name(), earlierBuilds[0].commit[:8], "the archive of the previous release lacks them")
		return
	}
	for _, name := range []string{"first/art", "studio/art", "fan/art"} {
		require.True(r, c.LFS(c.Token, 0, name).Has("a large file"), name)
	}
	c.Try("repo", "create", "first/art").Fails(r, "studio/art")
	require.Contains(r, c.Quorate("tenant", "list"), "studio/")
}

func TestAReleasedClusterOpensWhole(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(t *testing.T, archive string) {
		c, r := start(t, archive)
		admin := c.REST(c.Token, 0)
		c.Quorate("status", "--wait=1m")
		for path, want := range read[map[string]any](r, "answers.json") {
			requireCovers(t, want, harness.Decode[any](admin.Call("GET "+path, "").Is(http.StatusOK)), path)
		}
		for name, refs := range r.repositories() {
			requireWhole(t, c, name, refs)
		}
		if filepath.Base(archive) != firstRelease {
			r.requireAdditions(c)
		}
		r.requireFilesAndNames(c)
		if _, has := r.repositories()["studio/art"]; has {
			c.LFS(c.Token, 0, "studio/art").Call("GET locks", "").Is(http.StatusOK, "cover.psd")
			c.LFS(c.Token, 0, "fan/art").Upload("a file from after the upgrade")
		}
		c.Quorate("verify")
		quarantined, err := filepath.Glob(filepath.Join(c.Dir, "node?", "aside", "*"))
		require.NoError(t, err)
		require.Empty(t, quarantined, "a node distrusted its data, or judged an old entry differently")

		tokens := read[map[string]string](r, "tokens.json")
		c.REST(tokens["writer"], 0).Call("GET tokens/self", "").Is(http.StatusOK, `"subject":"writer"`)
		c.REST(tokens["writer"], 0).Call("GET repos/wide", "").Is(http.StatusForbidden)
		c.REST(tokens["rotated"], 0).Call("GET signing-keys", "").Is(http.StatusOK)
		c.REST(tokens["revoked"], 0).Call("GET tokens/self", "").Is(http.StatusUnauthorized, "revoked")

		work := gittest.New(t, git.SHA1)
		work.Git("pull", c.Remote(0, "team/app"), "main")
		work.Env = []string{fmt.Sprintf("GIT_COMMITTER_DATE=%d +0000", time.Now().Add(time.Minute).Unix())}
		work.Commit("after the upgrade", "new", "1")
		work.Git("push", c.RemoteAs(tokens["writer"], 0, "team/app"), "HEAD:refs/land/main")
		_, err = work.Try(nil, "push", "--force", c.Remote(0, "team/app"), "HEAD~2:main")
		require.ErrorContains(t, err, "protected")

		keyed := read[struct {
			Request string
			Answer  types.Written
		}](r, "keyed.json")
		again := admin.Call("POST repos/team/app/-/refs", keyed.Request, "Idempotency-Key", "once")
		// A key lasts a day, and the generation is the time at which the archive was written.
		if age := time.Since(time.UnixMilli(int64(c.Show("team/app").Generation))); age < 23*time.Hour || again.Status == http.StatusOK {
			require.Equal(t, keyed.Answer, harness.Decode[types.Written](again.Is(http.StatusOK)))
		} else {
			again.Is(http.StatusConflict)
		}

		c.Quorate("repo", "undelete", "gone")
		requireWhole(t, c, "gone", read[[]types.Ref](r, "gone.json"))
		c.Try("repo", "undelete", "purged").Fails(t, "no such repository")

		// The old backup is built on, and whatever was migrated opens again.
		c.Quorate("backup", filepath.Join(r.dir, "backup"))
		bundles, err := filepath.Glob(filepath.Join(r.dir, "backup", "team", "app.git", "*.bundle"))
		require.NoError(t, err)
		require.Len(t, bundles, 3)
		c.Kill("node1", "node2", "node3", "control1")
		c.Up()
		c.Quorate("status", "--wait=1m")
		c.Quorate("verify")
	})
}

func TestAReleasedBackupRestoresWhole(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(t *testing.T, archive string) {
		c, r := harness.Start(t, "--gateways=1"), unpack(t, archive, t.TempDir())
		c.Quorate("restore", filepath.Join(r.dir, "backup"))
		saved := r.repositories()
		delete(saved, "thin") // It was made after the last backup.
		require.Equal(t, slices.Sorted(maps.Keys(saved)), strings.Fields(c.Quorate("repo", "list")))
		require.Contains(t, c.Quorate("restore", filepath.Join(r.dir, "backup")), fmt.Sprint("Up to date already: ", len(saved)))
		answers := read[map[string]map[string]any](r, "answers.json")
		for name, refs := range saved {
			requireWhole(t, c, name, refs)
			path := "repos/" + name + "/-/description?secrets=true"
			got := harness.Decode[map[string]any](c.REST(c.Token, 0).Call("GET "+path, "").Is(http.StatusOK))
			require.Contains(t, answers, path)
			requireCovers(t, answers[path]["settings"], got["settings"], path)
		}
		r.requireFilesAndNames(c)
		c.Quorate("restore", filepath.Join(r.dir, "backup"), "--deleted")
		requireWhole(t, c, "gone", read[[]types.Ref](r, "gone.json"))
	})
}
