package refs

import (
	"slices"
	"strings"
)

// pastAll is greater than any name, as each starts with "refs/".
const pastAll = "\xff"

// span is the names from start up to, but not including, end.
type span struct{ start, end string }

// Selection is a set of names. Its spans are in order and do not overlap.
type Selection []span

var everything = Selection{{"", pastAll}}

// Select returns the names that have one of prefixes or are one of names.
// With no prefixes that is every name.
func Select(prefixes []string, names ...string) Selection {
	if len(prefixes) == 0 {
		return everything
	}
	spans := make(Selection, 0, len(prefixes)+len(names))
	for _, prefix := range prefixes {
		spans = append(spans, prefixed(prefix))
	}
	for _, name := range names {
		spans = append(spans, span{name, name + "\x00"})
	}
	slices.SortFunc(spans, func(a, b span) int { return strings.Compare(a.start, b.start) })
	merged := spans[:1]
	for _, s := range spans[1:] {
		if last := &merged[len(merged)-1]; s.start <= last.end {
			last.end = max(last.end, s.end)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

func prefixed(prefix string) span {
	end := []byte(prefix)
	for i, c := range slices.Backward(end) {
		if c != 0xff {
			end[i]++
			return span{prefix, string(end[:i+1])}
		}
	}
	return span{prefix, pastAll}
}

// Without returns s less the names that have one of prefixes.
func (s Selection) Without(prefixes []string) Selection {
	for _, prefix := range prefixes {
		hole := prefixed(prefix)
		kept := make(Selection, 0, len(s)+1)
		for _, whole := range s {
			for _, part := range []span{{whole.start, min(whole.end, hole.start)}, {max(whole.start, hole.end), whole.end}} {
				if part.start < part.end {
					kept = append(kept, part)
				}
			}
		}
		s = kept
	}
	return s
}

// Has reports whether name is in s.
func (s Selection) Has(name string) bool {
	_, found := slices.BinarySearchFunc(s, name, func(s span, name string) int {
		if s.end <= name {
			return -1
		}
		return max(strings.Compare(s.start, name), 0)
	})
	return found
}
