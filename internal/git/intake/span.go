package intake

import (
	"errors"

	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

var errResent = errors.New("the pack has an object that is stored already")

// Span takes in pushes that a majority has accepted, one on top of another. It is for one goroutine.
//
// It leaves out what only decides a verdict: the rules for objects, the depth of trees, the search for attacks on SHA-1,
// and the comparison with stored objects. It hashes each object and follows its links, as a check does, and stores the same.
type Span struct {
	repo   Repo
	hasher *git.Rehasher
	// presumesNew has a job take each object for new, and confirm that at its end.
	presumesNew bool
}

// NewSpan returns a span on top of the published objects.
func (r Repo) NewSpan() *Span {
	s := &Span{repo: r, hasher: r.Source.ObjectFormat.NewRehasher()}
	s.repo.span = s
	return s
}

// Unpack is Repo.Check for such a push. The caller has made sure that data is the very pack which the majority has checked.
func (s *Span) Unpack(push *pb.Push, data []byte, earlier *Checked) (*Checked, error) {
	s.presumesNew = true
	c, err := s.repo.checkInTurn(push, data, earlier)
	if errors.Is(err, errResent) {
		s.presumesNew = false
		return s.repo.checkInTurn(push, data, earlier)
	}
	return c, err
}

// confirmNew returns errResent if any object of the pack is stored. What a stored object refers to is stored too, so it need
// not look for one that refers to another of the pack. That leaves one search in vain for most pushes, where a check makes six.
func (j *job) confirmNew() error {
	for i := 1; i < j.items.Len; i++ {
		it := j.items.At(i)
		if j.slot(it.firstLink).item != 0 {
			continue
		}
		if stored, err := j.source.Has(j.slot(it.slot).id); err != nil {
			return err
		} else if stored {
			return errResent
		}
	}
	return nil
}
