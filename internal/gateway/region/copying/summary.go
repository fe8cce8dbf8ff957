package copying

import (
	"bytes"
	"cmp"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/feed"
)

// summarize describes a state, which may be nil or from a listing.
func summarize(repo string, state *pb.State) *regionpb.Summary {
	meta := state.GetMeta()
	s := &regionpb.Summary{
		Repo: repo, Id: state.GetId(), Position: state.GetPosition(), Shown: uint64(protocol.Shown(state)), Generation: meta.GetGeneration(),
		StorageId: meta.GetStorageId(), Digest: state.GetDigest(), RewindsDigest: state.GetRewindsDigest(), Origin: meta.GetOrigin(),
		Naming: meta.GetNaming(),
	}
	if isWholeCopy(s) {
		s.Id, s.Position = s.Origin.Id, s.Origin.Position
	}
	return s
}

func isWholeCopy(s *regionpb.Summary) bool { return s.GetOrigin().GetFollows() && len(s.Origin.Id) > 0 }

// isSame reports whether a copy has nothing to take from the primary's state. Either is nil for a name that was never used.
func isSame(copied, source *regionpb.Summary) bool {
	if source.GetGeneration() == 0 {
		return copied.GetStorageId() == 0
	}
	return bytes.Equal(copied.GetId(), source.Id) && copied.GetStorageId() == source.StorageId && protocol.SameDigest(copied.GetDigest(), source.Digest)
}

// HasCrossed reports whether a repository has taken in a position that a term's primary showed.
func HasCrossed(s *regionpb.Summary, term, shown uint64) bool {
	o := s.GetOrigin()
	return len(o.GetId()) > 0 && cmp.Or(o.CrossedIn, o.Term) == term && o.Shown >= shown
}

// IsShared reports whether a name is the same repository in every region.
func IsShared(repo string) bool {
	_, isUnsent := protocol.CutUnsent(strings.TrimSuffix(repo, protocol.StageOf("")))
	return !isUnsent
}

func inScope(scope *regionpb.Scope, repo string) bool {
	return IsShared(repo) && !protocol.IsStage(repo) && types.Member{Prefixes: scope.GetPrefixes()}.Holds(repo) && feed.InShard(shardOf(scope), repo)
}

func shardOf(scope *regionpb.Scope) *feedpb.Shard {
	return &feedpb.Shard{Index: scope.GetShard(), Count: max(scope.GetShards(), 1)}
}
