package land_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/land"
)

// pull pushes what git pull makes of a commit: a merge that has the branch as its second parent.
func (b *branch) pull(mine git.ID, changes files) {
	b.push(b.commitTree(b.header(b.commit(b.tip, changes)).Tree, mine, b.tip))
}

func TestALandingGoesOnAfterAPullFromFarBehind(t *testing.T) {
	t.Parallel()
	for _, behind := range []int{10, 2 * land.MaxCommits, 12_000} {
		b, _ := diverged(t)
		old := b.tip
		base := b.push(b.bury(old, behind, onTime))
		b.pull(b.commit(old, files{"theirs": "1\n"}), files{"theirs": "1\n"})
		b.push(b.revert(b.commit(b.tip, files{"later": "1\n"})))
		b.push(b.commit(b.tip, files{"theirs": ""}))
		want := b.files(b.tip)
		want["mine"] = "1\n"

		mine := b.commit(b.commit(b.commit(base, files{"theirs": "1\n"}), files{"later": "1\n"}), files{"mine": "1\n"})
		first := b.land(mine)
		require.Equal(t, want, b.files(b.tip), "no revert is undone, of a commit below the merge or above it")
		require.Equal(t, first.Landed.New, b.land(mine).LandedBefore.New)
		b.updateIndex()
		b.land(b.commit(mine, files{"more": "1\n"}))
		want["more"] = "1\n"
		require.Equal(t, want, b.files(b.tip))
	}
}

func TestAfterAPullFromFarBehindNoCommitOfTheBranchIsReplayed(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	old := b.tip
	base := b.push(b.bury(old, 2*land.MaxCommits, onTime))
	secret := b.push(b.commit(base, files{"secret": "hunter2\n"}))
	b.push(base)
	b.pull(b.commit(old, nil), nil)
	b.refuses(secret, secret.String()+" was forced off")

	merged := b.dated(b.commit(base, nil), 1) // A walk by date meets the base first.
	before := b.push(b.commitTree(b.header(b.tip).Tree, b.tip, b.dated(b.commit(merged, nil), 1)))
	b.land(b.commit(merged, files{"mine": "1\n"}))
	require.Equal(t, before, b.header(b.tip).FirstParent())
}

// Only a replica that has run a landing which was then forced off has its paths cached.
func TestARevertBelowAPullStaysWhateverIsCached(t *testing.T) {
	t.Parallel()
	for name, forcedOff := range map[string]bool{"nothing above the merge": false, "a landing was forced off": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, _ := diverged(t)
			old := b.tip
			base := b.push(b.bury(old, 2*land.MaxCommits, onTime))
			b.push(b.revert(b.commit(base, files{"flag": "on\n"})))
			b.pull(b.commit(old, nil), nil)
			if merge := b.tip; forcedOff {
				kept := b.push(b.commit(merge, files{"kept": "1\n"}))
				b.land(b.commit(merge, files{"flag": "secret\n"}))
				b.push(kept)
			}
			want := b.files(b.tip)
			want["mine"] = "1\n"

			picked := b.commit(base, files{"flag": "on\n"})
			outcome := b.land(b.commit(picked, files{"mine": "1\n"}))
			require.Equal(t, want, b.files(b.tip))
			require.Contains(t, outcome.Reason, "skipped "+picked.String())
		})
	}
}
