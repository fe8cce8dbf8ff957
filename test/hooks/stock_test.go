package hooks

// These tests compare what scripts see, and what they can do, with a stock bare repository.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
)

var (
	seed   = flag.Uint64("seed", 1, "the seed of the pushes that are compared with stock Git")
	pushes = flag.Int("pushes", 20, "how many pushes are compared with stock Git")
)

// survey asks about all of a repository, and prints a few lines.
const survey = `
sum() { git "$@" >"$NOTES/$$" || echo failed; sort "$NOTES/$$" | cksum; }
while read old new ref; do
  echo "$old $new $ref"
  case $new in *[!0]*) ;; *) git rev-list --count $old; continue;; esac
  echo "added $(sum rev-list --objects $new --not --all), of $(git rev-list --count $new)"
  case $old in *[!0]*) echo "base $(git merge-base $old $new), lost $(sum rev-list --objects $new..$old), gained $(sum log -p $old..$new)";; esac
done
echo "refs $(sum for-each-ref), objects $(sum rev-list --objects --all), shallow $(git rev-parse --is-shallow-repository)"
`

// extend adds commits to a branch of work, the first of them on from, if that is not empty.
func extend(work *gittest.Repo, branch, from string, count int, clock *int) {
	var stream strings.Builder
	for i := range count {
		*clock++
		fmt.Fprintf(&stream, "commit refs/heads/%s\ncommitter a <a@example.com> %d +0000\ndata 2\nm\n", branch, 1_700_000_000+*clock)
		if i == 0 && from != "" {
			fmt.Fprintf(&stream, "from %s\n", from)
		}
		fmt.Fprintf(&stream, "M 644 inline d%d/f%d\ndata <<END\n%d\nEND\n", *clock%3, *clock%7, *clock)
	}
	work.Pipe([]byte(stream.String()), "fast-import", "--quiet", "--force")
}

// addRefs gives work many branches at one commit.
func addRefs(work *gittest.Repo, prefix, id string, count int) {
	work.Git("pack-refs", "--all")
	var lines strings.Builder
	for line := range strings.Lines(work.Git("for-each-ref", "--format=%(objectname) %(refname)") + "\n") {
		lines.WriteString(line)
	}
	for i := range count {
		fmt.Fprintf(&lines, "%s %s%d\n", id, prefix, i)
	}
	if err := os.WriteFile(filepath.Join(work.Dir, ".git", "packed-refs"), []byte(lines.String()), 0o600); err != nil {
		panic(err)
	}
}

func TestRandomPushesToALongAndWideHistoryAreSeenAsUnderGit(t *testing.T) {
	h, random, clock := newHost(t), rand.New(rand.NewPCG(*seed, 0)), 0
	work, stock := h.NewRepo("app"), filepath.Join(t.TempDir(), "app.git")
	extend(work, "main", "", 1500, &clock)
	addRefs(work, "refs/heads/wide/", work.Git("rev-parse", "main~1400"), 5100)
	work.Git("clone", "--quiet", "--mirror", ".", stock)
	h.Script("post-receive", "true") // The first push then waits for its run, which the later script must not get.
	work.Git("push", "--quiet", "--all", "origin")
	h.Script("pre-receive", survey)
	h.Script("post-receive", survey)
	receive := fmt.Sprintf("--receive-pack=NOTES=%s git -c receive.autogc=false -c core.hooksPath=%s receive-pack", h.Notes, h.Scripts)
	pushed := map[string]bool{}
	for i := range *pushes {
		branch, spec := fmt.Sprint("topic", random.IntN(3)), ""
		old := work.Git("rev-parse", fmt.Sprint("main~", random.IntN(1490)))
		switch kind := random.IntN(6); {
		case kind == 0 && pushed[branch]:
			spec = ":refs/heads/" + branch
		case kind == 1:
			spec = fmt.Sprint("refs/tags/v", i)
			work.Git("tag", "--annotate", "--message=tag", fmt.Sprint("v", i), old)
		case kind == 2:
			spec = fmt.Sprintf("%s:refs/heads/old%d", old, i)
		case kind == 3:
			extend(work, "main", work.Git("rev-parse", "main"), 1+random.IntN(3), &clock)
			spec = "main"
		default:
			extend(work, branch, old, 1+random.IntN(4), &clock)
			spec = "+" + branch
		}
		pushed[branch] = spec == "+"+branch || pushed[branch] && spec[0] != ':'
		if random.IntN(8) == 0 {
			h.loseCache()
		}
		want, _ := push(work, receive, stock, spec)
		said, applied := push(work, "origin", spec)
		require.True(t, applied, said)
		require.Equal(t, 2, strings.Count(want, "shallow false"), want)
		require.Equal(t, want, said, "push %d of seed %d: %s", i, *seed, spec)
	}
}

func TestTheQuarantineHasOnlyWhatAPushAdds(t *testing.T) {
	h := newHost(t)
	work := h.NewRepo("app")
	work.Commit("first", "old", "text", "dir/a", "more")
	work.Git("push", "origin", "main")
	work.Commit("second", "new", "file")
	h.Script("pre-receive", `[ -d "$GIT_QUARANTINE_PATH" ]
GIT_ALTERNATE_OBJECT_DIRECTORIES= git cat-file --batch-all-objects --batch-check='%(objecttype)' | sort`)
	said, _ := push(work, "origin", "main")
	require.Equal(t, "blob\ncommit\ntree\n", said)
}

func TestReplaceReferencesApplyOnlyIfTheOperatorAsks(t *testing.T) {
	h := newHost(t)
	work := h.NewRepo("app")
	clean, bad := work.Commit("clean"), work.Commit("bad")
	work.Git("push", "origin", fmt.Sprintf("%s:refs/replace/%s", clean, bad))
	h.Script("pre-receive", `read old new ref; git log -1 --format=%s $new; false`)
	said, _ := push(work, "origin", "main")
	require.Equal(t, "bad\n", said)
	h.File("app.git/config", "[core]\n\tuseReplaceRefs\n")
	said, _ = push(work, "origin", "main")
	require.Equal(t, "clean\n", said)
}

func TestScriptsDeployCloneAndMirrorInTheBackground(t *testing.T) {
	h := newHost(t)
	site, mirror := t.TempDir(), filepath.Join(h.Notes, "mirror.git")
	h.File("app.git/config", fmt.Sprintf("[core]\n\tbare = false\n\tworktree = %s\n[hooks]\n\tgreeting = \"a \\\"b\\\"\"\n", site))
	h.Script("app.git/hooks/post-receive", `git config --local hooks.greeting; git checkout -qf main; git gc --quiet --prune=now
rm -rf "$NOTES/clone"; (unset GIT_DIR; git clone -q --no-local . "$NOTES/clone"; ls "$NOTES/clone")
if [ -e "$NOTES/mirror.git" ]; then (until [ -e "$NOTES/go" ] || [ ! -d "$NOTES" ]; do sleep 0.1; done
  echo late; git push -q --mirror "$NOTES/mirror.git"; echo done >"$NOTES/mirrored") & fi`)
	work := h.NewRepo("app")
	work.Commit("first", "a", "1", "b", "2")
	said, _ := push(work, "origin", "main")
	require.Equal(t, "a \"b\"\na\nb\n", said)

	h.loseCache()
	work.Git("rm", "--quiet", "a")
	work.Commit("second", "c", "3")
	work.Git("init", "--quiet", "--bare", mirror)
	said, _ = push(work, "origin", "main", "main~:refs/heads/other")
	require.Equal(t, "a \"b\"\nb\nc\n", said)
	require.NoFileExists(t, filepath.Join(site, "a"))
	require.FileExists(t, filepath.Join(site, "c"))
	h.note("go")
	h.awaitNote("mirrored", "done\n")
	require.Equal(t, "main\nother", work.Git("-C", mirror, "branch", "--format=%(refname:short)"))
}

func TestOptionsAndOutputPassAsBytes(t *testing.T) {
	h := newHost(t)
	const script = `printf '\033[31m%s\033[0m\033]0;title\n' "$GIT_PUSH_OPTION_0"; printf %s "$GIT_PUSH_OPTION_0" >>"$NOTES/option"`
	h.Script("pre-receive", script)
	h.Script("post-receive", script)
	work := h.NewRepo("app")
	work.Commit("first")
	said, _ := push(work, "-o", "caf\xe9", "origin", "main")
	require.Equal(t, strings.Repeat("\x1b[31mcaf\xe9\x1b[0m]0;title\n", 2), said)
	h.awaitNote("option", "caf\xe9caf\xe9")
}

func TestAnImportIsCheckedAsAPushIs(t *testing.T) {
	h := newHost(t)
	h.useWriteToken()
	h.Script("app.git/hooks/pre-receive", `while read old new ref; do
  case $new in *[!0]*) git log --format="$(basename "$PWD") %s" $new >>"$NOTES/checked";; esac
done; ! grep -q secret "$NOTES/checked"`)
	h.Script("app.git/hooks/post-receive", `git log -1 --format=%s main >"$NOTES/told"`)
	source := gittest.New(t, git.SHA256)
	source.Commit("first", "file", "1")
	h.Quorate("import", "app", source.Dir)
	h.awaitNote("told", "first\n")
	source.Git("commit", "--quiet", "--amend", "--message=second")
	h.Quorate("import", "--force", "app", source.Dir)
	h.awaitNote("checked", "app.git first\napp.git second\n")
	h.awaitNote("told", "second\n")
	source.Commit("secret")
	h.Try("import", "--force", "app", source.Dir).Fails(t, "declined")
}
