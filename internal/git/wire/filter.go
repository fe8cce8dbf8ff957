package wire

import (
	"math"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// The filters leave out sparse:oid, which has Git read a blob of the client's choice as patterns, at any cost.
var (
	namedFilter    = regexp.MustCompile(`^(blob:none|object:type=(blob|tree|commit|tag))$`)
	numberedFilter = regexp.MustCompile(`^(blob:limit=|tree:)(\+?(?:\d+|0[xX][[:xdigit:]]+))([kmgKMG]?)$`)
	unitBits       = map[string]int{"k": 10, "m": 20, "g": 30}
)

// maxCombines bounds how many combine filters stand inside one another.
const maxCombines = 8

// plainFilter spells a filter with decimal numbers and at most one combine. It returns nothing for one that is malformed or not supported.
func plainFilter(filter string) string {
	parts := filterParts(filter, maxCombines)
	// Given this filter, Git leaves out a wanted tree that is also a commit's. The nodes apply its equal themselves.
	if len(parts) == 1 && parts[0] == "object:type=commit" {
		return "tree:0"
	}
	if len(parts) > 1 {
		parts[0] = "combine:" + parts[0]
	}
	return strings.Join(parts, "+")
}

func filterParts(filter string, combines int) (plain []string) {
	if namedFilter.MatchString(filter) {
		return []string{filter}
	}
	if match := numberedFilter.FindStringSubmatch(filter); match != nil {
		number, err := parseNumber(match[2])
		if shift := unitBits[strings.ToLower(match[3])]; err == nil && number <= math.MaxUint64>>shift {
			return []string{match[1] + strconv.FormatUint(number<<shift, 10)}
		}
	}
	parts, combined := strings.CutPrefix(filter, "combine:")
	if !combined || combines == 0 {
		return nil
	}
	for part := range strings.SplitSeq(parts, "+") {
		decoded, _ := url.PathUnescape(part) // It is empty after an error.
		inner := filterParts(decoded, combines-1)
		if inner == nil {
			return nil
		}
		plain = append(plain, inner...)
	}
	return plain
}
