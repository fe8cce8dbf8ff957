package forge_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/test/harness"
)

func TestARestoreToAPointTakesTheRightState(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1")
	for name, scenario := range map[string]func(timeline){
		"push-before-listing": aPushBeforeTheListingIsKept,
		"shown-time":          theTimeShownIncludesItsEvent,
		"out-of-order":        timesOutOfOrderLetNoLaterEventIn,
		"no-references":       aStateWithNoReferencesIsKept,
		"expired":             anExpiredStateIsNotTakenForAnOlderOne,
		"purged":              aPurgeExpiresNoState,
		"settings-meanwhile":  aRestoreUndoesNoChangeOfSettings,
		"erase":               eraseSearchesOrNamesEveryFile,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := backups{t, c.For(t), c.For(t), name, t.TempDir()}
			scenario(timeline{b, b.imported(git.SHA1)})
		})
	}
}

func aPushBeforeTheListingIsKept(l timeline) {
	good := l.now()
	l.spoil()
	tip, once := l.source.Commit("meanwhile"), sync.Once{}
	l.restoreThrough(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/git-upload-pack") {
			once.Do(func() {
				_, err := l.source.Try(nil, "push", "--force", l.from.Remote(0, l.repo), "trunk")
				assert.NoError(l, err)
			})
		}
		return false
	}, good.at()).Fails(l, "a push that came meanwhile")
	require.Contains(l, l.refs(), tip.String())
}

func theTimeShownIncludesItsEvent(l timeline) {
	tip := l.source.Commit("the last good push")
	l.push("trunk")
	good := l.now()
	l.spoil()
	for line := range strings.Lines(l.from.Quorate("repo", "events", l.repo)) {
		if strings.Contains(line, tip.String()+" refs/") {
			l.restore("--time", strings.Fields(line)[1]).OK(l)
		}
	}
	require.Equal(l, good.listing, l.refs())
}

func timesOutOfOrderLetNoLaterEventIn(l timeline) {
	good, start := l.now(), time.Now().Truncate(time.Second)
	var pushed []uint64
	for range 8 {
		l.source.Commit("more")
		l.push("trunk")
		pushed = append(pushed, l.from.LastWrite(l.repo))
	}
	// All but the first of those pushes were sent before it.
	overtaken := func(w http.ResponseWriter, r *http.Request) bool {
		if query := r.URL.Query(); strings.HasSuffix(r.URL.Path, "/events") {
			after, _ := strconv.ParseUint(query.Get("after"), 10, 64)
			limit, _ := strconv.Atoi(query.Get("limit"))
			page, err := l.from.API.ListEvents(r.Context(), l.repo, types.ListEventsParams{After: after, All: query.Has("all"), Limit: limit})
			for i, e := range page.Events {
				page.Events[i].Time = start.Add(time.Duration(e.Position) * time.Second)
				if e.Position == pushed[0] {
					page.Events[i].Time = start.Add(2 * time.Minute)
				}
			}
			return assert.NoError(l, err) && assert.NoError(l, json.NewEncoder(w).Encode(page))
		}
		return false
	}
	at := func(seconds uint64) string {
		return "--time=" + start.Add(time.Duration(seconds)*time.Second).Format(time.RFC3339)
	}
	l.restoreThrough(overtaken, at(pushed[1])).Fails(l, "give --position")
	l.restoreThrough(overtaken, at(60)).OK(l)
	require.Equal(l, good.listing, l.refs())
}

// anew gives the repository a generation with no history.
func (l timeline) anew() {
	l.from.Quorate("repo", "delete", l.repo)
	l.from.Quorate("repo", "undelete", l.repo)
}

func aStateWithNoReferencesIsKept(l timeline) {
	l.save()
	l.from.Quorate("repo", "purge", l.repo, "--yes")
	l.from.Quorate("repo", "create", l.repo)
	l.save()
	empty := l.now()
	l.push("trunk:refs/tags/only")
	l.save()
	l.anew()
	l.restore(empty.time, "--backup", l.dir).OK(l)
	require.Empty(l, l.refs())
}

func anExpiredStateIsNotTakenForAnOlderOne(l timeline) {
	l.save()
	l.anew()
	l.spoil()
	l.save()
	expired := l.now()
	l.push("trunk")
	l.trySave("--full", "--keep=0s").OK(l)
	l.anew()
	l.restore(expired.time, "--backup", l.dir).Fails(l, "no longer has the states")
}

func aRestoreUndoesNoChangeOfSettings(l timeline) {
	l.save()
	l.spoil()
	var hidden []string
	var mu sync.Mutex
	hideFirst := func(_ http.ResponseWriter, r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if r.Method != http.MethodGet {
			hidden = append(hidden, fmt.Sprintf("refs/secret%d/", len(hidden)))
			_, err := l.from.API.Configure(r.Context(), l.repo, types.Settings{HiddenFromFetch: &hidden})
			assert.NoError(l, err)
		}
		return false
	}
	l.runThrough(hideFirst, "restore", l.dir, l.repo, "--force").OK(l)
	there, err := l.from.API.Describe(l.Context(), l.repo, types.DescribeRepoParams{})
	require.NoError(l, err)
	require.GreaterOrEqual(l, len(hidden), 3)
	require.Equal(l, hidden, *there.Settings.HiddenFromFetch)
}

func aPurgeExpiresNoState(l timeline) {
	l.save()
	good := l.now()
	l.spoil()
	l.trySave("--full").OK(l)
	l.from.Quorate("repo", "purge", l.repo, "--yes")
	l.from.Quorate("restore", l.dir, l.repo, "--force")
	l.save()
	l.restore(good.time, "--backup", l.dir).OK(l)
	require.Equal(l, good.listing, l.refs())
}

func eraseSearchesOrNamesEveryFile(l timeline) {
	mount := l.dir
	l.dir = filepath.Join(mount, "backups")
	l.save()
	manifest, err := os.ReadFile(l.file("manifest.json"))
	require.NoError(l, err)
	secret := l.source.Commit("oops", "secret", noise(10))
	l.push("trunk")
	l.save()
	l.push("trunk~:refs/heads/trunk")
	erase := func(dir string) harness.Result {
		return l.from.Try("repo", "erase", l.repo, secret.String(), "--yes", "--backup", dir)
	}
	erase(mount).Fails(l, "is not a backup")
	erase(l.TempDir()).Fails(l, "is not a backup")

	// As if that run had crashed before its manifest, and one of an earlier release before that.
	require.NoError(l, os.WriteFile(l.file("manifest.json"), manifest, 0o600))
	require.NoError(l, os.WriteFile(l.file("partial-1"), []byte("part of a bundle"), 0o600))
	result := erase(l.dir)
	result.Fails(l, "copies remain")
	for _, file := range []string{l.bundles()[1], l.file("partial-1")} {
		require.Contains(l, result.Stdout, file)
	}
	l.from.Try("backup", mount, "--prefix", "none").Fails(l, "nothing was saved")
	require.Contains(l, erase(mount).Stdout, fmt.Sprint("give --backup ", l.dir))
	l.save()
	erase(l.dir).OK(l)
}
