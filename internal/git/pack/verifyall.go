package pack

import (
	"cmp"
	"errors"
	"runtime/debug"

	"quorate/internal/git"
)

// VerifyAll is Verify for objects of the source's files. It inflates a large base once for all the deltas on it, and writes none of their results out.
func (s *Source) VerifyAll(ids []git.ID) (err error) {
	defer Guard(debug.SetPanicOnFault(true), &err) // A large base is mapped.
	onHeap, byBase := *s, map[cacheKey][]git.ID{}
	onHeap.MaxBytes = MaxHeapBytes
	for _, id := range ids {
		err := onHeap.Verify(id)
		if errors.Is(err, git.ErrLarge) {
			var deltas []link
			var bottom link
			if deltas, bottom, err = s.chainOf(id); len(deltas) > 0 {
				byBase[bottom.key] = append(byBase[bottom.key], id)
			} else if err == nil {
				err = s.Verify(id)
			}
		}
		if err != nil {
			return err
		}
	}
	for _, ids := range byBase {
		if err := s.verifyOverOneBase(ids); err != nil {
			return err
		}
	}
	return nil
}

// chainOf is descend without the cache. It inflates nothing.
func (s *Source) chainOf(id git.ID) (deltas []link, bottom link, err error) {
	for bottom, err = s.find(id); err == nil && !bottom.whole(); err = cmp.Or(err, bottom.readHeader()) {
		deltas = append(deltas, bottom)
		bottom, err = s.base(&bottom, len(deltas))
	}
	return deltas, bottom, err
}

func (s *Source) verifyOverOneBase(ids []git.ID) error {
	var base Buffer
	defer base.Free()
	for i, id := range ids {
		deltas, bottom, err := s.chainOf(id)
		if err == nil && i == 0 {
			base, err = s.inflate(&bottom)
		}
		if err != nil {
			return err
		}
		object, left, err := s.spliced(base.Data, deltas)
		switch {
		case err != nil:
		case left > 0:
			err = s.Verify(id)
		default:
			err = s.verifySpliced(&bottom, id, object)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Source) verifySpliced(bottom *link, id git.ID, object *Spliced) error {
	if err := s.spend(object.Size()); err != nil {
		return err
	}
	sum := objectHash(s.ObjectFormat, bottom.Kind, object.Size())
	object.spans.each(object.buffers, func(data []byte) {
		for piece := range Pieces(data) {
			sum.Write(piece)
		}
	})
	return bottom.file.verifySum(id, sum)
}
