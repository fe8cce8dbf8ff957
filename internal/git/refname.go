package git

import "strings"

// ValidRefName reports whether name is under refs/ and passes git check-ref-format.
func ValidRefName(name string) bool {
	rest, ok := strings.CutPrefix(name, "refs/")
	if !ok || strings.HasSuffix(rest, ".") || strings.Contains(rest, "..") || strings.Contains(rest, "@{") {
		return false
	}
	for i := range len(rest) {
		switch c := rest[i]; {
		case c <= ' ', c == 0x7f, c == '~', c == '^', c == ':', c == '?', c == '*', c == '[', c == '\\':
			return false
		}
	}
	for part := range strings.SplitSeq(rest, "/") {
		if part == "" || part[0] == '.' || strings.HasSuffix(part, ".lock") {
			return false
		}
	}
	return true
}
