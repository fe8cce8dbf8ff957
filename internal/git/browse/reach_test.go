package browse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
)

// countedRefs counts the listings of references.
type countedRefs struct {
	Refs
	listings int
}

func (c *countedRefs) RefsFrom(prefix, from string, each func(*pb.Ref) bool) error {
	c.listings++
	return c.Refs.RefsFrom(prefix, from, each)
}

func TestAnUnknownIdIsSoughtAsFarAsADeletedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, git.SHA1)
	f.line("main", "", 3)
	f.line("side", "main", 3)
	f.line("gone", "main", 3)
	unknown := gittest.Hash(git.SHA1, gittest.Blob("never stored"))
	refused := []git.ID{unknown, f.ID("gone"), f.ID("gone:dir"), f.ID("gone:dir/file")}
	f.Git("branch", "-D", "gone")
	f.refresh()
	refs := &countedRefs{Refs: f.repo.Refs}
	f.repo.Refs = refs
	unreached := func(effort Effort, ids ...git.ID) []git.ID {
		left, err := f.repo.With(effort).Unreached(t.Context(), ids)
		require.NoError(t, err)
		return left
	}
	for effort, walks := range map[Effort]int{AllCommits: 0, AllObjects: 1} {
		for _, id := range refused {
			f.walks, refs.listings = 0, 0
			require.Equal(t, []git.ID{id}, unreached(effort, id, f.ID("side~")))
			require.Equal(t, []int{walks, 1}, []int{f.walks, refs.listings})
		}
	}
	require.Zero(t, f.processes, "no answer needs Git, which cannot run on a full disk")
}
