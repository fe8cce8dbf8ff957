package admission

import "container/list"

// rotation holds waiters in order of arrival for each subject, and serves the subjects in turn.
type rotation struct {
	length    int
	bySubject map[string]*subjectLine
	order     list.List
}

type subjectLine struct {
	waiters list.List
	place   *list.Element
}

func (r *rotation) add(w *waiter) {
	s := r.bySubject[w.subject]
	if s == nil {
		if r.bySubject == nil {
			r.bySubject = map[string]*subjectLine{}
		}
		s = &subjectLine{}
		s.place = r.order.PushBack(s)
		r.bySubject[w.subject] = s
	}
	w.place = s.waiters.PushBack(w)
	r.length++
}

func (r *rotation) remove(w *waiter) {
	s := r.bySubject[w.subject]
	s.waiters.Remove(w.place)
	r.length--
	if s.waiters.Len() == 0 {
		r.order.Remove(s.place)
		delete(r.bySubject, w.subject)
	}
}

// next returns the first subject's oldest waiter, and sends that subject to the back. There must be one.
func (r *rotation) next() *waiter {
	s := r.order.Front().Value.(*subjectLine)
	r.order.MoveToBack(s.place)
	return s.waiters.Front().Value.(*waiter)
}

// newestOfBusiest returns the last waiter of the subject that has the most. There must be one.
func (r *rotation) newestOfBusiest() *waiter {
	longest := &list.List{}
	for _, s := range r.bySubject {
		if s.waiters.Len() > longest.Len() {
			longest = &s.waiters
		}
	}
	return longest.Back().Value.(*waiter)
}
