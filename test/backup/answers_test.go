package backup_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/tools/backup"
	"quorate/internal/tools/client"
	"quorate/test/harness"
)

func TestAnErrorIsNoAnswer(t *testing.T) {
	t.Parallel()
	runAll(t, map[string]func(family){
		"selection":     aFailedReadSelectsNothing,
		"proxy":         aProxysNotFoundSkipsNoSave,
		"lost-catalog":  aRestoreMissesItsCatalog,
		"lost-folder":   aLostFolderIsNamedThoughItsRepositoryIsDeleted,
		"lost-both":     aLostCatalogHidesNoLostFolder,
		"foreign-prune": aPruneThatASwitchBringsDestroysNoLaterState,
		"lost-answer":   aLostAnswerFailsNoRun,
		"undated":       aFailedLookAtAFileSkipsNoDate,
	})
}

func TestFollowing(t *testing.T) {
	t.Parallel()
	runAll(t, map[string]func(family){
		"restart":        aRestartChecksTheFiles,
		"failed-check":   aFailedCheckIsMadeAgain,
		"earlier-damage": aDamagedEarlierStateIsReported,
		"unsaved":        aRepositoryThatCannotBeSavedIsListed,
		"lost-catalog":   followingReportsALostCatalog,
		"held-family":    aFamilyHoldsUpNoOther,
	})
}

func aFailedReadSelectsNothing(f family) {
	f.withPurgedFork()
	acknowledged := f.push(parent, "later")
	t := f.transfer(failAt(nth(1, matching("^GET .*app.git/manifest.json")), errRefused))
	t.Force, t.Client = true, client.New(f.c.URLs, f.c.Token, nil)
	t.Client.TransferAs = types.TransferAsRestore
	require.NoError(f, outcome(t.Restore(f.Context(), f.dir, backup.Selection{Deleted: true})))
	require.Contains(f, f.work.Git("ls-remote", "origin"), acknowledged)
}

// through returns a transfer that reaches the cluster by way of a proxy, which passes on the requests that it does not answer.
func (f family) through(answers func(w http.ResponseWriter, r *http.Request, body string) bool) *backup.Transfer {
	gateway, err := url.Parse(f.c.URLs[0])
	require.NoError(f, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The gateway refuses a body that is cut short.
		if r.Body = io.NopCloser(strings.NewReader(string(body))); !answers(w, r, string(body)) {
			httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
		}
	}))
	f.Cleanup(proxy.Close)
	t := f.transfer(nil)
	t.Client = client.New([]string{proxy.URL}, f.c.Token, nil)
	return t
}

func aProxysNotFoundSkipsNoSave(f family) {
	f.save()
	for _, answer := range []string{"404 page not found", `{"error": "no route"}`} {
		pushed, first := f.push(parent, "file"+answer[2:3]), nth(1, matching("secrets="))
		t := f.through(func(w http.ResponseWriter, r *http.Request, _ string) bool {
			astray := first(r.URL.RawQuery)
			if astray {
				http.Error(w, answer, http.StatusNotFound)
			}
			return astray
		})
		require.NoError(f, outcome(t.Backup(f.Context(), f.dir, backup.Options{Prefix: f.name})))
		require.Contains(f, f.states(), pushed)
	}
}

func aRestoreMissesItsCatalog(f family) {
	f.push(parent, "shared")
	f.fork(fork)
	f.save()
	f.lose(filepath.Join(f.dir, "@repositories.json"))
	require.NoError(f, os.RemoveAll(f.file(fork, "")))
	require.ErrorContains(f, f.dryRun(), "cannot show that no repository is missing")
}

func aLostFolderIsNamedThoughItsRepositoryIsDeleted(f family) {
	f.push(parent, "only")
	unsaved := f.copy()
	require.Error(f, unsaved.run(backup.Options{}, killAt(matching("app.git"))))
	f.save()
	require.NoError(f, os.RemoveAll(f.file(parent, "")))
	f.c.Quorate("repo", "delete", f.name)
	require.ErrorContains(f, f.trySave(), "has none of its files")
	f.save()
	unsaved.save()
}

func aLostCatalogHidesNoLostFolder(f family) {
	f.push(parent, "only")
	f.save()
	f.c.Quorate("repo", "delete", f.name)
	f.lose(filepath.Join(f.dir, "@repositories.json"))
	require.NoError(f, os.RemoveAll(f.file(parent, "")))
	f.c.Quorate("repo", "create", f.name+"-other")
	require.Error(f, f.run(backup.Options{}, killAt(nth(3, matching("^PUT @repositories")))))
	require.ErrorContains(f, f.dryRun(), "cannot show that no repository is missing", "the run that wrote the list again did not end")
	require.ErrorContains(f, f.trySave(), "undelete any that you need: "+f.name)
	f.save()
	require.NoError(f, f.dryRun())
}

func followingReportsALostCatalog(f family) {
	f.save()
	f.lose(filepath.Join(f.dir, "@repositories.json"))
	stop := f.follow(nil)
	f.awaitSweep()
	require.ErrorContains(f, stop(), "check that none is missing")
}

// A former primary of an earlier release shows such a prune once it leads again, if that never crossed.
func aPruneThatASwitchBringsDestroysNoLaterState(f family) {
	f.push(parent, "first")
	f.save()
	pruned := time.Now()
	later := f.push(parent, "later")
	f.save()
	f.work.Git("reset", "--hard", "HEAD~")
	f.push(parent, "forced")
	now, err := f.c.API.Describe(f.Context(), f.name, types.DescribeRepoParams{Secrets: true})
	require.NoError(f, err)
	now.Pruned, now.Promoted, now.InheritedThrough = pruned, time.Now(), now.Position
	t := f.through(func(w http.ResponseWriter, r *http.Request, _ string) bool {
		return r.URL.Query().Has("secrets") && json.NewEncoder(w).Encode(now) == nil
	})
	require.NoError(f, outcome(t.Backup(f.Context(), f.dir, backup.Options{Prefix: f.name})))
	require.Contains(f, f.states(), later)
}

func aLostAnswerFailsNoRun(f family) {
	for _, file := range []string{"@repositories", "@retention"} {
		require.NoError(f, f.run(backup.Options{Keep: new(time.Hour)}, loseAnswerAt(nth(1, matching("^PUT "+file)))))
	}
}

func aFailedLookAtAFileSkipsNoDate(f family) {
	f.push(parent, "first")
	f.save()
	f.edit(f.file(parent, "manifest.json"), func(m map[string]any) { delete(m["bundles"].([]any)[0].(map[string]any), "saved") })
	f.push(parent, "second")
	require.ErrorContains(f, f.run(backup.Options{}, failAt(matching("^HEAD .*bundle"), errRefused)), errRefused.Error())
}

// follow starts a run, and returns what stops it. The run must end well, unless the test takes its outcome from that.
func (f family) follow(fault fault) (stop func() error) { return f.followWith(f.transfer(fault)) }

func (f family) followWith(t *backup.Transfer) (stop func() error) {
	ctx, cancel := context.WithCancel(f.Context())
	ended := make(chan error, 1)
	go func() {
		err := outcome(t.Follow(ctx, f.dir, backup.Options{Prefix: f.name}))
		if ctx.Err() == nil {
			f.Errorf("the run has ended by itself: %v", err)
		}
		ended <- err
		close(ended)
	}()
	stop = func() error {
		cancel()
		return <-ended
	}
	f.Cleanup(func() { require.NoError(f, stop()) })
	return stop
}

func (f family) await(event <-chan struct{}) {
	f.Helper()
	select {
	case <-event:
	case <-time.After(harness.Timeout):
		f.Fatal("the request was never made")
	}
}

// awaitText waits until a file that matches a pattern has some text.
func (f family) awaitText(pattern, text string) {
	f.Helper()
	require.Eventually(f, func() bool {
		files, _ := filepath.Glob(pattern)
		for _, file := range files {
			if data, _ := os.ReadFile(file); strings.Contains(string(data), text) {
				return true
			}
		}
		return false
	}, harness.Timeout, 20*time.Millisecond, "%s in %s", text, pattern)
}

func (f family) awaitSweep() {
	f.awaitText(filepath.Join(f.dir, "@follow", "checkpoint.json"), "swept")
}

func aRestartChecksTheFiles(f family) {
	f.push(parent, "first")
	stop := f.follow(nil)
	f.awaitSweep()
	require.NoError(f, stop())
	f.lose(f.glob(f.file(parent, "*.bundle"))[0])
	f.follow(nil)
	harness.Eventually(f, f.dryRun)
}

func aFailedCheckIsMadeAgain(f family) {
	f.work.Commit("heavy", "heavy", noise(10_000))
	f.push(parent, "first")
	f.save()
	f.damage(f.glob(f.file(parent, "*.bundle"))[0])
	f.follow(failAt(nth(1, matching("^GET .*bundle")), errRefused))
	harness.Eventually(f, f.dryRun)
	f.awaitSweep()
	harness.Eventually(f, func() error {
		if text := string(f.read(filepath.Join(f.dir, "@follow", "checkpoint.json"))); strings.Contains(text, `"failed":`) {
			return errors.New(text)
		}
		return nil
	})
}

func aRepositoryThatCannotBeSavedIsListed(f family) {
	refused, isItsFolder := make(chan struct{}), matching("-new.git")
	note := sync.OnceFunc(func() { close(refused) })
	stop := f.follow(func(request string, do func() error) error {
		if !isItsFolder(request) {
			return do()
		}
		note()
		return errRefused
	})
	f.awaitSweep()
	f.c.Quorate("repo", "create", f.name+"-new")
	f.await(refused)
	require.NoError(f, stop())
	require.ErrorContains(f, f.dryRun(), "-new: the backup lists it")
}

func aFamilyHoldsUpNoOther(f family) {
	f.push(parent, "shared")
	f.c.Quorate("repo", "create", f.name+"-other")
	f.save()
	held, isCheck := make(chan struct{}), nth(1, matching("^GET .*app.git/.*bundle"))
	f.follow(func(request string, do func() error) error {
		if isCheck(request) {
			close(held)
			<-f.Context().Done()
		}
		return do()
	})
	f.await(held)
	for _, member := range []string{"~a", "~b", "~c"} { // They are more than the workers.
		f.fork(member)
	}
	for _, file := range []string{"one", "two"} { // The first may overtake the forks.
		f.awaitText(f.file("-other", "*.bundle"), f.push("-other", file))
	}
}

func aDamagedEarlierStateIsReported(f family) {
	f.push(parent, "first")
	f.save()
	earlier := f.glob(f.file(parent, "*.bundle"))[0]
	f.push(parent, "second")
	require.NoError(f, f.run(backup.Options{Mode: backup.Full}, nil))
	f.lose(earlier)
	stop := f.follow(nil)
	f.awaitText(filepath.Join(f.dir, "@follow", "checkpoint.json"), `"failed": 1`)
	f.awaitText(f.file(parent, "*.bundle"), f.push(parent, "third"))
	require.ErrorContains(f, stop(), "earlier states cannot be restored")
}
