package fetch_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// A budget may move the work elsewhere, but must never change the answer.
func TestEveryBudgetGivesTheSameAnswerOrNone(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	ids := tangle(repo, rand.New(rand.NewPCG(3, 0)))
	source, tip := &repo.Store("main").Source, raw(ids[len(ids)-1])
	var budgets []fetch.Budget
	for n := 1; n < 300; n += 1 + n/20 {
		budgets = append(budgets, fetch.Budget{Objects: n, Bytes: 1 << 20}, fetch.Budget{Objects: 1000, Bytes: n * n})
	}
	for name, request := range map[string]*pb.Fetch{
		"a clone":     {Wants: tip, Done: true},
		"a fetch":     {Wants: tip, Done: true, Haves: raw(ids[5]), Thin: true},
		"a depth":     {Wants: tip, Done: true, Deepen: &pb.Deepen{Depth: 8}},
		"a date":      {Wants: tip, Done: true, Deepen: &pb.Deepen{Since: 1}},
		"a deepening": {Wants: tip, Done: true, Haves: tip, Shallows: tip, Deepen: &pb.Deepen{Depth: 8, Relative: true}},
	} {
		t.Run(name, func(t *testing.T) {
			whole := answer(t, repo.Store("main"), request)
			inMessage, elsewhere := 0, 0
			for _, budget := range budgets {
				fetched, err := fetch.Round(source, request, nil, budget)
				if err != nil {
					require.ErrorIs(t, err, git.ErrLarge)
					require.Nil(t, fetched)
					elsewhere++
					continue
				}
				if fetched.Rest == nil {
					inMessage++
				} else {
					elsewhere++
					var rest bytes.Buffer
					require.NoError(t, fetch.Write(&rest, source, fetched.Rest, nil, fetch.Small))
					fetched.Pack, fetched.Rest = rest.Bytes(), nil
				}
				require.True(t, whole.EqualVT(fetched), "%+v", budget)
			}
			require.Positive(t, inMessage)
			require.Positive(t, elsewhere)
		})
	}
}

func TestAMiddlingPackIsLeftToAJobWhichOtherCommitsFilesShare(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	var files []string
	var blobs []git.ID
	for i := range 2 * fetch.Quick.Objects {
		files = append(files, fmt.Sprintf("d%d/file", i), fmt.Sprint(i))
		blobs = append(blobs, gittest.Hash(git.SHA1, gittest.Blob(fmt.Sprint(i))))
	}
	first, second := repo.Commit("wide", files...), repo.Commit("more", "other", "file")
	source := &repo.Store("main").Source
	round := func(request *pb.Fetch) *pb.Fetched {
		request.Done, request.Filter = true, "blob:none"
		fetched, err := fetch.Round(source, request, nil, fetch.Quick)
		require.NoError(t, err)
		return fetched
	}
	require.NotEmpty(t, round(&pb.Fetch{Wants: raw(second), Haves: raw(first)}).Pack)
	require.Equal(t, raw(second), round(&pb.Fetch{Wants: raw(second), Deepen: &pb.Deepen{Depth: 1}}).Rest.GetShallows())
	rest := round(&pb.Fetch{Wants: raw(blobs...), Shallows: raw(first)}).Rest
	require.NotNil(t, rest)
	require.True(t, rest.EqualVT(round(&pb.Fetch{Wants: raw(blobs...), Shallows: raw(second)}).Rest))
}

func TestAReaderThatCatchesUpGetsALargerPackAtOnce(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	commit := func(folder string, count int) git.ID {
		var files []string
		for i := range count {
			files = append(files, fmt.Sprint(folder, "/", i), fmt.Sprint(folder, i))
		}
		return repo.Commit(folder, files...)
	}
	had, near, far := commit("had", 1), commit("near", fetch.Quick.Objects), commit("far", fetch.Quick.CatchingUp)
	source := &repo.Store("main").Source
	isLeft := func(request *pb.Fetch) bool {
		request.Done = true
		fetched, err := fetch.Round(source, request, nil, fetch.Quick)
		require.NoError(t, err)
		return fetched.Rest != nil
	}
	require.False(t, isLeft(&pb.Fetch{Wants: raw(near), Haves: raw(had)}))
	require.True(t, isLeft(&pb.Fetch{Wants: raw(far), Haves: raw(had)}), "it is far behind")
	require.True(t, isLeft(&pb.Fetch{Wants: raw(near)}), "a clone")
	require.True(t, isLeft(&pb.Fetch{Wants: raw(near), Haves: raw(had), Shallows: raw(had)}), "a shallow checkout")
}

func TestALargeTreeIsKnownForLargeBeforeAnyOfItIsPacked(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	var files []string
	for i := range 200 {
		files = append(files, fmt.Sprint("file", i), strings.Repeat(fmt.Sprintln("line of file", i), 5000))
	}
	request := &pb.Fetch{Wants: raw(repo.Commit("large", files...)), Done: true, Deepen: &pb.Deepen{Depth: 1}}
	source, steps := repo.Store("main").Source, 0
	source.Meter = func(uint64) error { steps++; return nil }
	fetched, err := fetch.Round(&source, request, nil, fetch.Small)
	require.NoError(t, err)
	require.NotNil(t, fetched.Rest)
	require.Less(t, steps, 100)
}

func TestTheWayToFarShallowCommitsKeepsLittleOfEach(t *testing.T) {
	const commits = 50_000
	store := gittest.NewStore(t, git.SHA1)
	tree := store.Add(gittest.Tree())
	tip := store.Add(gittest.Commit(tree, 1, "first"))
	for i := range commits {
		tip = store.Add(gittest.Commit(tree, 2+i, "more", tip))
	}
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	reads, most := 0, 0
	store.Cache, store.Meter = nil, func(uint64) error {
		if reads++; reads%(commits/2) == 0 {
			most = max(most, heap())
		}
		return nil
	}
	before := heap()
	fetched, err := fetch.Round(&store.Source, &pb.Fetch{Wants: raw(tip), Deepen: &pb.Deepen{Since: 2}}, nil, fetch.Budget{Commits: 2 * commits})
	require.NoError(t, err)
	require.Len(t, fetched.Shallow, 1)
	require.Less(t, most-before, commits*fetch.BytesPerCommit)
}
