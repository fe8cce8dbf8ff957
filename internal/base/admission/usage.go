package admission

import (
	"hash/maphash"
	"math"
	"time"
)

const (
	// A call's rank rises by four each time that its usage doubles. A begun command's is lower by begunLead,
	// or its own earlier calls would put a quiet one far behind those that have yet to begin.
	ranks, begunLead = 84, 8
	// pushCost is what a push's call counts for, beside a read's 1. It takes five times as long,
	// so where both are in excess, pushes get most of the time.
	pushCost = 3
	// All usage is halved each halfLife. With a shorter memory, chance would hide who is quiet.
	halfLife = 4 * time.Second
	// A new command that waits counts as leastCalls. So does a refused one while its counts are below mostRefused, and there are under maxRefusedKeys.
	leastCalls, mostRefused, maxRefusedKeys = 2, 40, 1 << 18
	// A subject's count over all repositories weighs only up to busySubject, where it makes the usage four times as high.
	// A forge has one subject for many quiet repositories.
	busySubject = 256
	// Up to otherCalls of a subject's reads of a repository count toward its pushes there, and the reverse.
	otherCalls = 8
	// A command is quiet up to quietUsage times its cost, if the usual asker has quietFactor times as much.
	// That allows a busy subject two earlier reads, or one push.
	quietUsage, quietFactor = 20, 4
	// A subject's usage as an admin rises by one for each adminCalls. So an operator is quiet, and a script that floods is not.
	adminCalls = 64
)

var seed, subjectSeed = maphash.MakeSeed(), maphash.MakeSeed()

// usage counts the calls that were lately let in: for each repository, for each subject within it, and for each subject in all.
// Pushes and reads count apart, so no flood of reads takes a push's turn. An admin's calls count only for their subject.
type usage struct {
	// counts is by hashes, so the collector has nothing to scan.
	counts map[uint64]float64
	// admitted is the usual usage of the new commands that were let in, and asked that of all new commands.
	admitted, asked usual
	halvedAt        time.Duration
}

// usual is a geometric mean over the last two looks or so. It must not follow a hiccup, in which only the quiet are let in.
type usual struct{ doublings, commands float64 }

func (m *usual) add(used float64) {
	m.doublings, m.commands = m.doublings+math.Log2(used), m.commands+1
}
func (m *usual) mean() float64 { return math.Exp2(m.doublings / (1 + m.commands)) }

// usageKeys gives a push the complements of a read's first two.
func usageKeys(c Call) (repo, within, subject uint64) {
	repo, subject = maphash.String(seed, c.Repo), maphash.String(subjectSeed, c.Subject)
	if c.Admin {
		repo, subject = ^subject, ^subject
	}
	if within = maphash.Comparable(seed, [2]uint64{repo, subject}); c.Push && !c.Admin {
		return ^repo, ^within, subject
	}
	return repo, within, subject
}

func costOf(c Call) float64 {
	if c.Push {
		return pushCost
	}
	return 1
}

// of returns a call's usage, which is at least 1.
func (u *usage) of(c Call) float64 { return u.besides(c, 0) }

// besides leaves out so many calls like c. Its repository's count weighs as much as its subject's there.
// What else the subject asks, there and elsewhere, weighs little, but tells a flood's first read or push in each repository from a quiet one.
func (u *usage) besides(c Call, calls float64) float64 {
	count := func(key uint64) float64 { return 1 + max(u.counts[key]-calls*costOf(c), 0) }
	repo, within, subject := usageKeys(c)
	if c.Admin {
		return 1 + count(within)/adminCalls
	}
	other := min(u.counts[^within]/costOf(Call{Push: !c.Push}), otherCalls)
	return (math.Sqrt(count(repo)*count(within)) + other) * math.Sqrt(math.Sqrt(min(count(subject), busySubject)))
}

// rankOf is lower for a call that should go sooner.
func rankOf(c Call, used float64) int {
	rank := min(math.Ilogb(used*used*used*used), ranks-1-begunLead)
	if !c.Begun {
		rank += begunLead
	}
	return rank
}

// isQuiet reports whether a command with that usage is no part of an overload.
// It goes by all who ask, since in a heavy one only the quiet are let in, and would seem usual.
func (u *usage) isQuiet(c Call, used float64) bool {
	return used <= min(quietUsage*costOf(c), u.asked.mean()/quietFactor)
}

// longestLine returns how many calls may go before a new command with that usage in an overload.
// So the busiest askers keep the line short by themselves, and a quiet one is let in even while a hiccup has made it long.
func (u *usage) longestLine(used float64) float64 {
	quietness := u.admitted.mean() / used
	return shortLine * max(quietness*quietness, 0.25)
}

func (u *usage) charge(c Call) {
	if !c.Begun {
		used := u.of(c)
		u.admitted.add(used)
		u.asked.add(used)
	}
	u.add(c, 1, math.Inf(1))
}

// callsToCome is what a call counts for beyond itself while it waits. Otherwise a flood in line would seem quieter than one that is served or refused.
func callsToCome(c Call) float64 {
	if c.Begun {
		return 0
	}
	return leastCalls - 1
}

func (u *usage) chargeWait(c Call) { u.add(c, callsToCome(c), math.Inf(1)) }
func (u *usage) refundWait(c Call) { u.add(c, -callsToCome(c), math.Inf(1)) }

// chargeRefused counts a refused command, up to a small count. Among thousands of repositories a fair share is a few commands,
// so what was let in cannot tell a quiet one from one that asks for far more.
func (u *usage) chargeRefused(c Call, used float64) {
	u.asked.add(used)
	if len(u.counts) < maxRefusedKeys {
		u.add(c, leastCalls, mostRefused)
	}
}

// add counts calls, but for a repository's count that has reached most.
func (u *usage) add(c Call, calls, most float64) {
	raise := func(key uint64) { u.counts[key] = max(u.counts[key]+calls*costOf(c), 0) } // A refund may come after a halving.
	repo, within, subject := usageKeys(c)
	if u.counts[repo]*u.counts[within] < most*most {
		raise(repo)
		raise(within)
	}
	raise(subject)
}

// fade is called at each look.
func (u *usage) fade(now time.Duration) {
	due := now-u.halvedAt >= halfLife
	for _, m := range []*usual{&u.admitted, &u.asked} {
		if m.doublings, m.commands = m.doublings/2, m.commands/2; due {
			m.doublings = max(m.doublings-m.commands, 0)
		}
	}
	if !due {
		return
	}
	u.halvedAt = now
	for key, count := range u.counts {
		if count < 1 {
			delete(u.counts, key)
		} else {
			u.counts[key] = count / 2
		}
	}
}
