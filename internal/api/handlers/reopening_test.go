package handlers

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/authtest"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/dev/knownissue"
)

// overtakenRead is a world in which a repository's group is reopened between a read of its references and the reply.
type overtakenRead struct{ *world }

func (w overtakenRead) Refs(ctx context.Context, repo, _, _ string, _ int, _ bool) (*pb.State, []*pb.Ref, error) {
	state, _, err := w.Head(ctx, repo)
	before := w.groups.Config(w.groups.Group(repo))
	w.groups.Learn(protocol.Reopened(before, 2, before.Members[:1], nil))
	return state, nil, err
}

func TestAReadThatAReopeningOvertakesKeepsItsLineage(t *testing.T) {
	w := newWorld(t, 3)
	w.put("a", newHistory(6))
	access, admin := authtest.NewAccess(t)
	request, recorder := httptest.NewRequest(http.MethodGet, types.Prefix+"repos/a/-/refs", nil), httptest.NewRecorder()
	request.SetBasicAuth("", admin.Secret)
	New(Options{Access: access, Cluster: w, Repos: overtakenRead{w}, Inspect: w, Map: w.groups}).ServeHTTP(recorder, request)

	var broken error
	if recorder.Code != http.StatusServiceUnavailable { // To refuse is right too.
		require.Equal(t, http.StatusOK, recorder.Code, recorder.Body.String())
		var page types.RefPage
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &page))
		if page.Position != 7 {
			require.EqualValues(t, w.groups.Numbering("a").Shown(w.repos["a"].states[7].Meta, 7), page.Position)
			broken = fmt.Errorf("the state at 7 was given a position of the next lineage, %d", page.Position)
		}
	}
	knownissue.Expect(t, "read-across-reopening-gets-wrong-position", "a position of the next lineage", broken)
}
