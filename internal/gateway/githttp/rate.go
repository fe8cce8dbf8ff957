package githttp

import (
	"net/http"
	"strings"

	"quorate/internal/gateway/request"
)

const (
	// probeBytes is the length of the flush that Git posts before a large request.
	probeBytes = int64(len("0000"))
	// leastItemBytes is that of one file in a batch of Git LFS: {"oid":"…","size":1}, and a comma.
	leastItemBytes = 84
)

// rateStep returns the place of a request of Git's in its command.
func (c *httpConn) rateStep() request.Step {
	switch {
	case c.route == &openPush:
		return request.OpenPush
	case c.route.method == http.MethodGet:
		return request.OpenFetch
	case c.route == &postPush && c.r.ContentLength != probeBytes:
		return request.PostPush
	}
	return request.Round
}

// lfsStep is rateStep for a call of Git LFS. A batch has not been read yet, so its files are told by its length.
func lfsStep(r *http.Request, call string) (_ request.Step, files int) {
	switch {
	case call == "objects/batch" && r.ContentLength < 0:
		return request.LFSBatch, request.FullBatch
	case call == "objects/batch":
		return request.LFSBatch, int(min(r.ContentLength/leastItemBytes, 10*request.FullBatch))
	case strings.HasPrefix(call, "objects/"):
		return request.LFSTransfer, 0
	case call == "locks" && r.Method == http.MethodPost:
		return request.WholeCommand, 0
	case call == "locks" && !r.URL.Query().Has("cursor"):
		return request.FindLocks, 0
	}
	return request.LFSCall, 0
}
