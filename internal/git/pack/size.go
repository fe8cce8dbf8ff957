package pack

import (
	"runtime/debug"

	"quorate/internal/git"
)

// Size returns the length of a stored object's content, without putting the content together. No checksum covers it: see Verify.
func (s *Source) Size(id git.ID) (size uint64, err error) {
	defer Guard(debug.SetPanicOnFault(true), &err)
	l, err := s.find(id)
	switch {
	case err != nil:
		return 0, err
	case !l.found():
		return 0, git.Absent(id)
	case l.whole():
		return l.Size, nil
	}
	delta, err := s.inflate(&l)
	if err != nil {
		return 0, err
	}
	defer delta.Free()
	size, err = DeltaSize(delta.Data)
	return size, l.blame(err)
}
