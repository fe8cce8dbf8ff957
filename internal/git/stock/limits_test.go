package stock_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/stock"
)

// holding returns a repository that has those objects in a pack.
func holding(t *testing.T, objects ...git.Object) stock.Git {
	g := stock.Git{Dir: t.TempDir()}
	require.NoError(t, stock.Init(g.Dir, git.SHA1, "refs/heads/main"))
	_, err := g.Output(t.Context(), gittest.Pack(git.SHA1, objects...), "index-pack", "--stdin")
	require.NoError(t, err)
	g.Limits = stock.SizeOf(g.Dir).Limits()
	return g
}

// endless returns a repository, and a command that visits 10^12 empty folders in it and prints nothing.
func endless(t *testing.T) (stock.Git, []string) {
	trees := gittest.RepeatedFolders(git.SHA1, 12, 10)
	return holding(t, trees...), []string{"ls-tree", "-r", gittest.Hash(git.SHA1, trees[len(trees)-1]).String()}
}

func TestGitIsStoppedAtEachLimit(t *testing.T) {
	t.Parallel()
	busy, args := endless(t)
	busy.Limits.CPU = time.Second
	_, err := busy.Output(t.Context(), nil, args...)
	require.ErrorIs(t, err, stock.ErrOverLimit)
	require.ErrorContains(t, err, "processor time")

	idle := holding(t)
	idle.Config, idle.Limits.Deadline = []string{"alias.linger=!sleep 600"}, 100*time.Millisecond
	_, err = idle.Output(t.Context(), nil, "linger")
	require.ErrorIs(t, err, stock.ErrOverLimit)

	large := gittest.Blob(strings.Repeat("x", 48<<20))
	hungry, id := holding(t, large), []byte(gittest.Hash(git.SHA1, large).String()+"\n")
	args = []string{"pack-objects", "--stdout", "--no-reuse-object"}
	_, err = hungry.Output(t.Context(), id, args...)
	require.NoError(t, err)
	hungry.Limits.MemoryBytes = 32 << 20
	_, err = hungry.Output(t.Context(), id, args...)
	require.ErrorIs(t, err, stock.ErrOverLimit)
	require.ErrorContains(t, err, "32 MiB of memory")
}

func TestLimitsGrowWithTheRepository(t *testing.T) {
	var blobs []git.Object
	for size := range 1000 {
		blobs = append(blobs, gittest.Blob(strings.Repeat("x", size)))
	}
	g, least := holding(t, blobs...), stock.Size{}.Limits()
	require.InEpsilon(t, len(blobs), stock.SizeOf(g.Dir).Objects, 0.1)
	require.Greater(t, g.Limits.CPU, least.CPU)
	require.Greater(t, g.Limits.MemoryBytes, least.MemoryBytes)
}

func TestGitDiesWithItsParent(t *testing.T) {
	const asParent = "QUORATE_TEST_PARENT_OF_GIT"
	if os.Getenv(asParent) != "" {
		cmd := stock.Git{Dir: os.Getenv(asParent)}.Command(t.Context(), "cat-file", "--batch-check")
		cmd.Stdin, cmd.Stdout = os.Stdin, os.Stdout
		require.NoError(t, stock.Run(cmd))
		return
	}
	input, feed, err := os.Pipe()
	require.NoError(t, err)
	defer feed.Close() // Until then Git has no reason of its own to end.
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env, parent.Stdin = append(os.Environ(), asParent+"="+holding(t).Dir), input
	out, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	_, err = feed.WriteString("nothing\n")
	require.NoError(t, err)
	line, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "nothing missing\n", line)

	require.NoError(t, parent.Process.Kill())
	require.NoError(t, out.(*os.File).SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadAll(out) // Returns once no process holds the pipe.
	require.NoError(t, err)
	require.Error(t, parent.Wait())
}
