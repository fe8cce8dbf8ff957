package land_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/intake"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func landing(head git.ID) *pb.Push {
	return &pb.Push{
		Op: pb.Op_OP_LAND, Pusher: "bot", TimeMs: 1800000000_999, Rules: &pb.Rules{Version: protocol.RulesVersion},
		Updates: []*pb.Update{{Ref: "refs/heads/main", New: head.Bytes()}},
	}
}

// scene is a repository in which branch mine is to land on main.
type scene struct {
	*gittest.Repo
	t *testing.T
}

// newScene starts both branches from one commit, and leaves main checked out.
func newScene(t *testing.T, format git.Format, pathsAndContents ...string) scene {
	s := scene{gittest.New(t, format), t}
	s.Commit("base", pathsAndContents...)
	s.Git("branch", "mine")
	return s
}

// change commits to a branch. An edit is "path=content", or "-path" to remove one.
func (s scene) change(branch string, edits ...string) {
	s.Git("checkout", "--quiet", branch)
	var files []string
	for _, edit := range edits {
		if path, content, writes := strings.Cut(edit, "="); writes {
			files = append(files, path, content)
		} else {
			require.NoError(s.t, os.RemoveAll(filepath.Join(s.Dir, edit[1:])))
		}
	}
	s.Commit(fmt.Sprint(branch, edits), files...)
}

// requireRemakes requires that a landing of the first release gives some commit again: on a server that has main,
// and on one that has mine already.
func (s scene) requireRemakes(want git.ID) {
	s.t.Helper()
	for _, store := range []*gittest.Store{s.Store("main"), s.Store("main", "mine")} {
		push := landing(s.ID("mine"))
		push.Rules.Version = 1
		checked, err := intake.Repo{Source: &store.Source, Graph: graph.NewCache()}.Check(push, s.Pack("mine", "^main"), nil)
		require.NoError(s.t, err)
		same, err := checked.Redo(s.ID("main").Bytes(), nil, &pb.Outcome{Landed: &pb.Update{Old: s.ID("main").Bytes(), New: want.Bytes()}})
		require.NoError(s.t, err)
		require.True(s.t, same)
	}
}

// rebase returns what git rebase makes of mine, as the same committer.
func (s scene) rebase() git.ID {
	s.Env = []string{"GIT_COMMITTER_NAME=bot", "GIT_COMMITTER_EMAIL=bot", "GIT_COMMITTER_DATE=1800000000 +0000"}
	defer func() { s.Env = nil }()
	s.Git("-c", "merge.renames=false", "rebase", "--quiet", "main", s.ID("mine").String())
	return s.ID("HEAD")
}

func (s scene) requireConflict(reason string) {
	s.t.Helper()
	land := func(store *gittest.Store) error {
		checked, err := intake.Repo{Source: &store.Source}.Check(landing(s.ID("mine")), s.Pack("mine", "^main"), nil)
		require.NoError(s.t, err)
		_, err = checked.Land(s.ID("main").Bytes(), &pb.Settings{LandingStrict: true}, nil, nil)
		return err
	}
	err := land(s.Store("main"))
	require.Equal(s.t, err, land(s.Store("main", "mine")))
	var rejection *git.Rejection
	require.ErrorAs(s.t, err, &rejection)
	require.Equal(s.t, pb.Verdict_CONFLICT, rejection.Verdict)
	require.True(s.t, strings.HasSuffix(rejection.Reason, reason), rejection.Reason)
}

func TestALandingOfTheFirstReleaseIsRemadeAsGitRebaseMakesIt(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		for seed := range uint64(10) {
			random := rand.New(rand.NewPCG(seed, uint64(format)))
			// The branches share folders, but each has its own files.
			path := func(branch string) string {
				return []string{"", "a/", "a/b/", "a/b/c/", "a.b/", "d/"}[random.IntN(6)] + branch + fmt.Sprint(random.IntN(2))
			}
			s := newScene(t, format, path("main"), "0", path("main"), "0", path("mine"), "0", path("mine"), "0")
			for n := range 6 {
				branch := []string{"main", "mine"}[n%2]
				s.change(branch, "-"+path(branch), "-"+path(branch), fmt.Sprintf("%s=%d", path(branch), n+1))
			}
			s.requireRemakes(s.rebase())
		}
	})
}

func TestFoldersComeAndGoAsWithGitRebase(t *testing.T) {
	for name, edits := range map[string][2][]string{
		"both make one folder":          {{"new/a=1"}, {"new/b=1"}},
		"each removes half of one":      {{"-dir/a"}, {"-dir/b"}},
		"one removes, one adds":         {{"-dir"}, {"dir/c=1"}},
		"one adds, one removes":         {{"dir/c=1"}, {"-dir"}},
		"nothing is left":               {{"-dir"}, {"-file"}},
		"a file becomes a folder":       {{"dir/a=1"}, {"-file", "file/x=1"}},
		"a commit that changes nothing": {{"file=1"}, {}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t, git.SHA1, "file", "0", "dir/a", "0", "dir/b", "0")
			s.change("main", edits[0]...)
			s.change("mine", edits[1]...)
			s.requireRemakes(s.rebase())
		})
	}
}

func TestAPathChangedOnBothSidesIsNamed(t *testing.T) {
	for name, test := range map[string]struct {
		main, mine []string
		paths      string
	}{
		"two files":                   {[]string{"file=1", "dir/a=1", "dir/b=1"}, []string{"file=2", "dir/a=2"}, `"dir/a", "file"`},
		"removed and edited":          {[]string{"-dir"}, []string{"dir/a=2"}, `"dir/a"`},
		"a new folder and a file":     {[]string{"new/a=1", "new.txt=1"}, []string{"new=2"}, `"new"`},
		"a new file and a folder":     {[]string{"dir/new=1"}, []string{"dir/new/a=2"}, `"dir/new"`},
		"a folder that became a file": {[]string{"-dir", "dir=1"}, []string{"dir/c=2"}, `"dir"`},
		"a name with a newline":       {[]string{"a\nb=1"}, []string{"a\nb=2"}, `"a\nb"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t, git.SHA1, "file", "0", "dir/a", "0", "dir/b", "0")
			s.change("main", test.main...)
			s.change("mine", test.mine...)
			s.requireConflict(": " + test.paths)
		})
	}
}

func TestAFastForwardKeepsItsIDsAndWhatIsReachedChangesNothing(t *testing.T) {
	s := newScene(t, git.SHA1)
	s.requireRemakes(s.ID("main"))
	s.change("mine", "a=1")
	s.requireRemakes(s.ID("mine"))

	s.change("main", "b=1")
	s.Git("merge", "--quiet", "--no-edit", "mine")
	s.requireRemakes(s.ID("main"))

	s.change("mine", "a=2") // Only this is new, and its base is not on main's first-parent line.
	s.requireRemakes(s.rebase())
}

func TestAMergeLandsOnlyByFastForward(t *testing.T) {
	s := newScene(t, git.SHA1)
	s.change("main", "a=1")
	s.change("mine", "b=1")
	s.Git("merge", "--quiet", "--no-edit", "main")
	s.requireRemakes(s.ID("mine"))
	s.change("main", "c=1")
	s.requireConflict("lands only by fast-forward, unless the repository has landing_merge_commits on")
}

func TestASignedCommitLandsOnlyByFastForward(t *testing.T) {
	s := newScene(t, git.SHA1)
	s.change("mine", "a=1")
	signed := strings.Replace(s.Git("cat-file", "commit", "mine"), "\n\n", "\ngpgsig -----BEGIN-----\n -----END-----\n\n", 1)
	s.Git("reset", "--quiet", strings.TrimSpace(string(s.Pipe([]byte(signed), "hash-object", "-w", "-t", "commit", "--stdin"))))
	s.requireRemakes(s.ID("mine"))
	s.change("main", "b=1")
	s.requireConflict("lands only by fast-forward, unless the repository has landing_merge_commits on")
}

func TestUnrelatedHistoryDoesNotLand(t *testing.T) {
	s := newScene(t, git.SHA1)
	s.Git("branch", "--force", "mine", s.Git("commit-tree", "-m", "another root", "main^{tree}"))
	s.requireConflict("no history with the branch, or its base is too old to tell what has landed since (over 50000 commits): " +
		"git pull --rebase, and land again")
}
