package browse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git/stock"
)

// Only that error keeps its meaning between a node and a gateway, which otherwise tries again and again.
func TestWorkThatTookTooLongIsOverGitsLimit(t *testing.T) {
	require.ErrorIs(t, overLimit("git rev-list did not end within %v", GitTimeout), stock.ErrOverLimit)
	require.NotErrorIs(t, notFound("no such path"), stock.ErrOverLimit)
}
