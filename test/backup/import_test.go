package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/test/harness"
)

func TestAnEmptySourceKeepsItsObjectFormat(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	for _, format := range []git.Format{git.SHA1, git.SHA256} {
		c.Quorate("import", format.String(), "file://"+gittest.New(t, format).Dir)
		require.Equal(t, format.String(), c.Show(format.String()).ObjectFormat)
	}
}
