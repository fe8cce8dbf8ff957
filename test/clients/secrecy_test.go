package clients

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
)

// Each of these sends a commit to the cluster, and leaves the stage's repository empty.
var hidings = map[string]func(*forge, *stage){
	"a push that the replicas rejected": func(_ *forge, s *stage) {
		s.fails(s.work, "push", "origin", "main", "main^{tree}:refs/heads/tree")
	},
	"a purged repository": func(f *forge, s *stage) {
		s.work.Git("push", "origin", "main")
		s.clone()
		require.NoError(s, f.API.Purge(s.Context(), s.name))
		_, err := f.API.Create(s.Context(), s.name, types.CreateRequest{ObjectFormat: s.format.String()})
		require.NoError(s, err)
	},
	"another repository": func(f *forge, s *stage) {
		other := f.stage(s.T, s.way)
		s.work.Git("push", other.url, "main")
		other.clone()
	},
}

func TestAnObjectThatIsNotPublishedHereCanBeNeitherFetchedNorBuiltOn(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	for name, hide := range hidings {
		for _, w := range []way{{version: 2}, {version: 0, format: git.SHA256, large: true}} {
			t.Run(name+"/"+w.String(), func(t *testing.T) {
				t.Parallel()
				s := f.stage(t, w)
				commit := s.commit(s.work, 1)
				hide(f, s)
				prying := newStage(t, w, s.url)
				prying.work.Commit("something to advertise")
				prying.work.Git("push", "origin", "main")
				for _, id := range []git.ID{commit, s.work.ID("main:dir/1")} {
					for _, flag := range []string{"--verbose", "--depth=1"} {
						require.Contains(t, prying.fails(prying.work, "fetch", flag, "origin", id.String()), "not our ref")
					}
				}
				buildOn(s, commit)
			})
		}
	}
}

// buildOn tries to make the server keep what a commit has, by every way of naming an object without sending it.
func buildOn(s *stage, commit git.ID) {
	tree, blob := s.work.ID("main^{tree}"), s.work.ID("main:dir/1")
	padding := gittest.Blob("")
	if s.large {
		padding = gittest.Blob(noise(3, 1<<20))
	}
	refuses := func(tip git.ID, data []byte) {
		require.Contains(s, s.post("refs/tags/loot", tip, data), "ng refs/tags/loot missing necessary object")
	}
	refuses(commit, gittest.Pack(s.format, padding))
	for _, object := range []git.Object{gittest.Commit(tree, 1, "tree"), gittest.Tree(gittest.Entry("100644 file", blob))} {
		refuses(gittest.Hash(s.format, object), gittest.Pack(s.format, padding, object))
	}
	content := s.work.Pipe(nil, "cat-file", "blob", blob.String())
	copied := gittest.Blob(string(content) + "!")
	id := gittest.Hash(s.format, copied)
	refuses(id, gittest.WritePack(s.format, 2, func(w *pack.Writer) {
		w.Object(gittest.Hash(s.format, padding), git.Blob, padding.Data)
		w.Delta(id, blob, pack.Diff(content, copied.Data, len(content)))
	}))
}
