package graph

// Queue hands out each commit that it is given once: that of the highest rank first, and
// among equals the earliest given. It is a heap of its own, as container/heap allocates for each item.
type Queue struct {
	rank  func(Commit) int64
	heap  []ranked
	given Set
	count uint32
}

type ranked struct {
	rank   int64
	order  uint32
	commit Commit
}

func (a ranked) before(b ranked) bool {
	return a.rank > b.rank || a.rank == b.rank && a.order < b.order
}

// ByDate returns an empty queue in the order of git log.
func (h *History) ByDate() *Queue { return &Queue{rank: h.Time, given: h.NewSet()} }

// ByGeneration returns an empty queue in which every commit comes before its ancestors.
func (h *History) ByGeneration() *Queue {
	return &Queue{rank: func(c Commit) int64 { return int64(h.Generation(c)) }, given: h.NewSet()}
}

// Len counts the commits that wait.
func (q *Queue) Len() int { return len(q.heap) }

// Push adds a commit, and reports false if it has been given before.
func (q *Queue) Push(c Commit) bool {
	if !q.given.Add(c) {
		return false
	}
	item, at := ranked{q.rank(c), q.count, c}, len(q.heap)
	q.count++
	q.heap = append(q.heap, item)
	for ; at > 0 && item.before(q.heap[(at-1)/2]); at = (at - 1) / 2 {
		q.heap[at] = q.heap[(at-1)/2]
	}
	q.heap[at] = item
	return true
}

// Pop takes the first commit off a queue that is not empty.
func (q *Queue) Pop() Commit {
	first, last, at := q.heap[0], len(q.heap)-1, 0
	for child := 1; child < last; child = 2*at + 1 {
		if child+1 < last && q.heap[child+1].before(q.heap[child]) {
			child++
		}
		if !q.heap[child].before(q.heap[last]) {
			break
		}
		q.heap[at], at = q.heap[child], child
	}
	q.heap[at] = q.heap[last]
	q.heap = q.heap[:last]
	return first.commit
}
