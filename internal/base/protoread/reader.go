// Package protoread decodes protocol buffers with few allocations. Package tools/protoreadgen generates its callers.
//
// A decoded message shares no memory with its input. Its short strings and bytes share small blocks with each other, and so do the plain
// messages of a list. So a field that is kept for long keeps a few of its neighbours, and never a pack.
package protoread

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// Fields of up to maxShortBytes share blocks of up to blockBytes.
	maxShortBytes, blockBytes = 64, 256
	// blockMessages is the most messages that share a block.
	blockMessages = 16
	maxDepth      = 100
)

var (
	errType  = errors.New("proto: a field has the wrong wire type")
	errTag   = errors.New("proto: a field's number is not valid")
	errDepth = errors.New("proto: messages are nested too deeply")
)

// Reader reads one field after another. After an error there are no more fields, and every value is zero.
type Reader struct {
	data []byte
	// The field in hand begins at start, has been read up to at, and is in a message that stops at end.
	start, at, end int
	kind           protowire.Type
	depth          int
	// block is what is left of the one that short fields are copied to.
	block []byte
	err   error
}

// New returns a reader of one message.
func New(data []byte) Reader { return Reader{data: data, end: len(data)} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

func (r *Reader) fail(err error) {
	if r.at = r.end; r.err == nil {
		r.err = err
	}
}

// More reports whether the message, or the packed list, goes on.
func (r *Reader) More() bool { return r.at < r.end && r.err == nil }

// Field begins a field, and returns its number.
func (r *Reader) Field() protowire.Number {
	r.start = r.at
	number, kind := protowire.DecodeTag(r.varint())
	if r.kind = kind; !number.IsValid() {
		r.fail(errTag)
	}
	return number
}

func (r *Reader) varint() uint64 {
	if r.at < r.end && r.data[r.at] < 0x80 {
		r.at++
		return uint64(r.data[r.at-1])
	}
	value, size := protowire.ConsumeVarint(r.data[r.at:r.end])
	r.pass(size)
	return value
}

// pass moves on by a size from package protowire, which may stand for an error.
func (r *Reader) pass(size int) {
	if r.at += size; size < 0 {
		r.fail(protowire.ParseError(size))
	}
}

func (r *Reader) expect(kind protowire.Type) {
	if r.kind != kind {
		r.fail(errType)
	}
}

// take returns the next bytes of the input, or none if it has too few.
func (r *Reader) take(size uint64) []byte {
	if size > uint64(r.end-r.at) {
		r.fail(io.ErrUnexpectedEOF)
		return nil
	}
	r.at += int(size)
	return r.data[r.at-int(size) : r.at]
}

func (r *Reader) delimited() []byte {
	r.expect(protowire.BytesType)
	return r.take(r.varint())
}

// Varint returns the field's value, as do the four methods after it.
func (r *Reader) Varint() uint64 {
	r.expect(protowire.VarintType)
	return r.varint()
}

// Fixed64 is for fixed64 and double.
func (r *Reader) Fixed64() uint64 {
	r.expect(protowire.Fixed64Type)
	if value := r.take(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// Fixed32 is for fixed32.
func (r *Reader) Fixed32() uint32 {
	r.expect(protowire.Fixed32Type)
	if value := r.take(4); value != nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

// Bytes never returns nil.
func (r *Reader) Bytes() []byte {
	value := r.delimited()
	size := len(value)
	if size == 0 || size > maxShortBytes {
		return append([]byte{}, value...)
	}
	if size > len(r.block) {
		r.block = make([]byte, min(size+len(r.data)-r.at, blockBytes))
	}
	own := r.block[:size:size]
	r.block = r.block[copy(own, value):]
	return own
}

// Borrow is Bytes without the copy.
func (r *Reader) Borrow() []byte { return r.delimited() }

// Text does not check that the string is UTF-8, as the names of references need not be.
func (r *Reader) Text() string {
	own := r.Bytes() // Nothing else can reach these bytes.
	return unsafe.String(unsafe.SliceData(own), len(own))
}

// AppendUnknown adds all of the field to those that a message keeps for newer versions.
func (r *Reader) AppendUnknown(fields []byte) []byte {
	r.Skip()
	return append(fields, r.data[r.start:r.at]...)
}

// Skip passes over the field.
func (r *Reader) Skip() {
	_, _, size := protowire.ConsumeField(r.data[r.start:r.end])
	r.at = r.start
	r.pass(size)
}

// Enter goes into a field that is a message. Its result is for Leave.
func (r *Reader) Enter() (outer int) {
	size := len(r.delimited())
	outer, r.at, r.end = r.end, r.at-size, r.at
	if r.depth++; r.depth > maxDepth {
		r.fail(errDepth)
	}
	return outer
}

// Leave goes back to the outer message.
func (r *Reader) Leave(outer int) { r.end, r.depth = outer, r.depth-1 }

// EnterList is Enter for a field that has some of a list of numbers: a packed run, or just one.
func (r *Reader) EnterList(kind protowire.Type) (outer int) {
	if r.kind == protowire.BytesType {
		outer, r.kind = r.Enter(), kind
		return outer
	}
	r.expect(kind)
	start := r.at
	r.pass(protowire.ConsumeFieldValue(0, kind, r.data[r.at:r.end]))
	outer, r.at, r.end, r.depth = r.end, start, r.at, r.depth+1
	return outer
}

// run counts the field in hand and those of the same number that follow it at once, up to most.
func (r *Reader) run(most int) (count int) {
	rest := r.data[r.start:r.end]
	for first, _, _ := protowire.ConsumeTag(rest); count < most; count++ {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 || number != first {
			break
		}
		rest = rest[size:]
	}
	return max(count, 1)
}

// Room returns a list with room for the field in hand. A new list gets room for all of that field's run.
func Room[T any](r *Reader, list []T) []T {
	if list == nil {
		return make([]T, 0, r.run(len(r.data)))
	}
	return slices.Grow(list, 1)
}

// Take returns a new message for the field in hand, from a block that it shares with the next of its run.
func Take[T any](r *Reader, block *[]T) (message *T) {
	if len(*block) == 0 {
		*block = make([]T, r.run(blockMessages))
	}
	message, *block = &(*block)[0], (*block)[1:]
	return message
}
