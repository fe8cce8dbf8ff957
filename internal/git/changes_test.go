package git_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

// everyChange is Changes without its ways to skip entries.
func everyChange(before, after []byte) (changes [][2]string) {
	for a, b := git.SHA1.Entries(before), git.SHA1.Entries(after); a.Exists() || b.Exists(); {
		from, to := a.Entry, b.Entry
		if from.Exists() && to.Exists() {
			if order := from.Compare(to); order < 0 {
				to = git.Entry{}
			} else if order > 0 {
				from = git.Entry{}
			}
		}
		if !bytes.Equal(from.Raw, to.Raw) {
			changes = append(changes, [2]string{string(from.Raw), string(to.Raw)})
		}
		if from.Exists() {
			a.Next()
		}
		if to.Exists() {
			b.Next()
		}
	}
	return changes
}

// A pushed tree may be anything, but the one with which it is compared always parses.
func TestChangesSkipsOnlySharedEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	entry := func() []byte {
		line := fmt.Appendf(nil, "%s %d\x00", []string{"100644", "40000"}[random.IntN(2)], random.IntN(40))
		for range git.SHA1.Size() {
			line = append(line, "\x00 41"[random.IntN(4)]) // Ids that look like entries.
		}
		return line
	}
	for range 20_000 {
		entries := make([][]byte, random.IntN(20))
		for i := range entries {
			entries[i] = entry()
		}
		before := slices.Concat(entries...)
		for range random.IntN(4) {
			at := random.IntN(len(entries) + 1)
			entries = slices.Replace(entries, at, min(at+random.IntN(2), len(entries)), entry())
		}
		after := slices.Concat(entries...)
		if at := random.IntN(3*len(after) + 1); at < len(after) {
			after[at] = "\x00 4x"[random.IntN(4)]
		}
		var changes [][2]string
		for was, now := range git.SHA1.Changes(before, after) {
			changes = append(changes, [2]string{string(was.Raw), string(now.Raw)})
		}
		require.Equal(t, everyChange(before, after), changes)
	}
}

func TestSeekFindsEveryPlaceInAWideTree(t *testing.T) {
	const names = 600
	entry := func(n int) []byte {
		name := fmt.Sprintf("%s %04d%s", []string{"100644", "40000"}[n%3%2], n, strings.Repeat("x", n%100/99*2000+n%100/98*1000))
		return gittest.Entry(name, git.IDOf(make([]byte, 20))) // Its id is all NULs, like the end of a name.
	}
	var tree []byte
	offsets := map[int]int{}
	for n := range names {
		if offsets[n] = len(tree); n%2 == 0 {
			tree = append(tree, entry(n)...)
		}
	}
	for _, step := range []int{1, 7, 99, 333} {
		c := git.SHA1.Entries(tree)
		for n := step; n < names; n += step {
			require.Equal(t, n%2 == 0, c.Seek(git.SHA1.Entries(entry(n)).Entry).Exists(), n)
			require.Len(t, c.Rest, len(tree)-offsets[n], n)
		}
	}
}
