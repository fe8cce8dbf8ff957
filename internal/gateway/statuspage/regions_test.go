package statuspage

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/gateway/activity"
)

func TestARegionThatRefusesClientsIsNotShownAsServing(t *testing.T) {
	status := &types.Status{Repositories: &types.Repositories{Total: 9}, Regions: []types.RegionStatus{
		{Name: "west", Self: true, Refuses: types.RefusesSome, Progress: &types.CopyProgress{LagSeconds: 0.5, LagUnknown: true}},
	}}
	var page strings.Builder
	require.NoError(t, layout.Execute(&page, newView("gateway1", &survey{Status: status}, &activity.Tally{}, time.Unix(1e9, 0))))
	for _, text := range []string{`class="card bad"`, "<h2>Some repositories are unavailable", `<dd class="bad">unknown`, "an unknown time behind"} {
		require.Contains(t, page.String(), text)
	}
	require.NotContains(t, page.String(), "Refusing pushes")
	require.NotContains(t, page.String(), "<strong><bdi>west", "the style makes that a problem's heading, with a capital")
}
