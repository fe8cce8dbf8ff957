package copying

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
)

func TestASweepNamesWhatDiffersAndStopsAtAFailure(t *testing.T) {
	listing := func(failure error, repos ...string) *pager {
		return &pager{query: new(regionpb.ListRequest), ask: func(*regionpb.ListRequest) (*regionpb.ListPage, error) {
			if len(repos) == 0 {
				return nil, failure
			}
			name, id, _ := strings.Cut(repos[0], "=")
			repos = repos[1:]
			return &regionpb.ListPage{Repos: []*regionpb.Summary{{Repo: name, Id: []byte(id), Generation: 1, StorageId: 1}}, Next: name}, nil
		}}
	}
	var named []string
	note := func(repo string) { named = append(named, repo) }
	require.NoError(t, compare(listing(nil, "a=1", "b=1", "c=1", "f=1"), listing(nil, "b=1", "c=2", "d=1", "f=1", "g=1"), note))
	require.Equal(t, []string{"a", "c", "d", "g"}, named)
	named = nil
	require.ErrorIs(t, compare(listing(nil, "a=1", "b=1"), listing(link.ErrCutOff, "a=1"), note), link.ErrCutOff)
	require.Empty(t, named)
}
