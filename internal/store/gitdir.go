package store

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git/stock"
)

// GitDir is a throw-away bare repository with one view's references, HEAD and
// objects. Its packs are hard links, so housekeeping cannot take them away.
type GitDir struct {
	Path string
	// ScatteredBytes is the size of all packs but the largest. Git looks for deltas only between packs.
	ScatteredBytes uint64
}

// GitDir lays the view out for stock Git. It outlives the view, which should be closed early.
func (v *View) GitDir() (*GitDir, error) {
	if err := v.verifyRefs(); err != nil {
		return nil, err
	}
	return v.uncheckedGitDir()
}

func (v *View) uncheckedGitDir() (*GitDir, error) {
	var largest uint64
	for _, p := range v.h.packsOn(v.h.storageId()) {
		largest = max(largest, p.Bytes)
	}
	_, bytes := v.h.size()
	dir := &GitDir{v.s.path(tempDir, uniqueName()), bytes - largest}
	if err := v.layOut(dir.Path, os.Link); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return dir, nil
}

// Close removes it.
func (d *GitDir) Close() error { return os.RemoveAll(d.Path) }

// git syncs nothing. The store syncs what it keeps, and more gently.
func (d *GitDir) git() stock.Git { return stock.Git{Dir: d.Path, Config: []string{"core.fsync=none"}} }

// Touch returns once the disk has taken or refused a write such as GitDir's.
func (s *Store) Touch() {
	dir := s.path(tempDir, uniqueName())
	if os.Mkdir(dir, 0o700) == nil {
		_ = os.Remove(dir) // What is left here goes at the next start.
	}
}

// layOut makes dir a bare repository. It goes on past damage, so that what is sound can be set aside.
func (v *View) layOut(dir string, place func(from, to string) error) error {
	if err := stock.Init(dir, v.h.format(), cmp.Or(v.h.meta().GetHead(), "refs/heads/main")); err != nil {
		return err
	}
	if err := writeFile(filepath.Join(dir, "packed-refs"), v.writeRefs); err != nil {
		return err
	}
	var errs []error
	packs := filepath.Join(dir, "objects", "pack")
	for _, p := range v.h.packsOn(v.h.storageId()) {
		base := filepath.Join(packs, p.Name)
		err := linkPack(v.s.baseOf(v.r, p), base, place)
		if errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(v.r.head.Load().packs, among([]packFile{p})) {
			return errOutdated
		}
		errs = append(errs, asDamage(err), p.damage)
		if p.Bitmap {
			_ = os.Rename(base+graphExt, filepath.Join(dir, "objects", "info", "commit-graph")) // Git does without.
		}
	}
	if len(v.h.recents.objects) > 0 {
		source, err := v.source()
		if err == nil {
			err = writePack(filepath.Join(packs, "pack-recent"), source, v.h.recents.ids())
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (v *View) writeRefs(file io.Writer) error {
	w := bufio.NewWriterSize(file, 16<<10)
	_, _ = w.WriteString("# pack-refs with: peeled fully-peeled sorted \n") // Flush returns the first error.
	err := v.Refs("", func(ref *pb.Ref) bool {
		line := append(append(append(hex.AppendEncode(w.AvailableBuffer(), ref.Id), ' '), ref.Name...), '\n')
		if len(ref.Peeled) > 0 {
			line = append(hex.AppendEncode(append(line, '^'), ref.Peeled), '\n')
		}
		_, _ = w.Write(line)
		return true
	})
	return errors.Join(err, w.Flush())
}
