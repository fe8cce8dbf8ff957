package admission

import (
	"time"

	"quorate/internal/base/minheap"
)

// line holds waiting calls. Turns alternate between the lowest rank and the oldest call, where a begun command's counts as older.
// So a quiet repository passes any crowd, commands end before more begin, and a busy repository's calls still move.
// But while a quiet call waits in an overload, no new command gets a turn for its age: those that only seemed quiet would have half of them.
type line struct {
	byAge, byRank, begun minheap.Heap[*Permit]
	ofRank               [ranks]int32
	oldestIsNext         bool
}

func (l *line) len() int { return l.byAge.Len() }

func (l *line) add(p *Permit) {
	p.line = l
	age := p.number
	if p.call.Begun {
		age -= 2 * int64(l.len()) // A lead without a bound would leave new commands none of these turns.
		l.begun.Set(&p.amongBegun, p, time.Duration(p.number))
	}
	l.byAge.Set(&p.byAge, p, time.Duration(age))
	l.addByRank(p)
}

func (l *line) addByRank(p *Permit) {
	const numberBits = 56
	l.byRank.Set(&p.byRank, p, time.Duration(int64(p.rank)<<numberBits|p.number))
	l.ofRank[p.rank]++
}

func (l *line) rerank(p *Permit, rank int) {
	l.ofRank[p.rank]--
	p.rank = rank
	l.addByRank(p)
}

func (l *line) remove(p *Permit) {
	p.line = nil
	l.byAge.Remove(&p.byAge)
	l.byRank.Remove(&p.byRank)
	l.begun.Remove(&p.amongBegun)
	l.ofRank[p.rank]--
}

// first returns the call whose turn it is. There must be one.
func (l *line) first() (p *Permit) {
	p, _ = l.byRank.Min()
	switch {
	case l.oldestIsNext && !p.quiet:
		p, _ = l.byAge.Min()
	case l.oldestIsNext && l.begun.Len() > 0:
		p, _ = l.begun.Min()
	}
	return p
}

func (l *line) takeFirst() *Permit {
	p := l.first()
	l.remove(p)
	l.oldestIsNext = !l.oldestIsNext
	return p
}

// ahead counts the calls that a newcomer of that rank would not pass.
func (l *line) ahead(rank int) (count int) {
	for _, calls := range l.ofRank[:rank+1] {
		count += int(calls)
	}
	return count
}
