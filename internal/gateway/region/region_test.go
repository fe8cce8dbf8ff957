package region

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/assert"

	"quorate/internal/gateway/region/regionpb"
)

func TestACallerSharesOnlyARunThatBeganAfterItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fs flights[time.Time]
		var runs atomic.Int32
		var callers sync.WaitGroup
		for range 25 {
			callers.Go(func() {
				called := time.Now()
				began, err := fs.do(t.Context(), "repo", func() (time.Time, error) {
					defer time.Sleep(95 * time.Millisecond)
					runs.Add(1)
					return time.Now(), nil
				})
				assert.NoError(t, err)
				assert.False(t, began.Before(called))
			})
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
		require.EqualValues(t, 4, runs.Load())
	})
}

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
	require.ErrorIs(t, compare(listing(nil, "a=1", "b=1"), listing(errCutOff, "a=1"), note), errCutOff)
	require.Empty(t, named)
}
