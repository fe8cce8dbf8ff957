package policy

import (
	"bytes"
	"slices"
	"strings"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// rewindCommits is how many commits a push names of all that it takes off its branches, which bounds its outcome.
	rewindCommits = 1 << 16
	// deleteCommits is how many a deleted branch is remembered by. All its history goes, and most never come back.
	deleteCommits = 32
)

// MayRewind reports whether what an update takes off its branch, if anything, must be remembered for landings.
// The default branch is always watched, so that landing can be turned on later. So are main and master, which may be HEAD in its place.
// A replacement may change which branches are watched, so it watches all. Nothing lands in a stage.
func MayRewind(meta *pb.Meta, push *pb.Push, u *pb.Update) bool {
	watched := u.Ref == meta.Head || (meta.Settings.GetLanding() || push.Replace != nil) && strings.HasPrefix(u.Ref, Branches) ||
		protocol.IsUsualHead(u.Ref)
	return watched && meta.Stage == "" && len(u.Old) > 0 && !bytes.Equal(u.Old, u.New)
}

// MayNeedIndex reports whether a replica that lacks the landing index may have to read a long history to decide a push.
func MayNeedIndex(push *pb.Push) bool {
	deletesBranch := func(u *pb.Update) bool { return len(u.New) == 0 && strings.HasPrefix(u.Ref, Branches) }
	return push.Op == pb.Op_OP_LAND || slices.ContainsFunc(push.Updates, deletesBranch)
}

// bringsSoundRewinds guards their digest, which a branch named twice would corrupt.
func bringsSoundRewinds(push *pb.Push) bool {
	last := ""
	for _, r := range push.Rewinds {
		if r.Ref <= last || !strings.HasPrefix(r.Ref, Branches) || r.Ref != Branches && !git.ValidRefName(r.Ref) || !protocol.AreValidRewinds(r) {
			return false
		}
		last = r.Ref
	}
	return last == "" || push.Op == pb.Op_OP_CREATE || push.Op == pb.Op_OP_CONFIGURE || push.Replace != nil
}

// ResumedRewinds returns a branch's Rewinds, which may be nil, after a push that ResumesLandings.
// They keep every name, and still doubt each commit that is dated up to the push.
func ResumedRewinds(before *pb.Rewinds, branch string, push *pb.Push) *pb.Rewinds {
	after := protocol.JoinRewinds(before, &pb.Rewinds{Ref: branch})
	after.WholeFrom = min(after.WholeFrom, latestMs(push)/1000+1)
	return after
}

// WatchedMoves returns the updates of a push that MayRewind, without their Rewinds.
func WatchedMoves(meta *pb.Meta, push *pb.Push) (moves []protocol.Move) {
	for _, u := range push.Updates {
		if MayRewind(meta, push, u) {
			moves = append(moves, protocol.Move{Update: u})
		}
	}
	for i := range moves {
		m, share := &moves[i], protocol.MaxRewound
		m.Whole = m.Ref == meta.Head || protocol.IsUsualHead(m.Ref)
		if !m.Whole {
			share = min(share, max(1, rewindCommits/len(moves)))
		}
		m.Past, m.Future = share, share
		if len(m.New) == 0 {
			m.Past = min(share, deleteCommits)
		}
	}
	return moves
}
