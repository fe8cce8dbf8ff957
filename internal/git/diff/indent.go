package diff

// A patch shows an added function whole, and not from the closing brace of the one before. To that end Git scores the two cuts
// at each place to which a run can slide, by the indentation and the blank lines around them. The numbers here are Git's.

import "cmp"

const (
	// none is the indentation of a blank line, and of the lines beyond either end.
	none                  = -1
	maxIndent, maxBlanks  = 200, 20
	maxSlide, indentPrice = 100, 60
)

// neatestEnd returns where a run is to end. It is as low as it goes, and could end as high as highestEnd.
func (t *text) neatestEnd(run span, highestEnd int) (best int) {
	var bestIndent, bestPenalty int
	first := max(highestEnd, run.start-1, run.end-maxSlide)
	for end := first; end <= run.end && first < run.end; end++ {
		indent, penalty := t.scoreCut(end)
		upperIndent, upperPenalty := t.scoreCut(end - run.len())
		indent, penalty = indent+upperIndent, penalty+upperPenalty
		if end == first || indentPrice*cmp.Compare(indent, bestIndent)+penalty <= bestPenalty {
			best, bestIndent, bestPenalty = end, indent, penalty
		}
	}
	return cmp.Or(best, run.end)
}

// scoreCut judges a cut above a line. It returns the indentation of the next text.
func (t *text) scoreCut(at int) (indent, penalty int) {
	blanksAbove, above := t.nextText(at-1, -1)
	blanksBelow, below := t.nextText(at+1, 1)
	if indent = t.indentOf(at); indent == none {
		indent, blanksBelow = below, blanksBelow+1
	} else {
		blanksBelow = 0
	}
	blanks := blanksAbove + blanksBelow
	penalty = 6*blanksBelow - 30*blanks
	if at == 0 {
		penalty++
	}
	if at == len(t.lines) {
		penalty += 21
	}
	switch {
	case indent == none || above == none || indent == above:
	case indent > above && blanks > 0:
		penalty += 10
	case indent > above:
		penalty -= 4
	case blanks > 0:
		penalty += 17
	case below > indent: // It starts a block, as an else does.
		penalty += 24
	default:
		penalty += 23
	}
	return indent, penalty
}

// nextText counts the blank lines from a place on, and returns the indentation of the line after them.
func (t *text) nextText(at, step int) (blanks, indent int) {
	for ; at >= 0 && at < len(t.lines); at += step {
		if indent = t.indentOf(at); indent != none {
			return blanks, indent
		}
		if blanks++; blanks == maxBlanks {
			return blanks, 0
		}
	}
	return blanks, none
}

func (t *text) indentOf(at int) (columns int) {
	const tab = 8
	if at == len(t.lines) {
		return none
	}
	for _, c := range []byte(t.line(at)) {
		switch c {
		case ' ':
			columns++
		case '\t':
			columns += tab - columns%tab
		case '\r', '\n':
		default:
			return columns
		}
		if columns >= maxIndent {
			return maxIndent
		}
	}
	return none
}
