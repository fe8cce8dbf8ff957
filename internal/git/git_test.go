package git_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestRefNamesAreValidExactlyWhenGitSaysSo(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	names := []string{"refs/heads/main", "refs/x", "refs/", "refs/heads/@", "refs/heads/-x", "refs/heads/é", "refs/a./b", "refs/a.lock/b"}
	for c := 1; c < 128; c++ {
		names = append(names, fmt.Sprintf("refs/heads/a%cb", c))
	}
	pieces := []string{"a", "b", "/", "/", ".", "@", "{", ".lock", "\xff"}
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		name := "refs/"
		for range 1 + random.IntN(5) {
			name += pieces[random.IntN(len(pieces))]
		}
		names = append(names, name)
	}
	for _, name := range names {
		_, err := repo.Try(nil, "check-ref-format", name)
		require.Equal(t, err == nil, git.ValidRefName(name), "%q", name)
	}
	require.False(t, git.ValidRefName("heads/main"))
	require.False(t, git.ValidRefName("refs/a\x00b"))
}

func TestObjectsReadAsGitWroteThem(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		repo := gittest.New(t, format)
		first := repo.Commit("first", "a/x", "1", "a.txt", "2")
		second := repo.Commit("second\n\ncommitter Not <a@header> 5 +0000")
		repo.Git("tag", "-m", "inner", "inner")
		repo.Git("tag", "-m", "outer", "outer", "inner")
		store := repo.Store("outer")

		commit, err := git.ReadCommit(store, second)
		require.NoError(t, err)
		require.Equal(t, repo.ID("HEAD^{tree}"), commit.Tree)
		require.Equal(t, []git.ID{first}, slices.Collect(commit.Parents()))
		require.False(t, commit.IsMerge())
		require.EqualValues(t, 1700000000, commit.Time())

		tree, err := store.Read(commit.Tree)
		require.NoError(t, err)
		require.Equal(t, commit.Tree, gittest.Hash(format, tree))
		var listing []string
		for e := format.Entries(tree.Data); e.Exists(); e.Next() {
			listing = append(listing, fmt.Sprintf("%s %s %s", e.Kind(), e.ID(), e.Name()))
		}
		require.Equal(t, repo.Git("ls-tree", "--format=%(objecttype) %(objectname) %(path)", "HEAD"), strings.Join(listing, "\n"))

		peeled, kind, err := git.Peel(store, repo.ID("outer"), git.Tag, nil)
		require.NoError(t, err)
		require.Equal(t, second, peeled)
		require.Equal(t, git.Commit, kind)
	})
}

func TestThePublishedSHA1CollisionIsRefused(t *testing.T) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/pjbgf/sha1cd").Output()
	require.NoError(t, err)
	attack, err := os.ReadFile(strings.TrimSpace(string(dir)) + "/test/testdata/files/shattered-1.pdf")
	require.NoError(t, err)
	hasher := git.SHA1.NewHasher(git.Blob, 0)
	hasher.Reset() // The attack works only with no header before it.
	hasher.Write(attack)
	_, err = hasher.Finish()
	require.ErrorContains(t, err, "collision")
}

func TestChangesAreThoseThatComparingEveryEntryFinds(t *testing.T) {
	// An id may hold any bytes, those of a tree's own syntax too.
	ids := []git.ID{git.IDOf(bytes.Repeat([]byte{1}, 20)), git.IDOf(make([]byte, 20)), git.IDOf([]byte("40000 a\x00100644 b\x00xyz"))}
	trees := rapid.MapOf(rapid.StringMatching(`[ab][.0]?/?`), rapid.SampledFrom(ids))
	encode := func(entries map[string]git.ID) (tree []byte) {
		for _, key := range slices.Sorted(maps.Keys(entries)) {
			name, isFolder := strings.CutSuffix(key, "/")
			tree = append(tree, gittest.Entry(map[bool]string{true: "40000 ", false: "100644 "}[isFolder]+name, entries[key])...)
		}
		return tree
	}
	rapid.Check(t, func(t *rapid.T) {
		before, after := trees.Draw(t, "before"), trees.Draw(t, "after")
		patched := maps.Clone(before)
		key := func(e git.Entry) string { return string(e.Name()) + map[git.Kind]string{git.Tree: "/"}[e.Kind()] }
		for was, now := range git.SHA1.Changes(encode(before), encode(after)) {
			require.NotEqual(t, was.Raw, now.Raw)
			if was.Exists() {
				require.Equal(t, before[key(was)], was.ID())
				delete(patched, key(was))
			}
			if now.Exists() {
				require.NotContains(t, patched, key(now))
				patched[key(now)] = now.ID()
			}
		}
		require.Equal(t, after, patched)
	})
}

func FuzzObjectParsers(f *testing.F) {
	id := gittest.Hash(git.SHA1, gittest.Tree())
	f.Add(gittest.Commit(id, 1, "message", id, id).Data)
	f.Add(gittest.Tree(gittest.Entry("100644 a", id), gittest.Entry("40000 b", id)).Data)
	f.Add([]byte("object " + id.String() + "\ntype tree\ntag v1\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if commit, ok := git.SHA1.ParseCommit(data); ok {
			require.Equal(t, len(slices.Collect(commit.Parents())) > 1, commit.IsMerge())
			require.GreaterOrEqual(t, commit.Time(), int64(0))
		}
		if tag, ok := git.SHA1.ParseTag(data); ok {
			require.Contains(t, string(data), "\ntype "+tag.Kind.String()+"\n")
		}
		var read []byte
		e := git.SHA1.Entries(data)
		for ; e.Exists(); e.Next() {
			require.False(t, e.ID().IsZero())
			read = append(read, e.Raw...)
		}
		require.True(t, bytes.Equal(data, append(read, e.Rest...)))
	})
}

func BenchmarkHash(b *testing.B) {
	data := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		b.Run(format.String(), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				gittest.Hash(format, git.Object{Kind: git.Blob, Data: data})
			}
		})
	}
}
