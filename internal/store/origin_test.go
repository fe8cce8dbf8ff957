package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestAForkDoesNotReadTheHistoryThatItsOriginHasLoaded(t *testing.T) {
	t.Parallel()
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	n.create(demo, git.SHA1)
	client.Generate(gittest.History{Commits: 1500})
	n.stage(demo, client.ID("main"), client.Pipe([]byte("main"), "pack-objects", "--revs", "--stdout")).commit()
	n.proposeFork().commit()
	old := []git.ID{client.ID("main~50")}
	isSmall := func(repo string) bool {
		v := n.view(repo)
		defer v.Close()
		unreached, err := v.browsable(true).SmallUnreached(old)
		require.Empty(t, unreached)
		return err == nil
	}
	require.False(t, isSmall(demoFork), "nobody has read the history yet")

	v := n.view(demo)
	defer v.Close()
	require.Empty(t, must(v.Unreached(t.Context(), old, true)))
	require.True(t, isSmall(demoFork))
}
