package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/client"
	"quorate/internal/tools/knownissue"
)

func TestABackupHoldsFewRecordsOfDeletedBranches(t *testing.T) {
	t.Parallel()
	const branches = 100_000
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent, _ := strconv.Atoi(r.URL.Query().Get("after"))
		var all []*pb.Rewinds
		for ; sent < branches && len(all) < types.MaxPage; sent++ {
			all = append(all, &pb.Rewinds{Ref: fmt.Sprintf("refs/heads/%06d", sent), WholeFrom: 1})
		}
		page := types.EncodeRewinds(all)
		if len(all) > 0 {
			page.Next = strconv.Itoa(sent)
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(page) // The client reports a failure.
	}))
	defer server.Close()
	from := remote{Transfer: &Transfer{Client: client.New([]string{server.URL}, "", nil)}, name: "demo"}
	pages, err := from.rewinds(t.Context())
	require.NoError(t, err)
	if held := len(pages) * types.MaxPage; held > branches/10 {
		err = fmt.Errorf("a backup holds %d records", held)
	}
	knownissue.Expect(t, "landing2-deleted-branches-kept-for-good", "a backup holds", err)
}
