package admission

import (
	"hash/maphash"
	"math"
	"time"

	"quorate/internal/base/tenant"
)

// A request's rank is what its tenant has lately had for repositories that are no busier than the request's own.
// For a tenant's busiest repository that is all that the tenant has had, so serving the lowest ranks gives tenants equal shares,
// however many repositories they spread their load over. And a quiet repository has a low rank even in the busiest tenant.

const (
	// A rank rises by perDoubling each time that what it counts doubles.
	ranks, perDoubling = 84, 3
	// levels is how many doublings of a repository's usage are told apart.
	levels = 20
	// Usage halves in halfLife. Among thousands of repositories a fair share is a few commands, so with a shorter memory chance would hide who is quiet.
	halfLife = 4 * time.Second
	// For the same reason a refused command counts too, as refusedRequests, but only while its repository's usage is below mostRefused.
	// Beyond that, a busy repository would lose its share by asking for more.
	refusedRequests, mostRefused = 2, 40
	// A repository that has had under quietRequests, which is a command or two, counts for quietLead times less than a busy one.
	// So does a subject. That is also the most that a tenant gains by spreading its load thinly over either.
	quietRequests, quietLead = 4.5, 4
	// Up to modestRequests, a command may still wait behind more than the usual line.
	modestRequests = 12
	// With under one handshake for each rareHandshakes commands, the flood is on connections that stay open, as a proxy's do.
	// Handshakes then cost little, and all count as quiet: health checks and other clients may share the proxy's address.
	rareHandshakes = 32
	// maxKeys bounds each table. A repository or tenant that finds no room there seems quiet.
	maxKeys = 1 << 18
)

var seed = maphash.MakeSeed()

// usage counts requests, but only while the places are contended. Its tables are by hashes, so the collector has nothing to scan.
type usage struct {
	// repos has a count for each repository, and one for each subject within it. A subject's pushes and reads count apart, so no flood of reads takes a push's turn.
	repos map[uint64]float32
	// tenants has what each was let in for, by the level of the repository's usage at that time.
	tenants map[uint64][levels]float32
	// Any handshake ranks far above the usual request, so each kind is compared with its own.
	requests, handshakes norm
	// unit is what a request counts for now. It grows, so that all earlier counts fade without being touched.
	unit    float64
	fadedAt time.Duration
}

// norm is what is usual among new commands. Admitted is the rank of those that were let in.
// Asked is the logarithm of the usage of all, since in a heavy overload only the quiet are let in.
type norm struct{ admitted, asked usual }

// isRefused reports whether more than a few have lately been refused.
func (n *norm) isRefused() bool {
	return n.asked.commands-n.admitted.commands > max(n.asked.commands/refusedOf, 1)
}

// usual is a mean over the last two looks or so. It must not follow a hiccup, in which only the quiet are let in.
type usual struct{ sum, commands float64 }

func (m *usual) add(x float64) { m.sum, m.commands = m.sum+x, m.commands+1 }
func (m *usual) mean() float64 { return m.sum / max(m.commands, 1) }
func (m *usual) halve()        { m.sum, m.commands = m.sum/2, m.commands/2 }

func newUsage(now time.Duration) usage {
	return usage{repos: map[uint64]float32{}, tenants: map[uint64][levels]float32{}, unit: 1, fadedAt: now}
}

// account is where a call counts.
type account struct {
	tenant, repo, within, subject uint64
	// size is how many requests it counts as. Cost is what its tenant is charged for it, over that tenant's weight.
	size, cost   float64
	ofHandshakes bool
}

func accountOf(c *Call) account {
	hash := func(kind uint64, text string) uint64 { return maphash.String(seed, text) ^ kind }
	const read, push, admin, handshake = 0, 1, 2, 3
	switch {
	case c.Address != "":
		// All handshakes are one tenant's, which has had more than any real one. So a flood of new connections
		// is refused before its handshakes, and not after them, from however many addresses it comes.
		address := hash(handshake, c.Address)
		return account{tenant: handshake, repo: address, within: ^address, subject: handshake, size: 1, cost: 16, ofHandshakes: true}
	case c.Admin:
		// An admin is a tenant apart, whom the flood in a repository does not touch. But a script that floods is refused like anybody.
		subject := hash(admin, c.Subject)
		return account{tenant: subject, repo: subject, within: ^subject, subject: subject + 1, size: 1.0 / 16, cost: 1.0 / 16}
	}
	owner := tenant.Of(c.Repo)
	a := account{tenant: hash(read, owner.Name), repo: hash(read, c.Repo), size: 1, cost: 1 / owner.Weight}
	subject := hash(read, c.Subject)
	a.within, a.subject = maphash.Comparable(seed, [2]uint64{a.repo, subject}), maphash.Comparable(seed, [2]uint64{a.tenant, subject})
	if c.Push { // It takes six times as long, and counts for half of that, as reads give way to pushes.
		a.within, a.cost = a.within^push, 3*a.cost
	}
	return a
}

// levelOf tells a repository's second request from its first, though that has faded a little.
func levelOf(used float64) int { return min(math.Ilogb(max(1.5*used, 1)), levels-1) }

// standing is how a request compares with others.
type standing struct {
	// used is its repository's usage, where its subject's part of that weighs as much as the whole. So an engineer goes before the bots in the same repository.
	used float64
	// rank is lower for a request that should go sooner.
	rank int
	// quiet says that it is no part of an overload: its repository has had only a few requests, and under half of the usual number.
	quiet bool
	norm  *norm
}

// standing counts so many more requests than have been charged.
func (u *usage) standing(a *account, more float64, begun bool) (s standing) {
	count := func(key uint64) float64 { return float64(u.repos[key])/u.unit + more*a.size }
	s.used = math.Sqrt(count(a.repo) * count(a.within))
	var had float32
	byLevel := u.tenants[a.tenant]
	for _, count := range byLevel[:levelOf(s.used)+1] {
		had += count
	}
	weighed := max(float64(had)/u.unit, a.cost, 1) * busyness(s.used) * busyness(count(a.subject))
	if !begun { // Or a command's own first request would put its second behind those that have yet to begin.
		weighed *= 2
	}
	s.rank = min(int(perDoubling*math.Log2(weighed)), ranks-1)
	if s.norm = &u.requests; a.ofHandshakes {
		s.norm = &u.handshakes
		// An address may be a whole office, so it is judged only against the others.
		s.quiet = math.Log2(quietLead*s.used) < s.norm.asked.mean() || s.norm.asked.commands*rareHandshakes < u.requests.asked.commands
	}
	s.quiet = s.quiet || s.used < quietRequests && math.Log2(2*s.used) < s.norm.asked.mean()
	return s
}

func busyness(requests float64) float64 { return min(max(requests/quietRequests, 1), quietLead) }

// modesty returns how many times less a request has had than the usual one that is let in.
// In a small cluster that is a command or two, and chance gives a quiet repository four now and then. So any usage below modestRequests counts too.
func (s standing) modesty() float64 {
	byRank := math.Exp2((s.norm.admitted.mean() - float64(s.rank)) / perDoubling)
	return max(byRank, min(modestRequests, math.Exp2(s.norm.asked.mean())/2)/s.used)
}

// isBystander reports whether a request should pass the flood at the nodes too. A modest neighbour's should, though it is too busy to be quiet.
func (s standing) isBystander() bool {
	return s.quiet || s.norm != nil && float64(s.rank+reservedLead) <= s.norm.admitted.mean()
}

// charge counts a request that was let in.
func (u *usage) charge(a *account, s standing, begun bool) {
	if !begun {
		s.norm.admitted.add(float64(s.rank))
		s.norm.asked.add(math.Log2(s.used))
	}
	u.add(a, 1)
	if byLevel, known := u.tenants[a.tenant]; known || len(u.tenants) < maxKeys {
		byLevel[levelOf(s.used)] += float32(a.cost * u.unit)
		u.tenants[a.tenant] = byLevel
	}
}

func (u *usage) chargeRefused(a *account, s standing) {
	s.norm.asked.add(math.Log2(s.used))
	if s.used < mostRefused {
		u.add(a, refusedRequests)
	}
}

func (u *usage) add(a *account, requests float64) {
	for _, key := range [...]uint64{a.repo, a.within, a.subject} {
		if len(u.repos) < maxKeys || u.repos[key] > 0 {
			u.repos[key] += float32(requests * a.size * u.unit)
		}
	}
}

// fade is called at each look. Once in each halfLife it drops the counts that have nothing left to tell.
func (u *usage) fade(now time.Duration) {
	for _, n := range [...]*norm{&u.requests, &u.handshakes} {
		n.admitted.halve()
		n.asked.halve()
	}
	if u.unit = math.Exp2(float64(now-u.fadedAt) / float64(halfLife)); u.unit < 2 {
		return
	}
	const least = 0.25
	unit := float32(u.unit)
	u.unit, u.fadedAt = 1, now
	for key, count := range u.repos {
		if u.repos[key] = count / unit; count/unit < least {
			delete(u.repos, key)
		}
	}
	for key, byLevel := range u.tenants {
		var had float32
		for level := range byLevel {
			byLevel[level] /= unit
			had += byLevel[level]
		}
		if u.tenants[key] = byLevel; had < least {
			delete(u.tenants, key)
		}
	}
}
