package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/protocol"
	"quorate/internal/replica"
)

// spoolStepBytes of a pack are synced at a time. One sync of gigabytes would
// hold up the log's, and with it every push, on all its replicas at once.
const spoolStepBytes = 8 << 20

// Stage takes in the pack that push.Pack describes, verifies its hash, checks
// it by push.Rules and makes it durable. If the same pack is staged or being
// staged, it waits for that and may leave data unread. A *git.Rejection is
// the push's fault. After a *git.Missing the pack is kept, though not
// durably, and View.Check tries again.
func (s *Store) Stage(ctx context.Context, repo string, push *protocol.Push, data io.Reader) error {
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
		if row, err := s.Row(repo); err != nil || row.State.Meta.GetShelf() == p.shelf {
			return err
		}
		p.discard()
	}
	if p.raw == "" {
		if p.raw, err = s.receive(push.Pack, data); err != nil {
			return err
		}
	}
	v, err := s.Read(repo)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.h.shelf() == 0 { // This replica is behind, and does not know the object format.
		return &git.Missing{IDs: [][]byte{push.Pack.Hash}}
	}
	source, err := v.source()
	if err != nil {
		return err
	}
	return v.finishStaging(s.intake(repo, source), push, p)
}

// receive writes a pack to the scratch folder, and returns its name.
func (s *Store) receive(pack *protocol.Pack, data io.Reader) (string, error) {
	if err := s.space.admit(pack.Size); err != nil {
		return "", err
	}
	hash := sha256.New()
	base, size, err := s.spool(io.TeeReader(io.LimitReader(data, int64(pack.Size)+1), hash))
	if err == nil && (size != pack.Size || !bytes.Equal(hash.Sum(nil), pack.Hash)) {
		removePack(base)
		return "", errors.New("the pack that arrived is not the one that the push describes")
	}
	return base, err
}

// spool copies a pack to the scratch folder for as long as there is space.
func (s *Store) spool(data io.Reader) (base string, size uint64, err error) {
	base = s.path(tempDir, uniqueName())
	err = writeFile(base+packExt, func(file io.Writer) error {
		for {
			n, err := io.CopyN(file, data, spoolStepBytes)
			if err == nil {
				err = syncPath(base + packExt)
			}
			size += uint64(n)
			s.space.free.Add(-n)
			if err == io.EOF { //nolint:errorlint // Only the bare error is the stream's end.
				return nil
			} else if err := errors.Join(err, s.space.admit(0)); err != nil {
				return err
			}
		}
	})
	if err != nil {
		removePack(base)
		return "", 0, err
	}
	return base, size, nil
}

// finishStaging checks a raw pack. It goes on if the sender leaves, as the run will want the result.
func (v *View) finishStaging(repo intake.Repo, push *protocol.Push, p *stagedPack) error {
	err := repo.Stage(v.s.ctx, push.Rules, p.raw+packExt)
	if missing := (*git.Missing)(nil); errors.As(err, &missing) {
		_, _ = os.Remove(p.raw+indexExt), os.Remove(p.raw+edgeExt)
		return err
	}
	p.shelf, p.format = v.h.shelf(), v.h.format()
	p.ready = v.s.path(stagedDir, fmt.Sprintf("%s-%x-%d", p.key, p.shelf, p.format))
	for _, ext := range stagedExts {
		if err == nil {
			err = os.Rename(p.raw+ext, p.ready+ext)
		}
	}
	if err == nil {
		err = syncPath(v.s.path(stagedDir))
	}
	if err != nil {
		p.discard()
	}
	p.raw = ""
	return err
}

func (v *View) checkStaged(repo intake.Repo, push *protocol.Push, earlier *intake.Checked, result *checked) error {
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
	if p.ready == "" || p.shelf != v.h.shelf() {
		return replica.ErrNoPack
	}
	file, err := mapPack(p.ready, p.format)
	if err == nil {
		result.staged, result.file = p, file
		result.Checked, err = repo.CheckStaged(push, file, earlier)
	}
	if errors.Is(err, git.ErrDamaged) {
		p.discard()
		if file == nil {
			return replica.ErrNoPack
		}
	}
	return err
}

// Staged returns a staged pack as the client sent it, or replica.ErrNoPack. It waits for a Stage in progress.
func (s *Store) Staged(ctx context.Context, repo string, pack *protocol.Pack) (io.ReadCloser, error) {
	p, err := s.staging.take(ctx, repo, pack)
	if err != nil {
		return nil, err
	}
	defer p.release()
	if p.ready == "" {
		return nil, replica.ErrNoPack
	}
	file, err := mapPack(p.ready, p.format)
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
