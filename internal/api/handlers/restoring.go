package handlers

import (
	"cmp"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// While a repository is restored, the settings in force block it and let the restore write anything.
// Its own are kept inside them, where the API reads and changes them, so that a restore loses none wherever it stops.

// ownSettings returns a copy of a repository's settings, without what a restore has put in their place.
func ownSettings(meta *pb.Meta) *pb.Settings {
	own := cmp.Or(meta.Settings.GetSuspended(), meta.Settings, &pb.Settings{}).CloneVT()
	if meta.Head == protocol.RestoringHead && meta.Settings.GetSuspended() == nil {
		own.Blocked = false // The restore created it blocked.
	}
	return own
}

// inForce returns the settings to store for a change of a repository's own.
func (c *call) inForce(old, change *pb.Meta) *pb.Settings {
	own, wasRestoring := change.Settings, old.Head == protocol.RestoringHead
	switch restoring := cmp.Or(change.Head, old.Head) == protocol.RestoringHead; {
	case restoring && (wasRestoring || c.transfer()):
		// With landing on, every branch remembers what the restore takes off it.
		return &pb.Settings{Blocked: true, Landing: true, Hidden: own.Hidden, HiddenFromFetch: own.HiddenFromFetch, Suspended: own}
	case wasRestoring && !c.transfer() && old.Settings.GetBlocked():
		own.Blocked = true // An admin who abandons a restore must open the repository on purpose.
	}
	return own
}
