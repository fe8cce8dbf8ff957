package intake

import (
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// Span takes in pushes that a majority has accepted, one on top of another. It is for one goroutine.
type Span struct {
	repo   Repo
	hasher *git.Rehasher
}

// NewSpan returns a span on top of the published objects.
func (r Repo) NewSpan() *Span {
	s := &Span{repo: r, hasher: r.Source.ObjectFormat.NewRehasher()}
	s.repo.span = s
	return s
}

// Unpack is Repo.Check.
func (s *Span) Unpack(push *pb.Push, data []byte, earlier *Checked) (*Checked, error) {
	return s.repo.checkInTurn(push, data, earlier)
}
