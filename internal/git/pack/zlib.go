package pack

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash"
	"hash/adler32"
	"io"
	"math"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zlib"

	"quorate/internal/git/inflate"
)

const (
	// storeBelowBytes is where building a Huffman code costs more than the bytes that it saves.
	storeBelowBytes = 1 << 10
	// maxDeflateRatio is the most that a byte of a zlib stream can stand for.
	maxDeflateRatio = 1032
	// A zlib stream is a header, deflate blocks and a checksum.
	zlibHeaderBytes, zlibSumBytes = 2, 4
)

var errStream = errors.New("zlib stream is damaged or not of the declared size")

// stream is a zlib stream, of a length that only inflating tells. Its first
// bytes are buffered. The rest, if there is a file, is read from next on, up to end.
type stream struct {
	buffered  []byte
	file      io.ReaderAt
	next, end int
	// guess is how much the next read takes.
	guess uint64
	// taken counts the bytes that Read has returned, and failure is the file's.
	taken   int
	failure error
}

func (s *stream) Read(p []byte) (n int, err error) {
	const minReadBytes = 1 << 10
	switch {
	case len(s.buffered) > 0:
		n = copy(p, s.buffered)
		s.buffered = s.buffered[n:]
	case s.next >= s.end:
		return 0, io.EOF
	default:
		want := min(len(p), s.end-s.next, int(min(max(s.guess, minReadBytes), math.MaxInt32)))
		n, err = s.file.ReadAt(p[:want], int64(s.next))
		if n < want {
			s.failure = AsDamage(err)
			return 0, err
		}
		s.next += n
	}
	s.taken += n
	return n, nil
}

// inflate has read take all that the stream holds, and returns the stream's length.
func (s *stream) inflate(read func(*inflater) error) (length int, err error) {
	if s.file == nil {
		return inflateBytes(s.buffered, read)
	}
	z := inflaters.Get().(*inflater)
	defer z.release()
	z.buffer.Reset(s)
	err = z.run(z.buffer, read)
	return s.taken - z.buffer.Buffered(), cmp.Or(s.failure, err)
}

// inflater reads through one of two types for which package flate has its own fast code.
type inflater struct {
	bytes  bytes.Reader
	buffer *bufio.Reader
	flate  io.Reader
	sum    hash.Hash32
	chunk  [32 << 10]byte
}

var inflaters = sync.Pool{New: func() any {
	return &inflater{buffer: bufio.NewReaderSize(nil, 32<<10), flate: flate.NewReader(new(bytes.Reader)), sum: adler32.New()}
}}

func (z *inflater) release() {
	z.bytes.Reset(nil)
	z.buffer.Reset(nil)
	inflaters.Put(z)
}

func (z *inflater) Read(p []byte) (int, error) {
	n, err := z.flate.Read(p)
	z.sum.Write(p[:n])
	return n, err
}

func (z *inflater) run(in flate.Reader, read func(*inflater) error) error {
	header, sum := z.chunk[:zlibHeaderBytes], z.chunk[:zlibSumBytes]
	if _, err := io.ReadFull(in, header); err != nil || !plainHeader(header) {
		return errStream
	}
	z.sum.Reset()
	if z.flate.(flate.Resetter).Reset(in, nil) != nil || read(z) != nil {
		return errStream
	}
	if n, err := z.Read(z.chunk[:1]); n > 0 || !errors.Is(err, io.EOF) {
		return errStream
	}
	if _, err := io.ReadFull(in, sum); err != nil || binary.BigEndian.Uint32(sum) != z.sum.Sum32() {
		return errStream
	}
	return nil
}

// plainHeader reports whether a stream begins as one of deflate, with a window of up to 32 KiB and no preset dictionary.
func plainHeader(in []byte) bool {
	return in[0]&0x8f == 0x08 && in[1]&0x20 == 0 && binary.BigEndian.Uint16(in)%31 == 0
}

func inflateBytes(in []byte, read func(*inflater) error) (length int, err error) {
	z := inflaters.Get().(*inflater)
	defer z.release()
	z.bytes.Reset(in)
	if err := z.run(&z.bytes, read); err != nil {
		return 0, err
	}
	return len(in) - z.bytes.Len(), nil
}

// Inflate fills out from the zlib stream at the start of in, which must hold
// just that much, and returns the stream's length.
func Inflate(out, in []byte) (int, error) { return (&stream{buffered: in}).fill(out) }

// readAhead buffers all of a stream that inflates to that size, unless that is large or the stream is wasteful.
func (s *stream) readAhead(size uint64) {
	const maxBytes, overheadBytes = 1 << 20, 32
	more := min(int(size+size/1024)+overheadBytes-len(s.buffered), s.end-s.next)
	if s.file == nil || size > maxBytes || more <= 0 {
		return
	}
	// A failure may be that of a later entry. If not, the slow way meets it again.
	if all, err := ReadFull(s.file, int64(s.next-len(s.buffered)), len(s.buffered)+more); err == nil {
		s.buffered, s.next = all, s.next+more
	}
}

// fill is inflate into out, whose length must be the content's.
func (s *stream) fill(out []byte) (length int, err error) {
	if in := s.buffered; len(in) > zlibHeaderBytes && plainHeader(in) {
		if length, ok := inflate.Try(out, in[zlibHeaderBytes:]); ok {
			return zlibHeaderBytes + length, nil
		}
	}
	slow := *s // Only this copy goes to the heap.
	return slow.inflate(filling(out))
}

// InflateTo is Inflate for size bytes that need not fit in memory.
func InflateTo(out io.Writer, size uint64, in []byte) (int, error) {
	return inflateBytes(in, copying(out, size))
}

func filling(out []byte) func(*inflater) error {
	return func(z *inflater) error {
		_, err := io.ReadFull(z, out)
		return err
	}
}

func copying(out io.Writer, size uint64) func(*inflater) error {
	return func(z *inflater) error {
		for size > 0 {
			n, err := io.ReadFull(z, z.chunk[:min(size, uint64(len(z.chunk)))])
			if err != nil {
				return err
			}
			if _, err := out.Write(z.chunk[:n]); err != nil {
				return err
			}
			size -= uint64(n)
		}
		return nil
	}
}

// The second kind is slower, and saves about a tenth of the bytes of source code.
var fastDeflaters, tightDeflaters = deflatersAt(zlib.BestSpeed), deflatersAt(5)

func deflatersAt(level int) *sync.Pool {
	return &sync.Pool{New: func() any {
		z, _ := zlib.NewWriterLevel(nil, level) // Fails only for an unknown level.
		return z
	}}
}

// DeflateTo writes data as a zlib stream.
func DeflateTo(out io.Writer, data []byte) error { return deflateWith(fastDeflaters, out, data) }

func deflateWith(deflaters *sync.Pool, out io.Writer, data []byte) error {
	if len(data) < storeBelowBytes {
		_, err := out.Write(storedBlock(data))
		return err
	}
	new(Work).Add(deflateCost * uint64(len(data)))
	z := deflaters.Get().(*zlib.Writer)
	defer deflaters.Put(z)
	z.Reset(out)
	if _, err := z.Write(data); err != nil {
		return err
	}
	return z.Close()
}

// storedBlock returns a zlib stream that has a short object as it is.
func storedBlock(data []byte) []byte {
	n := uint16(len(data))
	block := append(make([]byte, 0, len(data)+11), 0x78, 0x01, 1, byte(n), byte(n>>8), ^byte(n), ^byte(n>>8))
	return binary.BigEndian.AppendUint32(append(block, data...), adler32.Checksum(data))
}

// Deflate returns data as a zlib stream.
func Deflate(data []byte) []byte {
	if len(data) < storeBelowBytes {
		return storedBlock(data)
	}
	var out bytes.Buffer
	_ = DeflateTo(&out, data) // A buffer takes every write.
	return out.Bytes()
}
