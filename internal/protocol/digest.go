package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"quorate/internal/protocol/pb"

	"github.com/cespare/xxhash/v2"
)

// Digest sums the hashes of a repository's references, so that a change costs
// one hash and order does not matter. It catches faults, not forgery.
type Digest [4]uint64

// ParseDigest reads what Bytes wrote. Anything else is the digest of no references.
func ParseDigest(b []byte) (d Digest) {
	if len(b) == sha256.Size {
		for i := range d {
			d[i] = binary.LittleEndian.Uint64(b[8*i:])
		}
	}
	return d
}

// SameDigest reports whether two stored forms stand for the same references.
func SameDigest(a, b []byte) bool { return ParseDigest(a) == ParseDigest(b) }

// Bytes returns the stored form.
func (d *Digest) Bytes() []byte { return new(d.stored())[:] }

func (d *Digest) stored() (b [sha256.Size]byte) {
	for i, lane := range d {
		binary.LittleEndian.PutUint64(b[8*i:], lane)
	}
	return b
}

// Change accounts for ref going from one value to another. Either may be empty.
func (d *Digest) Change(ref string, from, to []byte) {
	before, after := refHash(ref, from), refHash(ref, to)
	for i := range d {
		d[i] += after[i] - before[i]
	}
}

func refHash(ref string, id []byte) Digest {
	if len(id) == 0 {
		return Digest{}
	}
	var buf [160]byte
	sum := sha256.Sum256(append(append(append(buf[:0], ref...), 0), id...))
	return ParseDigest(sum[:])
}

// MatchesDigest reports whether refs are exactly the references of s.
func MatchesDigest(s *pb.State, refs []*pb.Ref) bool {
	var d Digest
	for _, r := range refs {
		d.Change(r.Name, nil, r.Id)
	}
	return d == ParseDigest(s.GetDigest())
}

// GroupTerm is a repository's share of its group's digest, which is the sum of these.
// The id names the whole history, so two replicas with different entries at one position have different digests.
func GroupTerm(repo string, state *pb.State) uint64 {
	if state.GetPosition() == 0 {
		return 0
	}
	var buf [128]byte
	return xxhash.Sum64(append(append(buf[:0], repo...), state.Id...))
}

// ShortID returns enough of an entry's id to tell it from another at its position.
func ShortID(id []byte) uint64 {
	var start [8]byte
	copy(start[:], id)
	return binary.BigEndian.Uint64(start[:])
}

// DescribesPack reports whether data is the pack that p describes.
func DescribesPack(p *pb.Pack, data []byte) bool {
	sum := sha256.Sum256(data)
	return bytes.Equal(sum[:], p.GetHash())
}

// InlinePack describes a pack that travels with its push.
func InlinePack(data []byte) *pb.Pack {
	sum := sha256.Sum256(data)
	return &pb.Pack{Hash: sum[:], Size: uint64(len(data))}
}

// IsInline reports whether there is a pack and it travels with its push.
func IsInline(p *pb.Pack) bool { return p != nil && !p.Staged }
