package forge_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestASlowPushPrintsTheCommandThatMakesTheNextQuick(t *testing.T) {
	t.Parallel()
	work := harness.Start(t).NewRepo("app")
	tip := work.Commit("first")
	push := func(args ...string) string {
		return work.Git(append([]string{"-c", `alias.loud=!f() { git push origin "$@" 2>&1; }; f`, "loud"}, args...)...)
	}
	require.NotContains(t, push("--progress", "main"), "hint:")
	var packed strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&packed, "%s refs/tags/%s%04d\n", tip, strings.Repeat(strings.Repeat("x", 230)+"/", 3), i)
	}
	require.NoError(t, os.WriteFile(filepath.Join(work.Dir, ".git", "packed-refs"), []byte(packed.String()), 0o600))
	require.NotContains(t, push("--quiet", "--tags"), "hint:")

	hint := regexp.MustCompile(`hint: +git (config --add \S+) '(.*)'`).FindStringSubmatch(push("--progress", "main:NAME/1"))
	require.NotNil(t, hint)
	work.Git(append(strings.Fields(hint[1]), hint[2])...)
	require.NotContains(t, push("--progress", "main:NAME/2"), "hint:")
}
