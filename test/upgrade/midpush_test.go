package upgrade_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
)

// unpublishedLandings counts the landings of an archive whose commits are on no disk: some node has recorded them, and none has published them.
func unpublishedLandings(t *testing.T, archive string) (count int) {
	const groups = 4
	r, published, recorded := unpack(t, archive, t.TempDir()), map[string]uint64{}, map[string]*pb.Entry{}
	for _, node := range []string{"node1", "node2"} {
		s, err := store.Open(store.Options{Dir: filepath.Join(r.dir, "cluster", node), Groups: groups, Log: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		for group := range uint32(groups) {
			repos, err := s.List(group)
			require.NoError(t, err)
			for _, summary := range repos {
				row, err := s.Row(summary.Repo)
				require.NoError(t, err)
				published[summary.Repo] = max(published[summary.Repo], summary.Position)
				if entry := row.Recorded.GetEntry(); entry.GetPosition() > recorded[summary.Repo].GetPosition() {
					recorded[summary.Repo] = entry
				}
			}
		}
		require.NoError(t, s.Close())
	}
	for repo, entry := range recorded {
		for _, v := range entry.Pushes {
			if landed := v.Outcome.Landed; entry.Position > published[repo] && landed != nil && !slices.Equal(landed.New, v.Push.Updates[0].New) {
				count++
			}
		}
	}
	return count
}

func TestAClusterThatWasKilledInMidPushOpensWhole(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/midpush/*.tar.xz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			require.NotZero(t, unpublishedLandings(t, archive), "write the archive again")
			c, r := start(t, archive)
			c.Quorate("status", "--wait=1m")
			acknowledged, err := os.ReadFile(filepath.Join(r.dir, "acknowledged"))
			require.NoError(t, err)
			work, subjects := gittest.New(t, git.SHA1), map[string][]string{}
			for repo := range strings.FieldsSeq(c.Quorate("repo", "list")) {
				work.Git("fetch", "--quiet", c.Remote(0, repo), "refs/heads/*:refs/remotes/"+repo+"/*")
				work.Git("push", c.Remote(0, repo), repo+"/main:refs/heads/upgraded")
				subjects[repo] = strings.Fields(work.Git("log", "--format=%s", repo+"/main"))
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(subjects[repo]))), len(subjects[repo]), "a commit of %s has landed twice", repo)
			}
			work.Git("fsck", "--strict")
			branches := strings.Fields(work.Git("branch", "--remotes", "--format=%(refname:short)"))
			for line := range strings.Lines(string(acknowledged)) {
				words := strings.Fields(line)
				if repo, branch, subject := words[0], words[1], words[2]; branch == "main" {
					require.Contains(t, subjects[repo], subject, repo)
				} else {
					require.Contains(t, branches, repo+"/"+branch)
				}
			}
			c.Quorate("verify")
			for _, node := range []string{"node1", "node2", "node3"} {
				log, err := os.ReadFile(filepath.Join(c.Dir, "logs", node+".log"))
				require.NoError(t, err)
				require.NotContains(t, string(log), "has diverged")
			}
		})
	}
}
