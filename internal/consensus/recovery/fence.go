package recovery

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A coordinator may still hold an acknowledgement from a node's earlier run. Another member could add its own after it has told
// the node what it holds, and the write would then commit on a disk that has lost it. So a node that starts tells every coordinator
// to drop what it holds. It names those that it could not reach to the members that it asks, and each of them fences those off:
// it acknowledges nothing to such a coordinator until it has told it so itself.

// fence is what the node has done about one coordinator. A node with no entry is fenced off, unless this disk is new.
type fence struct {
	// told is cleared by each restart that the node hears of, and toldOfOwn never.
	told, toldOfOwn bool
	// telling is set while the message is out, and tried once one has had no answer.
	telling, tried bool
}

func (r *Recovery) fence(node string) *fence {
	if r.fences[node] == nil {
		r.fences[node] = &fence{told: r.NewDisk, toldOfOwn: r.NewDisk}
	}
	return r.fences[node]
}

// IsFenced reports whether the replica must acknowledge nothing to a node's coordinator just now.
func (r *Recovery) IsFenced(node string) bool {
	f := r.fence(node)
	if !f.told && !f.telling {
		r.tell(node, f)
	}
	return !f.told
}

// fenceOff replaces the entries, since a message that is already out may be too early.
func (r *Recovery) fenceOff(nodes []string) {
	for _, node := range nodes {
		if r.fences[node] = (&fence{toldOfOwn: r.fence(node).toldOfOwn}); r.Env.UpFor(node) > 0 {
			r.Review()
		}
	}
}

// untold returns the coordinators that are fenced off.
func (r *Recovery) untold() *pb.Untold {
	return &pb.Untold{Nodes: slices.DeleteFunc(r.coordinators(), func(node string) bool { return r.fence(node).told })}
}

// coordinators returns the nodes that may coordinate a group in which this one votes.
func (r *Recovery) coordinators() []string {
	return append(slices.Compact(protocol.NamesOf(r.membersInOrder())), r.Self)
}

// sayRestarted marks a question as that of a node that has restarted.
func (r *Recovery) sayRestarted(member protocol.Peer, question *pb.AskHoldings) {
	question.Restarted, question.Notes = &pb.Untold{}, r.notesNaming(member, nil)
	for _, config := range question.Configs {
		for _, m := range protocol.Voters(config) {
			if r.isMember(config) && !r.fence(m.Node).toldOfOwn && !slices.Contains(question.Restarted.Nodes, m.Node) {
				question.Restarted.Nodes = append(question.Restarted.Nodes, m.Node)
			}
		}
	}
}

// isTelling reports whether some member is being told for the first time. To fence one off that is up would hold up its pushes.
func (r *Recovery) isTelling(members []protocol.Peer) bool {
	return slices.ContainsFunc(members, func(member protocol.Peer) bool {
		f := r.fence(member.Node)
		return f.telling && !f.tried
	})
}

// reviewFences reports whether some coordinator that is up has yet to be told.
func (r *Recovery) reviewFences() (unfinished bool) {
	for _, node := range r.coordinators() {
		unfinished = r.Env.UpFor(node) > 0 && r.IsFenced(node) || unfinished
	}
	return unfinished
}

func (r *Recovery) tell(node string, f *fence) {
	f.telling = true
	m := &pb.Message{To: pb.Role_COORDINATOR, From: pb.Role_RECOVERY, Body: &pb.Message_Restarted{Restarted: &pb.Done{}}}
	r.calls.Ask(node, m, r.patience(), func(answer *pb.Message) {
		f.telling, f.tried, f.told = false, true, answer.GetDone() != nil
		r.fence(node).toldOfOwn = r.fence(node).toldOfOwn || f.told
		r.Review()
	})
}
