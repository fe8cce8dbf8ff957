package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

func TestAGitThatCannotRunShowsNoDamage(t *testing.T) {
	n, client := newNode(t, Options{}), gittest.New(t, git.SHA1)
	n.create(demo, git.SHA1)
	client.Commit("large", "new", "content")
	n.stageHead(demo, client).commit()
	broken := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(broken, "git"), []byte("#!/bin/sh\nexit 127\n"), 0o700))
	t.Setenv("PATH", broken)
	err := n.view(demo).Verify(t.Context())
	require.Error(t, err)
	require.NotErrorIs(t, err, git.ErrDamaged)
}
