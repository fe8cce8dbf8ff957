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

// FitsFiles reports whether each part of a reference's name can name a file,
// and the last its lock too. Any other would make every fetch of it fail.
func FitsFiles(name string) bool {
	const maxFileNameBytes = 255
	for {
		part, rest, isFolder := strings.Cut(name, "/")
		if !isFolder {
			return len(part)+len(".lock") <= maxFileNameBytes
		} else if len(part) > maxFileNameBytes {
			return false
		}
		name = rest
	}
}
