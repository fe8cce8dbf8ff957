package feed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

func TestACallIsBoundedByItsOptions(t *testing.T) {
	l := lag{Through: 20}
	for i := range uint64(20) {
		l.events = append(l.events, types.FeedEvent{Repository: "app", Event: types.Event{
			Position: i + 1, ID: fmt.Sprint(i + 1), Parent: fmt.Sprint(i), Updates: []types.Update{{Ref: "refs/heads/main"}},
			Options: []string{strings.Repeat("&", 100<<10)},
		}})
	}
	call, through := l.firstCall()
	require.Len(t, call.Events, 2)
	require.EqualValues(t, 2, through)
}
