package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"io"
	"sync"

	"github.com/klauspost/compress/zlib"
)

const (
	// storeBelowBytes is where building a Huffman code costs more than the bytes that it saves.
	storeBelowBytes = 1 << 10
	// maxDeflateRatio is the most that a byte of a zlib stream can stand for.
	maxDeflateRatio  = 1032
	presetDictionary = 0x20
)

var errStream = errors.New("zlib stream is damaged or not of the declared size")

type inflater struct {
	in    bytes.Reader
	zlib  io.ReadCloser
	chunk [32 << 10]byte
}

var inflaters = sync.Pool{New: func() any { return new(inflater) }}

// Inflate fills out from the zlib stream at the start of in, which must hold
// just that much, and returns the stream's length.
func Inflate(out, in []byte) (int, error) {
	return inflate(in, func(z *inflater) error {
		_, err := io.ReadFull(z.zlib, out)
		return err
	})
}

// InflateTo is Inflate for size bytes that need not fit in memory.
func InflateTo(out io.Writer, size uint64, in []byte) (int, error) {
	return inflate(in, func(z *inflater) error {
		for size > 0 {
			n, err := io.ReadFull(z.zlib, z.chunk[:min(size, uint64(len(z.chunk)))])
			if err != nil {
				return err
			}
			if _, err := out.Write(z.chunk[:n]); err != nil {
				return err
			}
			size -= uint64(n)
		}
		return nil
	})
}

func inflate(in []byte, read func(*inflater) error) (length int, err error) {
	if len(in) < 2 || in[1]&presetDictionary != 0 {
		return 0, errStream
	}
	z := inflaters.Get().(*inflater)
	defer func() {
		z.in.Reset(nil)
		inflaters.Put(z)
	}()
	z.in.Reset(in)
	if z.zlib == nil {
		z.zlib, err = zlib.NewReader(&z.in)
	} else {
		err = z.zlib.(zlib.Resetter).Reset(&z.in, nil)
	}
	if err != nil || read(z) != nil {
		return 0, errStream
	}
	if n, err := z.zlib.Read(z.chunk[:1]); n > 0 || err != io.EOF {
		return 0, errStream
	}
	return len(in) - z.in.Len(), nil
}

var deflaters = sync.Pool{New: func() any {
	z, _ := zlib.NewWriterLevel(nil, zlib.BestSpeed) // Fails only for an unknown level.
	return z
}}

// DeflateTo writes data as a zlib stream.
func DeflateTo(out io.Writer, data []byte) error {
	if len(data) < storeBelowBytes {
		n := uint16(len(data))
		block := append(make([]byte, 0, len(data)+11), 0x78, 0x01, 1, byte(n), byte(n>>8), ^byte(n), ^byte(n>>8))
		_, err := out.Write(binary.BigEndian.AppendUint32(append(block, data...), adler32.Checksum(data)))
		return err
	}
	z := deflaters.Get().(*zlib.Writer)
	defer deflaters.Put(z)
	z.Reset(out)
	if _, err := z.Write(data); err != nil {
		return err
	}
	return z.Close()
}

// Deflate returns data as a zlib stream.
func Deflate(data []byte) []byte {
	var out bytes.Buffer
	_ = DeflateTo(&out, data) // A buffer takes every write.
	return out.Bytes()
}
