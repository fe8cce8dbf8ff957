package intake

import (
	"cmp"
	"fmt"
	"math"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// What a zero in protocol.Rules stands for. Replicas vote on these: a change
// needs a new protocol.RulesVersion.
const (
	DefaultMaxObjectBytes = 2 << 30
	DefaultMaxObjects     = 50_000_000
	// DefaultMaxDeltaDepth is the deepest that Git can be asked to make.
	DefaultMaxDeltaDepth = 4095
	DefaultMaxTreeDepth  = 2048
	// By default a pack may expand to ExpandedBaseBytes, and ExpandedRatio times its own size more.
	ExpandedBaseBytes = 4 << 30
	ExpandedRatio     = 1000
	// MaxParsedBytes limits a commit, a tree or a tag, which every reader holds in memory.
	MaxParsedBytes = 64 << 20
	// MaxParents limits a commit's parents, which a walk of history holds for every commit that it meets.
	MaxParents = 1024
)

// Trusted are the rules for objects from another replica, which have passed some limits before.
var Trusted = &pb.Rules{
	MaxObjectBytes: math.MaxUint64, MaxObjects: math.MaxUint64, MaxExpandedBytes: math.MaxUint64,
	MaxDeltaDepth: pack.MaxChain, MaxTreeDepth: math.MaxUint32, Lenient: true,
}

type limits struct {
	objectBytes, objects, expandedBytes uint64
	deltaDepth, treeDepth               uint32
	lenient                             bool
	// guardsReaders refuses what stock Git cannot read, and counts stored trees in a depth. It is not set for objects
	// that an earlier release may have accepted: those of a peer, and those of an entry with earlier rules.
	guardsReaders bool
}

func limitsOf(rules *pb.Rules, packBytes int) (limits, error) {
	if rules.GetVersion() > protocol.RulesVersion {
		return limits{}, fmt.Errorf("this build cannot check by rules of version %d", rules.Version)
	}
	return limits{
		objectBytes:   min(cmp.Or(rules.GetMaxObjectBytes(), DefaultMaxObjectBytes), pack.MaxObjectBytes),
		objects:       min(cmp.Or(rules.GetMaxObjects(), DefaultMaxObjects), math.MaxInt32/2),
		expandedBytes: expandedLimit(rules, packBytes),
		deltaDepth:    min(cmp.Or(rules.GetMaxDeltaDepth(), DefaultMaxDeltaDepth), pack.MaxChain),
		treeDepth:     cmp.Or(rules.GetMaxTreeDepth(), DefaultMaxTreeDepth),
		lenient:       rules.GetLenient(),
		guardsReaders: rules.GetVersion() >= protocol.OldestLevel,
	}, nil
}

func expandedLimit(rules *pb.Rules, packBytes int) uint64 {
	return cmp.Or(rules.GetMaxExpandedBytes(), ExpandedBaseBytes+ExpandedRatio*uint64(packBytes))
}

// workBytes bounds the reading of stored objects for a push, as a multiple of what its own may expand to.
func (l limits) workBytes(times uint64) uint64 {
	return times * min(l.expandedBytes, math.MaxUint64/times)
}

func fitsReaders(kind git.Kind, size uint64) error {
	if kind != git.Blob && kind != git.None && size > MaxParsedBytes {
		return git.Invalid("the size of a %s is over the fixed limit of %d", kind, MaxParsedBytes)
	}
	return nil
}

func overLimit[T uint32 | uint64](what string, limit T, setting string) error {
	return git.Invalid("%s is over the limit of %d (%s)", what, limit, setting)
}
