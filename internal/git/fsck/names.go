package fsck

import (
	"bytes"
	"unicode/utf8"
)

// classify says what HFS+, NTFS or any other file system may take a name for.
func classify(name []byte) (role Role, isDotGit bool) {
	// Each spelling starts with a dot or an invisible character, or has a tilde or a backslash.
	if name[0] != '.' && name[0] < utf8.RuneSelf && bytes.IndexByte(name, '~') < 0 && bytes.IndexByte(name, '\\') < 0 {
		return 0, false
	}
	isDotGit = onHFS(name, ".git")
	if onHFS(name, ".gitmodules") {
		role |= Modules
	}
	if onHFS(name, ".gitattributes") || onNTFS(name, ".gitattributes", "gi7d29") {
		role |= Attributes
	}
	for more := true; more; {
		if onNTFS(name, ".gitmodules", "gi7eba") {
			role |= Modules
		}
		var part []byte
		part, name, more = bytes.Cut(name, []byte(`\`))
		part = trimNTFS(part)
		isDotGit = isDotGit || equalFold(part, ".git") || equalFold(part, "git~1")
	}
	return role, isDotGit
}

// onHFS reports whether HFS+, which ignores case and some invisible
// characters, reads name as want. Like Git, it stops at malformed UTF-8.
func onHFS(name []byte, want string) bool {
	for len(name) > 0 {
		r, size := utf8.DecodeRune(name)
		switch {
		case r == utf8.RuneError && size == 1, r == 0xfffe, r == 0xffff:
			return want == ""
		case r >= 0x200c && r <= 0x200f, r >= 0x202a && r <= 0x202e, r >= 0x206a && r <= 0x206f, r == 0xfeff:
		case want != "" && lower(name[0]) == want[0]:
			want = want[1:]
		default:
			return false
		}
		name = name[size:]
	}
	return want == ""
}

// onNTFS reports whether NTFS may read name as want, or as one of its short
// names: the regular ones, and those that start with the hash of the name.
func onNTFS(name []byte, want, hashed string) bool {
	const shortBytes = 8
	name = trimNTFS(name)
	if len(name) != shortBytes {
		return equalFold(name, want)
	}
	stem, number, _ := bytes.Cut(name, []byte("~"))
	if len(stem) > len(hashed) || number[0] == '0' || len(bytes.Trim(number, "0123456789")) > 0 {
		return false
	}
	return equalFold(stem, hashed[:len(stem)]) || equalFold(stem, want[1:7]) && number[0] <= '4'
}

// trimNTFS drops the name of a stream, and the spaces and dots that NTFS ignores.
func trimNTFS(name []byte) []byte {
	name, _, _ = bytes.Cut(name, []byte(":"))
	return bytes.TrimRight(name, ". ")
}

// equalFold folds ASCII only, as Git does. Want is in lower case.
func equalFold(name []byte, want string) bool {
	if len(name) != len(want) {
		return false
	}
	for i, c := range name {
		if lower(c) != want[i] {
			return false
		}
	}
	return true
}

func lower(c byte) byte {
	if c >= 'A' && c <= 'Z' {
		return c + 'a' - 'A'
	}
	return c
}
