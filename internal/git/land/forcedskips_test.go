package land_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/protocol"
)

// leftOut returns a branch that has left out mine for a twin, which is its tip. Both build on base.
func leftOut(t *testing.T, keepsSkips bool) (b *branch, base, mine git.ID) {
	b, _ = diverged(t)
	b.keepsSkips = keepsSkips
	base = b.push(b.commit(b.tip, files{"h": "1\n", "i": "1\n"}))
	b.push(b.commit(base, files{"key": "secret\n"}))
	mine = b.commit(base, files{"key": "secret\n"})
	require.Contains(t, b.land(mine).Reason, "has made the same change")
	return b, base, mine
}

// refusesEveryWay requires that a commit comes back neither alone nor below another, and returns with the branch moved on.
func (b *branch) refusesEveryWay(mine git.ID, reason string) {
	b.settings.LandingMergeCommits, b.keepsSkips = true, false
	next := b.commit(mine, files{"next": "1\n"})
	for range 2 { // By fast-forward, and then on a tip that has moved.
		for _, head := range []git.ID{mine, next, b.signed(next), b.merge(b.tip, mine), b.merge(next, b.tip)} {
			b.refuses(head, reason)
		}
		b.push(b.commit(b.tip, files{"other": b.tip.String()}))
	}
}

func TestACommitThatWasLeftOutStaysOffOnceItsTwinIsForcedOff(t *testing.T) {
	for _, keepsSkips := range []bool{true, false} {
		b, base, mine := leftOut(t, keepsSkips)
		for i := 0; i < protocol.MaxSkips && !keepsSkips; i++ { // Rows have no limit.
			b.land(b.commit(b.header(base).FirstParent(), files{"h": "1\n"}))
		}
		b.push(base)
		b.refusesEveryWay(mine, mine.String()+" was left out by an earlier landing")
		b.land(b.commit(base, files{"key": "secret\n"})) // Another commit may make the change again.
	}
}

func TestASkipThatIsForgottenBeforeAForcedPushStaysOff(t *testing.T) {
	b, base, mine := leftOut(t, true)
	b.forgetSkips()
	b.push(base)
	b.refusesEveryWay(mine, "is too old to tell whether it was forced off")
	b.land(b.commit(base, files{"new": "1\n"}))
}

func TestTheAdviceAfterAForcedPushDropsEveryCommitThatWasLeftOut(t *testing.T) {
	for name, change := range map[string]files{"landed": {"own": "1\n"}, "left out": {"one": "1\n"}} {
		b, _ := diverged(t)
		base := b.tip
		b.push(b.commit(b.commit(base, files{"one": "1\n"}), files{"key": "secret\n"}))
		second := b.commit(b.commit(base, change), files{"key": "secret\n"})
		b.land(second)
		b.push(base)
		for range 2 {
			_, refusal := b.try(b.commit(second, files{"next": "1\n"}))
			require.Contains(t, refusal, "git rebase --onto the branch from "+second.String(), name)
			b.push(b.commit(b.tip, files{"other": b.tip.String()}))
		}
	}
}
