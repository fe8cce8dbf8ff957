package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func TestAFinderReadsEachPageOnceUnlessItMustGoBack(t *testing.T) {
	names, reads := []string{"b", "c", "e", "g", "h"}, 0
	find := protocol.RewindsPages(func(after string) (page []*pb.Rewinds, _ error) {
		reads++
		for _, name := range names {
			if name > after && len(page) < 2 {
				page = append(page, &pb.Rewinds{Ref: name})
			}
		}
		return page, nil
	}).Finder()
	ask := func(refs ...string) {
		for _, ref := range refs {
			found, err := find(ref)
			require.NoError(t, err)
			require.Equal(t, slices.Contains(names, ref), found.GetRef() == ref, ref)
			require.Equal(t, slices.Contains(names, ref), found != nil, ref)
		}
	}
	ask("a", "b", "b", "d", "e", "h", "i", "j")
	require.Equal(t, 4, reads)
	ask("c", "g", "b")
}
