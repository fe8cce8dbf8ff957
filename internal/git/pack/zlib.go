package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zlib"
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

type inflater struct {
	in    bytes.Reader
	flate io.Reader
	sum   adler
	chunk [32 << 10]byte
}

func (z *inflater) Read(p []byte) (int, error) {
	n, err := z.flate.Read(p)
	z.sum = z.sum.update(p[:n])
	return n, err
}

var inflaters = sync.Pool{New: func() any { return &inflater{flate: flate.NewReader(new(bytes.Reader))} }}

// Inflate fills out from the zlib stream at the start of in, which must hold
// just that much, and returns the stream's length.
func Inflate(out, in []byte) (int, error) {
	return inflate(in, func(z *inflater) error {
		_, err := io.ReadFull(z, out)
		return err
	})
}

// InflateTo is Inflate for size bytes that need not fit in memory.
func InflateTo(out io.Writer, size uint64, in []byte) (int, error) {
	return inflate(in, func(z *inflater) error {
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
	})
}

// plainHeader reports whether a stream begins as one of deflate, with a window of up to 32 KiB and no preset dictionary.
func plainHeader(in []byte) bool {
	return len(in) >= zlibHeaderBytes && in[0]&0x8f == 0x08 && in[1]&0x20 == 0 && binary.BigEndian.Uint16(in)%31 == 0
}

func inflate(in []byte, read func(*inflater) error) (length int, err error) {
	if !plainHeader(in) {
		return 0, errStream
	}
	z := inflaters.Get().(*inflater)
	defer func() {
		z.in.Reset(nil)
		inflaters.Put(z)
	}()
	z.in.Reset(in[zlibHeaderBytes:])
	if z.sum = 1; z.flate.(flate.Resetter).Reset(&z.in, nil) != nil || read(z) != nil {
		return 0, errStream
	}
	if n, err := z.Read(z.chunk[:1]); n > 0 || !errors.Is(err, io.EOF) {
		return 0, errStream
	}
	end := len(in) - z.in.Len()
	if z.in.Len() < zlibSumBytes || adler(binary.BigEndian.Uint32(in[end:])) != z.sum {
		return 0, errStream
	}
	return end + zlibSumBytes, nil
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
		_, err := out.Write(binary.BigEndian.AppendUint32(append(block, data...), uint32(adler(1).update(data))))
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
