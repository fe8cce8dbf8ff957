package land_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
)

// absorbed returns a branch whose tip has made the change of mine, and another.
func absorbed(t *testing.T) (b *branch, base, mine git.ID) {
	b, base = diverged(t)
	b.push(b.commit(b.tip, files{"f": "new\n", "g": "new\n"}))
	return b, base, b.commit(base, files{"f": "new\n"})
}

func TestALandingThatWasSkippedGetsItsFirstAnswerAfterARevert(t *testing.T) {
	for name, change := range map[string]files{"in a larger commit": {"f": "new\n"}, "as the same patch": {"f": "new\n", "g": "new\n"}} {
		for _, below := range []files{nil, {"text": numbered(3)}} {
			b, head, _ := absorbed(t)
			if below != nil {
				head = b.commit(head, below)
			}
			head = b.commit(head, change)
			first := b.land(head)
			require.Contains(t, first.Reason, "skipped "+head.String(), name)
			tip := b.push(b.commit(b.tip, files{"f": "", "g": "", "text": numbered(4)}))
			b.push(b.commit(tip, files{"forced": "off\n"}))
			b.push(tip)
			require.True(t, first.Landed.EqualVT(b.land(head).LandedBefore), name)
			require.Equal(t, tip, b.tip, name)
		}
	}
}

func TestASkippedCommitDoesNotComeBackBelowALaterOne(t *testing.T) {
	for _, keepsSkips := range []bool{true, false} {
		b, _, mine := absorbed(t)
		b.keepsSkips = keepsSkips
		second := b.commit(mine, files{"second": "2\n"})
		b.land(second)
		third := b.commit(second, files{"third": "3\n"})
		b.land(third)
		b.push(b.commit(b.tip, files{"f": ""}))
		fourth := b.commit(third, files{"fourth": "4\n"})
		b.keepsSkips = false
		b.refuses(b.merge(third, b.tip), mine.String()+" was left out by an earlier landing")
		require.Contains(t, b.land(fourth).Reason, mine.String()+": an earlier landing left it out")
		require.NotContains(t, b.files(b.tip), "f")
		require.Contains(t, b.files(b.tip), "fourth")
		b.land(b.commit(b.tip, files{"f": "new\n"})) // Whoever has seen the revert may make the change again.
	}
}

func TestACommitThatWasSkippedForItsTwinDoesNotComeBackByAMerge(t *testing.T) {
	b, base := diverged(t)
	twin, mine := b.push(b.commit(b.tip, files{"f": "new\n"})), b.commit(base, files{"f": "new\n"})
	require.Contains(t, b.land(b.commit(mine, files{"one": "1\n"})).Reason, twin.String()+" has made the same change")
	b.push(b.commit(b.tip, files{"f": ""}))
	b.refuses(b.merge(b.commit(mine, files{"two": "2\n"}), b.tip), mine.String()+" was left out by an earlier landing")
}

func TestASkippedLandingKeepsItsAnswerWhenAnotherBuildsOnIt(t *testing.T) {
	b, _, mine := absorbed(t)
	first := b.land(mine)
	b.land(b.commit(mine, files{"second": "2\n"}))
	require.True(t, first.Landed.EqualVT(b.land(mine).LandedBefore))
}

func TestASkippedLandingIsNotSaidToBeOnATipThatWasForcedOff(t *testing.T) {
	b, _, mine := absorbed(t)
	b.land(mine)
	b.push(b.header(b.tip).FirstParent())
	b.refuses(mine, "was left out by an earlier landing")
}

func TestABaseFromBeforeAForgottenSkipIsRefused(t *testing.T) {
	b, _, mine := absorbed(t)
	b.keepsSkips = true
	older := b.header(b.tip).FirstParent()
	b.land(mine)
	base := b.push(b.commit(b.tip, files{"f": ""}))
	b.push(b.commit(base, files{"h": "1\n", "i": "1\n"}))
	b.forgetSkips()
	b.keepsSkips = false
	b.refuses(mine, fmt.Sprint("over ", protocol.MaxSkips, " commits were left out"))
	b.refuses(b.merge(mine, b.tip), "too old to tell")
	b.land(b.merge(b.commit(base, files{"merged": "1\n"}), b.tip))
	b.land(b.commit(base, files{"new": "1\n"}))
	b.push(b.commit(older, files{"forced": "1\n"}))
	b.refuses(mine, "too old to tell")
}

// merge returns a merge of commits that have added different files.
func (b *branch) merge(first, second git.ID) git.ID {
	return b.commitTree(b.header(b.commit(first, b.files(second))).Tree, first, second)
}

func TestAMergeBringsNoLandedCommitBackEvenByFastForward(t *testing.T) {
	b, base := diverged(t)
	b.settings.LandingMergeCommits = true
	mine := b.commit(base, files{"bad": "1\n"})
	b.land(mine)
	b.push(b.revert(b.tip))
	pulled, topic := b.commit(b.merge(mine, b.tip), files{"more": "1\n"}), b.merge(b.tip, mine)
	for range 2 { // By fast-forward, and then under a merge commit.
		b.refuses(pulled, mine.String()+" is on the branch already")
		b.refuses(topic, mine.String()+" is on the branch already")
		b.push(b.commit(b.tip, files{"other": "2\n"}))
	}
	fresh := b.merge(b.commit(base, files{"fresh": "1\n"}), b.tip)
	b.land(fresh)
	require.Equal(t, fresh, b.tip)
}
