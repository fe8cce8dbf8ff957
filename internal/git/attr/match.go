package attr

import (
	"slices"
	"strings"
)

// match reports whether a pattern matches all of a path. It goes by bytes, and a malformed pattern matches nothing.
// It follows all the ways to match at once, so that its time is at most the product of the two lengths.
func (m *Matcher) match(pattern, path string) bool {
	m.Steps -= len(pattern) + 1
	if !mayMatch(pattern, path) {
		return false
	}
	// reached[n] says that the pattern so far matches the first n bytes of the path.
	reached := make([]bool, len(path)+1)
	reached[0] = true
	for at := 0; at < len(pattern); {
		m.Steps -= len(reached)
		if m.Steps < 0 || !slices.Contains(reached, true) {
			return false
		}
		if pattern[at] == '*' {
			at = passStars(reached, pattern, at, path)
			continue
		}
		accepted, length := byteSetAt(pattern[at:])
		if length == 0 {
			return false
		}
		for n := len(path); n > 0; n-- {
			reached[n] = reached[n-1] && accepted.has(path[n-1])
		}
		reached[0], at = false, at+length
	}
	return reached[len(path)]
}

// mayMatch compares the plain start and end of a pattern, which rules out nearly all that do not match.
func mayMatch(pattern, path string) bool {
	first := strings.IndexAny(pattern, `*?[\`)
	if first < 0 {
		return pattern == path
	}
	return strings.HasPrefix(path, pattern[:first]) && strings.HasSuffix(path, pattern[strings.LastIndexAny(pattern, `*?]\/`)+1:])
}

// passStars advances reached over the run of stars at an offset of the pattern, and returns where the pattern goes on.
func passStars(reached []bool, pattern string, at int, path string) (next int) {
	rest := strings.TrimLeft(pattern[at:], "*")
	next = len(pattern) - len(rest)
	double := next-at > 1 && (at == 0 || pattern[at-1] == '/')
	if double && strings.HasPrefix(rest, "/") { // It matches any number of folders.
		for n, started := 1, reached[0]; n < len(reached); n++ {
			reached[n], started = reached[n] || started && path[n-1] == '/', started || reached[n]
		}
		return next + 1
	}
	crosses := double && (rest == "" || strings.HasPrefix(rest, `\/`))
	for n := 1; n < len(reached); n++ {
		reached[n] = reached[n] || reached[n-1] && (crosses || path[n-1] != '/')
	}
	return next
}

type byteSet [4]uint64

func (s *byteSet) has(c byte) bool { return s[c/64]>>(c%64)&1 != 0 }

func (s *byteSet) add(from, to byte) {
	for c := int(from); c <= int(to); c++ {
		s[c/64] |= 1 << (c % 64)
	}
}

// wildcard returns the set or its complement, without the slash, which only a slash matches.
func (s *byteSet) wildcard(negated bool) byteSet {
	set := *s
	for i := 0; negated && i < len(set); i++ {
		set[i] = ^set[i]
	}
	set[0] &^= 1 << '/'
	return set
}

// byteSetAt returns the bytes that the start of a pattern accepts, and its length there, which is zero if it is malformed.
func byteSetAt(pattern string) (set byteSet, length int) {
	switch pattern[0] {
	case '?':
		return set.wildcard(true), 1
	case '[':
		return bracketAt(pattern)
	}
	c, length := literalAt(pattern)
	set.add(c, c)
	return set, length
}

func literalAt(pattern string) (c byte, length int) {
	switch {
	case pattern == "" || pattern == `\`:
		return 0, 0
	case pattern[0] == '\\':
		return pattern[1], 2
	default:
		return pattern[0], 1
	}
}

// classes has the first and the last byte of each range in a class, as Git has them.
var classes = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "\t\t  ", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "\t\n\r\r  ", "upper": "AZ", "xdigit": "09AFaf",
}

// bracketAt is byteSetAt for a pattern that starts with a bracket.
func bracketAt(pattern string) (set byteSet, length int) {
	at, negated := 1, strings.HasPrefix(pattern, "[!") || strings.HasPrefix(pattern, "[^")
	if negated {
		at++
	}
	for first := at; at == first || !strings.HasPrefix(pattern[at:], "]"); at += length {
		length = set.addMember(pattern[at:])
		if length == 0 {
			return set, 0
		}
	}
	return set.wildcard(negated), at + 1
}

// addMember adds the class, range or byte with which text starts, and returns its length, or zero if it is malformed.
func (s *byteSet) addMember(text string) (length int) {
	if end := strings.IndexByte(text, ']'); strings.HasPrefix(text, "[:") && end > len("[:") && text[end-1] == ':' {
		ranges, known := classes[text[len("[:"):end-1]]
		for i := 0; i < len(ranges); i += 2 {
			s.add(ranges[i], ranges[i+1])
		}
		if !known {
			return 0
		}
		return end + 1
	}
	from, length := literalAt(text)
	s.add(from, from)
	rest, isRange := strings.CutPrefix(text[length:], "-")
	if !isRange || strings.HasPrefix(rest, "]") {
		return length
	}
	to, more := literalAt(rest)
	s.add(from, to)
	if more == 0 {
		return 0
	}
	return length + 1 + more
}
