package region

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/gateway"
	"quorate/internal/gateway/region/copying"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
)

func TestALongCallOfTheLinkCountsAgainstTheMemoryOfRequests(t *testing.T) {
	r := &Region{Parts: Parts{Parts: copying.Parts{Memory: gateway.NewBudget("test", 1<<20)}}}
	r.standing.Store(new(standing))
	status := func() int {
		answer := httptest.NewRecorder()
		r.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, link.Path+"hello", bytes.NewReader(make([]byte, maxHelloBytes))))
		return answer.Code
	}
	require.Equal(t, http.StatusUnauthorized, status())
	for i := range 1 << 10 { // No single tenant can take everything.
		others := r.Memory.For(strconv.Itoa(i))
		_ = others.Take(1 << 10)
	}
	require.Equal(t, http.StatusServiceUnavailable, status())
}

func TestAPrimaryWithoutALeaseTellsNoFollowerThatItsStateIsCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, members := new(Region), map[string]types.Member{"cache": {SecretHash: hashOf("the cache's")}}
		r.standing.Store(&standing{Record: terms.Record{Self: "east", Primary: "east"}, members: members, needsLease: true})
		call := link.NewCall(t.Context(), &terms.Record{Secret: "the cache's"}, "changes", new(regionpb.ChangesRequest))
		require.ErrorIs(t, r.serve(nil, call), link.ErrSwitching)
	})
}
