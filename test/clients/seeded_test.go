package clients

// A client does the same random things to a cluster and to git http-backend, and must end with the same.
// For a long run: go test -tags otherclients -timeout 0 ./test/clients -run RandomOperations -seeds 100 -steps 30

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
)

var (
	seedCount = flag.Uint64("seeds", 0, "how many seeds each client gets in the tests of random operations, if not the few of CI")
	stepCount = flag.Int("steps", 6, "how many operations a client makes for each seed")
)

// operation is what a client does in its repository, which for a clone is an empty folder.
type operation struct {
	name string
	run  func(s *stage, repo *gittest.Repo) error
}

// randomClient chooses the operations of one implementation of Git. A push sends the branch mine, by force.
type randomClient struct {
	// seeds is how many it gets in CI.
	seeds              uint64
	ways               []way
	clone, fetch, push func(*twins) operation
}

// twins is one history at two servers, stock Git and a cluster, and a client's repository for each.
type twins struct {
	*testing.T
	writer
	author  *gittest.Repo
	servers [2]*stage
	readers [2]*gittest.Repo
	// partial says that the readers were cloned with a filter.
	partial bool
	// shallow is for go-git, which breaks a shallow clone by a fetch with no depth, at any server.
	shallow bool
}

// pushableOverHTTP is overHTTP for clients that send bodies in chunks, which Go's CGI refuses.
func (s *stage) pushableOverHTTP(t *testing.T) string {
	s.server().Git("config", "http.receivepack", "true")
	backend, err := url.Parse(s.overHTTP(t))
	require.NoError(t, err)
	const path = "/r.git" // JGit needs one.
	proxy := http.StripPrefix(path, httputil.NewSingleHostReverseProxy(backend))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL + path
}

// publish pushes all that the author has, and leaves the readers' own branch alone.
func (x *twins) publish() {
	for _, s := range x.servers {
		x.author.Env = s.env
		x.author.Git("push", "--quiet", "--force", "--prune", s.url, "main", "refs/heads/topic/*:refs/heads/topic/*", "refs/tags/*:refs/tags/*")
	}
}

// both reports whether an operation succeeded, which it must do at both servers or at neither.
func (x *twins) both(op operation) bool {
	theirs, ours := op.run(x.servers[0], x.readers[0]), op.run(x.servers[1], x.readers[1])
	x.Logf("%s: succeeded: %v", op.name, theirs == nil)
	require.Equal(x, theirs == nil, ours == nil, "%s\nstock Git: %v\nthe cluster: %v", op.name, theirs, ours)
	return ours == nil
}

// same requires that Git prints the same lines in both readers.
func (x *twins) same(args ...string) {
	const most = 10
	counts := map[string]int{}
	for i, reader := range x.readers {
		for line := range strings.Lines(string(reader.Pipe(nil, args...))) {
			counts[line] += 2*i - 1
		}
	}
	require.NotEmpty(x, counts, args)
	var differences []string
	for line, count := range counts {
		if count != 0 {
			differences = append(differences, fmt.Sprintf("%s (%+d)", strings.TrimSpace(line), count))
		}
	}
	slices.Sort(differences)
	require.Empty(x, differences[:min(most, len(differences))], "%d lines of git %s differ: +1 is from the cluster", len(differences), args)
}

// compare leaves out what no reference reaches, as a server may send more than it must. So may it to a partial clone that is not new.
func (x *twins) compare(isNew bool) {
	x.same("for-each-ref", "--format=%(refname) %(objectname) %(symref)")
	x.same("rev-list", "--all", "--parents", "--missing=print")
	if isNew || !x.partial {
		x.same("rev-list", "--all", "--objects", "--no-object-names", "--missing=print")
	}
}

func (x *twins) clone(c randomClient) {
	for range 10 {
		for i, old := range x.readers {
			if old != nil {
				require.NoError(x, os.RemoveAll(old.Dir))
			}
			x.readers[i] = gittest.New(x, x.author.Format)
			x.readers[i].Env = x.servers[i].env
			require.NoError(x, os.RemoveAll(filepath.Join(x.readers[i].Dir, ".git")))
		}
		if x.shallow = false; x.both(c.clone(x)) {
			x.compare(true)
			return
		}
	}
	require.Fail(x, "no clone succeeds")
}

func (x *twins) fetch(c randomClient, bulk func(*writer, string)) bool {
	for range 1 + x.IntN(3) {
		x.change(x.author)
	}
	x.start("main", "refs/heads/main^0")
	bulk(&x.writer, "main")
	x.flush(x.author)
	x.publish()
	if x.IntN(2) == 0 { // As after a cherry-pick, it has a file of which the server does not know.
		for _, reader := range x.readers {
			reader.Pipe([]byte(x.text), "hash-object", "-w", "--stdin")
		}
	}
	fetched := x.both(c.fetch(x))
	if fetched {
		x.compare(false)
	}
	return fetched
}

func (x *twins) push(c randomClient, bulk func(*writer, string)) bool {
	x.start("mine", "refs/remotes/origin/main^0")
	bulk(&x.writer, "mine")
	x.flush(x.readers[:]...)
	pushed := x.both(c.push(x))
	x.same("ls-remote", "--symref", "origin")
	return pushed
}

func (c randomClient) play(t *testing.T, f *forge, seed uint64) {
	w := c.ways[seed%uint64(len(c.ways))]
	stock, ours := stockStage(t, w), f.stage(t, w)
	stock.server().Git("config", "receive.autogc", "false")
	if !w.ssh { // In protocol 0, Git's client behaves differently over HTTP.
		stock = newStage(t, w, stock.pushableOverHTTP(t))
	}
	x := &twins{T: t, author: gittest.New(t, w.format), servers: [2]*stage{stock, ours}}
	x.Rand, x.now = rand.New(rand.NewPCG(seed, 0)), day(0)
	x.start("main", "")
	x.edits("main", 1+x.IntN(40))
	x.flush(x.author)
	for range x.IntN(8) {
		x.change(x.author)
	}
	x.publish()
	x.clone(c)
	acts, succeeded := []func(randomClient, func(*writer, string)) bool{x.fetch, x.push}, [2]bool{}
	small := func(w *writer, branch string) { w.edits(branch, 1+w.IntN(5)) }
	for step := range *stepCount {
		act, bulk := oneOf(x.Rand, 0, 0, 0, 1), small
		if step == 1 { // The first seeds take each threshold in turn.
			act, bulk = 0, bulks[seed%uint64(len(bulks))]
		} else if x.IntN(5) == 0 {
			bulk = oneOf(x.Rand, bulks[1:]...)
		}
		if x.IntN(12) == 0 { // That repacks it.
			f.For(t).Quorate("repo", "prune", ours.name, "--yes")
		}
		done := acts[act](c, bulk)
		succeeded[act] = succeeded[act] || done
		if !done || x.IntN(5) == 0 { // What a failure leaves behind depends on when the client heard of it.
			x.clone(c)
		}
	}
	for act, name := range []string{"fetch", "push"} { // A client that always fails does so alike at both servers.
		for tries := 0; !succeeded[act]; tries++ {
			require.Less(t, tries, 10, "no %s succeeds", name)
			x.clone(c)
			succeeded[act] = acts[act](c, small)
		}
	}
	x.readers = [2]*gittest.Repo{stock.clone("--mirror"), ours.clone("--mirror")}
	x.compare(true)
}

func playRandomly(t *testing.T, clients map[string]randomClient) {
	f := newForge(t)
	for name, c := range clients {
		for seed := range cmp.Or(*seedCount, c.seeds) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				c.play(t, f, seed)
			})
		}
	}
}
