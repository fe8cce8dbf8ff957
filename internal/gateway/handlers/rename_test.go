package handlers

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/authtest"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/protocol/pb"
)

// namesWorld decides writes by the replicas' rules, and can lose an alias as only a reopening does in a real cluster.
type namesWorld struct{ *world }

func (w namesWorld) Locate(ctx context.Context, repo string, read *pb.Read) (router.Place, error) {
	if w.repos[repo] == nil {
		w.repos[repo] = &history{states: []*pb.State{nil}}
	}
	return w.world.Locate(ctx, repo, read)
}

func (w namesWorld) Head(ctx context.Context, repo string) (*pb.State, *pb.Ref, error) {
	state, _, err := router.Current(ctx, w, repo)
	return state, &pb.Ref{}, err
}

func (w namesWorld) Write(ctx context.Context, repo string, push *pb.Push, _ []byte) router.Answer {
	state, _, _ := router.Current(ctx, w, repo)
	outcome := policy.Permit(state, push)
	if outcome == nil {
		outcome = policy.Administer(state, push)
	}
	if outcome.Verdict == pb.Verdict_ACCEPTED {
		w.repos[repo].add(push, outcome.Meta)
	}
	return router.Answer{Status: router.Decided, Outcome: outcome}
}

// call goes to a gateway that remembers no route.
func (w namesWorld) call(line, body string, status int) string {
	w.Helper()
	access, admin := authtest.NewAccess(w)
	method, path, _ := strings.Cut(line, " ")
	request, recorder := httptest.NewRequest(method, types.Prefix+path, strings.NewReader(body)), httptest.NewRecorder()
	request.SetBasicAuth("", admin.Secret)
	gate := admission.NewGate(admission.GateOptions{Backlog: func(string) time.Duration { return 0 }, MaxWait: time.Minute, MaxWaiting: 10})
	s := New(Options{
		Access: access, Cluster: w, Repos: w, Map: w.groups, Memory: gateway.NewBudget("test", 1<<30),
		Names: gateway.NewNames(gateway.Cluster{Cluster: w, Gate: gate}),
	})
	s.ServeHTTP(recorder, request)
	require.Equal(w, status, recorder.Code, recorder.Body.String())
	return recorder.Body.String()
}

func TestARenameMendsALostAlias(t *testing.T) {
	w := namesWorld{newWorld(t, 3)}
	w.call("PUT repos/old", "", http.StatusCreated)
	w.call("POST repos/old/-/rename", `{"name": "new"}`, http.StatusOK)
	delete(w.repos, "new")
	w.call("GET repos/new/-/settings", "", http.StatusNotFound)
	w.call("POST repos/old/-/rename", `{"name": "new"}`, http.StatusOK)
	w.call("GET repos/new/-/settings", "", http.StatusOK)

	delete(w.repos, "new")
	w.call("PUT repos/new", `{"default_branch": "theirs"}`, http.StatusCreated)
	w.call("POST repos/old/-/rename", `{"name": "new"}`, http.StatusConflict)
	w.call("POST repos/old/-/rename", `{"name": "third"}`, http.StatusOK)
	require.Contains(t, w.call("GET repos/new/-/settings", "", http.StatusOK), "theirs")
	require.NotContains(t, w.call("GET repos/third/-/settings", "", http.StatusOK), "theirs")
}
