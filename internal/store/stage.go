package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	"quorate/internal/store/disk"
	"quorate/internal/store/objects"
)

// spoolStepBytes of a pack are synced at a time. One sync of gigabytes would
// hold up the log's, and with it every push, on all its replicas at once.
const spoolStepBytes = 8 << 20

// Stage takes in the pack that push.Pack describes, verifies its hash, checks
// it by push.Rules and makes it durable. If the same pack is staged or being
// staged, it waits for that and may leave data unread. A *git.Rejection is
// the push's fault. After a *git.Missing the pack is kept, though not
// durably, and View.Check tries again.
func (s *Store) Stage(ctx context.Context, repo string, push *pb.Push, data io.Reader) error {
	return s.stage(ctx, repo, push, func(p *stagedPack) error {
		defer p.dropPartial()
		return s.receive(p, push.Pack, 0, data)
	})
}

// Resume is Stage for a copy whose data starts at an offset, which is at most
// what Received says. If the copy is cut off, what arrived stays for the next.
func (s *Store) Resume(ctx context.Context, repo string, push *pb.Push, offset uint64, data io.Reader) error {
	return s.stage(ctx, repo, push, func(p *stagedPack) error { return s.receive(p, push.Pack, offset, data) })
}

// Received returns how many bytes of a pack Resume can do without. That is never all.
func (s *Store) Received(ctx context.Context, repo string, pack *pb.Pack) (uint64, error) {
	p, err := s.staging.take(ctx, repo, pack)
	if err != nil {
		return 0, err
	}
	defer p.release()
	if p.partial != "" {
		if info, err := os.Stat(p.partial + objects.PackExt); err == nil {
			return min(uint64(info.Size()), pack.Size-1), nil
		}
	}
	return 0, nil
}

func (s *Store) stage(ctx context.Context, repo string, push *pb.Push, receive func(*stagedPack) error) error {
	if len(push.Pack.GetHash()) != sha256.Size {
		return errors.New("the push describes no pack")
	}
	p, err := s.staging.take(ctx, repo, push.Pack)
	if err != nil {
		return err
	}
	defer p.release()
	defer s.staging.touch(p)
	if p.ready != "" {
		if row, err := s.Row(repo); err != nil || row.State.Meta.GetStorageId() == p.storageID {
			return err
		}
		p.discard()
	}
	if p.raw == "" {
		if err := receive(p); err != nil {
			return err
		}
	}
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.h.storageID() == 0 { // This replica is behind, and does not know the object format.
		return &git.Missing{IDs: [][]byte{push.Pack.Hash}}
	}
	return v.finishStaging(s.intake(repo, v.h.source()), push, p)
}

// receive adds data to the first offset bytes of p's partial file, and makes that its raw one.
func (s *Store) receive(p *stagedPack, pack *pb.Pack, offset uint64, data io.Reader) error {
	if err := s.space.admit(pack.Size - offset); err != nil {
		p.dropPartial()
		return err
	}
	p.partial = cmp.Or(p.partial, s.path(tempDir, disk.UniqueName()))
	file, err := os.OpenFile(p.partial+objects.PackExt, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.CopyN(hash, file, int64(offset)); err != nil {
		p.dropPartial()
		return fmt.Errorf("the start of the pack is gone: %w", err)
	}
	size, err := s.spool(file, io.TeeReader(io.LimitReader(data, int64(pack.Size-offset)+1), hash))
	if err != nil {
		return err
	}
	if offset+size != pack.Size || !bytes.Equal(hash.Sum(nil), pack.Hash) {
		p.dropPartial()
		return errors.New("the pack that arrived is not the one that the push describes")
	}
	p.raw, p.partial = p.partial, ""
	return file.Truncate(int64(pack.Size)) // An earlier source may have sent too much.
}

// spool copies a pack to a scratch file for as long as there is space.
func (s *Store) spool(file *os.File, data io.Reader) (size uint64, _ error) {
	for {
		n, err := io.CopyN(file, data, spoolStepBytes)
		if err == nil {
			err = file.Sync()
		}
		size += uint64(n)
		s.space.free.Add(-n)
		if err == io.EOF { //nolint:errorlint // Only the bare error is the stream's end.
			return size, nil
		} else if err := errors.Join(err, s.space.admit(0)); err != nil {
			return size, err
		}
	}
}

// finishStaging checks a raw pack. It goes on if the sender leaves, as the run will want the result.
func (v *View) finishStaging(repo intake.Repo, push *pb.Push, p *stagedPack) error {
	err := repo.Stage(v.s.ctx, push.Rules, p.raw+objects.PackExt)
	if missing := (*git.Missing)(nil); errors.As(err, &missing) {
		_, _ = os.Remove(p.raw+objects.IndexExt), os.Remove(p.raw+objects.EdgeExt)
		return err
	}
	p.storageID, p.format = v.h.storageID(), v.h.format()
	p.ready = v.s.path(stagedDir, fmt.Sprintf("%s-%x-%d", p.key, p.storageID, p.format))
	if err == nil {
		err = v.s.syncChecked(p.raw)
	}
	for _, ext := range stagedExts {
		if err == nil {
			err = v.s.disk.FS.Rename(p.raw+ext, p.ready+ext)
		}
	}
	if err == nil {
		err = v.s.disk.Sync(v.s.path(stagedDir))
	}
	if err != nil {
		p.discard()
	}
	p.raw = ""
	return err
}

// syncChecked syncs the files that intake has made of a large pack.
func (s *Store) syncChecked(base string) error {
	for _, ext := range stagedExts {
		if _, err := s.disk.SyncLarge(base + ext); err != nil {
			return err
		}
	}
	return nil
}

func (v *View) checkStaged(repo intake.Repo, push *pb.Push, earlier *intake.Checked, result *checked) error {
	p, err := v.s.staging.take(v.s.ctx, v.r.name, push.Pack)
	if err != nil {
		return err
	}
	defer p.release()
	if p.raw != "" {
		if err := v.finishStaging(repo, push, p); err != nil {
			return err
		}
	}
	if p.ready == "" || p.storageID != v.h.storageID() {
		return replica.ErrNoPack
	}
	result.staged, result.file = p, v.s.objects.File(p.ready, p.format)
	if _, err := result.file.Len(); errors.Is(err, git.ErrDamaged) {
		p.discard()
		return replica.ErrNoPack
	}
	result.Checked, err = repo.CheckStaged(push, result.file, earlier)
	if errors.Is(err, git.ErrDamaged) {
		p.discard()
	}
	return err
}

// Staged returns a staged pack as the client sent it, or replica.ErrNoPack. It waits for a Stage in progress.
func (s *Store) Staged(ctx context.Context, repo string, described *pb.Pack) (io.ReadCloser, error) {
	p, err := s.staging.take(ctx, repo, described)
	if err != nil {
		return nil, err
	}
	defer p.release()
	if p.ready == "" {
		return nil, replica.ErrNoPack
	}
	file, err := pack.Open(p.ready+objects.PackExt, p.format) // Its own descriptors outlast an expiry.
	if err != nil {
		return nil, fmt.Errorf("%w: %s", replica.ErrNoPack, err.Error())
	}
	reader, writer := io.Pipe()
	go func() {
		defer file.Close()
		writer.CloseWithError(intake.Original(writer, file))
	}()
	return reader, nil
}
