package coordinator

// Landings that wait for one branch are voted on as a chain, which the replicas run one after another.
// This file keeps a chain short, and takes out of it a landing that would hold up the others.

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/consensus/policy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	maxChainBytes = 4 << 20
	// A chain has as many landings as the last would have run in chainTime, but may always have minChain.
	chainTime, minChain = 500 * time.Millisecond, 64
	// A landing or a delete whose index is not ready gives up its turn, and tries again after deferGap. After maxDeferral the replicas do without the index.
	deferGap, maxDeferral = 200 * time.Millisecond, 2 * time.Minute
)

// chain returns first and, if it is a landing, the landings that wait only for it. One that has been deferred goes alone, as it may be again.
func (r *repo) chain(first *push) []*push {
	chain, size := []*push{first}, first.bytes
	chains := func(p *push) bool { return p.Op == pb.Op_OP_LAND && len(p.Updates) == 1 && p.deferredAt.IsZero() }
	if !chains(first) {
		return chain
	}
	ref := first.Updates[0].Ref
	for p := range r.turns.behind(ref) {
		size += p.bytes
		if !chains(p) || p.Updates[0].Ref != ref || p.blocked > 1 || len(chain) >= max(minChain, r.chainLength) || size > maxChainBytes {
			break
		}
		chain = append(chain, p)
	}
	return chain
}

// timeChain takes note of how long a ballot's landings took to get their votes.
func (b *ballot) timeChain() {
	if b.pushes[0].Op == pb.Op_OP_LAND {
		b.repo.chainLength = int(time.Duration(len(b.pushes)) * chainTime / cmp.Or(b.repo.env.Now().Sub(b.openedAt), 1))
	}
}

// mayDefer reports whether the ballot's pushes can still wait for an index.
func (b *ballot) mayDefer() bool {
	first := b.pushes[0]
	return protocol.ChangesRefs(first.Push) && policy.MayNeedIndex(first.Push) && (first.deferredAt.IsZero() || b.openedAt.Sub(first.deferredAt) < maxDeferral)
}

// lacksIndex takes a replica's word that its index is not ready for some of the landings.
// If too few others are left to vote, or its time is nearly up, the ballot ends, and the rest of the chain goes ahead of those.
func (b *ballot) lacksIndex(replica protocol.Peer, ids [][]byte) (ended bool) {
	r := b.repo
	if !slices.Contains(b.unindexed, replica) {
		b.unindexed = append(b.unindexed, replica)
	}
	hasTime := b.poll.deadline.Sub(r.env.Now()) > minBallot/2
	if r.phase != settled || b.mayDoWithout(b.unindexed) && hasTime {
		return false
	}
	b.yield(ids, func(p *push) { r.deferPush(p, r.env.Now().Add(deferGap+protocol.TimeoutOf(p.Push))) })
	return true
}
