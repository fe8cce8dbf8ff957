package fetch_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// poolFile fails its writes while it is full.
type poolFile struct {
	*os.File
	full bool
}

var errFull = errors.New("the disk is full")

func (f *poolFile) WriteAt(p []byte, at int64) (int, error) {
	if f.full {
		n, _ := f.File.WriteAt(p[:len(p)/2], at)
		return n, errFull
	}
	return f.File.WriteAt(p, at)
}

type testPool struct {
	*fetch.Pool
	t    *testing.T
	file *poolFile
	tags fetch.Tags
}

func newPool(t *testing.T, maxMemoryBytes int64) *testPool {
	file, err := os.Create(filepath.Join(t.TempDir(), "pool"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	p := &testPool{t: t, file: &poolFile{File: file}}
	p.Pool = fetch.NewPool(p.file, maxMemoryBytes)
	return p
}

func (p *testPool) write(out io.Writer, store *gittest.Store, rest *pb.Fetch) (*fetch.Plan, error) {
	checkout, err := fetch.CheckoutOf(&store.Source, rest, p.tags)
	if checkout == nil {
		return nil, errors.Join(err, errors.New("it is no checkout"))
	}
	plan, err := p.Plan(p.t.Context(), checkout, func() {})
	if err != nil {
		return nil, err
	}
	return plan, plan.Write(out, p.t.Context().Err)
}

// objects returns the ids that Git finds in a checkout's pack, and how many entries the pool lacked.
func (p *testPool) objects(store *gittest.Store, rest *pb.Fetch) (ids []string, encoded int) {
	var out bytes.Buffer
	plan, err := p.write(&out, store, rest)
	require.NoError(p.t, err)
	client := gittest.New(p.t, store.ObjectFormat)
	client.Receive(out.Bytes(), rest.Offsets)
	ids = strings.Fields(client.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)"))
	require.Len(p.t, ids, count(p.t, store.ObjectFormat, out.Bytes()))
	return ids, plan.Encoded
}

func shallowClone(commit git.ID) *pb.Fetch {
	return &pb.Fetch{Wants: raw(commit), Shallows: raw(commit), Done: true, Offsets: true}
}

func listed(server *gittest.Repo, args ...string) []string {
	return strings.Fields(server.Git(append([]string{"rev-list", "--objects", "--no-object-names", "--no-walk"}, args...)...))
}

// The files of a tangle are deltas to each other, so each pack leaves out some bases that an earlier one had.
func TestAPackFromAPoolHasExactlyWhatItsWantsReach(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		random := rand.New(rand.NewPCG(4, uint64(format)))
		server := gittest.New(t, format)
		commits := tangle(server, random)
		store, pool := server.Store("main"), newPool(t, 1<<20)
		for round := range 32 {
			commit := commits[random.IntN(len(commits))]
			rest := shallowClone(commit)
			rest.Offsets = random.IntN(4) > 0
			expected := listed(server, commit.String())
			switch skeleton := listed(server, "--filter=blob:none", commit.String()); round % 4 {
			case 1:
				rest.Filter, expected = "blob:none", skeleton
			case 2:
				expected = slices.DeleteFunc(expected, func(id string) bool { return slices.Contains(skeleton, id) })
				expected = expected[random.IntN(len(expected)):]
				rest.Filter, rest.Wants = "blob:none", nil
				for _, id := range append(slices.Clip(expected), expected[0]) {
					rest.Wants = append(rest.Wants, server.ID(id).Bytes())
				}
			case 3:
				tree := server.ID(commit.String() + "^{tree}")
				rest.Wants, rest.Shallows, expected = raw(tree), nil, listed(server, tree.String())
			}
			ids, _ := pool.objects(store, rest)
			require.ElementsMatch(t, expected, ids, round)
		}
	})
}

// wideTree commits files of which some are larger than a pool reads at a time.
func wideTree(server *gittest.Repo) git.ID {
	var files []string
	noise := rand.NewChaCha8([32]byte{})
	for i := range 100 {
		content := make([]byte, 100+i%50/49*300_000)
		_, _ = noise.Read(content)
		files = append(files, fmt.Sprintf("d%d/f%d", i%10, i), string(content))
	}
	return server.Commit("wide", files...)
}

func TestANewCommitCostsItsChangeAndShowsNothingOfAnotherFork(t *testing.T) {
	server, pool := gittest.New(t, git.SHA1), newPool(t, 1<<20)
	first := wideTree(server)
	secret := server.Commit("secret", "d1/secret", "only one fork has this")
	server.Git("reset", "--hard", first.String())
	open := server.Commit("open", "d2/f2", "changed")
	_, encoded := pool.objects(server.Store(secret.String()), shallowClone(secret))
	require.Equal(t, 113, encoded)

	other := server.Store(open.String())
	ids, encoded := pool.objects(other, shallowClone(open))
	require.ElementsMatch(t, listed(server, open.String()), ids)
	require.Equal(t, 5, encoded, "the commit, its tree, two folders and a file")
	require.Less(t, other.Lookups.Load(), int64(30))
	_, err := pool.write(io.Discard, other, shallowClone(secret))
	require.ErrorContains(t, err, "no checkout", "the pool's having it does not count")
}

func TestACheckoutFollowsTagsOnlyIntoItself(t *testing.T) {
	server, pool := gittest.New(t, git.SHA1), newPool(t, 1<<20)
	first, second := server.Commit("first", "file", "one"), server.Commit("second", "file", "two")
	server.Git("tag", "--message", "a tag", "v1", first.String())
	server.Git("tag", "--message", "a tag", "inner", second.String())
	server.Git("tag", "--message", "a tag of a tag", "v2", "inner")
	store := server.Store("v1", "v2")
	pool.tags = func(_ *pb.Fetch, each func(tag, peeled git.ID)) error {
		each(server.ID("v1"), first)
		each(server.ID("v2"), second)
		return nil
	}
	for _, c := range []struct {
		commit, want git.ID
		include      bool
		expected     string
	}{{first, first, true, "v1"}, {second, second, true, "v2"}, {second, second, false, "main"}, {second, server.ID("v2"), false, "v2"}} {
		rest := shallowClone(c.commit)
		rest.Wants, rest.IncludeTag = raw(c.want), c.include
		ids, _ := pool.objects(store, rest)
		require.ElementsMatch(t, listed(server, c.expected), ids, "%+v", c)
	}
}

func TestAFetchOfHistoryIsNoCheckout(t *testing.T) {
	server := gittest.New(t, git.SHA1)
	first, second := server.Commit("first", "file", "one"), server.Commit("second", "file", "two")
	source := &server.Store("main").Source
	for _, rest := range []*pb.Fetch{
		{Wants: raw(second)}, {Wants: raw(second), Shallows: raw(first)}, {Wants: raw(first, second), Shallows: raw(second)},
		{Wants: raw(second), Shallows: raw(second), Haves: raw(first)}, {Wants: raw(second), Shallows: raw(second), Filter: "tree:0"},
	} {
		checkout, err := fetch.CheckoutOf(source, rest, nil)
		require.NoError(t, err)
		require.Nil(t, checkout, "%v", rest)
	}
}

func TestAPoolIsSoundAfterAFailureAndSendsNoDamagedEntry(t *testing.T) {
	server, pool := gittest.New(t, git.SHA1), newPool(t, 1<<20)
	commit := wideTree(server)
	store := server.Store("main")
	_, err := newPool(t, 1<<10).write(io.Discard, store, shallowClone(commit))
	require.ErrorIs(t, err, git.ErrLarge)

	pool.file.full = true
	_, err = pool.write(io.Discard, store, shallowClone(commit))
	require.ErrorIs(t, err, errFull)
	pool.file.full = false
	ids, _ := pool.objects(store, shallowClone(commit))
	require.ElementsMatch(t, listed(server, "main"), ids)

	_, err = pool.file.WriteAt([]byte("damage"), 100_000)
	require.NoError(t, err)
	_, err = pool.write(io.Discard, store, shallowClone(commit))
	require.ErrorContains(t, err, "checksum")
}

func TestCheckoutsShareAPoolAtOnce(t *testing.T) {
	server, pool := gittest.New(t, git.SHA1), newPool(t, 1<<20)
	commits := tangle(server, rand.New(rand.NewPCG(5, 0)))[:12]
	store, packs := server.Store("main"), make([]bytes.Buffer, len(commits))
	var all errgroup.Group
	for i, commit := range commits {
		all.Go(func() error {
			_, err := pool.write(&packs[i], store, shallowClone(commit))
			return err
		})
	}
	require.NoError(t, all.Wait())
	for i, commit := range commits {
		client := gittest.New(t, git.SHA1)
		client.Receive(packs[i].Bytes(), true)
		require.ElementsMatch(t, listed(server, commit.String()), strings.Fields(client.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)")))
	}
}

func TestACheckoutDoesNotWaitOutAnotherTenants(t *testing.T) {
	server := gittest.New(t, git.SHA1)
	commit := server.Commit("one", "file", "text")
	store, pool := server.Store("main"), newPool(t, 1<<20)
	plan := func(tenant string, adding func()) error {
		checkout, err := fetch.CheckoutOf(&store.Source, shallowClone(commit), nil)
		require.NoError(t, err)
		checkout.Tenant = tenant
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err = pool.Plan(ctx, checkout, adding)
		return err
	}
	paused := sync.OnceFunc(func() { require.ErrorIs(t, plan("quiet/", func() {}), fetch.ErrPoolTaken) })
	require.NoError(t, plan("busy/", paused))
	require.NoError(t, plan("quiet/", func() {}))
}
