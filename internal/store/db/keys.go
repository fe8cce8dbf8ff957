package db

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// The first byte of a key in the database. Numbers are big-endian.
const (
	PointKey          = 'a' // → how much of the log is applied
	BootKey           = 'b' // → protocol.Watermark
	ContentKeys       = 'c' // group, length of name, name, then one of the parts below
	PurgeKeys         = 'd' // name → StoredPurge
	ChangeKeys        = 'f' // sequence number → feed.Change
	RepoChangeKeys    = 'g' // length of name, name, sequence number → the position before that change
	TrimmedChangesKey = 'h' // → feed.Trimmed
	MarkKeys          = 'i' // a session's start time and id, page → feed.Place
	HorizonKey        = 'k' // → StoredHorizon
	LiveKeys          = 'l' // zone → bytes of recent objects in it, a sum
	NameKeys          = 'n' // name → nothing
	PromiseKeys       = 'p' // group → protocol.Epoch
	TaskKeys          = 'q' // task, name → nothing
	RowKeys           = 'r' // group, name → StoredRow
	ScrubKey          = 's' // → StoredScrub
	UpgradeKey        = 'u' // → nothing, while the folder is between two formats
	DoublingsKey      = 'x' // → StoredDoublings
)

// The parts of a repository's contents. The first four make its state in memory, and lie together.
const (
	// DerivedPart → StoredAncestors. It also has contents of its own, in which a RefPart has peeled id, name → annotated tag.
	DerivedPart = 0
	PacksPart   = 1 // → StoredPacks
	RecentPart  = 2 // number → where some recent objects are
	RefPart     = 3 // name → id, and peeled id if any
	EntryPart   = 4 // position → StoredEntry
	KeyedPart   = 5 // hash of an idempotency key, position → nothing
	// RewindsPart has contents of its own, in which a RefPart has branch → protocol.Rewinds. It also has the keys of RewindsTable and RewindsInUse.
	RewindsPart = 9
	// ConsumedPart has a storage id, and then what ConsumedKeys lists.
	ConsumedPart = 10
	// LandingsPart has the keys of Segment, Covered, Ceiling, Landmark and Naming.
	LandingsPart = 11
	KeysFromPart = 12 // → StoredKeysFrom
	RedatedPart  = 20 // → StoredRedated
)

// keyRoom is the memory with which a key begins. It is a constant, so a key that is only passed to a batch or a read stays on the stack.
const keyRoom = 128

func newKey(kind byte) []byte { return append(make([]byte, 0, keyRoom), kind) }

// GroupKey returns the start of the keys of one kind for one group.
func GroupKey(kind byte, group uint32) []byte {
	return binary.BigEndian.AppendUint32(newKey(kind), group)
}

// GroupOfKey reads the group that follows the first byte of a key.
func GroupOfKey(rest []byte) uint32 { return binary.BigEndian.Uint32(rest) }

// NamedKey returns the key of one kind for one repository.
func NamedKey(kind byte, name string) []byte { return append(newKey(kind), name...) }

// TaskKey returns the key which says that a repository waits for a task.
func TaskKey(task byte, name string) []byte { return append([]byte{TaskKeys, task}, name...) }

// LiveKey returns the key of the count of a zone's bytes in use.
func LiveKey(zone uint64) []byte { return binary.BigEndian.AppendUint64(newKey(LiveKeys), zone) }

// ChangeKey returns the key of a change in the change log.
func ChangeKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(newKey(ChangeKeys), sequence)
}

// RepoChangeKey returns the key by which a change is found among those of its repository.
func RepoChangeKey(name string, sequence uint64) []byte {
	key := binary.AppendUvarint(newKey(RepoChangeKeys), uint64(len(name)))
	return binary.BigEndian.AppendUint64(append(key, name...), sequence)
}

// MarkKey returns the key of the place that a session of the feed had reached at one of its pages.
func MarkKey(beganMs int64, id, page uint64) []byte {
	key := binary.BigEndian.AppendUint64([]byte{MarkKeys}, uint64(beganMs))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, id), page)
}

// RowKey returns the key of a repository's row.
func RowKey(group uint32, name string) []byte { return append(GroupKey(RowKeys, group), name...) }

// Contents is the start of every key of one repository's contents.
type Contents []byte

// ContentsOf returns the start of a repository's keys.
func ContentsOf(group uint32, name string) Contents {
	return slices.Clone(append(binary.AppendUvarint(GroupKey(ContentKeys, group), uint64(len(name))), name...))
}

// Part returns the start of the keys of one part.
func (c Contents) Part(part byte) []byte { return append(append(make([]byte, 0, keyRoom), c...), part) }

// Inner returns the contents that a part has of its own.
func (c Contents) Inner(part byte) Contents { return append(slices.Clip(c), part) }

// Ref returns the key of a reference.
func (c Contents) Ref(name string) []byte { return append(c.Part(RefPart), name...) }

// Numbered returns a key in a part whose keys are numbers.
func (c Contents) Numbered(part byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(c.Part(part), n)
}

// Keyed returns the key which says that the entry at a position used an idempotency key.
func (c Contents) Keyed(key string, position uint64) []byte {
	sum := sha256.Sum256([]byte(key))
	return binary.BigEndian.AppendUint64(append(c.Part(KeyedPart), sum[:]...), position)
}

// RewindsTable returns contents that can take the place of RewindsPart's own. Their name is a storage id and a random number.
func (c Contents) RewindsTable(name []byte) Contents {
	return append(append(c.Part(RewindsPart), 't'), name...)
}

// RewindsInUse returns the key of the name of the RewindsTable that is in use, if one is.
func (c Contents) RewindsInUse() []byte { return append(c.Part(RewindsPart), 'u') }

// Segment returns the key of the graph.Segment whose newest commit is top.
func (c Contents) Segment(top []byte) []byte {
	return append(append(c.Part(LandingsPart), 's'), top...)
}

// Covered returns the key which says that all the segments are stored that a landing on top can need.
func (c Contents) Covered(top []byte) []byte {
	return append(append(c.Part(LandingsPart), 'c'), top...)
}

// Ceiling returns the key of a commit's graph.Ceiling.
func (c Contents) Ceiling(commit []byte) []byte {
	return append(append(c.Part(LandingsPart), 'd'), commit...)
}

// Landmark returns the key which says that the Naming keys of a commit and of all its ancestors are stored.
func (c Contents) Landmark(commit []byte) []byte {
	return append(append(c.Part(LandingsPart), 'l'), commit...)
}

// Naming returns the prefix of the keys that end with a commit whose landed-from header names origin.
func (c Contents) Naming(origin []byte) []byte {
	return append(append(c.Part(LandingsPart), 'o'), origin...)
}

// NumberOfKey returns the number that ends a key.
func NumberOfKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// PrefixEnd returns the first key after all that start with prefix.
func PrefixEnd(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for end[len(end)-1] == 0xff { // The first byte never is.
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
