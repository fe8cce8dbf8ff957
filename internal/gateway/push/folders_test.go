package push

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
	"quorate/internal/protocol/pb"
)

func TestNamesWithVeryManyFoldersAreOverTheLimit(t *testing.T) {
	limits := &config.DefaultGateway().Limits
	rejection := func(count int, name func(i int) string) *pb.Outcome {
		push := new(pb.Push)
		for i := range count {
			push.Updates = append(push.Updates, &pb.Update{Ref: name(i), New: []byte{1}})
		}
		return (&Service{limits: limits}).overLimit(push)
	}
	deep := strings.Repeat("a/", 1500)
	require.Contains(t, rejection(4000, func(i int) string { return fmt.Sprintf("refs/heads/%d/%sb", i, deep) }).GetReason(), "max_update_bytes")
	require.Nil(t, rejection(100, func(i int) string { return fmt.Sprintf("refs/heads/%s%d", deep, i) }), "they share their folders")
	require.Nil(t, rejection(limits.MaxUpdates, func(i int) string { return fmt.Sprintf("refs/changes/%02d/%d/1", i%100, i) }))
}
