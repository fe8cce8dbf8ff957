package renames_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/tools/knownissue"
	"quorate/test/harness"
)

func TestAPageListsOnceEachRepositoryThatIsBeingRenamed(t *testing.T) {
	t.Parallel()
	const repos, renames = 40, 6
	h := newHost(t, "--nodes=3", "--replicas=1", "--controls=1") // An alias is often on another node than its repository.
	var want []string
	for i := range repos {
		want = append(want, fmt.Sprintf("acme/r%02d", i))
		h.REST(h.Token, 0).Call("PUT repos/"+want[i]+"-0", "").Is(http.StatusCreated)
	}
	var renaming errgroup.Group
	for _, repo := range want {
		renaming.Go(func() error {
			for turn := range renames { // The last goes back to the stored name.
				to := types.RenameRequest{Name: fmt.Sprint(repo, "-", (turn+1)%renames)}
				if _, err := h.API.Rename(t.Context(), fmt.Sprint(repo, "-", turn), to); err != nil {
					return err
				}
			}
			return nil
		})
	}
	done := make(chan error, 1)
	go func() { done <- renaming.Wait() }()
	for len(done) == 0 {
		listed := h.names(h.acme, "limit=1000")
		for i := range listed {
			listed[i], _, _ = strings.Cut(listed[i], "-")
		}
		require.Equal(t, want, listed)
	}
	require.NoError(t, <-done)
}

func TestPagesListARepositoryThatIsRenamedBetweenThem(t *testing.T) {
	t.Parallel()
	h := newHost(t, small...)
	h.NewRepo("acme/b")
	h.NewRepo("acme/c")
	first := harness.Decode[types.RepoPage](h.REST(h.acme, 0).Call("GET repos?limit=1", "").Is(http.StatusOK))
	require.Equal(t, "acme/b", first.Next)
	h.Quorate("repo", "rename", "acme/c", "acme/a")
	var broken error
	if rest := h.names(h.acme, "after="+first.Next); !slices.Contains(rest, "acme/a") && !slices.Contains(rest, "acme/c") {
		broken = errors.New("no page has the renamed repository")
	}
	knownissue.Expect(t, "listing-pages-miss-renamed", "no page has", broken)
}
