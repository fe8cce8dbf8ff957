package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// No push waits for a replica that is behind, so one that is too slow for its repository never catches up. Only the
// replica can tell that from a long copy or a long queue, in which its lag grows too. It looks at its lag now and then,
// and has lost ground if it has run entries meanwhile and is no nearer than it was, or if its repair keeps failing.
// Its node reports that, so that status shows it and control can give a move to another node (rule 15).

const (
	// lookGap is the least time between two looks. It spans a compaction, or a burst of pushes.
	lookGap = 10 * time.Second
	// The first loss may be what came during a copy, and is not reported. After lastingLosses with no gain, waiting is no use.
	reportedLosses, lastingLosses = 2, 3
)

// Lag is a group in which the replica is losing ground.
type Lag struct {
	Group uint32
	// Repo lacks the most Entries. It is empty if the node's disk hangs, or the node reaches none of the group's others.
	Repo    string
	Entries uint64
	// Joining says that a move is adding the node, and Lasting that it will not catch up as things are.
	Joining, Lasting bool
	// Barred says that the node cannot copy the group at all, and so that the lag shows nothing about its speed.
	Barred bool
}

// Gains follows whether a replica gains on its repositories. The zero value is ready. Call it only from the replica's events.
type Gains struct {
	lookedAt time.Time
	// backlog is the replica's at the last look.
	backlog int
	repos   map[string]gain
	// barred counts, for each group that the node is joining, the looks in a row at which it could copy nothing.
	barred map[uint32]int
}

// gain is what the looks at a repository have found.
type gain struct {
	// These are from the last look at which the replica had got further, and least is the least lag since it last gained.
	published, known, least uint64
	// fell says that its lag had fallen then, and waited that it has stood still since.
	fell, waited bool
	losses       int
}

// after returns what is known once a look has found the replica at published, and the repository at known.
func (g gain) after(published, known uint64) gain {
	lag := known - published
	next := gain{published: published, known: known, least: lag, fell: lag < g.known-g.published}
	switch {
	case published == g.published: // It is being copied, or waits for its turn.
		g.waited = true
		return g
	case published >= g.known && !g.waited: // It is seconds behind, which holds up no move.
	case lag < g.least, next.fell && g.fell:
	case next.fell: // One that only keeps pace has its ups and downs.
		next.least, next.losses = g.least, g.losses
	default:
		next.least, next.losses = g.least, g.losses+1
	}
	return next
}

// Lags returns, in order, the groups in which r is losing ground. Call it more often than lookGap.
func (g *Gains) Lags(r *Replica) []Lag {
	if now := r.Env.Now(); now.Sub(g.lookedAt) >= lookGap {
		g.lookedAt = now
		g.lookAtRepos(r)
		g.lookAtGroups(r)
	}
	worst := map[uint32]Lag{}
	note := func(lag Lag, losses int) {
		if losses < reportedLosses {
			return
		}
		other, found := worst[lag.Group]
		if found && cmp.Or(cmp.Compare(other.Entries, lag.Entries), cmp.Compare(other.Repo, lag.Repo)) > 0 {
			lag = other
		}
		lag.Joining, lag.Lasting = r.isJoining(lag.Group), other.Lasting || losses >= lastingLosses
		lag.Barred = g.barred[lag.Group] > 0
		worst[lag.Group] = lag
	}
	for name, last := range g.repos {
		if p := r.repos[name]; p.isBehind() {
			note(Lag{Group: p.group.id, Repo: name, Entries: p.known.Position - p.published()}, last.losses)
		}
	}
	for group, losses := range g.barred {
		if r.isJoining(group) {
			note(Lag{Group: group}, losses)
		}
	}
	return slices.SortedFunc(maps.Values(worst), func(a, b Lag) int { return cmp.Compare(a.Group, b.Group) })
}

func (p *repo) isBehind() bool {
	return p != nil && p.row != nil && p.group.member() && p.known.GetPosition() > p.published()
}

func (g *Gains) lookAtRepos(r *Replica) {
	// A node that works off a long backlog will have more time for its busy repositories afterwards.
	clearing := r.repairs.IsLong() && r.Backlog() < g.backlog
	before := g.repos
	g.repos, g.backlog = map[string]gain{}, r.Backlog()
	for _, name := range slices.AppendSeq(r.repairs.Names(), maps.Keys(r.watched)) {
		p := r.repos[name]
		if !p.isBehind() {
			continue
		}
		switch last, found := before[name]; {
		case !found, clearing:
			g.repos[name] = gain{published: p.published(), known: p.known.Position, least: p.known.Position - p.published()}
		case p.isFailing():
			last.losses++
			g.repos[name] = last
		default:
			g.repos[name] = last.after(p.published(), p.known.Position)
		}
	}
}

// lookAtGroups finds the moves that cannot even begin. Control hears the node, and would wait for ever.
func (g *Gains) lookAtGroups(r *Replica) {
	before := g.barred
	g.barred = map[uint32]int{}
	if !r.Map.HelpsToMove(r.Self) {
		return
	}
	for _, group := range r.Map.GroupsOf(r.Self) {
		if r.isJoining(group) && r.IsBarredFrom(group) {
			g.barred[group] = before[group] + 1
		}
	}
}

// IsBarredFrom reports whether the node could copy nothing of a group now, as its disk hangs or it reaches none of the members.
func (r *Replica) IsBarredFrom(group uint32) bool {
	_, syncDelay := r.Recovery.Cluster.DiskOf(r.Self)
	isSource := func(m *pb.Member) bool { return m.Node != r.Self && r.Env.UpFor(m.Node) > 0 }
	return syncDelay >= health.HungAfter || !slices.ContainsFunc(r.Map.Config(group).GetMembers(), isSource)
}

func (r *Replica) isJoining(group uint32) bool {
	config := r.Map.Config(group)
	return protocol.IsMoving(config) && slices.ContainsFunc(protocol.Additions(config), func(m *pb.Member) bool { return m.Node == r.Self })
}
