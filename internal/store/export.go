package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/git/stock"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// Exported describes what Export wrote.
type Exported struct {
	Position uint64 `json:"position"`
	Refs     int    `json:"refs"`
	// Recorded says that the replica holds a later entry, which is not published and is left out.
	Recorded bool `json:"recorded"`
	// Diverged says that the replica was waiting for repair.
	Diverged bool `json:"wrong"`
	// State is what was written, and Disk the id of the disk that had it.
	State *pb.State `json:"-"`
	Disk  uint64    `json:"-"`
	// Stored is the repository's stored name.
	Stored string `json:"-"`
}

// Export writes one replica in a stopped node's data folder as an ordinary
// bare repository at out, which must be absent or empty. It writes nothing to the data folder.
func Export(dir, repo, out string) (Exported, error) {
	if children, _ := os.ReadDir(out); len(children) > 0 {
		return Exported{}, fmt.Errorf("%s is not empty", out)
	}
	s, err := Open(Options{Dir: dir, readOnly: true, exportTo: out})
	if err != nil {
		return Exported{}, err
	}
	defer s.Close()
	stored, err := s.storedAs(repo)
	if err != nil {
		return Exported{}, err
	}
	v, err := s.Read(stored)
	if err != nil {
		return Exported{}, err
	}
	defer v.Close()
	row := v.Row()
	if !protocol.Exists(row.State) && row.State.GetMeta().GetStorageId() == 0 { // A deleted one keeps its contents until it is purged.
		return Exported{}, fmt.Errorf("%s holds no repository %q", dir, repo)
	}
	copyFile := func(from, to string) error { return vfs.Copy(s.disk.FS, from, to) }
	if err := v.downTo(space.None).layOut(out, v.writeRefs, copyFile); err != nil {
		return Exported{}, err
	}
	if err := s.tidyPacks(out, v.state.format()); err != nil {
		return Exported{}, err
	}
	if protocol.IsFork(v.state.meta()) { // Even without links, as a repair may have brought a relative's object as a delta's base.
		if err := s.dropUnreached(out); err != nil {
			return Exported{}, err
		}
	}
	all, err := v.state.tables.Refs.All()
	if err != nil {
		return Exported{}, err
	}
	boot := &pb.Watermark{}
	if _, err := s.db.Get([]byte{db.BootKey}, boot); err != nil {
		return Exported{}, err
	}
	if err := s.disk.SyncTree(out); err != nil {
		return Exported{}, err
	}
	if err := v.state.published().VerifyFiles(); err != nil {
		return Exported{}, fmt.Errorf("%s was written from damaged files, so export another replica: %w", out, err)
	}
	return Exported{row.State.Position, len(all), row.Recorded != nil, row.Diverged, row.State, boot.Disk, stored}, nil
}

// StoppedRow returns a repository's row in a stopped node's data folder, and the id of its disk. It writes nothing outside scratch.
func StoppedRow(dir, repo, scratch string) (_ *pb.Row, disk uint64, _ error) {
	s, err := Open(Options{Dir: dir, readOnly: true, exportTo: scratch})
	if err != nil {
		return nil, 0, err
	}
	defer s.Close()
	boot := &pb.Watermark{}
	if _, err := s.db.Get([]byte{db.BootKey}, boot); err != nil {
		return nil, 0, err
	}
	row, err := s.Row(repo)
	return row, boot.Disk, err
}

// dropUnreached keeps what only a fork's relatives have out of its export.
func (s *Store) dropUnreached(dir string) error {
	if err := os.RemoveAll(filepath.Join(dir, "objects", "info", "commit-graph")); err != nil {
		return err
	}
	return stock.Run(stock.Git{Dir: dir}.Command(s.ctx, "repack", "-a", "-d", "--quiet"))
}

// tidyPacks puts each pack's bases before their deltas, and names it by its checksum as Git does.
// Git's maintenance never removes one with a shorter name.
func (s *Store) tidyPacks(dir string, format git.Format) error {
	folder := filepath.Join(dir, "objects", "pack")
	files, err := os.ReadDir(folder)
	if err != nil {
		return err
	}
	for _, file := range files {
		name, isPack := strings.CutSuffix(file.Name(), objects.PackExt)
		if !isPack {
			continue
		}
		base := filepath.Join(folder, name)
		if err := s.putBasesFirst(base, format); err != nil && !errors.Is(err, git.ErrDamaged) { // A damaged one stays as it is, and is reported later.
			return err
		}
		p, err := pack.Open(base+objects.PackExt, format)
		if err != nil {
			return err
		}
		checksum, err := p.Checksum()
		named := filepath.Join(folder, fmt.Sprintf("pack-%x", checksum))
		if err := errors.Join(err, p.Close(), objects.Link(base, named, os.Rename)); err != nil {
			return err
		}
	}
	return nil
}

// putBasesFirst writes an exported pack again if a delta comes before its base, as in that of a large push.
func (s *Store) putBasesFirst(base string, format git.Format) error {
	p, err := pack.Open(base+objects.PackExt, format)
	if err != nil {
		return err
	}
	defer p.Close()
	if late, err := p.HasLateBase(); !late {
		return err
	}
	ids, err := p.IDs()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(filepath.Dir(base), "tmp-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	source := &pack.Source{ObjectFormat: format, Files: []*pack.File{p}, Cache: pack.NewCache(privateCacheBytes), Scratch: pack.Scratch{Dir: scratch}}
	made := filepath.Join(scratch, "pack")
	if err := objects.WritePack(s.disk, made, source, ids); err != nil {
		return err
	}
	if err := objects.Link(base, base, func(old, _ string) error { return os.Remove(old) }); err != nil {
		return err
	}
	return objects.Link(made, base, os.Rename)
}
