package admission

import (
	"time"

	"quorate/internal/base/minheap"
)

// line holds the waiting tickets. Turns alternate between the lowest rank and the oldest, where a begun command counts as older.
// So a quiet repository passes any crowd, commands end before more begin, and the busiest repository still moves.
type line struct {
	byAge, byRank minheap.Heap[*Ticket]
	// ofRank counts all the tickets, and forGateway those that wait only for room at the gateway.
	ofRank, forGateway rankCounts
	arrivals           int64
	oldestIsNext       bool
}

type rankCounts [ranks]int32

// upTo counts the tickets that a newcomer of that rank would not pass.
func (r *rankCounts) upTo(rank int) (count int) {
	for _, tickets := range r[:min(rank+1, ranks)] {
		count += int(tickets)
	}
	return count
}

func (l *line) count(t *Ticket, change int32) {
	l.ofRank[t.rank] += change
	if t.forGateway {
		l.forGateway[t.rank] += change
	}
}

func (l *line) len() int { return l.byAge.Len() }

func (l *line) add(t *Ticket) {
	l.arrivals++
	t.number = l.arrivals
	age := t.number
	if t.call.Begun {
		age -= 2 * int64(l.len()) // With a lead that had no bound, a flood of POSTs would leave new commands none of these turns.
	}
	l.byAge.Set(&t.byAge, t, time.Duration(age))
	l.addByRank(t)
}

func (l *line) addByRank(t *Ticket) {
	const numberBits = 56
	l.byRank.Set(&t.byRank, t, time.Duration(int64(t.rank)<<numberBits|t.number))
	l.count(t, 1)
}

func (l *line) rerank(t *Ticket, s standing) {
	l.count(t, -1)
	t.standing = s
	l.addByRank(t)
}

func (l *line) remove(t *Ticket) {
	l.byAge.Remove(&t.byAge)
	l.byRank.Remove(&t.byRank)
	l.count(t, -1)
}

// first returns the ticket whose turn it is. As for lowest, there must be one.
// While a quiet one waits in an overload, no new command gets a turn for its age. Those that only seemed quiet would have half of the turns.
func (l *line) first(overloaded bool) *Ticket {
	lowest := l.lowest()
	if oldest, _ := l.byAge.Min(); l.oldestIsNext && (oldest.call.Begun || !overloaded || !lowest.quiet) {
		return oldest
	}
	return lowest
}

func (l *line) lowest() *Ticket {
	t, _ := l.byRank.Min()
	return t
}
