package fetch_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

func raw(ids ...git.ID) (list [][]byte) {
	for _, id := range ids {
		list = append(list, id.Bytes())
	}
	return list
}

func answer(t testing.TB, store *gittest.Store, request *pb.Fetch) *pb.Fetched {
	fetched, err := fetch.Answer(&store.Source, request, nil, fetch.Small)
	require.NoError(t, err)
	return fetched
}

func count(t *testing.T, format git.Format, data []byte) int {
	n, err := pack.ParseHeader(data, format)
	require.NoError(t, err)
	return int(n)
}

// tangle returns commits with merges, reverts and dates that mean nothing, the last of which reaches all.
func tangle(repo *gittest.Repo, random *rand.Rand) (ids []git.ID) {
	const commits = 40
	var script strings.Builder
	for i := 1; i <= commits; i++ {
		fmt.Fprintf(&script, "commit refs/heads/main\nmark :%d\ncommitter A <a@b> %d +0000\ndata <<E\n%[1]d\nE\n", i, random.IntN(50))
		if i > 1 {
			first := max(1, i-1-random.IntN(4))
			fmt.Fprintf(&script, "from :%d\n", first)
			if first != i-1 {
				fmt.Fprintf(&script, "merge :%d\n", i-1)
			}
		}
		for range 2 {
			content := strings.Repeat("a long line that versions share\n", 50) + fmt.Sprint(random.IntN(4))
			fmt.Fprintf(&script, "M 100644 inline d%d/e%d/f%d\ndata <<E\n%s\nE\n", random.IntN(2), random.IntN(2), random.IntN(2), content)
		}
	}
	repo.Pipe([]byte(script.String()), "fast-import", "--quiet")
	for name := range strings.FieldsSeq(repo.Git("rev-list", "--topo-order", "--reverse", "main")) {
		id, _ := repo.Format.ParseID([]byte(name))
		ids = append(ids, id)
	}
	return ids
}

func TestGitCompletesItsHistoryFromTheAnswer(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		random := rand.New(rand.NewPCG(1, uint64(format)))
		server := gittest.New(t, format)
		ids := tangle(server, random)
		store := server.Store("main")
		for round := range 30 {
			want := ids[random.IntN(len(ids))]
			request := &pb.Fetch{Wants: raw(want), Done: true, Thin: round%2 == 0}
			client := gittest.New(t, format)
			for range round % 3 {
				have := ids[random.IntN(len(ids))]
				client.Pipe(server.Pack(have.String()), "index-pack", "--stdin")
				request.Haves = append(request.Haves, have.Bytes())
			}
			args := []string{"--strict"}
			if request.Thin {
				args = append(args, "--fix-thin")
			}
			client.Receive(answer(t, store, request).Pack, false, args...)
			client.Git("rev-list", "--objects", "--quiet", want.String())
		}
	})
}

// wide returns a store with two versions of a wide tree, both whole.
func wide(t testing.TB) (store *gittest.Store, before, after git.ID) {
	store = gittest.NewStore(t, git.SHA1)
	entries := make([][]byte, 1000)
	for i := range entries {
		entries[i] = gittest.Entry(fmt.Sprintf("100644 file%04d", i), store.Add(gittest.Blob(fmt.Sprint(i))))
	}
	before = store.Add(gittest.Commit(store.Add(gittest.Tree(entries...)), 1, "before"))
	entries[500] = gittest.Entry("100644 file0500", store.Add(gittest.Blob("changed")))
	return store, before, store.Add(gittest.Commit(store.Add(gittest.Tree(entries...)), 2, "after", before))
}

func TestOneChangeToAWideTreeIsASmallAnswer(t *testing.T) {
	store, before, after := wide(t)
	fetched := answer(t, store, &pb.Fetch{Wants: raw(after), Haves: raw(before), Thin: true})
	require.Equal(t, raw(before), fetched.Common)
	require.Equal(t, 3, count(t, git.SHA1, fetched.Pack))
	require.Less(t, len(fetched.Pack), 500)
	require.Less(t, int(store.Lookups.Load()), 20)
}

func TestALineOfCachedHavesCostsOneSearch(t *testing.T) {
	store := gittest.NewStore(t, git.SHA1)
	tree, lost := store.Add(gittest.Tree()), gittest.Hash(git.SHA1, gittest.Blob("never stored"))
	line := []git.ID{lost} // Newest first.
	for i := range 17 {
		line = append([]git.ID{store.Add(gittest.Commit(tree, i, "more", line[0]))}, line...)
	}
	request := &pb.Fetch{Wants: raw(line[0]), Haves: raw(line[1:]...), Thin: true, Done: true}
	answer(t, store, request) // Fills the cache.
	store.Lookups.Store(0)
	fetched := answer(t, store, request)
	require.Equal(t, raw(line[1:17]...), fetched.Common)
	require.Equal(t, 1, count(t, git.SHA1, fetched.Pack))
	require.Less(t, int(store.Lookups.Load()), 8)

	// The answer to a first round has the same pack, and needs no other have than the parent.
	request.Done = false
	store.Lookups.Store(0)
	first := answer(t, store, request)
	require.Less(t, int(store.Lookups.Load()), 8)
	require.Equal(t, raw(line[1]), first.Common)
	require.Equal(t, fetched.Pack, first.Pack)
	request.WaitForDone = true
	require.Equal(t, raw(line[1:17]...), answer(t, store, request).Common)
	request.WaitForDone, request.Haves = false, raw(line[2:]...)
	require.Equal(t, raw(line[2:17]...), answer(t, store, request).Common)
}

func TestNegotiationGoesOnUntilSomethingIsCommon(t *testing.T) {
	store, _, after := wide(t)
	stranger := gittest.Hash(git.SHA1, gittest.Blob("elsewhere"))
	fetched := answer(t, store, &pb.Fetch{Wants: raw(after), Haves: raw(stranger)})
	require.Empty(t, fetched.Common)
	require.Empty(t, fetched.Pack)

	fetched = answer(t, store, &pb.Fetch{Wants: raw(after, stranger), Done: true})
	require.Equal(t, stranger.Bytes(), fetched.Unknown)
	require.Empty(t, fetched.Pack)
}

func TestAFetchOverBudgetGivesUp(t *testing.T) {
	store, _, after := wide(t)
	for _, budget := range []fetch.Budget{{Objects: 100, Bytes: 1 << 20}, {Objects: 5000, Bytes: 10 << 10}, {Objects: 5000, Bytes: 100}} {
		_, err := fetch.Answer(&store.Source, &pb.Fetch{Wants: raw(after), Done: true}, nil, budget)
		require.ErrorIs(t, err, git.ErrLarge)
	}
}

func TestTagsFollowOnlyWhatIsSent(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	old := repo.Commit("old")
	repo.Git("tag", "-m", "old", "old")
	tip := repo.Commit("new")
	repo.Git("tag", "-m", "inner", "inner")
	repo.Git("tag", "-m", "outer", "outer", "inner")
	tags := tagRefs{{repo.ID("old"), old}, {repo.ID("outer"), tip}}
	request := &pb.Fetch{Wants: raw(tip), Haves: raw(old), IncludeTag: true}
	fetched, err := fetch.Answer(&repo.Store("old", "outer").Source, request, tags, fetch.Small)
	require.NoError(t, err)
	require.Equal(t, 3, count(t, git.SHA1, fetched.Pack))

	client := gittest.New(t, git.SHA1)
	client.Receive(fetched.Pack, false)
	require.Equal(t, tip, client.ID(repo.ID("outer").String()+"^{}"))
}

func BenchmarkOneCommitOfAWideTree(b *testing.B) {
	store, before, after := wide(b)
	for b.Loop() {
		answer(b, store, &pb.Fetch{Wants: raw(after), Haves: raw(before), Thin: true})
	}
}

// tagRefs lists annotated tags, each with what it finally points to.
type tagRefs [][2]git.ID

func (tagRefs) Ref(string) ([]byte, error)  { return nil, nil }
func (tagRefs) HeadBranch() (string, error) { return "", nil }

func (tags tagRefs) TagsOf(_ *pb.Fetch, peeled git.ID, each func(tag git.ID)) error {
	for _, tag := range tags {
		if tag[1] == peeled {
			each(tag[0])
		}
	}
	return nil
}

func TestBasesInThePackAreNamedByOffsetForAReaderThatAsks(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	commits := tangle(repo, rand.New(rand.NewPCG(1, 1)))
	store := repo.Store("main")
	for _, offsets := range []bool{false, true} {
		data := answer(t, store, &pb.Fetch{Wants: raw(commits[len(commits)-1]), Done: true, Offsets: offsets}).Pack
		client := gittest.New(t, git.SHA1)
		name := strings.Fields(string(client.Pipe(data, "index-pack", "--stdin", "--strict")))[1]
		byID, byOffset := 0, 0
		for line := range strings.Lines(client.Git("verify-pack", "-v", ".git/objects/pack/pack-"+name+".pack")) {
			var offset int
			if fields := strings.Fields(line); len(fields) == 7 {
				_, _ = fmt.Sscan(fields[4], &offset)
				entry, err := pack.ParseEntry(data, offset, git.SHA1)
				require.NoError(t, err)
				if entry.BaseOffset > 0 {
					byOffset++
				} else {
					byID++
				}
			}
		}
		require.Equal(t, [2]bool{offsets, !offsets}, [2]bool{byOffset > 0, byID > 0})
	}
}

func TestABlobThatIsLargeOnlyOnceInflatedNeedsNoStockGit(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	noise := make([]byte, 40<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	text := repo.Commit("text", "file", strings.Repeat("line\n", 20<<10))
	dense := repo.Commit("dense", "other", string(noise))
	store, budget := repo.Store(dense.String()), fetch.Budget{Objects: 100, Bytes: 32 << 10}

	var out bytes.Buffer
	require.ErrorIs(t, fetch.Write(&out, &store.Source, &pb.Fetch{Wants: raw(dense)}, nil, budget), git.ErrLarge)
	require.Zero(t, out.Len())
	require.NoError(t, fetch.Write(&out, &store.Source, &pb.Fetch{Wants: raw(text)}, nil, budget))
	reader := gittest.New(t, git.SHA1)
	reader.Receive(out.Bytes(), false, "--strict")
	require.Equal(t, "102400", reader.Git("cat-file", "-s", text.String()+":file"))
}

func TestATreelessFetchNeedsNoStockGit(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	have, middle, want := repo.Commit("1", "a/b", "1"), repo.Commit("2", "a/b", "2"), repo.Commit("3", "c", "3")
	request := &pb.Fetch{Wants: [][]byte{want.Bytes()}, Haves: [][]byte{have.Bytes()}, Done: true, Filter: "tree:0"}
	fetched, err := fetch.Answer(&repo.Store("HEAD").Source, request, nil, fetch.Small)
	require.NoError(t, err)
	reader := gittest.New(t, git.SHA1)
	reader.Pipe(fetched.Pack, "unpack-objects", "-q")
	got := strings.Fields(reader.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)"))
	require.ElementsMatch(t, []string{middle.String(), want.String()}, got)
}
