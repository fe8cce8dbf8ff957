package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

// queueCI fails a commit that has the file "broken", or both "left" and "right". It lists those that pass.
// While it first tests a commit with the file "draft", that change's author replaces it.
const queueCI = `
ci() {
  git -C "$WORK" fetch --quiet origin refs/candidate/main
  echo >>runs && (($(wc -l <runs) < 100)) || exit 1
  local files=" $(git -C "$WORK" ls-tree --name-only "$1" | xargs) "
  [[ $files != *" broken "* && $files != *" left "*"right "* ]] || return 1
  [[ $files != *" draft "* ]] || git -C "$WORK" push --quiet --force origin final:refs/queue/8
  echo "$1" >>passed
}
`

func TestTheManualsMergeQueuePublishesOnlyWhatPassed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--gateways=1", "--controls=1")
	work := c.NewRepo("team/app")
	work.Git("commit", "--allow-empty", "--message=first")
	work.Git("push", "origin", "HEAD:refs/heads/main")
	first := work.Git("rev-parse", "HEAD")
	change := func(file, text string) {
		work.Git("checkout", "--quiet", "--detach", first)
		require.NoError(t, os.WriteFile(filepath.Join(work.Dir, file), []byte(text), 0o600))
		work.Git("add", file)
		work.Git("commit", "--message="+text)
	}
	change("final", "final")
	work.Git("branch", "final")
	work.Git("push", "origin", first+":refs/queue/0")    // It brings nothing.
	work.Git("push", "origin", first+":refs/rejected/7") // So refs/rejected/7/fix cannot be made.
	change("broken", "in the way")
	work.Git("push", "origin", "HEAD:refs/queue/7/fix")
	clashing := "rejected/" + work.Git("rev-parse", "HEAD")
	for name, file := range map[string]string{"1": "a", "2": "a", "3": "broken", "4": "left", "5": "right", "6&": "b", "8": "draft"} {
		change(file, name)
		work.Git("push", "origin", "HEAD:refs/queue/"+name)
	}

	script := queueCI + recipe(t, "merge-queue.md", "repo protect") + recipe(t, "merge-queue.md", "call()")
	dir := cook(t, script, nil, "QUORATE_URL="+c.URLs[0], "QUORATE_TOKEN="+c.Token, "REPO=team/app", "WORK="+work.Dir)

	work.Git("fetch", "origin", "+refs/*:refs/server/*")
	require.Equal(t, []string{"a", "b", "final", "left"}, strings.Fields(work.Git("ls-tree", "--name-only", "refs/server/heads/main")))
	require.ElementsMatch(t, []string{"rejected/2", "rejected/3", "rejected/5", "rejected/7", clashing},
		strings.Fields(work.Git("for-each-ref", "--format=%(refname:lstrip=2)", "refs/server/queue", "refs/server/rejected")))
	passed, err := os.ReadFile(filepath.Join(dir, "passed"))
	require.NoError(t, err)
	published := strings.Fields(inEvents(t, c, `.events[].updates[]? | select(.ref == "refs/heads/main").new`))
	require.Greater(t, len(published), 2)
	require.Subset(t, append(strings.Fields(string(passed)), first), published)
	_, err = work.Try(nil, "push", "--force", "origin", "HEAD:refs/heads/main")
	require.ErrorContains(t, err, "protected")
}

// inEvents returns what a filter of jq's finds in the repository's events.
func inEvents(t *testing.T, c *harness.Cluster, filter string) string {
	dir := cook(t, `curl --fail --silent --user ":$TOKEN" "$URL/api/v1/repos/team/app/-/events?after=0&limit=1000" | jq -r "$FILTER" >out`, nil,
		"URL="+c.URLs[0], "TOKEN="+c.Token, "FILTER="+filter)
	out, err := os.ReadFile(filepath.Join(dir, "out"))
	require.NoError(t, err)
	return string(out)
}
