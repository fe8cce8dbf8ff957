package clients

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	gogit "github.com/go-git/go-git/v5"
	"github.com/stretchr/testify/require"

	"quorate/internal/git/gittest"
)

const (
	reusedEntries = `quorate_bulk_checkout_objects_total{entry="reused"}`
	// wideFiles are too many for an answer in a message.
	wideFiles = 300
)

// publishWide pushes a tree of files that are deltas to each other. Each version replaces some, and so takes away bases.
func (s *stage) publishWide(version int) {
	var files []string
	for i := range wideFiles {
		if version == 0 || i%100 == version {
			files = append(files, fmt.Sprintf("part%d/%d", i%2, i), strings.Repeat(fmt.Sprintln("a line of kind", i%5, version), 50)+fmt.Sprint(i))
		}
	}
	s.work.Commit(fmt.Sprint("version ", version), files...)
	s.work.Git("push", "origin", "main")
}

// requireCheckout requires that a clone stores main without its history, and nothing else.
func (s *stage) requireCheckout(clone *gittest.Repo) {
	s.Helper()
	expected := s.work.Git("rev-list", "--objects", "--no-object-names", "--no-walk", "main")
	require.ElementsMatch(s, strings.Fields(expected), strings.Fields(clone.Git("cat-file", "--batch-all-objects", "--batch-check=%(objectname)")))
	clone.Git("fsck")
}

func TestCheckoutsComeFromAPoolAndHaveOnlyTheirOwn(t *testing.T) {
	t.Parallel()
	f := newForge(t)
	s := f.stage(t, ways[0])
	for version := range 2 {
		s.publishWide(version)
		s.requireCheckout(s.clone("--depth=1", "--config=transfer.fsckObjects=true"))
	}
	s.requireCheckout(s.clone("--depth=1", "--filter=blob:none"))

	sparse := s.clone("--filter=blob:none", "--sparse")
	sparse.Fetching("sparse-checkout", "set", "part1")
	require.Empty(t, sparse.Git("status", "--porcelain"))
	require.FileExists(t, filepath.Join(sparse.Dir, "part1/1"))

	theirs := gittest.New(t, s.format)
	require.NoError(t, os.RemoveAll(filepath.Join(theirs.Dir, ".git")))
	_, err := gogit.PlainClone(theirs.Dir, false, &gogit.CloneOptions{URL: s.url, Depth: 1})
	require.NoError(t, err)
	s.requireCheckout(theirs)

	fork := s.name + "~fork"
	f.REST(f.Token, 0).Call("PUT repos/"+fork, `{"fork_of": "`+s.name+`"}`).Is(http.StatusCreated)
	s.work.Commit("secret", "part0/secret", "only the fork has this")
	s.work.Git("push", f.Remote(0, fork), "main")
	s.requireCheckout(s.cloneOf(f.Remote(0, fork), "--depth=1"))
	s.work.Git("reset", "--hard", "main~")
	s.publishWide(2)
	s.requireCheckout(s.clone("--depth=1"))
	require.Greater(t, f.Metric(reusedEntries, "node1", "node2", "node3"), float64(wideFiles))
}
