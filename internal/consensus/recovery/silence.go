package recovery

import (
	"time"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Only a node's own declaration excuses a member from its restart. But two members that do not coordinate send each other
// nothing, so neither would notice for many seconds that the other has died without closing its connection.

// reportSilenceAfter lets a short delay pass.
const reportSilenceAfter = 50 * time.Millisecond

// reportSilenceLater has the other members of a node's groups ping it, if it stays silent. They go by their own pings.
func (r *Recovery) reportSilenceLater(node string) {
	if r.silent[node] {
		return
	}
	r.silent[node] = true
	r.Env.After(reportSilenceAfter+2*r.Env.RoundTrip(), func() {
		delete(r.silent, node)
		if r.Env.Health(node) > protocol.Overdue {
			return
		}
		disk, _ := r.Cluster.DiskOf(node)
		silent, told := protocol.Peer{Node: node, Disk: disk}, map[string]bool{node: true, r.Self: true}
		for _, group := range r.sharedWith()[silent] {
			for _, m := range protocol.Voters(r.Map.Config(group)) {
				if !told[m.Node] {
					told[m.Node] = true
					r.Env.Send(m.Node, message(&pb.Message_Silent{Silent: memberOf(silent)}))
				}
			}
		}
	})
}

// PingMembers comes a while before Stop, which then knows who is silent.
func (r *Recovery) PingMembers() {
	for _, member := range r.membersInOrder() {
		r.Env.Ping(member.Node)
	}
}

func (r *Recovery) isOverdue(member protocol.Peer) bool {
	return r.Env.Health(member.Node) == protocol.Overdue && r.isUp(member)
}
