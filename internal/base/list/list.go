// Package list reads lists as people type them.
//
// Commas, semicolons and white space all separate items, and any run of them counts as one. A backslash before
// such a character keeps it in the item. Split is for items that never have one, and the others for those that may.
package list

import (
	"slices"
	"strings"
)

const (
	punctuation = ",;"
	separators  = punctuation + " \t\r\n"
	// byteOrderMark starts what $(cat FILE) gives of a file that was saved on Windows.
	byteOrderMark = "\ufeff"
)

// Split returns the items of a list.
func Split(text string) []string { return split(text, func(_, _, _ string) bool { return false }) }

// SplitPhrases is for items such as "Ada Lovelace". Spaces between two words stay.
func SplitPhrases(text string) []string {
	return split(text, func(_, run, _ string) bool { return strings.Trim(run, " ") == "" })
}

// SplitRefs is for references, their prefixes and patterns. Git allows commas and semicolons in a name,
// so those stay, unless a prefix has just ended or another name begins.
func SplitRefs(text string) []string {
	return split(text, func(item, run, rest string) bool {
		endsPrefix := strings.HasSuffix(item, "/") || strings.HasSuffix(item, "*")
		return strings.Trim(run, punctuation) == "" && !endsPrefix && !strings.HasPrefix(rest, "refs/")
	})
}

// IsRefs reports whether text, which is to be one reference, prefix or pattern, looks like a list of them.
func IsRefs(text string) bool {
	return !slices.Equal(SplitRefs(text), []string{text}) && HasSeparator(text)
}

// HasSeparator reports whether text has a character at which Split would cut it.
func HasSeparator(text string) bool { return strings.ContainsAny(text, separators) }

// split asks stays about each run of separators that has text on both sides.
func split(text string, stays func(item, run, rest string) bool) (items []string) {
	var item strings.Builder
	end := func() {
		if word := strings.TrimPrefix(item.String(), byteOrderMark); word != "" {
			items = append(items, word)
		}
		item.Reset()
	}
	for text != "" {
		rest := strings.TrimLeft(text, separators)
		switch run := text[:len(text)-len(rest)]; {
		case run == "" && text[0] == '\\' && len(text) > 1 && HasSeparator(text[1:2]):
			item.WriteByte(text[1])
			rest = text[2:]
		case run == "":
			item.WriteByte(text[0])
			rest = text[1:]
		case item.Len() > 0 && rest != "" && stays(item.String(), run, rest):
			item.WriteString(run)
		default:
			end()
		}
		text = rest
	}
	end()
	return items
}
