package pack

import (
	"io"

	"quorate/internal/git"
)

// Older releases stored two kinds of delta that pushes may no longer bring. Git takes the size of one that
// makes an empty object for an error, and it holds both the base and the result of a huge one in memory.

var emptyIDs = func() (ids [2][2]git.ID) {
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		for i, kind := range []git.Kind{git.Blob, git.Tree} {
			ids[format][i], _ = format.Hash(kind, nil) // Nothing is no attack.
		}
	}
	return ids
}()

func isEmpty(format git.Format, id git.ID) bool {
	return id == emptyIDs[format][0] || id == emptyIDs[format][1]
}

// HasEmptyDelta reports whether the pack stores an empty object as a delta.
func (f *File) HasEmptyDelta() (bool, error) {
	alone := Source{ObjectFormat: f.format, Files: []*File{f}}
	for _, id := range emptyIDs[f.format] {
		if l, err := alone.find(id); err != nil || l.found() && !l.whole() {
			return err == nil, err
		}
	}
	return false, nil
}

func isHugeDelta(delta git.Packed) bool {
	head := make([]byte, min(delta.Size, DeltaHeaderBytes))
	// The stream is not read to its end, so the result is always an error.
	_, _ = inflateBytes(delta.Deflated, func(z *inflater) error {
		_, _ = io.ReadFull(z, head)
		return errStream
	})
	baseSize, size, _ := DeltaSizes(head)
	return max(baseSize, size) > MaxDeltaBytes
}
