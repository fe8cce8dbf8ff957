package protocol

import (
	"strconv"
	"strings"

	"quorate/internal/protocol/pb"
)

// Follows reports whether a repository is a copy of another cluster's, and has had no write of this cluster's own since.
func Follows(s *pb.State) bool { return s.GetMeta().GetOrigin().GetFollows() }

// IsVerbatim reports whether a push copies a state, or ends a repository's time as a copy.
func IsVerbatim(push *pb.Push) bool { return push.GetReplace().GetVerbatim() }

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
