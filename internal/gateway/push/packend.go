package push

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"iter"

	"github.com/klauspost/compress/flate"

	"quorate/internal/git"
	"quorate/internal/git/wire"
)

// untilPackEnd returns a reader that ends with the pack that from begins with, for a client that keeps the stream
// open and waits. It follows the pack's structure, as a damaged pack never shows a checksum that fits. It must be closed.
//
// It reads from only during a Read of its own. So no read is left waiting beside the next one who reads the stream.
func untilPackEnd(from io.Reader, format git.Format) io.ReadCloser {
	p := &packReader{}
	p.next, p.stop = iter.Pull(func(yield func([]byte) bool) {
		err := skipPack(bufio.NewReaderSize(&yielding{from: from, yield: yield}, firstReadBytes), format)
		if _, corrupt := errors.AsType[flate.CorruptInputError](err); corrupt {
			err = errCorruptEntry
		} else if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		p.end = cmp.Or(err, io.EOF)
	})
	return p
}

// packReader returns the pieces that a coroutine yields, and then end.
type packReader struct {
	next  func() ([]byte, bool)
	stop  func()
	piece []byte
	end   error
}

func (p *packReader) Read(to []byte) (int, error) {
	if len(p.piece) == 0 {
		var more bool
		if p.piece, more = p.next(); !more {
			return 0, p.end
		}
	}
	n := copy(to, p.piece)
	p.piece = p.piece[n:]
	return n, nil
}

func (p *packReader) Close() error {
	p.stop()
	return nil
}

// yielding is a reader that yields all that it reads. It reads no more once that is refused.
type yielding struct {
	from    io.Reader
	yield   func([]byte) bool
	stopped bool
}

func (y *yielding) Read(p []byte) (n int, err error) {
	if !y.stopped {
		n, err = y.from.Read(p)
		y.stopped = n > 0 && !y.yield(p[:n])
	}
	if y.stopped {
		return 0, io.ErrClosedPipe
	}
	return n, err
}

var errCorruptEntry = wire.Error("pack is corrupt: an entry is malformed")

// A zlib stream is deflated data between these.
const zlibHeaderBytes, zlibTrailerBytes = 2, 4

func skipPack(in *bufio.Reader, format git.Format) error {
	header, err := in.Peek(wire.PackHeaderBytes)
	if err != nil {
		return err
	}
	objects, err := wire.PackObjects(header)
	if err != nil {
		return err
	}
	_, _ = in.Discard(len(header)) // It is buffered.
	inflater := flate.NewReader(in)
	for range objects {
		if err := skipEntryHeader(in, format); err != nil {
			return err
		}
		if err := inflater.(flate.Resetter).Reset(in, nil); err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, inflater); err != nil {
			return err
		}
		if _, err := in.Discard(zlibTrailerBytes); err != nil {
			return err
		}
	}
	_, err = in.Discard(format.Size())
	return err
}

// skipEntryHeader reads up to an entry's deflated data. The replicas check what the header says.
func skipEntryHeader(in *bufio.Reader, format git.Format) error {
	const offsetDelta, refDelta = 6, 7
	first, err := skipNumber(in)
	if err != nil {
		return err
	}
	skip := zlibHeaderBytes
	switch first >> 4 & 7 {
	case offsetDelta:
		if _, err := skipNumber(in); err != nil {
			return err
		}
	case refDelta:
		skip += format.Size()
	}
	_, err = in.Discard(skip)
	return err
}

// skipNumber reads bytes up to one whose top bit is clear, and returns the first.
func skipNumber(in *bufio.Reader) (first byte, err error) {
	first, err = in.ReadByte()
	for last := first; err == nil && last&0x80 != 0; {
		last, err = in.ReadByte()
	}
	return first, err
}
