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

// HidesFromReaders reports whether ref, and what only it reaches, is kept from all readers but admins.
func HidesFromReaders(s *pb.Settings, ref string) bool { return Hides(s, ref) }
