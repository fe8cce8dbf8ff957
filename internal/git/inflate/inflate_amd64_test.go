//go:build !purego

package inflate

import (
	"bytes"
	"encoding/binary"
	"hash/adler32"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/klauspost/compress/flate"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func deflated(level int, data []byte) []byte {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, level)
	_, _ = w.Write(data)
	_ = w.Close()
	return binary.BigEndian.AppendUint32(out.Bytes(), adler32.Checksum(data))
}

// sample has runs, near and far repeats, and bytes so rare that their codes are long.
func sample(random *rand.Rand, size int) (data []byte) {
	skew, repeats := 0.5+8*random.Float64(), random.Float64()
	for len(data) < size {
		if len(data) == 0 || random.Float64() > repeats {
			data = append(data, byte(random.ExpFloat64()*skew*skew))
			continue
		}
		distance := 1 + random.IntN(min(len(data), 1<<random.IntN(16)))
		for range 3 + random.IntN(1<<random.IntN(10)) {
			data = append(data, data[len(data)-distance])
		}
	}
	return data[:size]
}

// fence is memory between two pages that cannot be touched.
type fence []byte

const fenceBytes = 1 << 20

func newFence(t testing.TB) fence {
	page := os.Getpagesize()
	all, err := unix.Mmap(-1, 0, fenceBytes+2*page, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(all) })
	require.NoError(t, unix.Mprotect(all[page:][:fenceBytes], unix.PROT_READ|unix.PROT_WRITE))
	return all[page:][:fenceBytes]
}

func (f fence) piece(size int, atEnd bool) []byte {
	if atEnd {
		return f[len(f)-size:]
	}
	return f[:size]
}

type comparer struct{ in, out fence }

func newComparer(t testing.TB) comparer {
	if !Usable {
		t.Skip("this processor lacks AVX2 or BMI2, so the assembly is never used")
	}
	return comparer{newFence(t), newFence(t)}
}

// stingy shows no more than it must.
type stingy struct{ rest []byte }

func (s *stingy) Peek(n int) []byte { return s.rest[:min(n, len(s.rest))] }
func (s *stingy) Discard(n int)     { s.rest = s.rest[n:] }

// requireStreamed requires that TryStream takes a stream just if it is sound, and never writes more than it was told to.
func requireStreamed(t *testing.T, stream, want []byte, sound bool) {
	var out bytes.Buffer
	in := &stingy{stream}
	require.Equal(t, sound, TryStream(&out, uint64(len(want)), in))
	require.LessOrEqual(t, out.Len(), len(want))
	require.True(t, !sound || len(in.rest) == 0 && bytes.Equal(want, out.Bytes()))
}

// compare requires that Try takes just the streams that package flate takes, with the same result.
// It mends the checksum first, which would hide most differences.
func (c comparer) compare(t *testing.T, stream []byte, otherSize uint16) (accepted bool) {
	reader := bytes.NewReader(stream)
	want, err := io.ReadAll(io.LimitReader(flate.NewReader(reader), fenceBytes))
	end := len(stream) - reader.Len()
	if len(want) == fenceBytes || len(stream) > fenceBytes-4 {
		return false
	}
	stream = binary.BigEndian.AppendUint32(stream[:end:end], adler32.Checksum(want))
	for _, atEnd := range []bool{false, true} {
		in, out := c.in.piece(len(stream), atEnd), c.out.piece(len(want), atEnd)
		copy(in, stream)
		d := decoder{in: in, out: c.out.piece(fenceBytes, atEnd)}
		if d.blocks() && d.bit <= 8*end {
			require.NoError(t, err)
		}
		length, ok := Try(out, in)
		require.Equal(t, err == nil, ok, "flate says %v", err)
		require.True(t, !ok || length == len(in) && bytes.Equal(want, out))
		_, ok = Try(c.out.piece(int(otherSize), atEnd), in)
		require.Equal(t, err == nil && int(otherSize) == len(want), ok)
		requireStreamed(t, in, want, err == nil)
		requireStreamed(t, in, make([]byte, len(want)+1), false)
		requireStreamed(t, in[:int(otherSize)%len(in)], want, false)
		if len(want) > 0 {
			requireStreamed(t, in, want[:len(want)-1], false)
		}
		in[len(in)-1]++
		requireStreamed(t, in, want, false)
		_, ok = Try(out, in)
		require.False(t, ok, "the checksum is wrong")
		_, ok = Try(out, in[:int(otherSize)%len(in)])
		require.False(t, ok, "the stream is cut short")
	}
	return err == nil
}

func TestAgreesWithFlate(t *testing.T) {
	c, random := newComparer(t), rand.New(rand.NewPCG(1, 2))
	for round := range 300 {
		data := sample(random, random.IntN(1<<(round%20)))
		stream := deflated(random.IntN(12)-2, data)
		require.True(t, c.compare(t, stream, uint16(len(data)-1)))
		for i := 0; i < 30 && len(data) < 20_000; i++ {
			damaged := bytes.Clone(stream)
			damaged[random.IntN(min(len(damaged), 1<<random.IntN(14)))] ^= 1 << random.IntN(8)
			c.compare(t, damaged, uint16(random.IntN(len(data)+2)))
		}
	}
}

func TestChecksumOfTheLargestBytes(t *testing.T) {
	newComparer(t)
	data := bytes.Repeat([]byte{0xff}, 3*4096)
	for size := range data {
		require.Equal(t, adler32.Checksum(data[:size]), checksum(1, data[:size]))
	}
}

func FuzzAgreesWithFlate(f *testing.F) {
	c, random := newComparer(f), rand.New(rand.NewPCG(3, 4))
	for round := range 48 {
		f.Add(deflated(round%12-2, sample(random, random.IntN(4<<(round/4)))), uint16(round))
	}
	f.Fuzz(func(t *testing.T, stream []byte, otherSize uint16) { c.compare(t, stream, otherSize) })
}
