package clients

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
)

// longCommits is enough for a shallow fetch to pass messageCommits.
const longCommits = 3000

// longHistory has topics that are merged late, dates that are out of order, reverted files of several sizes, and annotated tags.
func longHistory(random *rand.Rand) []byte {
	var script strings.Builder
	for i := 1; i <= longCommits; i++ {
		fmt.Fprintf(&script, "commit refs/heads/main\nmark :%d\ncommitter A <a@b> %d +0000\ndata 0\n", i, day(i-random.IntN(3)))
		if first := i - 1 - random.IntN(40); first > 0 && first < i-1 && random.IntN(4) == 0 {
			fmt.Fprintf(&script, "from :%d\nmerge :%d\n", first, i-1)
		}
		path := "a/b/c/"[:2*random.IntN(4)] + fmt.Sprint(random.IntN(5))
		addFile(&script, path, strings.Repeat("a line that versions share\n", 1<<random.IntN(8))+fmt.Sprint(path, random.IntN(5)))
		if i%100 == 50 {
			fmt.Fprintf(&script, "tag v%d\nfrom :%[1]d\ntagger A <a@b> %d +0000\ndata 0\n", i, day(i))
		}
	}
	return []byte(script.String())
}

const noLazyFetch = "GIT_NO_LAZY_FETCH=1"

var filters = []string{
	"", "", "", "blob:none", "blob:none", "tree:0", "tree:2", "blob:limit=1k", "blob:limit=0", "object:type=commit",
	"combine:tree:3+blob:limit=200",
}

// comparison has one history at stock Git and at a cluster. Its tags are in the history of main, the newest first.
type comparison struct {
	forge       *forge
	stock, ours *stage
	tags        []string
	// maxDepth is about the longest of the shortest ways from the tip to a commit.
	maxDepth int
}

// overHTTP has stock Git serve the repository of a stockStage, and returns its URL.
func (s *stage) overHTTP(t *testing.T) string {
	path, err := exec.LookPath("git")
	require.NoError(t, err)
	env := append([]string{"GIT_PROJECT_ROOT=" + s.server().Dir, "GIT_HTTP_EXPORT_ALL=1"}, s.env...)
	server := httptest.NewServer(&cgi.Handler{Path: path, Args: []string{"http-backend"}, Env: env, Stderr: io.Discard})
	t.Cleanup(server.Close)
	return server.URL
}

// randomFlag says where the history of the tag at an index, or of a later commit, is to end.
func (c comparison) randomFlag(random *rand.Rand, tag int) string {
	older := c.tags[tag+random.IntN(len(c.tags)-tag)]
	return []string{
		"--depth=1", fmt.Sprint("--depth=", 1+random.IntN(50)), fmt.Sprint("--depth=", 1+random.IntN(c.maxDepth)),
		fmt.Sprint("--deepen=", 1+random.IntN(5)), fmt.Sprint("--deepen=", 1+random.IntN(c.maxDepth)),
		"--shallow-since=" + c.stock.server().Git("log", "-1", "--format=%cI", older), "--shallow-exclude=" + older,
		"--depth=2147483647", "--quiet",
	}[random.IntN(9)]
}

// run has a reader of each server make the same fetches, of ever newer commits.
func (c comparison) run(t *testing.T, seed uint64, fetches int) {
	random := rand.New(rand.NewPCG(seed, 0))
	w, filter := transports[seed%uint64(len(transports))], filters[seed%uint64(len(filters))]
	stock := newStage(t, w, c.stock.url, c.stock.env...)
	if !w.ssh { // In protocol 0, Git's client behaves differently over HTTP.
		stock = newStage(t, w, c.stock.overHTTP(t))
	}
	theirs, ours, tag := stock.work, c.forge.by(t, c.ours, w).work, random.IntN(len(c.tags)/3)
	var made []string
	for range fetches {
		tag -= random.IntN(tag/2 + 1)
		tip, flag := c.tags[tag]+"^{commit}", c.randomFlag(random, tag)
		stockFlag := flag
		if stock.deepensFromEachShallowCommit() {
			stockFlag = stock.absolute(flag, c.stock.server(), theirs, tip)
		}
		rest := []string{"origin", fmt.Sprintf("+%s:refs/heads/fetched", c.stock.server().ID(tip))}
		if filter != "" {
			rest = append(rest, "--filter="+filter)
		}
		if seed%3 > 0 {
			rest = append(rest, "--no-tags")
		}
		made = append(made, fmt.Sprint(flag, " ", c.tags[tag]))
		_, theirErr := theirs.Try(nil, append([]string{"fetch", "--no-auto-gc", stockFlag}, rest...)...)
		_, ourErr := ours.Try(nil, append([]string{"fetch", "--no-auto-gc", flag}, rest...)...)
		require.Equal(t, theirErr == nil, ourErr == nil, "%s %s %q\nstock Git: %v\nthe cluster: %v", w, filter, made, theirErr, ourErr)
		expected, got := stock.holdings(theirs), stock.holdings(ours)
		if filter != "" && len(made) > 1 { // A reader may also have fetched the bases of a thin pack.
			got.objects = slices.DeleteFunc(got.objects, func(object string) bool {
				_, found := slices.BinarySearch(expected.objects, object)
				return !found && !strings.HasSuffix(object, "commit\n")
			})
		}
		require.Equal(t, expected.String(), got.String(), "%s %s %q", w, filter, made)
	}
	require.NotEmpty(t, stock.holdings(ours).objects)
	for _, reader := range []*gittest.Repo{theirs, ours} {
		require.NoError(t, os.RemoveAll(reader.Dir))
	}
}

func TestRandomShallowAndPartialFetchesOfALongHistoryMatchStockGits(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	c := comparison{forge: f, stock: stockStage(t, way{version: 2}), ours: f.stage(t, way{version: 2}), maxDepth: longCommits / 3}
	server := c.stock.server()
	server.Pipe(longHistory(rand.New(rand.NewPCG(1, 0))), "fast-import", "--quiet", "--depth=0")
	server.Git("config", "pack.window", "0") // A partial clone would fetch the bases of a thin pack, whatever its filter.
	server.Git("push", "--quiet", "--mirror", c.ours.url)
	c.tags = strings.Fields(server.Git("tag", "--sort=-taggerdate"))
	// Git 2.39 starts processes without end if it fetches lazily into a repository that lacks commits.
	for i, filter := range []string{"object:type=tree", "object:type=blob", "object:type=tag"} {
		fetch := []string{fmt.Sprintf("--filter=%s --depth=%d main", filter, 1+400*i)}
		stock, ours := newStage(t, transports[i], c.stock.url), f.by(t, c.ours, transports[i])
		require.Equal(t, stock.play(fetch, noLazyFetch), ours.play(fetch, noLazyFetch), filter)
	}
	for seed := range uint64(len(filters)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c.run(t, seed, 4)
		})
	}
}
