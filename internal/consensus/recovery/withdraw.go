package recovery

import (
	"maps"
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// When an absent member returns, the node withdraws the absence from the keepers. If one of them is down, it voids their notes through control instead.

// reviewKeepers ends an absence whose member has returned or left, and reports whether there is more to do later.
func (r *Recovery) reviewKeepers(absent protocol.Peer, a *absence) (unfinished bool) {
	// The notes of a member that has left have expired by the time that it could vote here again.
	shared := r.sharedWith()
	maps.DeleteFunc(a.keepers, func(member protocol.Peer, _ *keeper) bool { return shared[member] == nil || shared[absent] == nil })
	if len(a.keepers) == 0 {
		delete(r.absent, absent)
	}
	if !r.isUp(absent) {
		return false
	}
	a.logged = false
	var void uint64
	for _, member := range inOrder(a.keepers) {
		k := a.keepers[member]
		if k.unasked {
			r.dropKeeper(absent, member)
			continue
		}
		if k.id != 0 {
			k = &keeper{voids: k.voids, trusted: k.trusted}
			a.keepers[member] = k
		}
		// The notes are in the node's state folder, so it can drop them from another disk too.
		answers := r.Env.UpFor(member.Node) > 0
		if answers {
			r.withdraw(absent, member, k)
			unfinished = true
		}
		if answers && !k.failing {
			continue
		}
		word := r.Cluster.Trusted()
		if !k.waived && (word != k.trusted && word != 0 || r.Cluster.TrustDisks() || r.Cluster.GivenUp(member)) {
			k.waived = true
			r.waive(member)
			r.keeperChanges++
			r.fenceOff(r.coordinators())
		}
		// A waiver lets the node go on at once. The note must still excuse nobody later.
		if voids := r.Cluster.Voids(r.Self, absent.Disk); !k.waived || voids <= k.voids {
			void, unfinished = max(void, k.voids+1), true
		}
	}
	if void > 0 {
		r.Cluster.Void(&pb.Void{Disk: absent.Disk, Count: void})
	}
	return unfinished
}

func (r *Recovery) withdraw(absent, member protocol.Peer, k *keeper) {
	withdrawal := &pb.Withdraw{Absent: memberOf(absent), Keeper: member.Disk, Serial: r.nextSerial()}
	r.askKeeper(member, k, &pb.Message_Withdraw{Withdraw: withdrawal}, askTimeout, func(m *pb.Message) {
		// The absent member may have restarted without telling anybody but the keeper.
		if m.GetUntold() != nil && r.keeper(absent, member) == k {
			r.fenceOff(m.GetUntold().Nodes)
			if !r.isUp(member) {
				r.fenceOff(r.coordinators())
			}
			r.dropKeeper(absent, member)
		}
	})
}

// Voided says that a Void of this node's is on more than a majority of control's members. No one machine can then take it back.
func (r *Recovery) Voided(void *pb.Void) {
	for _, absent := range inOrder(r.absent) {
		a := r.absent[absent]
		if absent.Disk != void.Disk || a.voided >= void.Count && !slices.ContainsFunc(inOrder(a.keepers), func(member protocol.Peer) bool {
			return a.keepers[member].voids < void.Count
		}) {
			continue
		}
		a.voided = max(a.voided, void.Count)
		r.fenceOff(r.coordinators())
		for _, member := range inOrder(a.keepers) {
			if a.keepers[member].voids < void.Count {
				r.dropKeeper(absent, member)
			}
		}
	}
}

func (r *Recovery) dropKeeper(absent, member protocol.Peer) {
	keepers := r.absent[absent].keepers
	if delete(keepers, member); len(keepers) == 0 {
		r.Log.Info("counts with a peer again", "peer", absent.Node)
	}
	r.keeperChanges++
	r.updateExcluded()
	r.Review()
}
