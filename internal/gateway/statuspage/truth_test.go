package statuspage

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/gateway/activity"
	"quorate/internal/tools/knownissue"
)

func drawn(t *testing.T, status *types.Status) string {
	r := newRig(0)
	r.ask = func(context.Context) *types.Status { return status }
	var page strings.Builder
	require.NoError(t, layout.Execute(&page, r.after(0)))
	return page.String()
}

// Without control, a survey has none of the problems that control reports.
func TestAnOutageIsNotDatedFromControlsReturn(t *testing.T) {
	r := newRig(0)
	r.ask = func(context.Context) *types.Status {
		return &types.Status{Problems: []types.Problem{{What: "control is down"}}}
	}
	r.after(0)
	r.ask = func(context.Context) *types.Status {
		return &types.Status{ControlUp: true, Problems: []types.Problem{{What: "groups without a majority: 3"}}}
	}
	require.False(t, r.after(5 * time.Second).Problems[0].Witnessed)
}

func TestAHealthyCardDoesNotSayThatRequestsAreFailing(t *testing.T) {
	status := &types.Status{ControlUp: true, Processes: []types.Presence{{Up: true, Traffic: types.Traffic{FailingSeconds: 30}}}}
	require.Contains(t, drawn(t, status), "Requests have been failing")
	status.Healthy = true
	require.NotContains(t, drawn(t, status), "have been failing")
	require.Contains(t, drawn(t, status), "Requests failed within the last minute")
}

// The page may have the last diagnosis of a gateway that has died, which no reload brings back.
func TestARunbookOpensBesideThePage(t *testing.T) {
	page := drawn(t, &types.Status{Problems: []types.Problem{{What: "trouble", Runbook: types.RunbookRegion}}})
	require.Regexp(t, `<a class="runbook" [^>]*target="_blank"`, page)
}

func TestADeadGatewaysFailuresStayInTheSum(t *testing.T) {
	r, gateway := newRig(0), types.Presence{Up: true, Traffic: types.Traffic{Pushes: 9, FailedPushes: 9}}
	r.ask = func(context.Context) *types.Status {
		return &types.Status{ControlUp: true, Processes: []types.Presence{gateway}}
	}
	require.Equal(t, 9, r.after(0).Traffic.FailedPushes)
	gateway.Up, r.time = false, r.time.Add(5*time.Second)
	var broken error
	if failed := r.latest().traffic(&activity.Tally{}, r.time).FailedPushes; failed != 9 {
		broken = fmt.Errorf("five seconds later the page counts %d failed pushes", failed)
	}
	knownissue.Expect(t, "status-page-miscounts-traffic", "counts 0 failed pushes", broken)
}
