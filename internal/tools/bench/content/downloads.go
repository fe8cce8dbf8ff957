package content

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

const pieceBytes = 64 << 10

// Downloads holds the packs of clients that mostly get equal ones, such as the jobs of one commit. Every byte that each
// receives is hashed, but equal pieces are kept once and equal packs are checked once.
// The zero value is ready, and it is safe for concurrent use.
type Downloads struct {
	// pieces maps a hash to its bytes, and checks an answer to the function that checks it once.
	pieces, checks sync.Map
}

// answer is a pack, by the hashes of its pieces, with what was asked.
type answer struct{ question, sums string }

// Download is one client's pack.
type Download struct {
	of     *Downloads
	pieces [][]byte
	sums   []byte
	// next is the piece that is being filled.
	next []byte
	size int
}

var pieceRooms = sync.Pool{New: func() any { return new([pieceBytes]byte) }}

// Begin returns an empty download.
func (d *Downloads) Begin() *Download {
	return &Download{of: d, next: pieceRooms.Get().(*[pieceBytes]byte)[:0]}
}

// Reset forgets what was written.
func (d *Download) Reset() { *d = Download{of: d.of, next: d.next[:0]} }

// Size returns how many bytes were written.
func (d *Download) Size() int { return d.size }

func (d *Download) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n := min(len(rest), pieceBytes-len(d.next))
		if d.next, rest = append(d.next, rest[:n]...), rest[n:]; len(d.next) == pieceBytes {
			d.keep()
		}
	}
	d.size += len(data)
	return len(data), nil
}

func (d *Download) keep() {
	sum := xxhash.Sum64(d.next)
	piece, found := d.of.pieces.Load(sum)
	if !found {
		piece, _ = d.of.pieces.LoadOrStore(sum, bytes.Clone(d.next))
	}
	d.pieces, d.sums, d.next = append(d.pieces, piece.([]byte)), binary.LittleEndian.AppendUint64(d.sums, sum), d.next[:0]
}

// Check ends the download, and returns what check says of it, or has said of an equal answer to the same question.
func (d *Download) Check(question string, check func(pack []byte) error) error {
	d.keep()
	pieceRooms.Put((*[pieceBytes]byte)(d.next[:pieceBytes]))
	d.next = nil
	once, _ := d.of.checks.LoadOrStore(answer{question, string(d.sums)}, sync.OnceValue(func() error { return check(slices.Concat(d.pieces...)) }))
	return once.(func() error)()
}
