package store

import (
	"errors"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/replica"
	"quorate/internal/git/browse"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// refLog implements browse.RefLog by the entries that are kept.
type refLog struct{ v *View }

// maxFollowedEntries take about as long to decode as a large repository's references take to list.
const maxFollowedEntries = 100_000

func (l refLog) State() browse.RefState {
	state := l.v.state.row.State
	return browse.RefState{Position: state.Position, EntryID: string(state.Id), Digest: protocol.ParseDigest(state.Digest)}
}

// Moves checks what it tells against the digests. So it does not matter how else references may have changed, as by a repair or a purge.
func (l refLog) Moves(from browse.RefState, each func(ref string, was, now []byte) error) (known bool, failure error) {
	to, later := l.State(), l.v
	first, last := min(from.Position, to.Position), max(from.Position, to.Position)
	if first == last || last-first > maxFollowedEntries {
		return false, nil
	}
	if last-first > uint64(len(l.v.state.newest)) { // They are read from the database.
		loop.Compute()
	}
	if from.Position > to.Position { // A question that began later has come first.
		var err error
		if later, err = l.v.s.Read(l.v.r.name); err != nil {
			return false, err
		}
		defer later.Close()
	}
	digest := from.Digest
	err := later.Entries(first, func(entry *pb.Entry) bool {
		for _, voted := range entry.Pushes {
			for _, u := range protocol.AppliedUpdates(voted) {
				was, now := u.Old, u.New
				if from.Position > to.Position {
					was, now = now, was
				}
				digest.Change(u.Ref, was, now)
				if failure = each(u.Ref, was, now); failure != nil {
					return false
				}
			}
		}
		return entry.Position < last
	})
	if failure != nil || errors.Is(err, replica.ErrTrimmed) {
		return false, failure
	}
	return err == nil && digest == to.Digest, err
}
