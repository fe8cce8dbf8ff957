package protocol

import (
	"slices"
	"strings"
)

// Hides reports whether ref is hidden from Git pushers.
func (s *Settings) Hides(ref string) bool {
	return slices.ContainsFunc(s.GetHidden(), func(prefix string) bool { return strings.HasPrefix(ref, prefix) })
}
