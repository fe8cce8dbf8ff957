package browse

import (
	"encoding/hex"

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
	a := &additions{reader: r, seen: map[git.ID]bool{}, whole: true}
	a.take = a.takePointer
	for _, id := range q.Known {
		if o, err := r.stored(git.IDOf(id)); err != nil {
			return err
		} else if o.kind == git.Commit {
			if err := a.addOld(o.id); err != nil {
				return err
			}
		}
	}
	if len(revs) == 0 {
		return r.eachRef("", "", func(ref *pb.Ref) (more bool, _ error) {
			if protocol.IsTable(ref.Name) {
				return true, nil
			}
			return true, a.tip(git.IDOf(ref.Id))
		})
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

func (a *additions) takePointer(o object, _ path) error {
	if o.kind != git.Blob {
		return nil
	}
	blob, err := a.describe(o, git.MaxLFSPointerBytes)
	if err != nil {
		return err
	}
	if pointer, ok := git.ParseLFSPointer(blob.Data); ok {
		id, _ := hex.DecodeString(pointer.ID) // The pointer has been matched.
		a.LfsIds, a.LfsSizes = append(a.LfsIds, id), append(a.LfsSizes, pointer.Size)
	}
	if len(a.LfsIds) > maxPointers {
		return overLimit("those commits name over %d files of Git LFS", maxPointers)
	}
	return nil
}
