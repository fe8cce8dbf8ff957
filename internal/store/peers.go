package store

import (
	"context"
	"errors"
	"io"
	"time"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/disk"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
)

// inProcess bounds the work that is done for a peer or a check without stock Git.
var inProcess = fetch.Budget{Objects: 10_000, Bytes: 16 << 20}

// Import durably adds a peer's pack, which may be thin, to a storage id, which need
// not be the published one. It fails unless all that the pack refers to is in it or on that storage id.
func (s *Store) Import(ctx context.Context, repo string, storageID uint64, format pb.ObjectFormat, data io.Reader) error {
	return s.importDownTo(ctx, space.Growth, repo, storageID, format, data, nil)
}

// ImportForPurge is Import for a snapshot that brings a purge. It may use the reserve, or a
// replica that fell behind when its disk filled could never reach the purge that frees it.
func (s *Store) ImportForPurge(ctx context.Context, repo string, storageID uint64, format pb.ObjectFormat, data io.Reader) error {
	return s.importDownTo(ctx, space.Purge, repo, storageID, format, data, nil)
}

// importDownTo stores nothing if allow, unless nil, refuses the repository as it is by then.
func (s *Store) importDownTo(
	ctx context.Context, floor space.Floor, repo string, storageID uint64, format pb.ObjectFormat, data io.Reader, allow func(*pb.Meta) error,
) error {
	raw := s.path(disk.TempDir, disk.UniqueName())
	defer s.objects.Remove(raw)
	scan := intake.NewScan(git.Format(format), s.objects.Scratch[floor], intake.Trusted)
	defer scan.Free()
	if err := s.staged.Spool(ctx, floor, raw+objects.PackExt, data, scan); err != nil {
		return err
	}
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	source := v.state.objectsOn(storageID).Source(git.Format(format))
	checker := s.intake(repo, source)
	source.Scratch = s.objects.Scratch[floor]
	if err := checker.StageScanned(ctx, intake.Trusted, raw+objects.PackExt, scan); err != nil {
		return err
	}
	file := s.objects.File(raw, source.Format())
	if count, err := file.Len(); count == 0 {
		return err
	}
	if _, err := checker.CheckStaged(&pb.Push{Rules: intake.Trusted}, file, nil); err != nil {
		return err
	}
	if err := s.staged.SyncChecked(raw); err != nil { // Now, as the repository's writes wait during the change.
		return err
	}
	if !v.state.listed {
		if err := s.enlist(repo); err != nil {
			return err
		}
	}
	return s.update(repo, durably, func(c *change) error {
		if allow != nil {
			if err := allow(c.meta()); err != nil {
				return err
			}
		}
		if c.era != v.state.era {
			return replica.ErrRecheck
		}
		p, err := c.objects.NewPack(storageID, source.Format(), func(base string) error { return objects.Link(raw, base, s.disk.FS.Link) })
		if err != nil {
			return err
		}
		p.BorrowedMs = time.Now().UnixMilli()
		c.addPack(p)
		c.r.pruning.spoil()
		c.ensureListed()
		return nil
	})
}

// enlist gives a repository a row before it gets its first file. Only by the row do the scrub and a purge find what a crash leaves.
func (s *Store) enlist(name string) error {
	return s.update(name, durably, func(c *change) error { c.ensureListed(); return nil })
}

// Lacks returns those of ids that a storage id does not hold. What it holds, it holds with all that it refers to.
func (s *Store) Lacks(repo string, storageID uint64, format pb.ObjectFormat, ids [][]byte) ([][]byte, error) {
	v, err := s.Read(repo)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	return sift(v.state.objectsOn(storageID).Source(git.Format(format)), ids, false)
}

// sift returns those of ids that a source holds, or those that it does not.
func sift(source *pack.Source, ids [][]byte, held bool) (result [][]byte, err error) {
	for _, id := range ids {
		if has, err := source.Has(git.IDOf(id)); err != nil {
			return nil, err
		} else if has == held {
			result = append(result, id)
		}
	}
	return result, nil
}

// WritePack writes a thin pack of what wants reach and haves do not. Haves
// that are not here are ignored; wants that are not give a *git.Missing.
func (v *View) WritePack(ctx context.Context, w io.Writer, wants, haves [][]byte) error {
	source := v.state.source()
	missing, err := sift(source, wants, false)
	if len(missing) > 0 {
		return &git.Missing{IDs: missing[:1]}
	}
	if err == nil {
		haves, err = sift(source, haves, true)
	}
	if err != nil {
		return err
	}
	request := &pb.Fetch{Wants: wants, Haves: haves, Done: true, Thin: true}
	fetched, err := fetch.Answer(source, request, nil, inProcess)
	if err == nil {
		_, err = w.Write(fetched.Pack)
	}
	if !errors.Is(err, git.ErrLarge) {
		return err
	}
	request.Offsets = true
	return v.WriteHuge(ctx, w, request)
}
