package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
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

func TestGitGetsTheCommitGraphOfAnOriginThatWasIndexedAfterTheFork(t *testing.T) {
	n, client := started(t, Options{ScrubEvery: time.Hour})
	n.foldNow(demo)
	n.proposeFork().commit()
	forked := client.ID("main")
	commitMany(client, "large", largeObjects)
	n.stageHead(demo, client).commit()
	graphOf := func(repo string) string {
		v := n.view(repo)
		defer v.Close()
		return v.state.published().GraphFile()
	}
	require.Eventually(t, func() bool { return graphOf(demo) != "" }, 4*timeout, 20*time.Millisecond)
	require.Empty(t, graphOf(demoFork))

	v := n.view(demoFork)
	defer v.Close()
	path, dir, err := v.sharedGitDir([]git.ID{forked})
	require.NoError(t, err)
	defer dir.Close()
	require.FileExists(t, path+"/objects/info/commit-graph")
	require.NoError(t, askLarge(&pb.Browse{What: &pb.Browse_Blame_{}}, "file", "main")(v), "the graph names a commit that the fork lacks")
}
