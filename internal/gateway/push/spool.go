package push

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/admission"
	"quorate/internal/base/jobs"
	"quorate/internal/gateway"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// spoolReadBytes are written and hashed while as many more are read.
	spoolReadBytes = 256 << 10
	// To take in a byte, hash it and pass it on to the nodes costs as much as to send this many.
	spoolCost = 4
)

var errSpool = fmt.Errorf("%w: this gateway cannot store a large pack now, try again shortly", admission.ErrBusy)

// spool is a file with no name, so nothing is left of it however the gateway ends.
type spool struct {
	*os.File
	room admission.Reservation
}

func (s *spool) Close() error {
	defer s.room.Release()
	return s.File.Close()
}

func (svc *Service) newSpool(repo string) (*spool, error) {
	var file *os.File // If it is made too late, the collector closes it.
	err := svc.Disk.Do(func() (err error) {
		if file, err = os.CreateTemp(cmp.Or(svc.Config.Spool, svc.Config.State), "spool-"); err != nil {
			return err
		}
		if err = os.Remove(file.Name()); err != nil {
			file.Close()
		}
		return err
	})
	if err != nil {
		return nil, svc.spoolFailed(err)
	}
	return &spool{file, svc.Spool.For(repo)}, nil
}

// spoolPack is receivePack for a pack that does not stay in memory.
func (svc *Service) spoolPack(s *gateway.Session, in io.Reader, p *pack, large func()) error {
	spool, err := svc.newSpool(s.Repo)
	if err != nil {
		return err
	}
	p.spool = spool
	bufferBytes := firstReadBytes
	if s.Memory.TakeSpare(2 * spoolReadBytes) {
		bufferBytes = spoolReadBytes
	}
	next, other := make([]byte, bufferBytes), make([]byte, bufferBytes)
	hash, size := sha256.New(), int64(0)
	transfer := jobs.SharedTransfers().Begin(s.Repo, s.Subject)
	defer transfer.End()
	var storing errgroup.Group
	defer storing.Wait() //nolint:errcheck // Only after another failure is anything left to wait for.
	for ended := false; !ended; next, other = other, next {
		data, err := svc.readPiece(in, next, size, p, spool)
		if ended = errors.Is(err, io.EOF); err != nil && !ended {
			return err
		}
		if err := storing.Wait(); err != nil {
			return svc.spoolFailed(err)
		}
		if !ended && size > protocol.MaxInlinePackBytes && large != nil {
			large()
			large = nil
		}
		p.grew(size)
		size += int64(len(data))
		storing.Go(func() error { return svc.Disk.Do(func() error { return writeAll(spool, data) }) })
		storing.Go(func() error { return writeAll(hash, data) })
		if err := transfer.Sent(s.Ctx, spoolCost*len(data)); err != nil {
			return err
		}
	}
	if err := storing.Wait(); err != nil {
		return svc.spoolFailed(err)
	}
	p.about = &pb.Pack{Hash: hash.Sum(nil), Size: uint64(size), Staged: size > protocol.MaxInlinePackBytes}
	if p.about.Staged {
		p.grew(size)
		return nil
	}
	if err := s.Memory.Take(size); err != nil {
		return err
	}
	p.inline = make([]byte, size)
	if _, err := spool.ReadAt(p.inline, 0); err != nil {
		return svc.spoolFailed(err)
	}
	return nil
}

// readPiece fills buffer with what follows the first bytes of a pack, unless it fails. It holds each read against the limits.
func (svc *Service) readPiece(in io.Reader, buffer []byte, before int64, p *pack, spool *spool) ([]byte, error) {
	for filled := 0; filled < len(buffer); {
		n, err := in.Read(buffer[filled:])
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if filled += n; before+int64(filled) > int64(svc.limits.MaxPackBytes) && !p.copied {
			return nil, svc.packTooLarge()
		}
		if err := cmp.Or(spool.room.Take(int64(n)), err); err != nil {
			return buffer[:filled], err
		}
	}
	return buffer, nil
}

func writeAll(to io.Writer, data []byte) error {
	_, err := to.Write(data)
	return err
}

func (svc *Service) spoolFailed(err error) error {
	svc.Log.Error("cannot spool a pack", "error", err)
	return errSpool
}
