package statuspage

import (
	"context"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/docs"
	"quorate/internal/api/types"
	"quorate/internal/gateway/activity"
)

func TestAProblemKeepsItsOnsetWhileItsNamesChange(t *testing.T) {
	r := newRig(3)
	see := func(after time.Duration, whats ...string) (onsets []onset) {
		r.ask = func(context.Context) *types.Status {
			s := &types.Status{}
			for _, what := range whats {
				s.Problems = append(s.Problems, types.Problem{What: what})
			}
			return s
		}
		for _, p := range r.after(after).Problems {
			onsets = append(onsets, p.onset)
		}
		return onsets
	}
	first := onset{r.time, false}
	require.Equal(t, []onset{first}, see(0, "nodes down: node1"))
	got := see(5*time.Second, "stale replicas: 4", "nodes down: node1, node2")
	require.Equal(t, []onset{{r.time, true}, first}, got)
	require.Empty(t, see(5*time.Second))
	got = see(5*time.Second, "nodes down: node1")
	require.Equal(t, []onset{{r.time, true}}, got, "it had ended")
	got = see(time.Hour, "nodes down: node1")
	require.Equal(t, []onset{{r.time, false}}, got, "nobody looked meanwhile")
}

func TestTheVerdictIsAsBadAsTheTruth(t *testing.T) {
	behind := []types.RegionStatus{{Self: true, Primary: true}, {Progress: &types.CopyProgress{LagSeconds: 90}}}
	for want, status := range map[string]types.Status{
		"good: Healthy": {Healthy: true, Regions: []types.RegionStatus{{Progress: &types.CopyProgress{LagSeconds: 1}}}},
		"warn: Serving, but another region is in trouble": {Healthy: true, Regions: behind},
		"bad: Some repositories are unavailable":          {Groups: types.Groups{Total: 8, Unavailable: 7}},
		"bad: All repositories are unavailable":           {Groups: types.Groups{Total: 8, Unavailable: 7, Closed: 1}},
	} {
		heading, level := (&survey{Status: &status}).verdict()
		require.Equal(t, want, level+": "+heading)
	}
}

func TestTrafficIsOfAllGatewaysUnlessControlIsDown(t *testing.T) {
	now, own := time.Unix(1e9, 0), &activity.Tally{}
	own.AddFailure(now.Add(-10*time.Minute), "old")
	for _, ago := range []time.Duration{99, 50, 1} {
		own.AddFailure(now.Add(-ago*time.Second), "app")
	}
	own.AddFetch(now, true)
	own.AddFetch(now, false)
	own.AddPush(now, "app", "", activity.Failed, 0)
	s := &survey{Time: now, Status: &types.Status{ControlUp: true, Processes: []types.Presence{
		{Up: true, Traffic: own.Traffic(now)},
		{Up: true, Traffic: types.Traffic{Pushes: 5, FailingSeconds: 7, Failing: []types.Busy{{Repo: "lib", Requests: 9}, {Repo: "app", Requests: 1}}}},
		{Traffic: types.Traffic{Pushes: 1000}},
	}}}
	require.Equal(t, traffic{types.Traffic{
		Pushes: 6, FailedPushes: 1, Fetches: 2, FailedFetches: 1, FailingSeconds: 100,
		Failing: []types.Busy{{Repo: "lib", Requests: 9}, {Repo: "app", Requests: 4}},
	}, now.Add(-100 * time.Second)}, s.traffic(own, now))
	s.ControlUp = false
	require.Equal(t, 1, s.traffic(own, now).Pushes)
	require.Zero(t, s.traffic(own, now.Add(2*time.Minute)))
}

func TestEveryLinkToTheManualLeadsToAHeading(t *testing.T) {
	get := func(name string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		require.NoError(t, serveManual(w, name))
		return w
	}
	require.Equal(t, http.StatusNotFound, get("../README").Code)
	files, err := fs.Glob(docs.Pages, "*.md")
	require.NoError(t, err)
	pages := map[string]string{}
	for _, file := range files {
		name := strings.TrimSuffix(file, ".md")
		pages[name] = get(name).Body.String()
	}
	constants, err := os.ReadFile("../../api/types/runbooks.go")
	require.NoError(t, err)
	named := regexp.MustCompile(`(?:= |"runbook" )"([a-z-]+)"`).FindAllStringSubmatch(string(constants)+markup, -1)
	require.NotEmpty(t, named)
	for _, anchor := range named {
		require.True(t, strings.Contains(pages["runbooks"], ` id="`+anchor[1]+`"`), "no runbook %s", anchor[1])
	}
	links := regexp.MustCompile(`href="(?:\?manual=([a-z-]+))?(?:#([^"]+))?"`).FindAllStringSubmatch(pages["runbooks"], -1)
	require.NotEmpty(t, links)
	for _, link := range links {
		page, anchor := pages["runbooks"], "<h1"
		if link[1] != "" {
			page = pages[link[1]]
		}
		if link[2] != "" {
			anchor = ` id="` + link[2] + `"`
		}
		require.True(t, strings.Contains(page, anchor), "the runbooks have a dead link: %s", link[0])
	}
}
