package wal

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math/bits"
)

// A frame is a header, its owner's name and a body:
//
//	0  4  checksum of the rest of the header and the name, seeded with the address
//	4  4  checksum of the body
//	8  4  length of the body
//	12 8  how far the log was synced when the frame was queued
//	20 2  length of the name
//	22 1  kind
const headerBytes = 23

type kind byte

const (
	// blob holds bytes that are read in place.
	blob kind = iota + 1
	// batch holds a change to the database.
	batch
	// durableBatch also raises the write count.
	durableBatch
	// void takes the place of a write that failed, or of an erased blob.
	void
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C of b.
func Checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// frame points into the bytes of a segment or a queue.
type frame struct {
	address uint64
	raw     []byte
}

func (f frame) kind() kind     { return kind(f.raw[22]) }
func (f frame) synced() uint64 { return binary.LittleEndian.Uint64(f.raw[12:]) }
func (f frame) bodyAt() int    { return headerBytes + int(binary.LittleEndian.Uint16(f.raw[20:])) }
func (f frame) owner() []byte  { return f.raw[headerBytes:f.bodyAt()] }
func (f frame) body() []byte   { return f.raw[f.bodyAt():] }
func (f frame) end() uint64    { return f.address + uint64(len(f.raw)) }
func (f frame) intact() bool   { return Checksum(f.body()) == binary.LittleEndian.Uint32(f.raw[4:]) }

func (f frame) hasChanges() bool {
	return (f.kind() == batch || f.kind() == durableBatch) && len(f.body()) > 0
}

func (f frame) headerSum() uint32 {
	return crc32.Update(uint32(f.address), castagnoli, f.raw[4:f.bodyAt()])
}

// size is what the header says, which may be more than raw has.
func (f frame) size() int { return f.bodyAt() + int(binary.LittleEndian.Uint32(f.raw[8:])) }

// soundHeader needs only the header and the name in raw.
func (f frame) soundHeader() bool {
	return f.kind() >= blob && f.kind() <= void && f.synced() <= f.address && f.bodyAt() <= len(f.raw) &&
		f.headerSum() == binary.LittleEndian.Uint32(f.raw)
}

// erase turns the frame into a void of the same size.
func (f frame) erase() {
	clear(f.body())
	f.raw[22] = byte(void)
	binary.LittleEndian.PutUint32(f.raw[4:], Checksum(f.body()))
	binary.LittleEndian.PutUint32(f.raw, f.headerSum())
}

// span is consecutive bytes of the log.
type span struct {
	start uint64
	data  []byte
}

func (s *span) end() uint64 { return s.start + uint64(len(s.data)) }

func (s *span) add(k kind, owner string, body []byte, bodySum uint32, synced uint64) frame {
	at := len(s.data)
	// Append grows a long buffer by a quarter, so a burst would be copied five times, and end in one too large to be used again.
	if need := at + headerBytes + len(owner) + len(body); need > cap(s.data) && need <= maxSpareBytes {
		s.data = append(make([]byte, 0, 1<<bits.Len(uint(need-1))), s.data...)
	}
	b := binary.LittleEndian.AppendUint32(append(s.data, 0, 0, 0, 0), bodySum)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(body)))
	b = binary.LittleEndian.AppendUint64(b, synced)
	b = binary.LittleEndian.AppendUint16(b, uint16(len(owner)))
	s.data = append(append(append(b, byte(k)), owner...), body...)
	f := frame{s.start + uint64(at), s.data[at:]}
	binary.LittleEndian.PutUint32(f.raw, f.headerSum())
	return f
}

// frames yields each frame that has a sound header, and steps over whatever lies between.
func (s *span) frames() iter.Seq[frame] {
	return func(yield func(frame) bool) {
		for at := 0; at+headerBytes <= len(s.data); {
			f := frame{s.start + uint64(at), s.data[at:]}
			size := f.size()
			if size > len(f.raw) || !f.soundHeader() {
				at++
				continue
			}
			f.raw = f.raw[:size]
			if !yield(f) {
				return
			}
			at += size
		}
	}
}

// readEnd fills as much of the end of p as the span holds, and returns the rest of p.
func (s *span) readEnd(p []byte, address uint64) (rest []byte) {
	if end := address + uint64(len(p)); end <= s.start || end > s.end() {
		return p
	}
	from := max(address, s.start)
	copy(p[from-address:], s.data[from-s.start:])
	return p[:from-address]
}
