package browse

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

// line writes a branch of commits, each of which changes one file in a folder, after those that from has.
func (f *fixture) line(branch, from string, commits int) {
	var script strings.Builder
	for i := range commits {
		fmt.Fprintf(&script, "commit refs/heads/%s\ncommitter a <a@example.com> %d +0000\ndata 0\n", branch, 1700000000+i)
		if i == 0 && from != "" {
			fmt.Fprintf(&script, "from %s\n", f.ID(from))
		}
		fmt.Fprintf(&script, "M 100644 inline dir/file\ndata <<END\n%s %s %d\nEND\n\n", branch, from, i)
	}
	f.Pipe([]byte(script.String()), "fast-import", "--quiet", "--force")
}

func (f *fixture) isReached(id git.ID) bool {
	unreached, err := f.repo.Unreached(f.t.Context(), []git.ID{id})
	require.NoError(f.t, err)
	return !slices.Contains(unreached, id)
}

func (f *fixture) requireSmall(revs ...string) {
	for _, rev := range revs {
		unreached, err := f.repo.SmallUnreached([]git.ID{f.ID(rev)})
		require.NoError(f.t, err, rev)
		require.Empty(f.t, unreached, rev)
	}
}

func TestEveryFileOfAHistoryIsFoundWithoutAListing(t *testing.T) {
	eachHistory(t, func(t *testing.T, f *fixture) {
		all := f.lines("rev-list", "--objects", "--no-object-names", "--branches")
		for range 8 * *samples {
			id, _ := f.Format.ParseID([]byte(pick(f, all)))
			require.True(t, f.isReached(id))
		}
		if *realRepo == "" {
			require.Zero(t, f.walks)
		}
	})
}

func TestALongHistoryIsListedOnceAndThenFollowed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", maxNewCommits+100)
	f.refresh()
	require.True(t, f.isReached(f.ID("main:dir/file")))
	require.Zero(t, f.walks)
	require.True(t, f.isReached(f.ID(fmt.Sprintf("main~%d:dir/file", maxNewCommits+90))))
	require.Equal(t, 1, f.walks)

	f.line("main", "main", 3)
	f.line("side", "main~500", 3)
	f.refresh()
	f.requireSmall("main~700:dir/file", "main~1050:dir", "main:dir/file", "main~1:", "side:dir/file", "side~2:dir", "side~2:dir/file")
	require.Equal(t, 1, f.walks)

	forced, deleted, kept := f.ID("main~10:dir/file"), f.ID("side~1:dir/file"), f.ID("main~30:dir/file")
	f.Git("update-ref", "refs/heads/main", "main~20")
	f.Git("branch", "-D", "side")
	f.refresh()
	require.Equal(t, []bool{false, false, true}, []bool{f.isReached(forced), f.isReached(deleted), f.isReached(kept)})
}

func TestTheFilesOfAnOldShallowCommitAreFoundWithoutAListing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", maxNewCommits+100)
	f.line("gone", "main~2090", 1)
	gone, secret := f.ID("gone"), f.ID("gone:dir/file")
	f.Git("branch", "-D", "gone")
	f.refresh()
	f.repo.Shallows = []git.ID{gone, secret, f.ID("main~2090")}
	require.True(t, f.isReached(f.ID("main~2090:dir/file")))
	require.Zero(t, f.walks)
	require.False(t, f.isReached(secret), "a claim to have a commit proves nothing")
}

func TestACheckoutDoesNotWaitForAHistoryWithNoGraph(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", 2*smallReads)
	f.line("hidden", "main~1000", 1)
	f.Git("branch", "release", "main~1000")
	f.refresh()
	f.hide(func(ref string) bool { return ref == "refs/heads/hidden" })
	f.repo = f.repo.With(AllObjects)
	f.repo.AwaitsGraph, f.repo.Shallows = true, []git.ID{f.ID("hidden"), f.ID("release")}
	f.requireSmall("release:dir/file")
	require.False(t, f.isReached(f.ID("hidden:dir/file")))
}

func TestAHistoryIsSearchedWithoutIndexesAndBeyondTheMemoryForIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", maxNewCommits+100)
	f.line("gone", "main~2090", 1)
	old, secret := f.ID("main~2090:dir/file"), f.ID("gone:dir/file")
	f.Git("branch", "-D", "gone")
	f.refresh()
	for _, cacheBytes := range []int64{8 << 10, 256 << 20} {
		for _, f.unindexed = range []bool{false, true} {
			f.repo.Cache = NewCache(cacheBytes)
			require.Equal(t, []bool{true, false, true}, []bool{f.isReached(old), f.isReached(secret), f.isReached(old)})
			require.LessOrEqual(t, f.repo.Cache.index("").contents.memoryBytes(), contentsPerCache*cacheBytes)
		}
	}
}

func TestForksShareTheFilesOfTheirOriginsCommitsAndNoOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", maxNewCommits+100)
	f.line("ahead", "main", 2)
	f.line("first", "main", 2)
	f.line("second", "main", 2)
	f.refresh()
	origin := f.forkFrom("main")
	owners := []string{"first", "second", "ahead"}
	for _, name := range owners {
		refs := refMap{"refs/heads/main": {Name: "refs/heads/main", Id: f.ID(name).Bytes()}}
		if f.repo.Name, f.repo.Refs = name, refs; name == "ahead" { // The origin's new commits get the numbers that the forks' own have.
			f.repo, origin.Refs = origin, refs
		}
		for _, owner := range owners {
			require.Equal(t, owner == name, f.isReached(f.ID(owner+":dir/file")))
		}
		require.True(t, f.isReached(f.ID("main~2090:dir/file")))
	}
	require.Equal(t, 1, f.walks)
	f.repo = new(*origin)
	f.repo.Name, f.repo.Origin = "first", func(use func(*Repo)) { use(origin) }
	f.repo.Refs = refMap{"refs/heads/main": {Name: "refs/heads/main", Id: f.ID("first").Bytes()}}
	require.False(t, f.isReached(f.ID("ahead:dir/file")))
}

func TestAFileOfTwoBranchesOutlivesEither(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", 2)
	f.line("first", "main", 1)
	f.Git("branch", "second", f.Git("commit-tree", "-p", "main", "-m", "the same files", "first^{tree}"))
	f.refresh()
	for _, hidden := range []string{"refs/heads/first", "refs/heads/second", "refs/heads/first"} {
		f.hide(func(ref string) bool { return ref == hidden })
		f.requireSmall("first:dir/file", "first:dir")
	}
	f.hide(func(ref string) bool { return ref != "refs/heads/main" })
	require.False(t, f.isReached(f.ID("first:dir/file")))
}
