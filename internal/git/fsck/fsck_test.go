package fsck_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"quorate/internal/git"
	"quorate/internal/git/fsck"
	"quorate/internal/git/gittest"
)

// The comparison with git index-pack is in package intake.

var someID = gittest.Hash(git.SHA1, gittest.Blob(""))

func TestATreeIsRefusedExactlyWhenUnsortedOrANameRepeats(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOf(rapid.StringMatching(`a[.0]{0,3}/?`)).Draw(t, "keys")
		if rapid.Bool().Draw(t, "sorted") {
			slices.Sort(keys)
			keys = slices.Compact(keys)
		}
		var tree []byte
		names := map[string]bool{}
		for _, key := range keys {
			name, isFolder := strings.CutSuffix(key, "/")
			names[name] = true
			tree = append(tree, gittest.Entry(map[bool]string{true: "40000 ", false: "100644 "}[isFolder]+name, someID)...)
		}
		_, err := fsck.Order(git.SHA1, tree)
		require.Equal(t, slices.IsSorted(keys) && len(names) == len(keys), err == nil)
	})
}

func TestSubmoduleURLs(t *testing.T) {
	safe := []string{
		"https://example.com/a.git", "https://user:p%40ss@example.com:8443/a/../b?x#y", "http://[::1]:80/a", "http://example.com:/a",
		"git@example.com:a.git", "ssh://example.com/a", "../sibling.git", "./a", "git://example.com/a", "https::https://example.com/a",
	}
	unsafe := []string{
		"-oProxyCommand=x", "https:///a", "https://user@/a", "https://example.com/%0a", "https://exa mple.com/", "https://example.com:0/",
		"https://example.com:99999/", "https://example.com/../a", "https://example.com/%zz", "http::example.com/a",
		"../../:a", ".././/a", "./%0Ahost=x", "git://example.com/%0a",
	}
	for _, url := range slices.Concat(safe, unsafe) {
		err := fsck.Blob(fsck.Modules, fmt.Appendf(nil, "[submodule \"a\"]\n\turl = \"%s\"\n", url))
		require.Equal(t, slices.Contains(safe, url), err == nil, url)
	}
}

func TestSettingsAreReadAsGitReadsThem(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	pieces := []string{
		"[a]", "[A.b]", `[a "B\"c"]`, "[", "]", "\n", "\n", "\r\n", "\nkey = ", "\nK-2=", "\nflag\n", " ", `"`, `\n`, "\\\n", `\`, "#", ";", "value", "-",
	}
	random, parsed := rand.New(rand.NewPCG(1, 1)), 0
	for range 400 {
		text := "[s]\nk="
		for range random.IntN(12) {
			text += pieces[random.IntN(len(pieces))]
		}
		// Git prints the settings that come before an error too.
		listing, err := repo.Try([]byte(text), "config", "--file=-", "--list", "--null")
		if err == nil {
			parsed++
		}
		var want, got []string
		for setting := range strings.SplitSeq(strings.TrimSuffix(string(listing), "\x00"), "\x00") {
			if key, value, _ := strings.Cut(setting, "\n"); key != "" {
				want = append(want, key+"="+value)
			}
		}
		for key, value := range fsck.Settings([]byte(text)) {
			got = append(got, key+"="+value)
		}
		require.Equal(t, want, got, "%q", text)
	}
	require.Greater(t, parsed, 100)
}

func TestATreeIsJudgedAlikeWithAndWithoutABase(t *testing.T) {
	entries := rapid.SliceOfN(rapid.StringMatching(`(40000|100644) a[.0]?`), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		var base, tree []byte
		for _, entry := range []string{"100644 a", "100644 a.", "40000 a0"} {
			base = append(base, gittest.Entry(entry, someID)...)
			for _, other := range rapid.OneOf(rapid.Just([]string{entry}), entries).Draw(t, "in its place") {
				tree = append(tree, gittest.Entry(other, someID)...)
			}
		}
		tree = append(tree, rapid.SampledFrom([]string{"", "", "garbage"}).Draw(t, "end")...)
		require.Equal(t, passes(git.Tree, tree, nil), passes(git.Tree, tree, base))
	})
}

func passes(kind git.Kind, data, base []byte) bool {
	return fsck.Object(git.SHA1, git.Object{Kind: kind, Data: data}, base, func(fsck.Link) {}) == nil
}

// Leaving out what a sound base shares must not change the verdict.
func FuzzObject(f *testing.F) {
	tree := gittest.Tree(gittest.Entry("100644 .gitmodules", someID), gittest.Entry("40000 gi7eb~1x", someID)).Data
	f.Add(byte(git.Tree), tree, tree[:len(tree)/2])
	f.Add(byte(git.Tree), tree, tree)
	f.Add(byte(git.Commit), gittest.Commit(someID, 1, "m", someID).Data, []byte{})
	f.Add(byte(git.Blob), []byte("[submodule \"a\"]\n\turl = \"https://a:1/%2e\" # c\n"), []byte{})
	f.Fuzz(func(t *testing.T, kind byte, data, base []byte) {
		_ = fsck.Blob(fsck.Modules|fsck.Attributes, data) // Must not panic.
		if alone := passes(git.Kind(kind%5), data, nil); passes(git.Tree, base, nil) {
			require.Equal(t, alone, passes(git.Kind(kind%5), data, base))
		}
	})
}
