package admission

import (
	"cmp"
	"container/list"
	"time"
)

// begunInARow is how many begun requests of a repository go before a new one does.
const begunInARow = 4

// account is one repository's part in a pool.
type account struct {
	name    string
	holding int
	// exempt counts its turns that are in progress but do not count toward the limit.
	exempt int
	// recent counts its turns, and is halved each usageHalfLife.
	recent float64

	begun, fresh line
	// passed counts the turns given to begun work since the last to fresh.
	passed int
	// since is when it began to wait, or last got a turn while waiting.
	since time.Time
	// index is its place in the pool's backlog while it has waiters.
	index int
}

func (a *account) waiting() int { return a.begun.length + a.fresh.length }

func (a *account) inProgress() int { return a.holding + a.exempt + a.waiting() }

func (a *account) lineFor(w Work) *line {
	if w.begun() {
		return &a.begun
	}
	return &a.fresh
}

// next returns the waiter whose turn it is. There must be one.
func (a *account) next() *Turn {
	if a.fresh.length == 0 || a.begun.length > 0 && a.passed < begunInARow {
		a.passed++
		return a.begun.rotate()
	}
	a.passed = 0
	return a.fresh.rotate()
}

// line is waiters, in order of arrival for each subject, and with the subjects in rotation.
type line struct {
	length    int
	bySubject map[string]*subject
	rotation  list.List
}

type subject struct {
	waiters list.List
	place   *list.Element
}

func (l *line) add(t *Turn) {
	s := l.bySubject[t.work.Subject]
	if s == nil {
		if l.bySubject == nil {
			l.bySubject = map[string]*subject{}
		}
		s = &subject{}
		s.place = l.rotation.PushBack(s)
		l.bySubject[t.work.Subject] = s
	}
	t.place = s.waiters.PushBack(t)
	l.length++
}

func (l *line) remove(t *Turn) {
	s := l.bySubject[t.work.Subject]
	s.waiters.Remove(t.place)
	l.length--
	if s.waiters.Len() == 0 {
		l.rotation.Remove(s.place)
		delete(l.bySubject, t.work.Subject)
	}
}

// rotate returns the first subject's oldest waiter, and sends that subject to the back.
func (l *line) rotate() *Turn {
	s := l.rotation.Front().Value.(*subject)
	l.rotation.MoveToBack(s.place)
	return s.waiters.Front().Value.(*Turn)
}

// ahead returns about how many turns would be given before one for a new waiter, and when the subject's oldest waiter came.
func (l *line) ahead(name string) (turns int, oldest time.Time) {
	s := l.bySubject[name]
	if s == nil {
		return 0, time.Time{}
	}
	return min(l.length, s.waiters.Len()*l.rotation.Len()), s.waiters.Front().Value.(*Turn).arrived
}

// newestOfLongest returns the last waiter of the subject that has the most. There must be one.
func (l *line) newestOfLongest() *Turn {
	longest := &list.List{}
	for _, s := range l.bySubject {
		if s.waiters.Len() > longest.Len() {
			longest = &s.waiters
		}
	}
	return longest.Back().Value.(*Turn)
}

// backlog is a heap of the accounts that have waiters, with the most deserving first.
type backlog []*account

func (b backlog) Len() int { return len(b) }

func (b backlog) Less(i, j int) bool {
	x, y := b[i], b[j]
	return cmp.Or(cmp.Compare(x.holding, y.holding), cmp.Compare(x.recent, y.recent), x.since.Compare(y.since)) < 0
}

func (b backlog) Swap(i, j int) {
	b[i], b[j] = b[j], b[i]
	b[i].index, b[j].index = i, j
}

func (b *backlog) Push(x any) {
	a := x.(*account)
	a.index = len(*b)
	*b = append(*b, a)
}

func (b *backlog) Pop() any {
	last := len(*b) - 1
	a := (*b)[last]
	(*b)[last], *b = nil, (*b)[:last]
	return a
}
