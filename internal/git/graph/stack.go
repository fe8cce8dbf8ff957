package graph

const stackBlockItems = 1024

// stack is in blocks, so that a deep one is not copied as it grows, and gives its memory back as it shrinks.
type stack[T any] struct {
	full [][]T
	last []T
}

func (s *stack[T]) push(item T) {
	if len(s.last) == stackBlockItems {
		s.full, s.last = append(s.full, s.last), make([]T, 0, stackBlockItems)
	}
	s.last = append(s.last, item)
}

// top returns the last item, which is valid until the next push.
func (s *stack[T]) top() *T {
	if below := len(s.full) - 1; len(s.last) == 0 {
		return &s.full[below][stackBlockItems-1]
	}
	return &s.last[len(s.last)-1]
}

func (s *stack[T]) pop() {
	if below := len(s.full) - 1; len(s.last) == 0 {
		s.last, s.full[below] = s.full[below], nil
		s.full = s.full[:below]
	}
	s.last = s.last[:len(s.last)-1]
}
