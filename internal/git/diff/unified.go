package diff

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxHeadingBytes is how much of a line Git shows in a hunk's header.
const maxHeadingBytes = 80

// Unified is the hunks that git diff prints for a file with no attributes.
type Unified struct {
	Text                 []byte
	Additions, Deletions int
}

// Unify compares two texts of under 2 GiB. It gives up on those that only Git can compare as Git does.
func Unify(before, after []byte) (u Unified, ok bool) {
	n := newNumbering(before)
	from, to := n.split(before), n.split(after)
	hunks, ok := shortest(n, from, to)
	heading, searched := "", 0
	for len(hunks) > 0 {
		count := 1
		for count < len(hunks) && hunks[count].old.start-hunks[count-1].old.end <= 2*contextLines {
			count++
		}
		first, last := hunks[0], hunks[count-1]
		above, below := min(first.old.start, contextLines), min(len(from.lines)-last.old.end, contextLines)
		shown := hunk{span{first.old.start - above, last.old.end + below}, span{first.new.start - above, last.new.end + below}}
		if heading = from.heading(span{searched, shown.old.start}, heading); !utf8.ValidString(heading) || strings.ContainsFunc(heading, isOddToGit) {
			return Unified{}, false
		}
		u.Text, searched = fmt.Appendf(u.Text, "@@ -%s +%s @@%s\n", shown.old, shown.new, heading), shown.old.start
		done := shown.old.start
		for _, h := range hunks[:count] {
			u.add(' ', from, span{done, h.old.start})
			u.add('-', from, h.old)
			u.add('+', to, h.new)
			done, u.Deletions, u.Additions = h.old.end, u.Deletions+h.old.len(), u.Additions+h.new.len()
		}
		u.add(' ', from, span{done, shown.old.end})
		hunks = hunks[count:]
	}
	return u, ok
}

// isOddToGit reports whether Git would cut a header short at a character, as it does at one that is not UTF-8.
func isOddToGit(c rune) bool { return c == 0 || c == 0xfffe || c == 0xffff }

func (u *Unified) add(sign byte, t *text, lines span) {
	for at := lines.start; at < lines.end; at++ {
		if u.Text = append(append(u.Text, sign), t.line(at)...); u.Text[len(u.Text)-1] != '\n' {
			u.Text = append(u.Text, "\n\\ No newline at end of file\n"...)
		}
	}
}

// heading returns a space and the last of some lines that starts as a name does, or else otherwise.
func (t *text) heading(lines span, otherwise string) string {
	for at := lines.end - 1; at >= lines.start; at-- {
		line := t.line(at)
		if c := line[0]; c == '_' || c == '$' || 'a' <= c|0x20 && c|0x20 <= 'z' {
			return " " + strings.TrimRight(line[:min(len(line), maxHeadingBytes)], " \t\r\n")
		}
	}
	return otherwise
}

// String is the lines as a hunk's header has them.
func (s span) String() string {
	switch s.len() {
	case 0:
		return fmt.Sprint(s.start, ",0")
	case 1:
		return strconv.Itoa(s.start + 1)
	default:
		return fmt.Sprint(s.start+1, ",", s.len())
	}
}
