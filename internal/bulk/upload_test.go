package bulk

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/wire"
)

// serve is the least of a gateway. It advertises the work tree's references.
func (c *cluster) serve() string {
	source := c.source("a")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		upload := Upload{Generation: 1}
		advertiser := *c.work
		if wire.WantsV2(r.Header.Get("Git-Protocol")) {
			upload.Version, advertiser.Env = 2, []string{"GIT_PROTOCOL=version=2"}
		}
		var err error
		if r.Method == http.MethodGet {
			w.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
			var refs []byte
			refs, err = advertiser.Try(nil, "-c", "uploadpack.allowFilter", "-c", "uploadpack.allowAnySHA1InWant",
				"upload-pack", "--stateless-rpc", "--advertise-refs", ".")
			_, _ = io.WriteString(w, "001e# service=git-upload-pack\n0000"+string(refs))
		} else if upload.Request, err = io.ReadAll(r.Body); err == nil {
			err = c.gateway.UploadPack(r.Context(), source, upload, w)
		}
		if err != nil {
			c.t.Error(err)
		}
	}))
	c.t.Cleanup(server.Close)
	return server.URL
}

func TestRealGitFetches(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		c := newCluster(t, format)
		c.commit(1 << 20)
		c.push(main, c.a)
		c.work.Git("tag", "-am", "release", "v1")
		c.push("refs/tags/v1", c.a)
		c.work.Commit("second", "file", "old")
		c.work.Commit("third", "file", "new")
		c.push(main, c.a)
		url := c.serve()

		for _, version := range []string{"0", "2"} {
			clone := func(args ...string) *gittest.Repo {
				clone := *c.work
				clone.Dir, clone.Env = t.TempDir(), []string{"GIT_NO_LAZY_FETCH=0"}
				clone.Git(append([]string{"clone", "-c", "protocol.version=" + version, url, "."}, args...)...)
				clone.Git("fsck")
				require.Equal(t, c.work.ID("main"), clone.ID("HEAD"))
				return &clone
			}
			require.Equal(t, c.work.ID("v1"), clone("--single-branch").ID("v1"))

			shallow := clone("--depth=1")
			require.Equal(t, "1", shallow.Git("rev-list", "--count", "HEAD"))
			shallow.Git("fetch", "--deepen=1")
			require.Equal(t, "2", shallow.Git("rev-list", "--count", "HEAD"))
			require.Equal(t, "2", clone("--shallow-exclude=v1").Git("rev-list", "--count", "HEAD"))

			partial := clone("--filter=blob:none")
			require.Contains(t, partial.Git("rev-list", "--objects", "--missing=print", "HEAD"), "?")
			require.Equal(t, "old", partial.Git("show", "HEAD~:file"))
		}
	})
}

// fetchOf is a request in protocol 0, whose answer holds a bare pack.
func fetchOf(id git.ID, capabilities ...string) Upload {
	request := wire.AppendID(nil, "want ", id.Bytes(), " ", strings.Join(capabilities, " "), "\n")
	return Upload{Generation: 1, Request: wire.Append(append(request, wire.FlushPacket...), "done\n")}
}

func (c *cluster) upload(upload Upload, nodes ...string) ([]byte, error) {
	var answer bytes.Buffer
	err := c.gateway.UploadPack(c.t.Context(), c.source(nodes...), upload, &answer)
	return answer.Bytes(), err
}

// objectsIn fetches a pack, and has Git check it.
func (c *cluster) objectsIn(upload Upload, nodes ...string) uint32 {
	answer, err := c.upload(upload, nodes...)
	require.NoError(c.t, err)
	pack := bytes.TrimPrefix(answer, []byte("0008NAK\n"))
	c.work.Pipe(pack, "unpack-objects", "-n")
	n, err := wire.PackObjects(pack)
	require.NoError(c.t, err)
	return n
}

func TestTipThatWasForcedAwayIsStillServed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	old := c.commit(100)
	c.push(main, c.a)
	c.work.Git("commit", "--amend", "-m", "again")
	c.push(main, c.a)
	require.EqualValues(t, 3, c.objectsIn(fetchOf(old), "a"))
}

func TestBadRequestsGetGitsRefusalAndCastNoSuspicion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	tip := c.commit(100)
	c.push(main, c.a)
	v2 := func(lines ...string) Upload {
		request := append(wire.Append(nil, "command=fetch"), wire.DelimPacket...)
		for _, line := range append(lines, "want "+tip.String(), "done") {
			request = wire.Append(request, line)
		}
		return Upload{Generation: 1, Version: 2, Request: append(request, wire.FlushPacket...)}
	}
	for _, upload := range []Upload{
		fetchOf(c.commit(100)), {Generation: 1, Request: []byte("nonsense")}, {Generation: 1, Request: []byte("0032want")},
		v2("want " + c.commit(1).String()), v2("filter nonsense"), v2("filter sparse:oid=main:file"), v2("nonsense"),
		v2("deepen x"), v2("deepen-not nowhere"), v2("deepen-since 4000000000"), v2("deepen 1", "deepen-not main"),
		v2("filter object:type=x"), v2("filter sparse:path=x"), v2("filter combine:blob:none+~"),
		v2("shallow x"), v2("have x"), v2("shallow " + c.work.ID("main~2^{tree}").String()),
	} {
		answer, err := c.upload(upload, "a")
		require.NoError(t, err, "%s", upload.Request)
		require.Contains(t, string(answer), "ERR ", "%s", upload.Request)
	}
	require.Zero(t, c.a.server.service.suspects.Len())
}

func TestDamageIsNoRefusalWhateverThePathsAreCalled(t *testing.T) {
	for _, said := range []string{
		"fatal: packed object 7fed6c (stored in /srv/filter/tmp/x/objects/pack/x.pack) is corrupt",
		"fatal: bad object refs/heads/filter-by-date",
	} {
		require.NotRegexp(t, clientsFault, said)
	}
}

func TestReadMovesToAnotherNode(t *testing.T) {
	for name, scenario := range map[string]struct {
		harm    func(*cluster)
		reports bool
	}{
		"down":              {func(c *cluster) { require.NoError(c.t, c.b.port.Close()) }, false},
		"silent":            {func(c *cluster) { c.b.allowance.Store(0) }, false},
		"stalled":           {func(c *cluster) { c.b.stalled.Store(true) }, false},
		"behind":            {func(c *cluster) { c.commit(1); c.push(main, c.a) }, false},
		"wrong":             {func(c *cluster) { require.NoError(c.t, c.b.store.MarkDiverged(repo)) }, false},
		"altered reference": {func(c *cluster) { c.alterRef(c.b) }, true},
		"damaged pack":      {func(c *cluster) { c.spoil(c.b) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, git.SHA1)
			tip := c.commit(1 << 20)
			c.push(main, c.a, c.b)
			scenario.harm(c)
			require.EqualValues(t, 3, c.objectsIn(fetchOf(tip), "b", "a"))
			require.Less(t, c.b.sent.Load(), int64(10<<10))
			state, refs, err := c.gateway.Refs(t.Context(), c.source("b", "a"))
			require.NoError(t, err)
			require.Equal(t, c.row(c.a).State.Id, state.Id)
			require.Len(t, refs, 1)
			require.Eventually(t, func() bool { return c.b.damaged.Load() == scenario.reports }, timeout, time.Millisecond)
		})
	}
}

func TestIdenticalFetchesShareOnePackWhileItIsRight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	request := fetchOf(c.commit(1<<20), "include-tag", "deepen-not") // Git always names that capability.
	c.push(main, c.a)
	cache := c.a.server.service.cache
	requirePacks := func(packs int, objects uint32) {
		t.Helper()
		require.Equal(t, objects, c.objectsIn(request, "a"))
		cache.mu.Lock()
		defer cache.mu.Unlock()
		require.Equal(t, packs, cache.answers.Len())
	}
	var clones errgroup.Group
	for range 20 {
		source := c.source("a")
		clones.Go(func() error { return c.gateway.UploadPack(t.Context(), source, request, io.Discard) })
	}
	require.NoError(t, clones.Wait())
	requirePacks(1, 3)

	c.commit(100)
	c.push(main, c.a)
	requirePacks(1, 3)

	c.work.Git("tag", "-am", "release", "v1", "main~")
	c.push("refs/tags/v1", c.a)
	requirePacks(2, 4)

	purged := c.meta(1)
	purged.PurgedMs = 1
	c.setMeta(repo, purged, c.a)
	requirePacks(3, 4)

	c.setMeta(repo, c.meta(2), c.a)
	_, err := c.upload(request, "a")
	require.ErrorIs(t, err, ErrGeneration)
}

func TestPackLargerThanTheCacheIsServedAndLeavesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1, func(o *ServerOptions) { o.CacheBytes = 300 << 10 })
	tip := c.commit(2 << 20)
	c.push(main, c.a)
	require.EqualValues(t, 3, c.objectsIn(fetchOf(tip), "a"))

	gone, w := io.Pipe()
	gone.Close()
	require.ErrorIs(t, c.gateway.UploadPack(t.Context(), c.source("a", "a"), fetchOf(tip), w), io.ErrClosedPipe)
	c.a.server.Close()
	require.Zero(t, c.a.server.service.cache.bytes)
	left, err := os.ReadDir(c.a.store.TempDir())
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestBusyNodesSaySo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	require.True(t, c.a.server.service.streams.TryAcquire(maxStreams))
	c.b.server.Close()
	_, err := c.upload(fetchOf(c.commit(1)), "a", "b")
	require.ErrorIs(t, err, ErrBusy)
}

func TestLongListingWithNamesThatAreNotUTF8(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	tip := c.commit(1)
	c.push(main, c.a)
	push := &pb.Push{}
	for i := range 2*refsPerPart + 1 {
		name := "refs/tags/\xff" + git.IDOf(append(make([]byte, 18), byte(i>>8), byte(i))).String()
		push.Updates = append(push.Updates, &pb.Update{Ref: name, New: tip.Bytes()})
	}
	c.publish(repo, push, &pb.Outcome{}, nil, []*node{c.a})
	state, refs, err := c.gateway.Refs(t.Context(), c.source("a"))
	require.NoError(t, err)
	require.Len(t, refs, len(push.Updates)+1)
	require.True(t, protocol.MatchesDigest(state, refs))
}

// fill takes all of a node's turns, for which a read then waits so long.
func (n *node) fill(wait time.Duration) {
	uploads := n.server.service.uploads
	uploads.mu.Lock()
	defer uploads.mu.Unlock()
	uploads.taken, uploads.wait = uploads.slots, wait
}

func (n *node) hasWaiter() bool {
	uploads := n.server.service.uploads
	uploads.mu.Lock()
	defer uploads.mu.Unlock()
	return len(uploads.waiters) > 0
}

func TestReadTakesAFreeTurnRatherThanWait(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	tip := c.commit(100)
	c.push(main, c.a, c.b)
	c.b.fill(time.Hour)
	require.EqualValues(t, 3, c.objectsIn(fetchOf(tip), "b", "a"))
}

func TestReadWaitsAtOnlyOneOfTheBusyNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	tip := c.commit(100)
	c.push(main, c.nodes...)
	for _, n := range c.nodes {
		n.fill(waitedAfter)
	}
	var read errgroup.Group
	read.Go(func() error {
		return c.gateway.UploadPack(t.Context(), c.source("a", "b", "c"), fetchOf(tip), io.Discard)
	})
	first := c.awaitWaiter()
	for _, n := range c.nodes {
		if n != first {
			n.fill(time.Hour)
		}
	}
	require.ErrorIs(t, read.Wait(), ErrBusy)
}

func (c *cluster) awaitWaiter() *node {
	i := -1
	require.Eventually(c.t, func() bool {
		i = slices.IndexFunc(c.nodes, (*node).hasWaiter)
		return i >= 0
	}, timeout, time.Millisecond)
	return c.nodes[i]
}

func TestReadLeavesANodeThatGoesSilentWhileItWaits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, git.SHA1)
	tip := c.commit(100)
	c.push(main, c.a, c.b)
	c.a.fill(time.Hour)
	c.b.fill(time.Hour)
	var read errgroup.Group
	read.Go(func() error { return c.gateway.UploadPack(t.Context(), c.source("a", "b"), fetchOf(tip), io.Discard) })
	first := c.awaitWaiter()
	first.allowance.Store(0)
	for _, n := range c.nodes {
		if uploads := n.server.service.uploads; n != first {
			uploads.mu.Lock()
			uploads.taken = 0
			uploads.mu.Unlock()
		}
	}
	require.NoError(t, read.Wait())
}
