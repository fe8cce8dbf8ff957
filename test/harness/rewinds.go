package harness

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/client"
)

// AddDeletedBranches gives a repository the records of some deleted branches, over 900 bytes for each.
func AddDeletedBranches(t testing.TB, api *client.Client, repo, prefix string, count int) {
	t.Helper()
	var page []*pb.Rewinds
	for i := range count {
		rewinds := &pb.Rewinds{Ref: fmt.Sprintf("refs/heads/%s%06d%s", prefix, i, strings.Repeat("/long", 180)), WholeFrom: 1}
		if page = append(page, rewinds); len(page) == types.MaxPage || i == count-1 {
			require.NoError(t, api.AddRewinds(t.Context(), repo, types.EncodeRewinds(page)))
			page = nil
		}
	}
}

// RewindsOf returns a hash of each of a repository's Rewinds, in order.
func RewindsOf(t testing.TB, api *client.Client, repo string) (hashes []string) {
	t.Helper()
	for after := ""; ; {
		page, err := api.ListRewinds(t.Context(), repo, types.ListRewindsParams{After: after})
		require.NoError(t, err)
		for _, rewinds := range page.Rewinds {
			hashes = append(hashes, fmt.Sprintf("%.8x", sha256.Sum256(rewinds)))
		}
		if after = page.Next; after == "" {
			return hashes
		}
	}
}
