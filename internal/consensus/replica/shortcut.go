package replica

import (
	"slices"

	"quorate/internal/protocol/pb"
)

// This file decides when a snapshot is a quicker way to catch up than the entries are.

// maxReplayedPushes is how far behind a replica may be and catch up by entries. A landing counts like any push, as it is only redone.
const maxReplayedPushes = 200_000

// tooFarBehind estimates from the entries pulled whether a snapshot would be the quicker way through the rest.
func tooFarBehind(pulled *pb.Pulled) bool {
	var pushes, last uint64
	for _, packed := range pulled.Entries {
		pushes, last = pushes+uint64(len(packed.Entry.Pushes)), packed.Entry.Position
	}
	return (pulled.Published.Position-last)*pushes/uint64(len(pulled.Entries)) > maxReplayedPushes
}

// startsBySnapshot reports whether an empty replica should leave a first page unrun. A snapshot copies files, where a replay
// would check every object again. If no peer has given one the page is run after all, as even a diverged peer gives entries.
func (p *repo) startsBySnapshot(pulled *pb.Pulled) bool {
	if p.published() > 0 || len(pulled.GetEntries()) == 0 {
		return false
	}
	hasLargePush := func(packed *pb.EntryWithPacks) bool {
		return slices.ContainsFunc(packed.Entry.Pushes, func(v *pb.Voted) bool { return v.Push.Pack.GetStaged() })
	}
	long, sources := uint64(len(pulled.Entries)) < pulled.Published.Position || slices.ContainsFunc(pulled.Entries, hasLargePush), p.others()
	return long && p.repair.snapshots < len(sources) && p.identified(p.nextSource(sources))
}
