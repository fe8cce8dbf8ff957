package protocol

import (
	"cmp"
	"strings"
	"time"

	"quorate/internal/protocol/pb"
)

// A stage is a repository that no listing or feed shows, in which an import or a restore is built (rule 21).
// Each name has one. It is of the same family, so the same nodes hold it.

const (
	// stageSuffix has an @, which no valid name has.
	stageSuffix = "~@"
	// StageLifetime is how long after its creation a stage expires.
	StageLifetime = 48 * time.Hour
)

// StageOf returns the name of a repository's stage.
func StageOf(repo string) string { return repo + stageSuffix }

// CutStage returns the repository whose stage has a name, or else the name itself.
func CutStage(name string) (target string, isStage bool) { return strings.CutSuffix(name, stageSuffix) }

// IsStage reports whether a name is a stage's.
func IsStage(name string) bool { return strings.HasSuffix(name, stageSuffix) }

// SharesWithRelative reports whether the stage of a repository began as a fork of another one. Only a fork may take its packs.
func SharesWithRelative(repo string, stage *pb.Meta) bool {
	return IsFork(stage) && stage.ForkOf != repo
}

// ValidStoredName is ValidRepoName, but accepts a stage's name too.
func ValidStoredName(name string) error {
	target, _ := CutStage(name)
	return ValidRepoName(target)
}

// ExpiresFromMs returns the time from which the contents of a tombstone or a stage wait to expire. It is zero for any other repository.
func ExpiresFromMs(meta *pb.Meta) int64 {
	if meta.GetStage() != "" {
		return int64(meta.Generation)
	}
	return meta.GetDeletedMs()
}

// ExpiryOf returns a vote to purge the tombstone or the stage that has meta. It counts for no later one of that name.
func ExpiryOf(meta *pb.Meta) *pb.Push {
	return &pb.Push{Op: pb.Op_OP_EXPIRE, Generation: meta.Generation, Meta: &pb.Meta{DeletedMs: ExpiresFromMs(meta)}}
}

// ContentsID stands for a repository's generation, references, Rewinds, default branch, settings and origin. A replacement is conditional on it.
// A position would not do: an entry with no push can come between the votes on a push and its own entry, and must not change them.
func ContentsID(s *pb.State) []byte {
	meta, digest := s.GetMeta(), ParseDigest(s.GetDigest())
	h := newHasher().number(meta.GetGeneration()).number(meta.GetStorageId()).number(uint64(meta.GetDeletedMs()))
	if origin := meta.GetOrigin(); origin != nil {
		h = h.message(origin).number(uint64(meta.PurgedMs))
	}
	return new(h.bytes(digest.Bytes()).bytes(s.GetRewindsDigest()).text(meta.GetHead()).message(meta.GetSettings()).sum())[:]
}

// IsUnfinished reports whether a repository has had only the first entries of a restore or an import that takes several.
func IsUnfinished(meta *pb.Meta) bool { return meta.GetHead() == RestoringHead }

// OwnSettings returns a copy of a repository's settings, without the block that an unfinished restore has put in their place.
func OwnSettings(meta *pb.Meta) *pb.Settings {
	own := cmp.Or(meta.GetSettings().GetSuspended(), meta.GetSettings(), &pb.Settings{}).CloneVT()
	if IsUnfinished(meta) && meta.Settings.GetSuspended() == nil {
		own.Blocked = false // An earlier release's restore created it blocked.
	}
	return own
}
