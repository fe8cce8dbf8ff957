package push

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"quorate/internal/gateway"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/staging"
)

const firstReadBytes = 16 << 10

// pack is a push's pack: none, inline, or in a spool.
type pack struct {
	about  *pb.Pack
	inline []byte
	spool  staging.Spool
	// upload, unless nil, has been sending the spool to the nodes as it grew. It is given up past uploadLimit.
	upload      *staging.Upload
	uploadLimit uint64
	// stagedFor is the configuration whose nodes were last sent the spool.
	stagedFor *pb.Config
	// copied says that it joins packs which another region has accepted. Only the spool bounds its size.
	copied bool
	// storedBytes is what they have said that it adds to the repository, and release ends their hold on it.
	storedBytes uint64
	release     func()
	// senders may read the spool after the push has ended.
	senders sync.WaitGroup
}

// demote turns an inline pack into one that is staged.
func (p *pack) demote() {
	if p.spool == nil {
		p.spool = sharedSpool{bytes.NewReader(p.inline), func() {}}
	}
	p.about, p.inline = &pb.Pack{Hash: p.about.Hash, Size: p.about.Size, Staged: true}, nil
}

// stage hands a spooled pack to the repository's replicas, which keep it from any purge until it is discarded.
func (svc *Service) stage(ctx context.Context, repo string, position uint64, push *pb.Push, p *pack) (err error) {
	if p.release != nil {
		defer p.release() // Those of an earlier configuration.
	}
	ctx, p.release = context.WithCancel(ctx)
	p.stagedFor = svc.Map.Config(svc.Map.Group(repo))
	if upload := p.upload; upload != nil && upload.Config() == p.stagedFor {
		p.upload = nil
		p.storedBytes, err = upload.Stage(ctx, position, push)
		return err
	}
	p.abandonUpload()
	p.storedBytes, err = svc.Stager.Stage(ctx, p.stagedFor, repo, position, push, p.share())
	return err
}

// addedBytes returns what the pack counts for against a quota.
func (p *pack) addedBytes() uint64 { return max(p.about.GetSize(), p.storedBytes) }

// share returns the spool, which stays open at least until the result is closed.
func (p *pack) share() staging.Spool {
	p.senders.Add(1)
	return sharedSpool{p.spool, p.senders.Done}
}

type sharedSpool struct {
	io.ReaderAt
	end func()
}

func (l sharedSpool) Close() error {
	l.end()
	return nil
}

func (p *pack) discard() {
	p.abandonUpload()
	if p.release != nil {
		p.release()
	}
	if p.spool != nil {
		go func() {
			p.senders.Wait()
			p.spool.Close()
		}()
	}
}

// receivePack reads a pack to its end. It stays in memory while it is small and memory is plentiful.
// It calls large, unless that is nil, once the spool has more than an inline pack may and the client is still sending.
func (svc *Service) receivePack(s *gateway.Session, idBytes int, p *pack, large func()) error {
	var in io.Reader = s
	if s.Stateful {
		bounded := untilPackEnd(s, formatOf(idBytes))
		defer bounded.Close()
		in = bounded
	}
	data, err := readSmall(in, s)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	whole := err != nil
	objects, err := wire.PackObjects(data)
	switch {
	case err != nil:
		return err
	case int64(len(data)) > int64(svc.limits.MaxPackBytes) && !p.copied:
		return svc.packTooLarge()
	case !whole:
		request.From(s.Ctx).Large = len(data) > protocol.MaxInlinePackBytes
		return offloop.Do(func() error { return svc.spoolPack(s, io.MultiReader(bytes.NewReader(data), in), p, large) })
	case objects > 0:
		p.about, p.inline = protocol.InlinePack(data), data
		return nil
	}
	sum := formatOf(idBytes).Checksum()
	sum.Write(data[:wire.PackHeaderBytes])
	if !bytes.Equal(sum.Sum(nil), data[wire.PackHeaderBytes:]) {
		return wire.Error("pack is corrupt: its checksum does not match")
	}
	return nil
}

func formatOf(idBytes int) git.Format {
	if idBytes == git.SHA256.Size() {
		return git.SHA256
	}
	return git.SHA1
}

func (svc *Service) packTooLarge() error {
	return gateway.OverLimit("the pack's size in bytes is", "max_pack_bytes", int64(svc.limits.MaxPackBytes))
}

// readSmall reads until io.EOF, which it returns, or until it should hold no more.
func readSmall(in io.Reader, s *gateway.Session) ([]byte, error) {
	hint := int(min(s.SizeHint, protocol.MaxInlinePackBytes))
	data := make([]byte, 0, min(cmp.Or(hint, firstReadBytes)+1, firstReadBytes))
	for {
		n, err := in.Read(data[len(data):cap(data)])
		data = data[:len(data)+n]
		if len(data) > protocol.MaxInlinePackBytes && errors.Is(err, io.EOF) {
			return data, nil // The spool meets the end again.
		}
		if err != nil || len(data) > protocol.MaxInlinePackBytes {
			return data, err
		}
		if len(data) == cap(data) {
			more := min(max(len(data), firstReadBytes, hint+1-len(data)), protocol.MaxInlinePackBytes+1-len(data))
			if !s.Memory.TakeSpare(int64(more)) && len(data) >= wire.PackHeaderBytes {
				return data, nil
			}
			data = append(make([]byte, 0, len(data)+more), data...)
		}
	}
}
