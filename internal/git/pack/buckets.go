package pack

import (
	"hash/maphash"

	"quorate/internal/git"
)

// Buckets finds the elements of an Array by their ids, which idOf gives. Element zero is never used, so zero means none.
type Buckets struct{ Array[int32] }

// Ids need not be the hashes of anything, so their bytes cannot choose a bucket.
var bucketSeed = maphash.MakeSeed()

// Find returns the bucket in which an id belongs, and the number that is there. Spread must have been called.
func (b *Buckets) Find(id git.ID, idOf func(int32) git.ID) (at int, number int32) {
	for hash := maphash.Bytes(bucketSeed, id.Bytes()); ; hash++ {
		at = int(hash & uint64(b.Len-1))
		if number = *b.At(at); number == 0 || idOf(number) == id {
			return at, number
		}
	}
}

// Spread keeps at least half of the buckets empty with as many elements as are wanted. They have those below held.
func (b *Buckets) Spread(scratch Scratch, wanted, held int, idOf func(int32) git.ID) error {
	size := max(b.Len, 16)
	for size < 2*wanted {
		size *= 2
	}
	switch b.Len {
	case size:
		return nil
	case 0:
		return b.Zeroed(scratch, size)
	default:
		return b.rehash(scratch, size, held, idOf)
	}
}

func (b *Buckets) rehash(scratch Scratch, size, held int, idOf func(int32) git.ID) error {
	other := Buckets{Array[int32]{HeapBytes: b.HeapBytes}}
	defer other.Reset()
	if err := other.Zeroed(scratch, size); err != nil {
		return err
	}
	for number := int32(1); int(number) < held; number++ {
		at, _ := other.Find(idOf(number), idOf)
		other.Set(at, number)
	}
	*b, other = other, *b
	return nil
}
