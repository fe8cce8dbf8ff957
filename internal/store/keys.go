package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// The first byte of a key in the database. Numbers are big-endian.
const (
	pointKey    = 'a' // → how much of the log is applied
	bootKey     = 'b' // → protocol.Watermark
	contentKeys = 'c' // group, length of name, name, then one of the parts below
	purgeKeys   = 'd' // name → StoredPurge
	liveKeys    = 'l' // zone → bytes of recent objects in it, a sum
	nameKeys    = 'n' // name → nothing
	promiseKeys = 'p' // group → protocol.Epoch
	rowKeys     = 'r' // group, name → StoredRow
	scrubKey    = 's' // → StoredScrub
)

// The parts of a repository's contents. One scan reads the first three, which make its head.
const (
	packsPart  = 1 // → StoredPacks
	recentPart = 2 // number → where some recent objects are
	refPart    = 3 // name → id, and peeled id if any
	entryPart  = 4 // position → StoredEntry
	keyedPart  = 5 // hash of an idempotency key, position → nothing
)

func groupKey(kind byte, group uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 64), kind), group)
}

func groupOfKey(rest []byte) uint32 { return binary.BigEndian.Uint32(rest) }

func namedKey(kind byte, name string) []byte { return append([]byte{kind}, name...) }

func liveKey(zone uint64) []byte { return binary.BigEndian.AppendUint64([]byte{liveKeys}, zone) }

func (s *Store) rowKey(name string) []byte { return append(groupKey(rowKeys, s.group(name)), name...) }

// contents is the start of every key of one repository's contents.
type contents []byte

func (s *Store) contentsOf(name string) contents {
	return append(binary.AppendUvarint(groupKey(contentKeys, s.group(name)), uint64(len(name))), name...)
}

func (c contents) part(part byte, room int) []byte {
	return append(append(make([]byte, 0, len(c)+1+room), c...), part)
}

func (c contents) ref(name string) []byte { return append(c.part(refPart, len(name)), name...) }

func (c contents) numbered(part byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(c.part(part, 8), n)
}

func (c contents) keyed(key string, position uint64) []byte {
	sum := sha256.Sum256([]byte(key))
	return binary.BigEndian.AppendUint64(append(c.part(keyedPart, len(sum)+8), sum[:]...), position)
}

// numberOfKey returns the number that ends a key.
func numberOfKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// prefixEnd returns the first key after all that start with prefix.
func prefixEnd(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for end[len(end)-1] == 0xff { // The first byte never is.
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
