package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/replica"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

const (
	// outpacedFor is how long a node remembers a group that it could not catch up with, so that control does not bring it back.
	outpacedFor = 24 * time.Hour
	// maxLags bounds the lags of a report.
	maxLags = 64
)

// pace is what the node knows of the groups that are too busy for it. Only the replica's events use it.
type pace struct {
	gains replica.Gains
	// outpaced has those that the node could not catch up with as it was joining.
	outpaced map[uint32]outpacing
}

// outpacing is how long a group is remembered. If a fault kept the node from copying it, that ends with the fault.
// Control offers a new node one group after another, so a minute behind a firewall would otherwise leave it empty for a day.
type outpacing struct {
	until  time.Time
	barred bool
}

// lags returns the Lags and the Outpaced of a report.
func (n *node) lags(r *replica.Replica) ([]*clustermap.Lag, []uint32) {
	self := protocol.Peer{Node: n.cfg.Name, Disk: n.store.Watermark().Disk}
	hasJoined := func(group uint32) bool {
		return slices.ContainsFunc(r.Map.Config(group).GetMembers(), self.Is)
	}
	lags, outpaced, added := n.pace.report(n.pace.gains.Lags(r), hasJoined, r.IsBarredFrom, time.Now())
	if len(added) > 0 {
		n.log.Warn("cannot catch up with groups that it is joining", "groups", len(added), "repo", added[0].Repo, "entries_behind", added[0].Entries)
	}
	return lags, outpaced
}

// report takes note of the replica's lags. Added has those of the groups that it did not remember.
func (p *pace) report(found []replica.Lag, hasJoined, isBarred func(group uint32) bool, now time.Time) (
	lags []*clustermap.Lag, outpaced []uint32, added []replica.Lag,
) {
	if p.outpaced == nil {
		p.outpaced = map[uint32]outpacing{}
	}
	holdsUpMove := func(lag replica.Lag) int {
		if lag.Joining {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(found, func(a, b replica.Lag) int {
		return cmp.Or(cmp.Compare(holdsUpMove(b), holdsUpMove(a)), cmp.Compare(b.Entries, a.Entries))
	})
	for _, lag := range found[:min(len(found), maxLags)] {
		if lag.Joining && lag.Lasting {
			if _, remembered := p.outpaced[lag.Group]; !remembered && (!lag.Barred || isBarred(lag.Group)) {
				added = append(added, lag)
			}
			p.outpaced[lag.Group] = outpacing{now.Add(outpacedFor), lag.Barred}
		}
		lags = append(lags, &clustermap.Lag{Group: lag.Group, Repo: lag.Repo, Entries: lag.Entries, Lasting: lag.Lasting})
	}
	maps.DeleteFunc(p.outpaced, func(group uint32, o outpacing) bool {
		return now.After(o.until) || hasJoined(group) || o.barred && !isBarred(group)
	})
	return lags, slices.Sorted(maps.Keys(p.outpaced)), added
}
