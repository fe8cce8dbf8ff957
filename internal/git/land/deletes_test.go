package land_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

// remake deletes the branch under a name, and makes it anew at a commit.
func (b *branch) remake(name string, at git.ID) {
	b.pushAt(b.now(), "refs/heads/"+name, git.ID{})
	b.tip = at
}

func TestADeleteInALongHistoryReadsLittleAndRefusesNothingNewer(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	base := b.bury(b.tip, 17_000, onTime)
	b.tip = base
	b.updateCeilings()
	for name, reads := range map[string]int{"topic": 400, "main": 17_100} {
		b.tip, b.rewinds = base, nil
		mine := b.commit(base, files{"new": "1\n"})
		b.remake(name, base)
		b.land(mine)
		require.Less(t, b.reads, reads, name)
	}
}

// deleteOverWrongDates deletes a branch whose last commits are dated before an earlier one, and returns that.
func deleteOverWrongDates(t *testing.T, name string) (b *branch, secret git.ID) {
	b, _ = diverged(t)
	clean, secret := b.tip, b.commit(b.tip, files{"secret": "hunter2\n"})
	b.push(b.bury(secret, 1<<14, func(int) int { return 1 }))
	b.remake(name, clean)
	return b, secret
}

func TestADeleteOfTheDefaultBranchTrustsNoDates(t *testing.T) {
	t.Parallel()
	b, secret := deleteOverWrongDates(t, "main")
	b.refuses(secret, secret.String()+" was forced off")
	b.land(b.commit(b.tip, files{"new": "1\n"}))
}

func TestADeleteOfAnotherBranchTrustsNoDates(t *testing.T) {
	t.Parallel()
	b, secret := deleteOverWrongDates(t, "topic")
	require.NoError(t, b.staysOff(secret))
	b.land(b.commit(b.tip, files{"new": "1\n"}))
}

func TestACommitFromTheFutureDeepInADeletedBranchStaysOff(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	clean, secret := b.tip, b.dated(b.commit(b.tip, files{"secret": "hunter2\n"}), future)
	b.push(b.bury(secret, 300, onTime))
	b.remake("topic", clean)
	require.NoError(t, b.staysOff(secret))
	b.land(b.commit(b.tip, files{"new": "1\n"}))
}

func TestOldDatesAboveACommitFromTheFutureStopNoLandingAfterADelete(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	clean, secret := b.tip, b.dated(b.commit(b.tip, files{"secret": "hunter2\n"}), future)
	b.tip = b.bury(b.bury(secret, 10, func(now int) int { return now % 100 }), 1000, onTime)
	b.updateCeilings()
	b.remake("topic", clean)
	require.Less(t, b.reads, 400)
	b.refuses(secret, secret.String()+" was forced off")
	for _, date := range []int{landingTime, future - 1, future} {
		b.land(b.dated(b.commit(b.tip, files{fmt.Sprint(date): "1\n"}), date))
	}
}
