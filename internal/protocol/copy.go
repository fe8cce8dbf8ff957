package protocol

import (
	"cmp"
	"strconv"
	"strings"

	"quorate/internal/protocol/pb"
)

// Follows reports whether a repository is a copy of another cluster's, and has had no write of this cluster's own since.
func Follows(s *pb.State) bool { return s.GetMeta().GetOrigin().GetFollows() }

// IsVerbatim reports whether a push copies a state, or ends a repository's time as a copy.
func IsVerbatim(push *pb.Push) bool { return push.GetReplace().GetVerbatim() }

// IsPartlyCopied reports whether a repository is a copy with references that its origin never had.
func IsPartlyCopied(s *pb.State) bool {
	return Follows(s) && IsUnfinished(s.Meta) && len(s.Meta.Origin.Digest) == 0
}

// IsUncrossed reports whether a state is the tombstone of a repository that a forced switch has lost whole.
// Before level 10 it has no mark. It then stands for no entry of a primary, and has had no write but its adoption.
func IsUncrossed(s *pb.State) bool {
	meta := s.GetMeta()
	origin := meta.GetOrigin()
	return meta.GetStorageId() == 0 && (meta.GetUncrossed() || origin.GetHeldAt() != 0 && origin.Position == 0 && s.Position == origin.HeldAt+1)
}

// PrunedMs returns the time of the last prune in a repository's history, or zero. Meta.PurgedMs also counts one of this cluster's that never crossed.
func PrunedMs(meta *pb.Meta) int64 {
	origin := meta.GetOrigin()
	recorded := origin.GetPurgedMs() != 0 || len(origin.GetPast()) > 0 // No copy had either before Level9.
	if meta.GetPurgedMs() != 0 && (origin.GetFollows() && recorded || origin.GetOwnPurgedMs() == meta.PurgedMs) {
		return origin.PurgedMs
	}
	return meta.GetPurgedMs()
}

// LongAgoMs is the Update.replaced_ms of a value that readers may no longer fetch.
const LongAgoMs = 1

// ReplacedMs returns when the primary replaced the old value of one of an entry's updates.
func ReplacedMs(e *pb.Entry, u *pb.Update) int64 { return cmp.Or(u.ReplacedMs, e.TimeMs) }

// OwedFrom returns the first position that a repository's post-receive webhook has yet to take, in whichever cluster. It is zero if there is none.
func OwedFrom(s *pb.State) Position {
	meta := s.GetMeta()
	switch origin := meta.GetOrigin(); {
	case Follows(s):
		return Position(origin.OwedFrom)
	case !HasUndelivered(s) && !meta.GetOwed():
		return 0
	case meta.Delivered < origin.GetHeldAt() && origin.OwedFrom != 0:
		return Position(origin.OwedFrom)
	case meta.Delivered <= origin.GetHeldAt():
		return Position(origin.GetShown()) + 1
	}
	return ShownAt(s, meta.Delivered) + 1
}

// unsentMark has an @, which no name that a user chooses has.
const unsentMark = "~unsent@"

// UnsentOf returns the name of the fork in which a former primary keeps a state that never crossed to its successor.
func UnsentOf(repo string, at Position) string {
	return repo + unsentMark + strconv.FormatUint(uint64(at), 10)
}

// CutUnsent returns the repository of which a name keeps such a state, or else the name itself.
func CutUnsent(name string) (repo string, isUnsent bool) {
	if repo, at, found := strings.Cut(name, unsentMark); found {
		if n, err := strconv.ParseUint(at, 10, 64); err == nil && name == UnsentOf(repo, Position(n)) {
			return repo, true
		}
	}
	return name, false
}
