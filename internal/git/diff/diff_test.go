package diff_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/diff"
	"quorate/internal/git/gittest"
)

var cases = flag.Int("cases", 1500, "how many merges to compare with Git's")

// texts returns a base and two edits of it. Few kinds of line make the place of a change ambiguous.
func texts(random *rand.Rand) (all [3]string) {
	kinds := []int{2, 3, 6, 20, 1000}[random.IntN(5)]
	lines := func(count int) (lines []string) {
		for range count {
			lines = append(lines, fmt.Sprintln(random.IntN(kinds)))
		}
		return lines
	}
	base := lines(random.IntN(90))
	for i := range all {
		text := slices.Clone(base)
		for edits := min(i, 1) * (1 + random.IntN(3)); edits > 0; edits-- {
			at := random.IntN(len(text) + 1)
			text = slices.Replace(text, at, min(len(text), at+random.IntN(4)), lines(random.IntN(4))...)
		}
		all[i] = strings.Join(text, "")
		if random.IntN(30) == 0 {
			all[i] = strings.TrimSuffix(all[i], "\n")
		}
	}
	return all
}

func TestAMergeGivesWhatGitGivesOrNothing(t *testing.T) {
	random, repo := rand.New(rand.NewPCG(1, 2)), gittest.New(t, git.SHA1)
	var sides [3][]string
	for n := range *cases {
		for i, text := range texts(random) {
			sides[i] = append(sides[i], fmt.Sprint(n), text)
		}
	}
	base := repo.Commit("base", sides[0]...)
	ours := repo.Commit("ours", sides[1]...)
	repo.Git("reset", "--quiet", base.String())
	repo.Commit("theirs", sides[2]...)
	_, err := repo.Try(nil, "merge", "--quiet", ours.String())
	require.Error(t, err, "some of the files conflict")
	conflicts := strings.Fields(repo.Git("diff", "--name-only", "--diff-filter=U"))

	merged, onlyGit := 0, 0
	for n := range *cases {
		text := func(side int) []byte { return []byte(sides[side][2*n+1]) }
		got, err := diff.Merge(text(0), text(1), text(2))
		clean := !slices.Contains(conflicts, fmt.Sprint(n))
		if err == nil {
			want, err := os.ReadFile(filepath.Join(repo.Dir, fmt.Sprint(n)))
			require.NoError(t, err)
			require.True(t, clean && bytes.Equal(want, got), "%q\n%q\n%q\ngave %q\nGit  %q", text(0), text(1), text(2), got, want)
			merged++
		} else if clean {
			onlyGit++
		}
	}
	t.Logf("%d merged alike, %d conflicts for both, %d merged only by Git", merged, len(conflicts), onlyGit)
	require.Greater(t, merged, 50*onlyGit)
}

func TestRepetitiveTextIsGivenUpOn(t *testing.T) {
	same := strings.Repeat("same\n", 200)
	_, err := diff.Merge([]byte(same), []byte("a\n"+same), []byte(same+"b\n"))
	require.ErrorIs(t, err, diff.ErrTooRepetitive)

	// Every other line changed makes each anchor one line long, and the search quadratic.
	var base, ours strings.Builder
	for n := range 100_000 {
		fmt.Fprintf(&base, "%d\nold\n", n)
		fmt.Fprintf(&ours, "%d\nnew\n", n)
	}
	_, err = diff.Merge([]byte(base.String()), []byte(ours.String()), []byte("x\n"+base.String()))
	require.ErrorIs(t, err, diff.ErrTooRepetitive)
}

func TestAPatchHasThreeLinesOfContextAndNoWhiteSpace(t *testing.T) {
	patch, err := diff.AppendPatch(nil, []byte("1\n2\n3\n4\n5\n6\n7\n8\n9\n"), []byte("1\n2\n3\n4\n f ive\n6\n7\n8\n9\n"))
	require.NoError(t, err)
	require.Equal(t, "234-5+five678", string(patch))
}
