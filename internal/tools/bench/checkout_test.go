package bench

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/wire"
	"quorate/internal/tools/bench/baseline"
	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/report"
)

// smallQueue makes three candidates within brief's duration.
func smallQueue(kinds ...string) *CI {
	ci := &CI{Rate: 60, Jobs: 4, Mix: map[string]int{}, Shape: content.Shape{3, 2, 5}, Commits: 60}
	for _, kind := range kinds {
		ci.Mix[kind] = 1
	}
	return ci
}

// tampered is stock Git, whose requests to fetch pass through ask, and whose answers to those through answer.
func tampered(t *testing.T, ask, answer func([]byte) []byte) Target {
	server, err := baseline.New("git", t.TempDir(), "token")
	require.NoError(t, err)
	target := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/git-upload-pack") || r.Header.Get("Content-Encoding") != "" {
			server.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(ask(body)))
		given := httptest.NewRecorder()
		server.ServeHTTP(given, r)
		_, _ = w.Write(answer(given.Body.Bytes()))
	}))
	target.Baseline = "git"
	return target
}

func row(t *testing.T, result *report.Report, name string) report.Row {
	for _, row := range result.Rows {
		if row.Name == name {
			return row
		}
	}
	require.Fail(t, "no row named "+name)
	return report.Row{}
}

// The second run finds main moved, and builds on the history that it recalls.
func TestEveryKindOfCheckoutPassesWithStockGit(t *testing.T) {
	target, options, kinds := stockGit(t), brief, []string{"shallow", "incremental", "sparse", "blobless"}
	for _, options.Connect = range []string{"none", "all"} {
		queue, enough := smallQueue(kinds...), make(chan struct{})
		queue.Rate, target.Enough, options.Duration = 16, enough, time.Hour
		target.Progress = func(phase string) {
			if phase == "measuring" {
				go closeAfterCommits(t, target, queue.repo.name, 3, enough)
			}
		}
		result := drive(t, target, options, queue)
		require.Empty(t, result.Check.Breaches)
		require.Empty(t, result.Errors)
		require.Positive(t, result.CheckedOutMB)
		require.GreaterOrEqual(t, result.Check.Pushes, 2*3, "two candidates were pushed, merged and deleted")
		for _, kind := range kinds {
			require.Positive(t, row(t, result, kind).Reads.OK, kind)
		}
	}
}

func TestWrongCheckoutsAreCaught(t *testing.T) {
	// narrowed has the server leave out more than a request with that argument asks it to.
	narrowed := func(argument, replacement string, more ...string) func([]byte) []byte {
		with := wire.Append(nil, replacement, "\n")
		for _, line := range more {
			with = wire.Append(with, line, "\n")
		}
		return func(request []byte) []byte { return bytes.Replace(request, wire.Append(nil, argument, "\n"), with, 1) }
	}
	var packs atomic.Int32
	damageOne := func(answer []byte) []byte {
		if bytes.Contains(answer, []byte("packfile\n")) && packs.Add(1) == 3 {
			answer[len(answer)/2]++
		}
		return answer
	}
	for name, c := range map[string]struct {
		kind        string
		ask, answer func([]byte) []byte
	}{
		"a shallow clone lacks its large files": {"shallow", narrowed(shallow, shallow, "filter blob:limit=8k"), bytes.Clone},
		"a sparse clone lacks its deep folders": {"sparse", narrowed(blobless, "filter tree:2"), bytes.Clone},
		"a blobless clone lacks its history":    {"blobless", narrowed(blobless, blobless, "deepen 30"), bytes.Clone},
		"a fetch lacks its files":               {"incremental", narrowed(thin, thin, blobless), bytes.Clone},
		"one of several equal packs is damaged": {"shallow", bytes.Clone, damageOne},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireCheckoutBreach(t, c.kind, drive(t, tampered(t, c.ask, c.answer), brief, smallQueue(c.kind)))
		})
	}
}

// requireCheckoutBreach does not take the final read's word for it.
func requireCheckoutBreach(t *testing.T, kind string, result *report.Report) {
	t.Helper()
	for _, breach := range result.Check.Breaches {
		if breach.Kind == history.BadPack && strings.HasPrefix(breach.Detail, kind) {
			return
		}
	}
	require.Fail(t, "no checkout was found wrong", "%v", result.Check.Breaches)
}

func TestLargePushesAreFetchedBack(t *testing.T) {
	options := brief
	options.Duration = time.Hour
	for _, text := range []bool{false, true} {
		result := drive(t, stockGit(t), options, &Large{MB: 1.2, Clients: 1, Count: 2, Text: text})
		require.Empty(t, result.Check.Breaches)
		require.Empty(t, result.Errors)
		require.Equal(t, 2, result.Rows[0].Pushes.OK)
		require.InEpsilon(t, 1.2e6, result.PackBytes.Max, 0.02)
	}
	withoutFiles := func(request []byte) []byte {
		asked := wire.Append(nil, shallow, "\n")
		return bytes.Replace(request, asked, wire.Append(bytes.Clone(asked), blobless, "\n"), 1)
	}
	requireBreach(t, history.BadPack, drive(t, tampered(t, withoutFiles, bytes.Clone), options, &Large{MB: 0.1, Clients: 1, Count: 1}))
}

// forge adds forks, deletions and tokens to stock Git.
type forge struct {
	dir   string
	stock http.Handler
	// keepsDeleted breaks deletions, and afterFork, unless nil, is given each new fork's folder.
	keepsDeleted bool
	afterFork    func(dir string)
	deleted      sync.Map
}

func (f *forge) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, api := strings.CutPrefix(r.URL.Path, "/api/v1/repos")
	name, _, _ = strings.Cut(name, ".git/")
	parent, _, isFork := strings.Cut(name, "~")
	folder := func(name string) string { return filepath.Join(f.dir, url.PathEscape(name[1:])+".git") }
	switch _, gone := f.deleted.Load(name); {
	case name == "/api/v1/tokens":
		_, _ = io.WriteString(w, `{"token": "token"}`)
	case gone && !f.keepsDeleted:
		http.NotFound(w, r)
	case api && r.Method == http.MethodDelete:
		f.deleted.Store(name, true)
	case api && isFork:
		if err := os.CopyFS(folder(name), os.DirFS(folder(parent))); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else if f.afterFork != nil {
			f.afterFork(folder(name))
		}
	default:
		f.stock.ServeHTTP(w, r)
	}
}

func TestAgentsCheckTheirForks(t *testing.T) {
	agents := func(t *testing.T, f *forge) *report.Report {
		t.Parallel()
		f.dir = t.TempDir()
		server, err := baseline.New("git", f.dir, "token")
		require.NoError(t, err)
		f.stock = server
		options := brief
		options.Duration = time.Hour // It has one fork.
		return drive(t, serve(t, f), options, &Agents{Rate: 1e-4, Tenants: 1, Pushes: 3})
	}
	t.Run("sound", func(t *testing.T) {
		result := agents(t, &forge{})
		require.Empty(t, result.Check.Breaches)
		require.Empty(t, result.Errors)
		require.Equal(t, 3, result.Check.Pushes)
		require.Equal(t, 1, row(t, result, "forks").Reads.OK)
	})
	t.Run("a deleted fork is served", func(t *testing.T) {
		requireBreach(t, history.NotDeleted, agents(t, &forge{keepsDeleted: true}))
	})
	t.Run("a fork is of an old state", func(t *testing.T) {
		requireBreach(t, history.LostPush, agents(t, &forge{afterFork: func(dir string) {
			_ = os.Rename(filepath.Join(dir, mainRef), filepath.Join(dir, "refs/heads/later"))
			_ = os.Rename(filepath.Join(dir, parentRef), filepath.Join(dir, mainRef))
		}}))
	})
}
