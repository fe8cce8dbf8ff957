package handlers

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/authtest"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// moving is a repository that changes between the steps of one request.
type moving struct {
	Repos
	// values are main's in successive reads, and verdicts those of successive writes.
	values   [][]byte
	verdicts []pb.Verdict
	browsed  *pb.Browsed
	packs    int
	// open counts the bodies of answers that are not closed.
	open int
}

var (
	existing = &pb.State{Position: 2, Meta: &pb.Meta{Generation: 1, StorageId: 1}}
	oldValue = bytes.Repeat([]byte{1}, 20)
	newValue = bytes.Repeat([]byte{2}, 20)
)

func (m *moving) Refs(_ context.Context, _, name, _ string, _ int, _ refs.Sight) (*pb.State, []*pb.Ref, error) {
	ref := &pb.Ref{Name: name, Id: m.values[0]}
	m.values = m.values[1:]
	return existing, []*pb.Ref{ref}, nil
}

func (m *moving) Browse(_ context.Context, _ string, _ *pb.Browse, held *admission.Reservation, _ func(*pb.State) error) (*pb.Reading, io.ReadCloser, error) {
	m.open++
	return &pb.Reading{State: existing, Browsed: m.browsed}, countedBody{http.NoBody, &m.open}, held.Take(int64(m.browsed.SizeVT()))
}

type countedBody struct {
	io.Reader
	open *int
}

func (b countedBody) Close() error {
	*b.open--
	return nil
}

func (m *moving) Transfer(context.Context, gateway.Transfer, *admission.Reservation) ([]byte, error) {
	m.packs++
	return nil, nil
}

func (m *moving) Write(context.Context, string, *pb.Push, []byte) router.Answer {
	outcome := &pb.Outcome{Verdict: m.verdicts[0]}
	m.verdicts = m.verdicts[1:]
	return router.Answer{Status: router.Decided, Outcome: outcome}
}

func (m *moving) post(t *testing.T, endpoint, body string, status int) string {
	t.Helper()
	access, admin := authtest.NewAccess(t)
	request, recorder := httptest.NewRequest(http.MethodPost, types.Prefix+"repos/app/-/"+endpoint, strings.NewReader(body)), httptest.NewRecorder()
	request.SetBasicAuth("", admin.Secret)
	memory := admission.NewBudget(1<<20, prometheus.NewGauge(prometheus.GaugeOpts{}), prometheus.NewCounter(prometheus.CounterOpts{}))
	New(Options{Access: access, Repos: m, Map: protocol.NewMap(1), Memory: memory}).ServeHTTP(recorder, request)
	require.Equal(t, status, recorder.Code, recorder.Body.String())
	require.Zero(t, m.open, "an answer keeps its room in the spool")
	return recorder.Body.String()
}

func TestACommitThatLosesBetweenItsReadsIsToldSo(t *testing.T) {
	for endpoint, rest := range map[string]string{"commits": `"message": "m", "changes": []`, "merge": `"source": "topic"`} {
		body := fmt.Sprintf(`{"branch": "main", "old": "%x", %s}`, oldValue, rest)
		m := &moving{browsed: &pb.Browsed{Failure: pb.Browsed_NOT_FOUND}, values: [][]byte{oldValue, newValue}}
		require.Contains(t, m.post(t, endpoint, body, http.StatusConflict), fmt.Sprintf(`"id":"%x"`, newValue))
		m.values = [][]byte{oldValue, oldValue}
		m.post(t, endpoint, body, http.StatusServiceUnavailable)
		// Something else than the old value is absent.
		m.values, m.browsed.Resolved = [][]byte{oldValue}, [][]byte{oldValue}
		m.post(t, endpoint, body, http.StatusNotFound)
	}
}

func TestBringingACommitOutlastsAPrune(t *testing.T) {
	const missing = pb.Verdict_MISSING_OBJECT
	body := fmt.Sprintf(`{"from": "app~ada", "updates": [{"ref": "refs/pull/1/head", "new": "%x"}]}`, newValue)
	m := &moving{browsed: &pb.Browsed{}, verdicts: []pb.Verdict{missing, pb.Verdict_ACCEPTED}}
	m.post(t, "refs", body, http.StatusOK)
	require.Equal(t, 2, m.packs)
	m.verdicts = []pb.Verdict{missing, missing, missing}
	m.post(t, "refs", body, http.StatusServiceUnavailable)
}

func TestBringingManyCommitsHoldsOneLogAtATime(t *testing.T) {
	var updates []string
	for i := range maxBroughtRefs {
		updates = append(updates, fmt.Sprintf(`{"ref": "refs/pull/%d/head", "new": "%x"}`, i, newValue))
	}
	log := &pb.Browsed{Objects: []*pb.Browsed_Object{{Id: newValue, Data: make([]byte, 100<<10)}}}
	m := &moving{browsed: log, verdicts: []pb.Verdict{pb.Verdict_ACCEPTED}}
	m.post(t, "refs", `{"from": "app~ada", "updates": [`+strings.Join(updates, ",")+`]}`, http.StatusOK)
}

func TestAnEmptyNewValueDeletesNothing(t *testing.T) {
	m := &moving{verdicts: []pb.Verdict{pb.Verdict_ACCEPTED}}
	body := fmt.Sprintf(`{"updates": [{"ref": "refs/heads/topic", "old": "%x", "new": ""}]}`, oldValue)
	require.Contains(t, m.post(t, "refs", body, http.StatusBadRequest), "all zeros")
}
