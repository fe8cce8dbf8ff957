package land_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
)

func TestALargeCommitLandsWholeAndIsKnownAgain(t *testing.T) {
	b, base := diverged(t)
	tip, long := b.tip, strings.Repeat("long", 5000)
	const form = "tree %s\nparent %s\nauthor Ada <ada@example.com> 1 +0100\ncommitter %s <cy@example.com> %d -0500\n%s\n%[3]s\n"
	mine := b.add(git.Object{Kind: git.Commit, Data: fmt.Appendf(nil, form, b.header(base).Tree, base, long, 2, "")})
	b.land(mine)
	landed := b.tip
	want := fmt.Sprintf(form, b.header(tip).Tree, tip, long, 1800000000, fmt.Sprintf("landed-from %s\n", mine))
	require.Equal(t, want, string(b.read(landed, git.Commit)))
	b.land(mine)
	require.Equal(t, landed, b.tip)
}
