package protocol

import (
	"cmp"
	"fmt"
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

// StageOrigin is what a stage was opened for. Its text is the stage's Meta.stage.
type StageOrigin struct {
	// Source stands for what the stage is filled from, and what it started with. It has no space.
	Source string
	// Storage is the storage id that the repository had. A stage links that storage's packs, so it is fit for no other.
	Storage uint64
	// Owner is the name that the repository had, or OperatorsStage. The stage is only for that name's admins, as the stored name
	// may be another customer's: while a transferred repository is restored after a purge, no row says who owns it.
	Owner string
}

// OperatorsStage is the Owner of a stage that was opened by its stored name. It is the glob of all repositories.
const OperatorsStage = "*"

func (o StageOrigin) String() string { return fmt.Sprint(o.Source, " ", o.Storage, " ", o.Owner) }

// OriginOfStage returns the zero value for a repository that is no stage.
func OriginOfStage(meta *pb.Meta) (o StageOrigin) {
	if stage := meta.GetStage(); stage != "" {
		_, _ = fmt.Sscan(stage, &o.Source, &o.Storage, &o.Owner) // Release 0.8.0 wrote only the first.
	}
	return o
}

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
