package store

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/intake"
	"quorate/internal/git/stock"
)

// inProcess bounds the work that is done for a peer or a check without stock Git.
var inProcess = fetch.Budget{Objects: 10_000, Bytes: 16 << 20}

// Import durably adds a peer's pack, which may be thin, to a storage id, which need
// not be the published one. It fails unless all that the pack refers to is in it or on that storage id.
func (s *Store) Import(ctx context.Context, repo string, storageId uint64, format pb.ObjectFormat, data io.Reader) error {
	raw := s.path(tempDir, uniqueName())
	spooled, err := os.OpenFile(raw+packExt, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer removePack(raw)
	_, err = s.spool(spooled, data)
	if err := errors.Join(err, spooled.Close()); err != nil {
		return err
	}
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	source, err := s.source(v.r, v.h, storageId, git.Format(format))
	if err != nil {
		return err
	}
	checker := s.intake(repo, source)
	if err := checker.Stage(ctx, intake.Trusted, raw+packExt); err != nil {
		return err
	}
	file, err := mapPack(raw, source.Format())
	if err != nil {
		return err
	}
	defer file.Close()
	if file.Len() == 0 {
		return nil
	}
	if _, err := checker.CheckStaged(&pb.Push{Rules: intake.Trusted}, file, nil); err != nil {
		return err
	}
	return s.update(repo, durably, func(c *change) error {
		if c.era != v.h.era {
			return replica.ErrRecheck
		}
		p, err := s.newPack(c.r, storageId, source.Format(), func(base string) error { return linkPack(raw, base, os.Link) })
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

// Lacks returns those of ids that a storage id does not hold. What it holds, it holds with all that it refers to.
func (s *Store) Lacks(repo string, storageId uint64, format pb.ObjectFormat, ids [][]byte) ([][]byte, error) {
	v, err := s.Read(repo)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	if _, err := s.source(v.r, v.h, storageId, git.Format(format)); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id []byte) bool { return v.h.holds(storageId, git.IDOf(id)) }), nil
}

// held returns those of ids that are published.
func (h *head) held(ids [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(ids), func(id []byte) bool { return !h.holds(h.storageId(), git.IDOf(id)) })
}

// WritePack writes a thin pack of what wants reach and haves do not. Haves
// that are not here are ignored; wants that are not give a *git.Missing.
func (v *View) WritePack(ctx context.Context, w io.Writer, wants, haves [][]byte) error {
	source, err := v.source()
	if err != nil {
		return err
	}
	for _, id := range wants {
		if !v.h.holds(v.h.storageId(), git.IDOf(id)) {
			return &git.Missing{IDs: [][]byte{id}}
		}
	}
	haves = v.h.held(haves)
	fetched, err := fetch.Answer(source, &pb.Fetch{Wants: wants, Haves: haves, Done: true, Thin: true}, nil, inProcess)
	if err == nil {
		_, err = w.Write(fetched.Pack)
	}
	if !errors.Is(err, git.ErrLarge) {
		return err
	}
	dir, err := v.GitDir()
	if err != nil {
		return err
	}
	defer dir.Close()
	cmd := dir.git().Command(ctx, "pack-objects", "--quiet", "--revs", "--thin", "--delta-base-offset", "--stdout")
	cmd.Stdin, cmd.Stdout = stock.Revisions(wants, haves), w
	return stock.Run(cmd)
}
