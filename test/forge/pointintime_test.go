package forge_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

// timeline is a repository with a backup's folder, and a source from which it is pushed.
type timeline struct {
	backups
	source *gittest.Repo
}

// moment is a state to go back to.
type moment struct {
	position      uint64
	time, listing string
}

func TestRestoreToAPointInTime(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	for name, scenario := range map[string]func(timeline){
		"from-history":       everyMomentComesBackFromHistory,
		"protections":        protectionsRefuseAllOfIt,
		"a-push-meanwhile":   aPushMeanwhileIsKept,
		"trimmed":            backupsServeWhereHistoryEnds,
		"pruned":             aPruneEndsHistoryAndEarlierBackups,
		"over-quota":         noQuotaStopsIt,
		"an-earlier-release": undatedBundlesGoByTheirFiles,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := backups{t, c.For(t), c.For(t), name, t.TempDir()}
			scenario(timeline{b, b.imported(git.SHA256)})
		})
	}
}

func (l timeline) refs() string { return l.source.Git("ls-remote", "--refs", l.from.Remote(0, l.repo)) }

func (l timeline) now() moment {
	m := moment{l.from.Show(l.repo).Position, "--time=" + time.Now().Format(time.RFC3339Nano), l.refs()}
	time.Sleep(time.Millisecond) // Events have whole milliseconds.
	return m
}

func (m moment) at() string { return fmt.Sprint("--position=", m.position) }

func (l timeline) push(refspecs ...string) {
	l.source.Git(append([]string{"push", "--force", l.from.Remote(0, l.repo)}, refspecs...)...)
}

// spoil forces a branch, deletes a branch and a tag, and puts a branch where their folder was.
func (l timeline) spoil() {
	l.push("trunk~:refs/heads/trunk", ":old/topic", ":refs/tags/v1", "trunk~:refs/heads/old")
}

func (l timeline) restore(flags ...string) harness.Result {
	return l.from.Try(append([]string{"repo", "restore", l.repo}, flags...)...)
}

// restoreThrough is restore through a proxy, at which answers may take a request in place of the gateway.
func (l timeline) restoreThrough(answers func(http.ResponseWriter, *http.Request) bool, flags ...string) harness.Result {
	return l.runThrough(answers, append([]string{"repo", "restore", l.repo}, flags...)...)
}

func (l timeline) runThrough(answers func(http.ResponseWriter, *http.Request) bool, args ...string) harness.Result {
	gateway, err := url.Parse(l.from.URLs[0])
	require.NoError(l, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The gateway may answer before it has read all.
		if r.Body = io.NopCloser(bytes.NewReader(body)); !answers(w, r) {
			httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	env := []string{"QUORATE_URL=" + proxy.URL, "QUORATE_TOKEN=" + l.from.Token}
	return harness.Run(l, env, args...)
}

func everyMomentComesBackFromHistory(l timeline) {
	moments := []moment{l.now()}
	l.source.Commit("third")
	l.push("trunk")
	moments = append(moments, l.now())
	l.spoil()
	spoiled := l.now()

	require.Contains(l, l.restore(moments[0].at(), "--dry-run").OK(l), "References to change: 3.")
	require.Equal(l, spoiled.position, l.from.Show(l.repo).Position)
	require.Contains(l, l.restore(moments[1].at()).OK(l), fmt.Sprint("--position ", spoiled.position))
	events := eventsAs(l.from, l.from.Token, l.repo)
	events = slices.DeleteFunc(events, func(e types.Event) bool { return e.Position <= spoiled.position })
	require.Len(l, events, 1)
	require.Equal(l, []any{"admin", 4}, []any{events[0].Pusher, len(events[0].Updates)})
	for _, m := range append(moments, spoiled) {
		l.restore(m.time).OK(l)
		require.Equal(l, m.listing, l.refs())
		require.Contains(l, l.restore(m.at()).OK(l), "No reference differs")
	}
	l.from.Quorate("verify", l.repo)

	l.restore("--position=1000").Fails(l, "only at position")
	l.restore("--position=0").Fails(l, "at least 1")
	l.restore("--time=yesterday").Fails(l, "is not a time")
	l.restore("--time=2001-01-01T00:00:00Z").Fails(l, "give --backup")
	l.restore().Fails(l, "--time")
}

func protectionsRefuseAllOfIt(l timeline) {
	good := l.now()
	l.spoil()
	spoiled := l.now()
	l.from.Quorate("repo", "protect", l.repo, "refs/heads/*", "--no-delete")
	require.Contains(l, l.restore(good.at(), "--dry-run").OK(l), "the rule refs/heads/* forbids deletes: refs/heads/old")
	l.restore(good.at()).Fails(l, "nothing was restored: refs/heads/old: protected")
	require.Equal(l, spoiled.listing, l.refs())
	l.from.Quorate("repo", "unprotect", l.repo, "refs/heads/*")
	l.from.Quorate("repo", "protect", l.repo, "refs/heads/*", "--no-force", "--pusher=admin")
	l.from.Quorate("repo", "settings", l.repo, "--hidden-from-fetch=refs/tags/")
	l.restore(good.at()).OK(l)
	l.from.Quorate("repo", "settings", l.repo, "--hidden-from-fetch=")
	require.Equal(l, good.listing, l.refs())
}

func aPushMeanwhileIsKept(l timeline) {
	good := l.now()
	l.spoil()
	pushAt := func(path, refspec string) func(http.ResponseWriter, *http.Request) bool {
		return func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, path) {
				_, err := l.source.Try(nil, "push", "--force", l.from.Remote(0, l.repo), refspec)
				assert.NoError(l, err)
			}
			return false
		}
	}
	for _, path := range []string{"/events", "/git-receive-pack"} {
		tip := l.source.Commit("meanwhile")
		l.restoreThrough(pushAt(path, "trunk"), good.at()).Fails(l, "a push that came meanwhile")
		require.Contains(l, l.refs(), tip.String()+"\trefs/heads/trunk")
		require.NotContains(l, l.refs(), "old/topic")
	}
	l.restoreThrough(pushAt("/events", "trunk:refs/heads/other"), good.at()).OK(l)
	require.Contains(l, l.refs(), "refs/heads/other")
	l.push(":other")
	require.Equal(l, good.listing, l.refs())
}

// trimmedTo answers as a gateway does once the events up to a position have left history, which takes days.
func trimmedTo(position uint64, keptSince time.Time) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, r *http.Request) bool {
		after, _ := strconv.ParseUint(r.URL.Query().Get("after"), 10, 64)
		if !strings.HasSuffix(r.URL.Path, "/events") || after >= position {
			return false
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusGone)
		_ = json.NewEncoder(w).Encode(types.ErrorBody{Message: "no longer kept", Resume: &position, KeptSince: keptSince})
		return true
	}
}

func backupsServeWhereHistoryEnds(l timeline) {
	var moments []moment
	for _, flags := range [][]string{nil, nil, {"--full"}} {
		l.source.Commit("more", "file", noise(10))
		l.push("trunk")
		l.from.Quorate(append([]string{"backup", l.dir, "--prefix", l.repo}, flags...)...)
		moments = append(moments, l.now())
	}
	trimmed := trimmedTo(moments[2].position, time.Now())
	quiet := l.now()
	l.spoil()
	l.save()

	l.restoreThrough(trimmed, quiet.time).OK(l)
	require.Equal(l, quiet.listing, l.refs(), "history reaches a time before its first event")
	l.restoreThrough(trimmed, moments[1].time).Fails(l, "give --backup")
	for i, point := range []string{moments[0].time, moments[1].at(), moments[2].time} {
		require.Contains(l, l.restoreThrough(trimmed, point, "--backup", l.dir).OK(l), "Restored the backup of")
		require.Equal(l, moments[i].listing, l.refs())
	}
	l.from.Quorate("backup", l.dir, "--prefix", l.repo, "--keep=0s")
	l.restoreThrough(trimmed, moments[1].time, "--backup", l.dir).Fails(l, "the backup's oldest state is of")
	l.source.Commit("the folder remembers", "file", noise(10))
	l.push("trunk")
	l.from.Quorate("backup", l.dir, "--prefix", l.repo, "--full")
	require.Len(l, l.bundles(), 1)
}

func aPruneEndsHistoryAndEarlierBackups(l timeline) {
	lost := l.source.Commit("to be lost", "file", noise(10))
	l.push("trunk")
	l.save()
	good := l.now()
	l.spoil()
	l.from.Quorate("backup", l.dir, "--prefix", l.repo, "--full")
	l.from.Try("repo", "erase", l.repo, lost.String(), "--yes", "--backup", l.dir).Fails(l, "copies remain")

	l.restore(good.at(), "--dry-run").Fails(l, "a prune has destroyed objects")
	size := *l.from.Show(l.repo).SizeBytes
	l.from.Quorate("repo", "settings", l.repo, "--quota", fmt.Sprint(size+50_000)) // The large file must not be sent again.
	l.restore(good.at(), "--backup", l.dir).OK(l)
	require.Equal(l, good.listing, l.refs())
	l.from.Quorate("verify", l.repo)

	l.spoil()
	l.from.Quorate("repo", "prune", l.repo, "--yes")
	l.save()
	require.Len(l, l.bundles(), 1)
}

func noQuotaStopsIt(l timeline) {
	l.source.Commit("to be sent again", "file", noise(10))
	l.push("trunk")
	l.save()
	good := l.now()
	l.push("trunk~:refs/heads/trunk")
	l.from.Quorate("repo", "erase", l.repo, l.source.ID("trunk").String(), "--yes")
	l.from.Quorate("repo", "settings", l.repo, "--quota", "1")
	l.restore(good.at(), "--backup", l.dir).OK(l)
	require.Equal(l, good.listing, l.refs())
}

func undatedBundlesGoByTheirFiles(l timeline) {
	l.save()
	good := l.now()
	l.spoil()
	l.save()
	manifest := filepath.Join(l.dir, l.repo+".git", "manifest.json")
	text := withoutChecksum(l.T, manifest)
	require.NoError(l, os.WriteFile(manifest, regexp.MustCompile(`,\s*"saved": "\S+",\s*"position": \d+`).ReplaceAll(text, nil), 0o600))
	require.NoError(l, os.Chtimes(l.bundles()[0], time.Time{}, time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)))

	l.from.Quorate("repo", "purge", l.repo, "--yes")
	l.restore(good.time).Fails(l, "first bring it back")
	l.from.Quorate("restore", l.dir, l.repo, "--force")
	l.restore(good.at(), "--backup", l.dir).Fails(l, "give --time")
	l.restore("--time=2002-01-01T00:00:00Z", "--backup", l.dir).OK(l)
	require.Equal(l, good.listing, l.refs())
}
