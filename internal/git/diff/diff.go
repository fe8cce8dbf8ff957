// Package diff compares and merges text by lines.
//
// Where lines repeat, a change can be placed in several ways, and a merge's
// result follows from the choice. So this package makes the choices that Git's
// merges make (a histogram diff, with each change then slid as far down as it
// goes), and gives up where Git would turn to another algorithm.
// Replicas vote on its results, other than Unify's: a change to one needs a new protocol.RulesVersion.
package diff

import (
	"bytes"
	"errors"
	"strings"
)

const (
	// maxOccurrences is Git's bound on how often a line may occur and still anchor a diff.
	maxOccurrences = 64
	// maxSteps bounds one diff, whose worst case is quadratic, to some tens of milliseconds.
	maxSteps = 1 << 24
	// sniffBytes is how far into a file Git looks for a NUL.
	sniffBytes = 8000
)

// ErrTooRepetitive says that two texts have too many like lines to be compared.
var ErrTooRepetitive = errors.New("its lines repeat too often")

// IsBinary reports whether Git would take data for something other than text.
func IsBinary(data []byte) bool { return bytes.IndexByte(data[:min(len(data), sniffBytes)], 0) >= 0 }

// text is a file in lines, each with its newline if it has one.
type text struct {
	data string
	// starts has each line's offset, and then the length of data.
	starts []int32
	// lines has a number for each line, which equal lines share.
	lines []int32
}

func (t *text) slice(s span) string { return t.data[t.starts[s.start]:t.starts[s.end]] }

func (t *text) line(at int) string { return t.slice(span{at, at + 1}) }

// numbering gives equal lines equal numbers, counted from zero.
type numbering map[string]int32

func newNumbering(first []byte) numbering { return make(numbering, bytes.Count(first, []byte("\n"))+1) }

func (n numbering) split(data []byte) *text {
	count := bytes.Count(data, []byte("\n")) + 1
	t := &text{data: string(data), starts: make([]int32, 1, count+1), lines: make([]int32, 0, count)}
	for line := range strings.Lines(t.data) {
		number, found := n[line]
		if !found {
			number = int32(len(n))
			n[line] = number
		}
		t.starts, t.lines = append(t.starts, t.starts[len(t.lines)]+int32(len(line))), append(t.lines, number)
	}
	return t
}

// span is the lines from start up to end.
type span struct{ start, end int }

func (s span) len() int { return s.end - s.start }

// hunk replaces some lines of the old text with some of the new. Hunks have an unchanged line between them.
type hunk struct{ old, new span }

// side is one of the two texts of a comparison.
type side struct {
	lines []int32
	// changed has a false item past the last line.
	changed []bool
}

func newSide(t *text) side { return side{t.lines, make([]bool, len(t.lines)+1)} }

// comparison finds the changed lines of two texts.
type comparison struct {
	old, new side
	// first and count are by line number, and next by place. They index the part of old that is being searched.
	first, count, next []int32
	steps              int
}

// compare returns the hunks that make one text of another. They may differ only within region.
func compare(n numbering, from, to *text, region hunk) ([]hunk, error) {
	c := comparison{
		old: newSide(from), new: newSide(to),
		first: make([]int32, len(n)), count: make([]int32, len(n)), next: make([]int32, len(from.lines)),
	}
	for regions := []hunk{region}; len(regions) > 0; {
		r := regions[len(regions)-1]
		regions = regions[:len(regions)-1]
		common, err := c.anchor(r)
		if err != nil {
			return nil, err
		}
		if common.old.len() == 0 {
			c.old.mark(r.old)
			c.new.mark(r.new)
			continue
		}
		regions = append(regions,
			hunk{span{r.old.start, common.old.start}, span{r.new.start, common.new.start}},
			hunk{span{common.old.end, r.old.end}, span{common.new.end, r.new.end}})
	}
	c.old.slideAll(c.new, nil)
	c.new.slideAll(c.old, nil)
	return c.hunks(), nil
}

func whole(from, to *text) hunk { return hunk{span{0, len(from.lines)}, span{0, len(to.lines)}} }

func (s side) mark(lines span) {
	for i := lines.start; i < lines.end; i++ {
		s.changed[i] = true
	}
}

// anchor returns a run of lines that both sides of r have, or none. It prefers rare lines, and long runs.
func (c *comparison) anchor(r hunk) (best hunk, err error) {
	if r.old.len() == 0 || r.new.len() == 0 {
		return hunk{}, nil
	}
	for at := r.old.end - 1; at >= r.old.start; at-- {
		line := c.old.lines[at]
		c.next[at] = int32(r.old.end)
		if c.count[line] > 0 {
			c.next[at] = c.first[line]
		}
		c.first[line] = int32(at)
		c.count[line]++
	}
	c.steps += r.old.len() + r.new.len()
	rarest, shared := int32(maxOccurrences+1), false
	for at, resume := r.new.start, 0; at < r.new.end && c.steps <= maxSteps; at = max(at+1, resume) {
		line := c.new.lines[at]
		shared = shared || c.count[line] > 0
		if c.count[line] == 0 || c.count[line] > rarest {
			continue
		}
		for from := int(c.first[line]); from < r.old.end; {
			run, occurrences := c.extend(r, from, at)
			if run.old.len() > max(best.old.len(), 1) || occurrences < rarest {
				best, rarest = run, occurrences
			}
			resume = max(resume, run.new.end)
			for from < run.old.end {
				from = int(c.next[from])
			}
		}
	}
	for _, line := range c.old.lines[r.old.start:r.old.end] {
		c.count[line] = 0
	}
	if c.steps > maxSteps || shared && rarest > maxOccurrences {
		return hunk{}, ErrTooRepetitive
	}
	return best, nil
}

// extend returns the longest common run around two equal lines, and how often its rarest line occurs.
func (c *comparison) extend(r hunk, from, to int) (run hunk, occurrences int32) {
	a, b := c.old.lines, c.new.lines
	back, forth := 0, 1
	for from-back > r.old.start && to-back > r.new.start && a[from-back-1] == b[to-back-1] {
		back++
	}
	for from+forth < r.old.end && to+forth < r.new.end && a[from+forth] == b[to+forth] {
		forth++
	}
	occurrences = c.count[a[from]]
	for _, line := range a[from-back : from+forth] {
		occurrences = min(occurrences, c.count[line])
	}
	c.steps += back + forth
	return hunk{span{from - back, from + forth}, span{to - back, to + forth}}, occurrences
}

func (c *comparison) hunks() (hunks []hunk) {
	for h := (hunk{c.old.after(0), c.new.after(0)}); ; h = (hunk{c.old.after(h.old.end + 1), c.new.after(h.new.end + 1)}) {
		if h.old.len()+h.new.len() > 0 {
			hunks = append(hunks, h)
		}
		if h.old.end == len(c.old.lines) {
			return hunks
		}
	}
}

// after returns the changed lines that start at a place, and before those that end there. There may be none.
func (s side) after(start int) span {
	end := start
	for s.changed[end] {
		end++
	}
	return span{start, end}
}

func (s side) before(end int) span {
	start := end
	for start > 0 && s.changed[start-1] {
		start--
	}
	return span{start, end}
}

// slideAll settles the place of each run of changed lines. The runs of the two
// sides, empty ones included, pair off, as both have the same unchanged lines.
// Unless indented is nil, it is the side's text, whose indentation places the runs that face no change.
func (s side) slideAll(other side, indented *text) {
	for p := (slider{s, other, s.after(0), other.after(0)}); ; p.run, p.facing = s.after(p.run.end+1), other.after(p.facing.end+1) {
		if p.run.len() > 0 {
			p.settle(indented)
		}
		if p.run.end == len(s.lines) {
			return
		}
	}
}

// slider moves a run of changed lines over equal ones. Facing is the other side's run at the same place.
type slider struct {
	side, other side
	run, facing span
}

// settle joins the run to all that it can reach, and leaves it at the
// lowest place where it faces a change, or else at the neatest or the lowest of all.
func (p *slider) settle(indented *text) {
	facesChange, highestEnd := false, 0
	for size := 0; size != p.run.len(); {
		size = p.run.len()
		for p.canRise() {
			p.rise()
		}
		facesChange, highestEnd = p.facing.len() > 0, p.run.end
		for p.canSink() {
			p.sink()
			facesChange = facesChange || p.facing.len() > 0
		}
	}
	for facesChange && p.facing.len() == 0 {
		p.rise()
	}
	if !facesChange && indented != nil {
		for end := indented.neatestEnd(p.run, highestEnd); p.run.end > end; {
			p.rise()
		}
	}
}

func (p *slider) canRise() bool {
	return p.run.start > 0 && p.side.lines[p.run.start-1] == p.side.lines[p.run.end-1]
}

func (p *slider) canSink() bool {
	return p.run.end < len(p.side.lines) && p.side.lines[p.run.start] == p.side.lines[p.run.end]
}

func (p *slider) rise() {
	p.side.changed[p.run.start-1], p.side.changed[p.run.end-1] = true, false
	p.run, p.facing = span{p.side.before(p.run.start).start, p.run.end - 1}, p.other.before(p.facing.start-1)
}

func (p *slider) sink() {
	p.side.changed[p.run.start], p.side.changed[p.run.end] = false, true
	p.run, p.facing = span{p.run.start + 1, p.side.after(p.run.end).end}, p.other.after(p.facing.end+1)
}
