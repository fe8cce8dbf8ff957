package diff

import (
	"errors"
)

// ErrOverlap says that both sides changed the same lines, or neighbouring ones, in different ways.
var ErrOverlap = errors.New("the same lines")

// Merge returns base with the changes of both sides. Each must be under 2 GiB.
func Merge(base, ours, theirs []byte) ([]byte, error) {
	n := newNumbering(base)
	original, a, b := n.split(base), n.split(ours), n.split(theirs)
	left, err := compare(n, original, a, whole(original, a))
	if err != nil {
		return nil, err
	}
	right, err := compare(n, original, b, whole(original, b))
	if err != nil {
		return nil, err
	}
	merged, done := make([]byte, 0, max(len(ours)+len(theirs)-len(base), 0)), 0
	apply := func(h hunk, from *text) {
		merged = append(append(merged, original.slice(span{done, h.old.start})...), from.slice(h.new)...)
		done = h.old.end
	}
	for len(left)+len(right) > 0 {
		switch {
		case len(right) == 0 || len(left) > 0 && left[0].old.end < right[0].old.start:
			apply(left[0], a)
			left = left[1:]
		case len(left) == 0 || right[0].old.end < left[0].old.start:
			apply(right[0], b)
			right = right[1:]
		case left[0].old == right[0].old && a.slice(left[0].new) == b.slice(right[0].new):
			apply(left[0], a)
			left, right = left[1:], right[1:]
		default:
			return nil, ErrOverlap
		}
	}
	return append(merged, original.slice(span{done, len(original.lines)})...), nil
}

// contextLines is how many unchanged lines around a change belong to a patch.
const contextLines = 3

// AppendPatch appends what git patch-id takes of a change to a file: the lines
// removed and added and their context, with no line numbers and no white space.
func AppendPatch(patch, before, after []byte) ([]byte, error) {
	n := newNumbering(before)
	from, to := n.split(before), n.split(after)
	hunks, err := compare(n, from, to, whole(from, to).trimmed(from.lines, to.lines))
	done := 0
	for i, h := range hunks {
		next := len(from.lines)
		if i+1 < len(hunks) {
			next = hunks[i+1].old.start
		}
		patch = from.appendLines(patch, "", span{max(done, h.old.start-contextLines), h.old.start})
		patch = to.appendLines(from.appendLines(patch, "-", h.old), "+", h.new)
		done = min(next, h.old.end+contextLines)
		patch = from.appendLines(patch, "", span{h.old.end, done})
	}
	return patch, err
}

func (t *text) appendLines(patch []byte, sign string, lines span) []byte {
	for i := lines.start; i < lines.end; i++ {
		patch = append(patch, sign...)
		for _, c := range []byte(t.line(i)) {
			if c != ' ' && c != '\t' && c != '\n' && c != '\r' {
				patch = append(patch, c)
			}
		}
	}
	return patch
}
