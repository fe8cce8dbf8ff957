package feed

import (
	"errors"
	"fmt"

	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
)

// maxShards is no more than three nodes keep sessions for.
const maxShards = 64

// ErrOtherShard says that a cursor knows nothing of some of a shard's repositories.
var ErrOtherShard = errors.New("the cursor is of another shard: give the shard that it came from, or a part of that")

// ParseShard reads "INDEX/COUNT". The empty text gives nil, which is the whole feed.
func ParseShard(text string) (shard *feedpb.Shard, err error) {
	if text != "" {
		shard = new(feedpb.Shard)
		_, _ = fmt.Sscanf(text, "%d/%d", &shard.Index, &shard.Count) // The comparison finds every mistake.
		if text != fmt.Sprint(shard.Index, "/", shard.Count) || shard.Index >= shard.Count || shard.Count > maxShards {
			err = fmt.Errorf("shard must be an index from 0 and a count of at most %d, such as 0/4", maxShards)
		}
	}
	return shard, err
}

// InShard depends on the name alone, so a repository stays in its shard whatever becomes of the groups.
func InShard(shard *feedpb.Shard, repo string) bool {
	return shard.GetCount() <= 1 || protocol.GroupOf(repo, shard.Count) == shard.Index
}

// contains reports whether every repository of part is in whole.
func contains(whole, part *feedpb.Shard) bool {
	count := max(whole.GetCount(), 1)
	return max(part.GetCount(), 1)%count == 0 && part.GetIndex()%count == whole.GetIndex()
}
