package protocol

import (
	"slices"
	"strings"
	"time"

	"quorate/internal/protocol/pb"
)

// HiddenFromPushers returns the prefixes of the references that Git pushers neither see nor write.
func HiddenFromPushers(s *pb.Settings) []string {
	return slices.Concat(s.GetHidden(), s.GetHiddenFromFetch())
}

// Signs reports whether a repository needs the server to have a key for its commits.
func Signs(s *pb.Settings) bool { return s.GetSignCommits() || s.GetLandingMergeCommits() }

// Hides reports whether ref is hidden from Git pushers.
func Hides(s *pb.Settings, ref string) bool {
	return hasAnyPrefix(ref, s.GetHidden()) || HidesFromReaders(s, ref)
}

// HidesFromReaders reports whether ref, and what only it reaches, is kept from all readers but admins.
func HidesFromReaders(s *pb.Settings, ref string) bool {
	return hasAnyPrefix(ref, s.GetHiddenFromFetch())
}

// MayHideTags reports whether some name under refs/tags/ is hidden from readers.
func MayHideTags(s *pb.Settings) bool {
	const tags = "refs/tags/"
	return slices.ContainsFunc(s.GetHiddenFromFetch(), func(prefix string) bool {
		return strings.HasPrefix(prefix, tags) || strings.HasPrefix(tags, prefix)
	})
}

func hasAnyPrefix(ref string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(ref, prefix) })
}

// ExpiresAfter returns how long a repository may go without a write before it is deleted, or zero for ever.
// One that is blocked or read-only does not expire, as it takes no writes and may be evidence.
func ExpiresAfter(state *pb.State) time.Duration {
	s := state.GetMeta().GetSettings()
	if s.GetExpireAfterSeconds() == 0 || !Exists(state) || s.Blocked || s.ReadOnly {
		return 0
	}
	return time.Duration(s.ExpireAfterSeconds) * time.Second
}
