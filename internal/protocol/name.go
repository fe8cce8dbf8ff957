package protocol

import (
	"errors"
	"fmt"
	"strings"
)

// MaxRepoNameBytes is the length of the longest repository name.
const MaxRepoNameBytes = 200

// ValidRepoName says what is wrong with a repository's name, or returns nil. A
// valid name needs no escaping in a URL, a path, a log or a command line, and
// cannot be confused with what follows it in a URL.
func ValidRepoName(name string) error {
	name, _ = CutUnsent(name)
	if len(name) > MaxRepoNameBytes {
		return fmt.Errorf("invalid repository name: longer than %d bytes", MaxRepoNameBytes)
	}
	if err := checkRepoName(name); err != nil {
		return fmt.Errorf("invalid repository name %q: %w", name, err)
	}
	return nil
}

func checkRepoName(name string) error {
	if strings.ContainsFunc(name, func(c rune) bool { return !repoNameRune(c) }) {
		return errors.New("use only letters, digits and . _ - ~ /")
	}
	if strings.HasPrefix(name, "api/v1/") {
		return errors.New("api/v1/ is reserved")
	}
	for part := range strings.SplitSeq(name, "/") {
		switch {
		case part == "" || part == "." || part == "..":
			return errors.New(`no part may be empty, "." or ".."`)
		case part[0] == '-' || part[0] == '~':
			return errors.New("no part may start with - or ~")
		case len(part) >= 4 && strings.EqualFold(part[len(part)-4:], ".git"):
			return errors.New("no part may end in .git")
		}
	}
	return nil
}

func repoNameRune(c rune) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' ||
		c == '.' || c == '_' || c == '-' || c == '~' || c == '/'
}

// Glob reports whether name matches pattern, in which * matches any run of
// characters, slashes too, and nothing else is special.
func Glob(pattern, name string) bool {
	literal, pattern, wild := strings.Cut(pattern, "*")
	name, ok := strings.CutPrefix(name, literal)
	if !ok || !wild {
		return ok && name == ""
	}
	for {
		literal, pattern, wild = strings.Cut(pattern, "*")
		if !wild {
			return strings.HasSuffix(name, literal)
		}
		_, name, ok = strings.Cut(name, literal)
		if !ok {
			return false
		}
	}
}
