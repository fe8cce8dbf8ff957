package admission

import (
	"hash/maphash"
	"math"
	"time"
)

const (
	// A call's rank rises by four each time that its usage doubles. A begun command's is lower by begunLead.
	ranks, begunLead = 80, 4
	// pushCost is what a push's call counts for, beside a read's 1. It takes five times as long,
	// so where both are in excess, pushes get most of the time.
	pushCost = 3
	// All usage is halved each halfLife. With a shorter memory, chance would hide who is quiet.
	halfLife = 4 * time.Second
	// A refused command counts as leastCalls while its usage is below quietUsage, and there are under maxRefusedKeys.
	leastCalls, quietUsage, maxRefusedKeys = 2, 40, 1 << 18
)

var seed = maphash.MakeSeed()

// usage counts the calls that were lately let in, for each repository and for each subject within it.
// Pushes and reads count apart, so no flood of reads takes a push's turn.
type usage struct {
	// counts is by hashes, so the collector has nothing to scan.
	counts map[uint64]float64
	// The usual usage is the geometric mean of what new commands had as they were let in, over the last two looks or so.
	// It must not follow a hiccup, in which only the quiet are let in.
	doublings, commands float64
	halvedAt            time.Duration
}

func usageKeys(c Call) (repo, subject uint64) {
	if repo = maphash.String(seed, c.Repo); c.Push {
		repo = ^repo
	}
	return repo, maphash.Comparable(seed, [2]uint64{repo, maphash.String(seed, c.Subject)})
}

// of returns a call's usage, which is at least 1. Its repository's count weighs as much as its subject's.
func (u *usage) of(c Call) float64 {
	repo, subject := usageKeys(c)
	return math.Sqrt((1 + u.counts[repo]) * (1 + u.counts[subject]))
}

// rankOf is lower for a call that should go sooner.
func rankOf(c Call, used float64) int {
	rank := min(math.Ilogb(used*used*used*used), ranks-1-begunLead)
	if !c.Begun {
		rank += begunLead
	}
	return rank
}

// longestLine returns how many calls may go before a new command with that usage in an overload.
// So the busiest askers keep the line short by themselves, and a quiet one is let in even while a hiccup has made it long.
func (u *usage) longestLine(used float64) float64 {
	quietness := math.Exp2(u.doublings/(1+u.commands)) / used
	return shortLine * max(quietness*quietness, 0.25)
}

func (u *usage) charge(c Call) {
	if !c.Begun {
		u.doublings, u.commands = u.doublings+math.Log2(u.of(c)), u.commands+1
	}
	u.add(c, 1)
}

// chargeRefused counts a refused command, up to a small usage. Among thousands of repositories a fair share is a few commands,
// so what was let in cannot tell a quiet one from one that asks for far more.
func (u *usage) chargeRefused(c Call, used float64) {
	if used < quietUsage && len(u.counts) < maxRefusedKeys {
		u.add(c, leastCalls)
	}
}

func (u *usage) add(c Call, calls float64) {
	if c.Push {
		calls *= pushCost
	}
	repo, subject := usageKeys(c)
	u.counts[repo] += calls
	u.counts[subject] += calls
}

// fade is called at each look.
func (u *usage) fade(now time.Duration) {
	u.doublings, u.commands = u.doublings/2, u.commands/2
	if now-u.halvedAt < halfLife {
		return
	}
	u.doublings, u.halvedAt = max(u.doublings-u.commands, 0), now
	for key, count := range u.counts {
		if count < 1 {
			delete(u.counts, key)
		} else {
			u.counts[key] = count / 2
		}
	}
}
