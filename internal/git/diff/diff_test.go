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

// source returns two versions of something like a program, whose blank lines and indentation decide where its changes are shown.
func source(random *rand.Rand) (before, after string) {
	plain := []string{"\n", "\n", "}\n", "\t}\n", "\t\tx\n", "  y\n", " \r\n", "\f\n", "$a \n", "_\n", "é\n", "a" + strings.Repeat("é", 30) + "\n", strings.Repeat("long ", 20) + "\n"}
	plain = plain[:2+random.IntN(len(plain)-1)]
	novel := []float64{0, 0.1, 0.5, 0.9}[random.IntN(4)]
	lines := func(count int) (lines []string) {
		for range count {
			if random.Float64() < novel {
				lines = append(lines, fmt.Sprintf("%sf%d\n", strings.Repeat("\t", random.IntN(3)), random.IntN(10_000)))
			} else {
				lines = append(lines, plain[random.IntN(len(plain))])
			}
		}
		return lines
	}
	base := lines(random.IntN(1 << random.IntN(10)))
	text := slices.Clone(base)
	for range 1 + random.IntN(6) {
		at, most := random.IntN(len(text)+1), 1<<random.IntN(8)
		added := lines(random.IntN(most))
		if random.IntN(3) == 0 { // A copy of the lines above can slide over all of them.
			added = append(added, text[max(0, at-random.IntN(most)):at]...)
		}
		text = slices.Replace(text, at, min(len(text), at+random.IntN(2)*random.IntN(most)), added...)
	}
	ending := func(lines []string) string {
		return strings.TrimSuffix(strings.Join(lines, ""), []string{"\n", "", "", "", "", ""}[random.IntN(6)])
	}
	return ending(base), ending(text)
}

func TestUnifiedHunksAreGitsOrNothing(t *testing.T) {
	random, repo := rand.New(rand.NewPCG(3, 4)), gittest.New(t, git.SHA1)
	var sides [2][]string
	for n := range *cases {
		before, after := source(random)
		sides[0], sides[1] = append(sides[0], fmt.Sprint(n), before), append(sides[1], fmt.Sprint(n), after)
	}
	repo.Commit("before", sides[0]...)
	repo.Commit("after", sides[1]...)
	byGit := map[string]string{}
	for _, patch := range strings.Split("\n"+string(repo.Pipe(nil, "diff-tree", "-p", "HEAD~", "HEAD"))+"diff --git a/", "\ndiff --git a/") {
		name, _, _ := strings.Cut(patch, " ")
		if _, hunks, found := strings.Cut(patch, "\n@@ "); found {
			byGit[name] = "@@ " + hunks + "\n"
		}
	}
	givenUp := 0
	for n := range *cases {
		before, after := sides[0][2*n+1], sides[1][2*n+1]
		got, ok := diff.Unify([]byte(before), []byte(after))
		if !ok {
			givenUp++
			continue
		}
		require.Equal(t, byGit[fmt.Sprint(n)], string(got.Text), "%q\n%q", before, after)
		require.Equal(t, strings.Count(string(got.Text), "\n+"), got.Additions)
		require.Equal(t, strings.Count(string(got.Text), "\n-"), got.Deletions)
	}
	require.Less(t, givenUp, *cases/10)
}

func TestUnifyGivesUpWhereGitGuessesOrCutsAHeading(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	shuffled := func() []byte { return []byte(strings.ReplaceAll(fmt.Sprint(random.Perm(2000)), " ", "\n")) }
	_, ok := diff.Unify(shuffled(), shuffled())
	require.False(t, ok)
	_, ok = diff.Unify([]byte("a\xff\n1\n2\n3\n4\n"), []byte("a\xff\n1\n2\n3\n5\n"))
	require.False(t, ok)
}
