package store

import (
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
)

// A push that waits for its pre-receive webhook is held in memory, so that the webhook can read its
// objects. Nothing of it is checked until then, and nothing is written but a pack that is staged anyway.

// maxSmallExpandedBytes bounds the check of a held pack for an answer that must be quick.
const maxSmallExpandedBytes = 4 << 20

var errNotHeld = errors.New("the push does not wait for its pre-receive webhook")

type heldKey struct{ repo, id string }

type heldPush struct {
	*pb.Push
	inline []byte
}

// Hold keeps a push's staged pack, and lets questions that name the push's id see its objects, until release is called.
// Inline is its pack, unless that is staged.
func (s *Store) Hold(repo string, push *pb.Push, inline []byte) (release func()) {
	key, held := heldKey{repo, string(push.Id)}, &heldPush{push, inline}
	s.held.Store(key, held)
	releasePack := s.staged.Hold(repo, push.Pack)
	return func() {
		s.held.CompareAndDelete(key, held) // A gateway may hold it again before its broken stream is noticed.
		releasePack()
	}
}

// addPush gives repo the objects of a held push. If small is set and that may take long, it returns git.ErrLarge.
// A *git.Rejection or a *git.Missing is the fault of the push.
func (v *View) addPush(repo *browse.Repo, id string, small bool) error {
	value, found := v.s.held.Load(heldKey{v.r.name, id})
	held, _ := value.(*heldPush)
	switch {
	case small && (!found || held.Pack.GetStaged() || protocol.Confines(v.state.meta(), held.Push)):
		return git.ErrLarge
	case !found:
		return errNotHeld // Another replica may have it.
	}
	push := held.Push
	if small {
		push = &pb.Push{Updates: held.Updates, Pack: held.Pack, Rules: held.Rules.CloneVT()}
		push.Rules.MaxExpandedBytes = maxSmallExpandedBytes
	}
	one, err := v.checkHeld(push, held.inline)
	if err != nil && small {
		return git.ErrLarge
	} else if err != nil {
		return err
	}
	repo.Push, repo.Source = &browse.Push{Updates: push.Updates, Published: repo.Source, InPack: one.InPack}, one.Source()
	for _, u := range push.Updates {
		if len(u.New) > 0 {
			repo.Pushed = append(repo.Pushed, git.IDOf(u.New))
		}
	}
	published := repo.GitDir
	repo.GitDir = func() (string, browse.Dir, error) {
		dir, remove, err := published()
		if err != nil {
			return "", nil, err
		}
		if err := v.writeHeld(one, filepath.Join(dir, "objects", "pack", "pack-held")); err != nil {
			return "", nil, errors.Join(err, remove.Close())
		}
		return dir, remove, nil
	}
	return nil
}

// checkHeld makes the checks of a push's objects that its vote would.
func (v *View) checkHeld(push *pb.Push, inline []byte) (*checked, error) {
	result, err := v.Check(push, inline, nil)
	if err != nil {
		return nil, err
	}
	for _, u := range push.Updates {
		if len(u.New) > 0 && err == nil {
			_, _, err = result.Target(u.New)
		}
	}
	if protocol.Confines(v.state.meta(), push) { // Or a webhook could read a foreign object, by naming it in a push.
		foreign, failed := v.Foreign(result)
		if len(foreign) > 0 {
			return nil, &git.Missing{IDs: foreign}
		}
		err = cmp.Or(failed, err)
	}
	if err != nil {
		return nil, err
	}
	return result.(*checked), nil
}

// writeHeld makes a pack of Git's of a held push's objects.
func (v *View) writeHeld(one *checked, base string) error {
	if one.file != nil {
		return objects.Link(pack.Sibling(one.file.Path(), ""), base, v.s.linkOrCopy)
	}
	return objects.WritePack(v.s.disk, base, one.Source(), slices.Collect(maps.Keys(maps.Collect(one.Objects()))))
}
