package stock_test

import (
	"bufio"
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/stock"
)

func TestGitSeesOnlyTheSettingsThatItIsGiven(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(home, ".gitconfig"), []byte("[test]\nfile = 1\n"), 0o600))
	t.Setenv("HOME", home)
	t.Setenv("GIT_CONFIG_PARAMETERS", "'test.variable=1'")
	out, err := stock.Git{Config: []string{"test.given=a=b"}}.Output(t.Context(), nil, "config", "--get-regexp", "^test")
	require.NoError(t, err)
	require.Equal(t, "test.given a=b\n", string(out))
}

func TestGitAcceptsARepositoryFromInit(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		g := stock.Git{Dir: t.TempDir()}
		require.Error(t, stock.Init(g.Dir, format, "refs/heads/a\nb"))
		require.NoError(t, stock.Init(g.Dir, format, "refs/heads/trunk"))
		out, err := g.Output(t.Context(), nil, "rev-parse", "--show-object-format", "--is-bare-repository")
		require.NoError(t, err)
		require.Equal(t, format.String()+"\ntrue\n", string(out))

		_, err = g.Output(t.Context(), nil, "cat-file", "-p", "trunk")
		require.ErrorContains(t, err, "Not a valid object name trunk")
	})
}

// Git 2.39 fails an assertion in some ordinary merges, and would do so on every replica.
func TestAGitThatAbortsHasGivenUp(t *testing.T) {
	for signal, gaveUp := range map[string]bool{"ABRT": true, "KILL": false} {
		_, err := stock.Git{Config: []string{"alias.end=!kill -" + signal + " $PPID"}}.Output(t.Context(), nil, "end")
		require.Error(t, err)
		require.Equal(t, gaveUp, stock.GaveUp(err), "%v", err)
	}
}

func TestCancellingEndsGitsChildrenToo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cmd := stock.Git{Config: []string{"alias.linger=!echo started; sleep 600"}}.Command(ctx, "linger")
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	require.NoError(t, err)
	cancel()
	_, err = io.ReadAll(out) // Returns once no process holds the pipe.
	require.NoError(t, err)
	require.Error(t, cmd.Wait())
}

func TestGitRunsAfterTheWorkingFolderIsRemoved(t *testing.T) {
	g, gone := stock.Git{Dir: t.TempDir()}, t.TempDir()
	require.NoError(t, stock.Init(g.Dir, git.SHA1, "refs/heads/main"))
	t.Chdir(gone)
	require.NoError(t, os.Remove(gone))
	_, err := g.Output(t.Context(), nil, "rev-list", "--all")
	require.NoError(t, err)
}
