package fetch_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
	"quorate/internal/protocol/pb"
)

// hugeObjects returns the ids that Git finds in the pack of WriteHuge, each as often as it is there.
func hugeObjects(t *testing.T, store *gittest.Store, rest *pb.Fetch, tags fetch.Tags) []string {
	made := func(file *pack.File) ([]byte, error) {
		var index bytes.Buffer
		err := reach.WriteIndex(&index, file, nil, &store.Source, reach.NoIndexes, reach.Alone(&store.Source))
		return index.Bytes(), err
	}
	var out, unindexed bytes.Buffer
	for to, indexes := range map[*bytes.Buffer]reach.Indexes{&out: made, &unindexed: reach.NoIndexes} {
		walk, err := reach.NewWalk(&store.Source, indexes)
		require.NoError(t, err)
		require.NoError(t, fetch.WriteHuge(to, walk, rest, tags))
	}
	require.Equal(t, unindexed.Bytes(), out.Bytes())
	client := gittest.New(t, store.ObjectFormat)
	client.Receive(out.Bytes(), rest.Offsets)
	ids := strings.Fields(client.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)"))
	require.Len(t, ids, count(t, store.ObjectFormat, out.Bytes()))
	return ids
}

func TestAHugePackHasExactlyWhatTheReaderLacks(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		random := rand.New(rand.NewPCG(2, uint64(format)))
		server := gittest.New(t, format)
		ids := tangle(server, random)
		store := server.Store("main")
		store.Files = slices.Concat(server.Store(ids[15].String()).Files, store.Files) // Some objects are stored twice.
		for round := range 16 {
			rest := &pb.Fetch{Filter: []string{"", "blob:none", "tree:0", "blob:limit=1k"}[round/2%4]}
			reached := func(id git.ID) []string {
				args := []string{"rev-list", "--objects", "--no-object-names", "--no-filter", id.String()}
				if rest.Filter != "" {
					args[3] = "--filter=" + rest.Filter
				}
				return strings.Fields(server.Git(args...))
			}
			want, have := ids[20+random.IntN(20)], ids[random.IntN(25)]
			rest.Wants = raw(want)
			lacking := reached(want)
			if round%2 == 0 {
				theirs := reached(have)
				rest.Haves, lacking = raw(have), slices.DeleteFunc(lacking, func(id string) bool { return slices.Contains(theirs, id) })
			}
			require.ElementsMatch(t, lacking, hugeObjects(t, store, rest, nil))
		}
	})
}

func TestAHugePackEndsAtShallowCommitsAndFollowsTags(t *testing.T) {
	server := gittest.New(t, git.SHA1)
	first, second := server.Commit("first", "file", "one"), server.Commit("second", "file", "two")
	server.Git("tag", "--message", "a tag", "v2")
	store, tag := server.Store("v2"), server.ID("v2")
	refs := func(_ *pb.Fetch, each func(tag, peeled git.ID)) error { each(tag, second); return nil }
	objectsOf := func(rev string) []string {
		return strings.Fields(server.Git("rev-parse", rev, rev+"^{tree}", rev+":file"))
	}
	require.ElementsMatch(t, append(objectsOf("main"), tag.String()),
		hugeObjects(t, store, &pb.Fetch{Wants: raw(second), Shallows: raw(second), IncludeTag: true}, refs))
	require.ElementsMatch(t, objectsOf("main~"),
		hugeObjects(t, store, &pb.Fetch{Wants: raw(second, first), Haves: raw(second), Shallows: raw(second), IncludeTag: true}, refs))
	require.ElementsMatch(t, objectsOf("main")[2:],
		hugeObjects(t, store, &pb.Fetch{Wants: raw(server.ID("main:file")), Haves: raw(second), Filter: "blob:limit=1"}, nil))
}

func TestAHugePackHasTheBlobOfAWantedTagHoweverLarge(t *testing.T) {
	server := gittest.New(t, git.SHA1)
	tip := server.Commit("first", "file", "one")
	server.Git("tag", "--message", "a key", "key", "main:file")
	sent := hugeObjects(t, server.Store("main", "key"), &pb.Fetch{Wants: raw(tip, server.ID("key")), Filter: "blob:limit=1"}, nil)
	require.Contains(t, sent, server.ID("main:file").String())
}

func TestAHugePackHasNoCycleOfDeltas(t *testing.T) {
	server, shared := gittest.New(t, git.SHA1), strings.Repeat("a line that both versions have\n", 50)
	short, long := gittest.Blob(shared), gittest.Blob(shared+"and one more\n")
	server.Commit("first", "file", string(short.Data))
	tip := server.Commit("second", "file", string(long.Data))
	store, shortID, longID := server.Store("main"), gittest.Hash(git.SHA1, short), gittest.Hash(git.SHA1, long)
	stored, err := store.Packed(shortID)
	require.NoError(t, err)
	require.Equal(t, longID, stored.Base)
	delta := pack.Diff(short.Data, long.Data, 100)
	store.Publish(maps.All(map[git.ID]git.Packed{
		longID: {Kind: git.Blob, Base: shortID, Depth: 1, Size: uint64(len(delta)), Deflated: pack.Deflate(delta)},
	}))
	require.Len(t, hugeObjects(t, store, &pb.Fetch{Wants: raw(tip)}, nil), 6)
}

func TestAWantedTreeComesWithWhatGitSendsOfIt(t *testing.T) {
	server := gittest.New(t, git.SHA1)
	tip := server.Commit("first", "file", "one", "a/b/file", "a longer one")
	server.Git("tag", "--message", "a tree", "tagged", "main^{tree}")
	store, root := server.Store("main", "tagged"), server.ID("main^{tree}")
	for _, filter := range []string{"tree:0", "blob:none", "blob:limit=5"} {
		for _, wants := range [][]git.ID{{root}, {tip, root}, {server.ID("tagged")}, {root, server.ID("main:a/b")}} {
			var expected []string
			for _, want := range wants {
				expected = append(expected, strings.Fields(server.Git("rev-list", "--objects", "--no-object-names", "--filter="+filter, want.String()))...)
			}
			slices.Sort(expected)
			require.ElementsMatch(t, slices.Compact(expected), hugeObjects(t, store, &pb.Fetch{Wants: raw(wants...), Filter: filter}, nil), "%s of %s", filter, wants)
		}
	}
}
