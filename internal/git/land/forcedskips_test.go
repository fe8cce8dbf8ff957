package land_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/land"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// leftOut returns a branch that has left out mine for a twin, which is its tip, under a version of the rules. Both build on base.
func leftOut(t *testing.T, version uint32) (b *branch, base, mine git.ID) {
	b, _ = diverged(t)
	b.version = version
	base = b.push(b.commit(b.tip, files{"h": "1\n", "i": "1\n"}))
	b.push(b.commit(base, files{"key": "secret\n"}))
	mine = b.commit(base, files{"key": "secret\n"})
	require.Contains(t, b.land(mine).Reason, "has made the same change")
	return b, base, mine
}

// forgetSkips has the branch leave out as many commits as version 5 of the rules remembers.
func (b *branch) forgetSkips(base git.ID) {
	for range protocol.MaxSkips {
		b.land(b.commit(b.header(base).FirstParent(), files{"h": "1\n"}))
	}
}

// refusesEveryWay requires that a commit comes back neither alone nor below another, and returns with the branch moved on.
func (b *branch) refusesEveryWay(mine git.ID, reason string) {
	b.settings.LandingMergeCommits, b.version = true, 0
	next := b.commit(mine, files{"next": "1\n"})
	for range 2 { // By fast-forward, and then on a tip that has moved.
		for _, head := range []git.ID{mine, next, b.signed(next), b.merge(b.tip, mine), b.merge(next, b.tip)} {
			b.refuses(head, reason)
		}
		b.push(b.commit(b.tip, files{"other": b.tip.String()}))
	}
}

func TestACommitThatWasLeftOutStaysOffOnceItsTwinIsForcedOff(t *testing.T) {
	for _, version := range []uint32{5, protocol.RulesVersion} {
		b, base, mine := leftOut(t, version)
		if version > 5 {
			b.forgetSkips(base)
		}
		b.push(base)
		require.Equal(t, mine, b.byVersion(4, mine).Tip, "a stored entry must run as it did")
		b.refusesEveryWay(mine, mine.String()+" was left out by an earlier landing")
		b.land(b.commit(base, files{"key": "secret\n"})) // Another commit may make the change again.
	}
}

func TestASkipThatIsForgottenAfterAForcedPushStaysOff(t *testing.T) {
	b, base, mine := leftOut(t, 5)
	b.push(base)
	b.forgetSkips(base)
	require.Equal(t, base, b.tip)
	b.refusesEveryWay(mine, mine.String()+" was forced off")
	b.land(b.commit(base, files{"new": "1\n"}))
}

func TestASkipThatIsForgottenBeforeAForcedPushStaysOff(t *testing.T) {
	b, base, mine := leftOut(t, 5)
	b.forgetSkips(base)
	b.push(base)
	b.refusesEveryWay(mine, "is too old to tell whether it was forced off")
	b.land(b.commit(base, files{"new": "1\n"}))
}

// A stored entry must run as it did.
func TestAForcedPushOfVersion4MovesOnlyTheMarkOfForgottenSkips(t *testing.T) {
	b, base, _ := leftOut(t, 5)
	b.forgetSkips(base)
	push := &pb.Push{TimeMs: b.now() * 1000, Rules: &pb.Rules{Version: 4}}
	move := protocol.Move{Update: &pb.Update{Old: b.tip.Bytes(), New: base.Bytes()}, Rewinds: b.rewinds, Past: 4096}
	after, err := land.Rewind(graph.Repo{Source: b.store}, push, []protocol.Move{move})
	require.NoError(t, err)
	require.Equal(t, base.Bytes(), after[0].SkipsWholeFrom)
	require.Zero(t, after[0].WholeFrom)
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
