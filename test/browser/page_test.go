//go:build browser

// Package browser looks at the status page in Chromium. With -artifacts it keeps screenshots.
package browser

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/gateway/activity"
	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestAnOpenPageFollowsPushesADeadNodeAndItsOwnGatewaysEnd(t *testing.T) {
	c := harness.Start(t)
	c.Quorate("status", "--wait=60s")
	tab := open(t, c.URLs[0], c.Token)
	tab.await("#health.good", "Healthy")
	tab.photograph("calm")

	const branch = `refs/heads/<img/src=x/onerror=alert(1)>&"'`
	work := c.NewRepo("team/app")
	work.Git("commit", "--allow-empty", "--message=first")
	evaluate[bool](tab, `getSelection().selectAllChildren(document.getElementById("health")), true`)
	c.Kill("node2")
	work.Git("push", "origin", "HEAD:"+branch)
	tab.await("#hot", "team/app "+branch)
	work.Git("push", "origin", "HEAD:refs/heads/\u202eniam")
	tab.await("#hot", `team/app refs/heads/\u202eniam`)
	tab.await("#health.warn", "node2")
	tab.await("#node-node2", "down")
	tab.await("#repositories dd.warn", "1")
	work.Git("ls-remote", c.Remote(1, "team/app"))
	tab.await("#busiest", "team/app")
	require.Zero(t, evaluate[int](tab, `document.images.length`))
	require.Empty(t, tab.complaints())
	tab.photograph("node-down")

	c.Kill("node3")
	tab.await("#health.bad", "that refuse pushes and reads: 1 of 1")
	_, err := work.Try(nil, "ls-remote", c.Remote(1, "team/app"))
	require.ErrorContains(t, err, "no quorum")
	require.NotContains(t, c.Try("status").Stdout, "gateway gateway2")
	tab.await("#health h2", "All repositories are unavailable")
	tab.await("#failing", "team/app")
	tab.await("#traffic div:has(.bad)", "Failed fetches")
	tab.await("#silences", "node2 has been silent since")
	tab.await("#header", strings.TrimPrefix(c.URLs[0], "http://"))
	tab.photograph("quorum-lost")
	runbook := evaluate[string](tab, `document.querySelector("#health .runbook").getAttribute("href")`)

	c.Kill("gateway1")
	tab.await("#trouble:not([hidden])", "out of date")
	tab.await("#health", "that refuse pushes and reads: 1 of 1")
	tab.photograph("gateway-gone")

	tab.visit(c.URLs[1]+"/"+runbook, c.Token)
	tab.await("h2:target", "The quorum is lost")
	tab.photograph("runbook")
}

func TestAPageWhoseGatewayHangsStopsSayingHealthy(t *testing.T) {
	c := harness.Start(t)
	c.Quorate("status", "--wait=60s")
	tab := open(t, c.URLs[0], c.Token)
	tab.await("#health.good", "Healthy")
	c.Pause("gateway1")
	tab.await("#trouble:not([hidden])", "the gateway is not answering")
	require.NotContains(t, evaluate[string](tab, `document.title + document.body.innerText`), "Healthy")
	c.Resume("gateway1")
	tab.await("#health.good", "Healthy")
}

func TestAFleetOf1100NodesFitsAndEachNodeIsOneClickAway(t *testing.T) {
	tab := servePage(t, 0, tenBusyMinutes(), func(context.Context) *types.Status { return fleet() })
	tab.await("#totals", "1,098 of 1,100")
	tab.await("#zones", "<b>west</b>")
	tab.await("#repair", "4,800")
	tab.await("#forecast", "41 days")
	tab.await("#tenants", "team0/")
	tab.await("#repositories", "9,818 or more")
	require.Equal(t, 1100, evaluate[int](tab, `document.querySelectorAll(".tiles a").length`))
	require.Less(t, evaluate[int](tab, `document.body.scrollHeight`), 2*height)
	tab.photograph("fleet")

	evaluate[bool](tab, `document.querySelector(".tiles .bad").click(), true`)
	tab.await("details[open] tr:target", "down")
	evaluate[bool](tab, `document.getElementById("zones").title = "old", true`)
	tab.await("#zones:not([title]) details[open]", "node1")

	tab.resize(390)
	require.Equal(t, 390, evaluate[int](tab, `document.documentElement.scrollWidth`), "a phone need not scroll sideways")
	require.Empty(t, tab.complaints())
}

func fleet() *types.Status {
	s := &types.Status{ControlUp: true, Groups: types.Groups{Total: 16384, Moving: 12}, Problems: []types.Problem{
		{What: "nodes down: node212, node640", Do: "Start them. `quorate nodes drain NAME` moves their groups now."},
		{What: "stale replicas: 4800", Do: "Wait for repair."},
	}}
	s.Repositories = &types.Repositories{Total: 1_800_000, Short: 9818}
	s.Storage = &types.Storage{Fullest: "node88", FullestPercent: 71, FullInDays: new(41.2)}
	for i := range 10 {
		s.Busiest = append(s.Busiest, types.Busy{Repo: fmt.Sprint("team/p", i), Requests: 90_000 / (i + 1)})
		s.BusiestTenants = append(s.BusiestTenants, types.BusyTenant{Prefix: fmt.Sprint("team", i, "/"), Requests: 200_000 / (i + 1)})
	}
	for i := range 15 {
		role := map[bool]string{true: "control", false: "gateway"}[i < 3]
		s.Processes = append(s.Processes, types.Presence{Process: types.Process{Role: role}, Up: true})
	}
	for i := range 1100 {
		s.Nodes = append(s.Nodes, types.NodeStatus{
			Name: fmt.Sprint("node", i+1), Machine: fmt.Sprint("db", i+1), Address: fmt.Sprintf("db%d.example:7411", i+1),
			Zone: []string{"east", "north", "<b>west</b>"}[i%3], Up: i != 211 && i != 639,
			Groups: 45, Repositories: 4909, FreeBytes: 3 << 39, TotalBytes: 4 << 40,
		})
	}
	s.Nodes[87].Stale, s.Nodes[87].StaleNames = 4800, []string{"p1017", "team/app", strings.Repeat("long", 50)}
	s.Nodes[901].Drain = &types.Drain{}
	return s
}

func tenBusyMinutes() *activity.Tally {
	tally, start := &activity.Tally{}, time.Now().Add(-10*time.Minute)
	const pushes = 240_000
	for i := range pushes {
		part := float64(i) / pushes
		when := start.Add(time.Duration((part + math.Sin(20*part)/100) * float64(10*time.Minute)))
		took := time.Duration(float64(2*time.Millisecond) * (1 + math.Pow(float64(i%100)/100, 20)*(4+3*math.Sin(9*part))))
		tally.AddPush(when, fmt.Sprint("p", 1000/(i%997+1)), "refs/heads/main", activity.Result(max(0, i%34-31)), took)
	}
	return tally
}
