package browse

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// maxPointers keeps an answer within MaxPageBytes.
const maxPointers = 200_000

// pointers lists the files of Git LFS that a history names. It takes any small blob that reads as a pointer, as Git LFS does when it pushes.
func (r *reader) pointers(revs [][]byte, q *pb.Browse_Pointers) error {
	if r.small {
		return git.ErrLarge
	}
	found := &pointerPage{after: q.After, paged: q.Paged}
	a := &additions{reader: r, seen: map[git.ID]bool{}, whole: true}
	a.take = func(o object, _ path) error { return found.take(r, o) }
	if err := a.walkPointers(revs, q); err != nil {
		return err
	}
	if found.trim(); found.last != nil {
		r.MoreAfter = maxPointers
	}
	for _, file := range found.files {
		r.LfsIds, r.LfsSizes = append(r.LfsIds, file.id), append(r.LfsSizes, file.size)
	}
	return nil
}

func (a *additions) walkPointers(revs [][]byte, q *pb.Browse_Pointers) error {
	r := a.reader
	for _, id := range q.Known {
		if o, err := r.stored(git.IDOf(id)); err != nil {
			return err
		} else if o.kind == git.Commit {
			if err := a.addOld(o.id); err != nil {
				return err
			}
		}
	}
	if len(revs) == 0 && r.repo.Push != nil { // Only what the held push adds.
		a.whole = false
		return a.pushed()
	}
	if len(revs) == 0 && q.Hidden {
		return a.walkHidden()
	} else if len(revs) == 0 {
		err := r.eachRef("", "", func(ref *pb.Ref) (more bool, _ error) {
			if protocol.IsTable(ref.Name) {
				return true, nil
			}
			return true, a.tip(git.IDOf(ref.Id))
		})
		if err == nil && q.Former {
			err = r.repo.FormerValues(a.tip)
		}
		return err
	}
	tips, err := r.lookUp(revs, AllObjects)
	for i := 0; i < len(tips) && err == nil; i++ {
		if tips[i].kind == git.None {
			return notFound("no such revision: %.200q", revs[i])
		}
		err = a.tip(tips[i].id)
	}
	return err
}

// walkHidden goes through the commits that only hidden references reach. Its answer is for the gateway, and never for the caller.
func (a *additions) walkHidden() error {
	var failure error
	err := a.eachRef("", "", func(ref *pb.Ref) (bool, error) { return true, a.addOld(target(ref)) })
	if err == nil {
		err = a.repo.Refs.RefsFrom("", "", func(ref *pb.Ref) bool {
			if failure = a.step(); failure == nil && a.hidden(ref.Name) && !protocol.IsTable(ref.Name) {
				failure = a.tip(git.IDOf(ref.Id))
			}
			return failure == nil
		})
	}
	return cmp.Or(failure, err)
}

// pointerPage keeps the files with the lowest ids past after.
type pointerPage struct {
	after []byte
	paged bool
	files []pointedTo
	// last is the highest id that may still be on the page, once some have been left for the next.
	last []byte
}

type pointedTo struct {
	id   []byte
	size int64
}

func (p *pointerPage) take(r *reader, o object) error {
	if o.kind != git.Blob {
		return nil
	}
	blob, err := r.describe(o, git.MaxLFSPointerBytes)
	if err != nil {
		return err
	}
	pointer, ok := git.ParseLFSPointer(blob.Data)
	id, _ := hex.DecodeString(pointer.ID) // The pointer has been matched.
	if !ok || bytes.Compare(id, p.after) <= 0 || p.last != nil && bytes.Compare(id, p.last) > 0 {
		return nil
	}
	switch p.files = append(p.files, pointedTo{id, pointer.Size}); {
	case len(p.files) > maxPointers && !p.paged:
		return overLimit("those commits name over %d files of Git LFS", maxPointers)
	case len(p.files) > maxPointers+maxPointers/4:
		p.trim()
	}
	return nil
}

func (p *pointerPage) trim() {
	slices.SortStableFunc(p.files, func(a, b pointedTo) int { return bytes.Compare(a.id, b.id) })
	p.files = slices.CompactFunc(p.files, func(a, b pointedTo) bool { return bytes.Equal(a.id, b.id) })
	if len(p.files) > maxPointers {
		p.files, p.last = p.files[:maxPointers], p.files[maxPointers-1].id
	}
}
