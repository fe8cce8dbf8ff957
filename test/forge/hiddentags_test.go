package forge_test

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol"
	"quorate/test/harness"
)

func TestACloneOfOneBranchGetsItsTagsThoughOthersAreHidden(t *testing.T) {
	t.Parallel()
	c, work := harness.Start(t), gittest.New(t, git.SHA1)
	c.Quorate("repo", "create", "app")
	large := make([]byte, 2*protocol.MaxInlinePackBytes)
	_, _ = rand.Read(large) // It never fails.
	work.Commit("first", "large", string(large))
	work.Git("tag", "--message=a release", "v1")
	work.Git("tag", "--message=under embargo", "secret/v2")
	work.Git("push", "--tags", c.Remote(0, "app"), "main")
	c.Quorate("repo", "settings", "app", "--hidden-from-fetch=refs/tags/secret/")

	// The pack comes in a message, from a walk of the whole repository, and from stock Git.
	for _, filter := range []string{"--filter=blob:none", "--no-filter", "--filter=tree:5"} {
		clone := t.TempDir()
		work.Git("clone", "--bare", "--depth=1", filter, c.Remote(0, "app"), clone)
		require.Equal(t, "v1", work.Git("--git-dir", clone, "tag"), filter)
		kinds := work.Git("--git-dir", clone, "cat-file", "--batch-all-objects", "--batch-check=%(objecttype)")
		require.Equal(t, 1, strings.Count(kinds, "tag"), filter)
	}
}
