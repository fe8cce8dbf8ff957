package githttp

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/request"
	"quorate/internal/services/reads"
)

func TestAFetchThatTookGitTooLongIsToldSoWhereGitPrintsIt(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/repo.git/git-upload-pack", nil)
	_, record := Begin(&request.Log{}, w, r, request.Other)
	(&httpConn{w: w, r: r, route: &postFetch, record: record}).finish(record, reads.ErrTooCostly)
	require.Equal(t, http.StatusOK, w.Code)
	require.Contains(t, w.Body.String(), "ERR "+reads.ErrTooCostly.Error())
}
