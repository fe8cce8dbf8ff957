package protocol

import (
	"slices"
	"strings"

	"quorate/internal/consensus/protocol/pb"
)

// Hides reports whether ref is hidden from Git pushers.
func Hides(s *pb.Settings, ref string) bool {
	return slices.ContainsFunc(s.GetHidden(), func(prefix string) bool { return strings.HasPrefix(ref, prefix) })
}
