package attr

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

var rounds = flag.Int("rounds", 60, "sets of random .gitattributes files to compare with Git")

type generator struct{ *rand.Rand }

func (g generator) of(most int, pieces ...string) (text string) {
	for range 1 + g.IntN(most) {
		text += pieces[g.IntN(len(pieces))]
	}
	return text
}

func (g generator) pattern() string {
	pattern := g.of(4, "a", "b", "a", "*", "*", "?", "/", "/**/", "/**", "\xe9", "é", "]", "-", `\`, `\a`, "!", "[", "[ab]", "[!a]", "[^b]",
		"[a-c]", "[b-a]", "[]a]", "[a-]", `[\]-b]`, "[[:alpha:]]", "[[:punct:]-a]", "[[:none:]]", "[[:a]", "[a/]", "[a-b-c]")
	// Versions of Git differ on two stars that follow plain text in a name.
	if strings.Contains(strings.ReplaceAll(pattern, "/**", ""), "**") {
		return "**/" + g.of(1, "a", "*", "a/b")
	}
	return g.of(1, pattern, pattern, pattern, "*", `"`+pattern+`"`, `"`+pattern, `"a b"`, `"\351"`, `"\x61"`,
		"[attr]m", "[attr]n", "[attr]binary", "#a")
}

func (g generator) file() (text string) {
	for range g.IntN(40) {
		text += g.of(1, "", "", " ") + g.pattern() + g.of(1, " ", " ", " ", "\t", "") +
			g.of(3, "merge ", "-merge ", "!merge ", "merge=union ", "-text=x ", "text ", "eol= ", "binary ",
				"-binary ", "m ", "n ", "-m ", "m=1 ", "x ") +
			g.of(1, "\n", "\n", "\n", "\n", "\r\n", "bad!\n", "\x00 merge\n", strings.Repeat(" ", maxLineBytes)+"\n")
	}
	return g.of(1, "", "\ufeff") + text
}

func TestAttributesAreGits(t *testing.T) {
	t.Parallel()
	repo, g := gittest.New(t, git.SHA1), generator{rand.New(rand.NewPCG(1, 2))}
	require.NoError(t, os.MkdirAll(filepath.Join(repo.Dir, "a", "b"), 0o700))
	for range *rounds {
		files, texts := map[string]File{}, map[string]string{"": g.file(), "a/": g.file(), "a/b/": g.file()}
		for folder, text := range texts {
			files[folder] = Parse([]byte(text))
			require.NoError(t, os.WriteFile(filepath.Join(repo.Dir, folder, FileName), []byte(text), 0o600))
		}
		var paths string
		want := map[string]map[string]State{}
		for range 200 {
			path := g.of(1, "", "a/", "a/b/", "b/", "a/a/b/") + g.of(2, "a", "b", "a", "b", "c", "]", "-", "\xe9", "é", "a b", "[", "!")
			paths, want[path] = paths+path+"\x00", map[string]State{}
		}
		records := strings.Split(string(repo.Pipe([]byte(paths), "check-attr", "--all", "-z", "--stdin")), "\x00")
		for ; len(records) >= 3; records = records[3:] {
			state := State(records[2])
			if state != Set && state != Unset {
				state = "=" + state
			}
			want[records[0]][records[1]] = state
		}
		for path := range want {
			require.Equal(t, want[path], specified(t, files, path), "%q in %q", path, texts)
		}
	}
}

func specified(t *testing.T, files map[string]File, path string) map[string]State {
	way := []File{files[""]}
	for i := range len(path) {
		if path[i] == '/' {
			way = append(way, files[path[:i+1]])
		}
	}
	states, err := (&Matcher{Steps: 1 << 20}).Attributes(way, path)
	require.NoError(t, err)
	for name, state := range states {
		if state == Unspecified {
			delete(states, name)
		}
	}
	return states
}

func TestMatchingEndsWithItsBudget(t *testing.T) {
	t.Parallel()
	file := Parse([]byte(strings.Repeat(strings.Repeat("*a", 1000)+"*b* -merge\n", 1000)))
	_, err := (&Matcher{Steps: 1 << 24}).Attributes([]File{file}, strings.Repeat("a", 4000))
	require.ErrorIs(t, err, ErrTooCostly)
}
