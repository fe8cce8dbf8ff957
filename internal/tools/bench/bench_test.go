package bench

import (
	"bytes"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stretchr/testify/assert"
	"quorate/internal/tools/bench/baseline"
	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/report"
	"quorate/internal/tools/bench/smart"
)

var brief = Options{Duration: 200 * time.Millisecond, Timeout: time.Minute, Reads: 2, Prefix: "t/"}

func serve(t *testing.T, handler http.Handler) Target {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return Target{URLs: []string{server.URL}, Token: "token"}
}

func drive(t *testing.T, target Target, options Options, workload Workload) *report.Report {
	if _, counted := workload.(*Race); counted {
		options.Duration = time.Hour
	}
	result, err := Run(t.Context(), target, options, workload)
	require.NoError(t, err)
	return result
}

// openFleet and rounds make the same number of requests however slow the machine is.
func openFleet() *Fleet { return &Fleet{Repos: 3, Rate: 3000, Clients: 1, Zipf: 1, Writers: 4} }

func rounds(pair bool) *Race { return &Race{Racers: 12, Rounds: 5, Pair: pair} }

func stockGit(t *testing.T) Target {
	server, err := baseline.New("git", t.TempDir(), "token")
	require.NoError(t, err)
	target := serve(t, server)
	target.Baseline = "git"
	return target
}

// Stock Git checks each push, so a bot that had built on anything but what it fetched would be refused.
func TestBotsBuildOnWhatTheyFetch(t *testing.T) {
	for name, git := range map[string]bool{"in process": false, "git": true} {
		t.Run(name, func(t *testing.T) {
			target, enough := stockGit(t), make(chan struct{})
			workload, options := &Monorepo{Bots: 3, Engineers: 2, Gap: 100 * time.Millisecond, Refs: 20, Shape: content.Shape{6, 2, 3}, Git: git}, brief
			if git { // Then no client in this process lists main.
				workload.Engineers = 0
			}
			target.Enough, options.Warmup, options.Duration = enough, 0, time.Hour
			target.Progress = func(phase string) {
				if phase == "measuring" {
					go closeAfterCommits(t, target, workload.repo.name, 12, enough)
				}
			}
			result := drive(t, target, options, workload)
			require.Empty(t, result.Check.Breaches)
			require.Empty(t, result.Errors)
			require.Equal(t, "bots", result.Crowds[0].Name)
			require.Equal(t, 3, result.Crowds[0].Clients)
			require.Positive(t, result.Crowds[0].TimeToLandMs.Count)
		})
	}
}

// Stock Git checks the generated objects.
func TestAHistoryAtScaleIsSetUpOnceAndUsedAgain(t *testing.T) {
	target, options := stockGit(t), brief
	options.SetUpOnly, options.Timeout = true, time.Minute
	var bases []content.ID
	for range 2 {
		workload := &Monorepo{Bots: 1, Scale: 0.0002}
		_, err := Run(t.Context(), target, options, workload)
		require.NoError(t, err)
		bases = append(bases, workload.repo.first.Parent.ID)

		clone := workload.gitClient(&run{target: target}, 0, identity{}, t.TempDir())
		for _, args := range [][]string{{"init", "--bare"}, {"fetch", clone.url, "refs/*:refs/*"}, {"fsck", "--strict"}} {
			_, err := clone.command(t.Context(), "", args...)
			require.NoError(t, err)
		}
		count, err := clone.command(t.Context(), "", "rev-list", "--all", "--count")
		require.NoError(t, err)
		require.Equal(t, "132\n", string(count), "100 pull requests, 30 merges and squashes, the root and the run's first")
	}
	require.Equal(t, bases[0], bases[1])
}

// closeAfterCommits closes done once it has seen main at that many values.
func closeAfterCommits(t *testing.T, target Target, repo string, commits int, done chan struct{}) {
	defer close(done)
	client, err := smart.New(target.URLs, target.Token, nil)
	assert.NoError(t, err)
	defer client.Close()
	s := client.Begin(time.Now().Add(time.Minute))
	defer s.End()
	for seen := map[content.ID]bool{}; len(seen) < commits; time.Sleep(retryPause) {
		listing, err := s.List(repo, []string{mainRef})
		if !assert.NoError(t, err) {
			return
		}
		seen[listing.Value(mainRef)] = true
	}
}

func TestSoundServersKeepEveryPromise(t *testing.T) {
	for server, start := range map[string]func(*testing.T) Target{"stock": stockGit, "fake": func(t *testing.T) Target { return serve(t, &fake{}) }} {
		for name, workload := range map[string]Workload{
			"open fleet":   &Fleet{Repos: 3, Rate: 100, Clients: 1, Zipf: 1, Writers: 4},
			"closed fleet": &Fleet{Repos: 3, Clients: 4, Zipf: 1, Writers: 2},
			"race":         rounds(true),
			"contend":      &Contend{Clients: 3, Refs: 20},
		} {
			t.Run(server+"/"+name, func(t *testing.T) {
				result := drive(t, start(t), brief, workload)
				require.Empty(t, result.Check.Breaches)
				require.Empty(t, result.Errors)
				require.Positive(t, result.Rows[0].Pushes.OK)
			})
		}
	}
}

func TestEachRoundHasOneWinner(t *testing.T) {
	pushes := drive(t, serve(t, &fake{}), brief, rounds(true)).Rows[0].Pushes
	require.Equal(t, []int{5, 55}, []int{pushes.OK, pushes.Lost})
}

func TestFailuresThatBreakNoPromise(t *testing.T) {
	result := drive(t, serve(t, &fake{push: func(r *fakeRepo, p *fakePush) string {
		switch r.requests % 10 {
		case 0:
			return "no quorum"
		case 1:
			r.swap(p)
			return noAnswer
		case 2:
			return noAnswer
		}
		return r.swap(p)
	}}), brief, openFleet())
	require.Empty(t, result.Check.Breaches)
	require.Positive(t, min(result.Rows[0].Pushes.Refused, result.Rows[0].Pushes.Unknown))
}

func TestASecondRunReusesTheRepositories(t *testing.T) {
	target, again, options := serve(t, &fake{}), openFleet(), brief
	again.Reuse, options.Nodes = true, []string{"holds-t/r2"}
	_, err := Run(t.Context(), target, options, again)
	require.ErrorContains(t, err, "404")

	drive(t, target, brief, openFleet())
	result := drive(t, target, options, again)
	require.Empty(t, result.Check.Breaches)
	require.Empty(t, result.Errors)
	// The seed fixes the arrivals. Under Zipf's law the third of three has 18% of them.
	require.Equal(t, []int{54, 292}, []int{result.Rows[1].Pushes.OK, result.Rows[0].Pushes.OK})
}

func TestBrokenServersAreCaught(t *testing.T) {
	// onPush breaks some pushes, and onListing some listings.
	onPush := func(broken func(*fakeRepo, *fakePush) string) *fake {
		return &fake{push: func(r *fakeRepo, p *fakePush) string {
			if r.sometimes() {
				return broken(r, p)
			}
			return r.swap(p)
		}}
	}
	onListing := func(broken func(r *fakeRepo, shown refs)) *fake {
		return &fake{list: func(r *fakeRepo) refs {
			shown := maps.Clone(r.refs)
			if r.sometimes() {
				broken(r, shown)
			}
			return shown
		}}
	}
	var emptyPack bytes.Buffer
	content.PackCommits(&emptyPack)

	for name, c := range map[string]struct {
		server   *fake
		workload Workload
		want     history.Kind
	}{
		"it ignores old values":      {&fake{push: func(r *fakeRepo, p *fakePush) string { r.apply(p.updates...); return "" }}, rounds(false), history.FalseWin},
		"every racer loses":          {&fake{push: func(*fakeRepo, *fakePush) string { return lostRace }}, rounds(false), history.FalseRejection},
		"it applies what it refuses": {onPush(func(r *fakeRepo, p *fakePush) string { r.swap(p); return "no quorum" }), openFleet(), history.FailedVisible},
		"it applies half of an unknown push": {&fake{push: func(r *fakeRepo, p *fakePush) string {
			if len(p.updates) == 1 {
				return r.swap(p)
			}
			r.apply(p.updates[0])
			return noAnswer
		}}, openFleet(), history.TornPush},
		"it reads from a stale replica": {onListing(func(r *fakeRepo, shown refs) { maps.Copy(shown, r.before) }), openFleet(), history.StaleRead},
		"it drops references":           {onListing(func(_ *fakeRepo, shown refs) { delete(shown, mainRef) }), openFleet(), history.StaleRead},
		"it invents a reference":        {onListing(func(_ *fakeRepo, shown refs) { shown["refs/heads/x"] = content.ID{1} }), openFleet(), history.StrangeValue},
		"it sends empty packs":          {&fake{fetch: func([]byte) []byte { return emptyPack.Bytes() }}, openFleet(), history.BadPack},
		"it damages packs":              {&fake{fetch: func(pack []byte) []byte { pack[20]++; return pack }}, openFleet(), history.BadPack},
	} {
		t.Run(name, func(t *testing.T) {
			requireBreach(t, c.want, drive(t, serve(t, c.server), brief, c.workload))
		})
	}
}

func TestOneNotFoundIsABreachThoughAllIsThereAtTheEnd(t *testing.T) {
	once := func() func() bool {
		var asked atomic.Int32
		return func() bool { return asked.Add(1) == 20 }
	}
	for name, server := range map[string]*fake{"a commit": {forgets: once()}, "a repository": {hides: once()}} {
		t.Run(name, func(t *testing.T) {
			requireBreach(t, history.NotFound, drive(t, serve(t, server), brief, openFleet()))
		})
	}
}

func TestALandingThatIsDroppedIsCaught(t *testing.T) {
	server := &fake{push: func(*fakeRepo, *fakePush) string { return "" }}
	requireBreach(t, history.BadLanding, drive(t, serve(t, server), brief, &Monorepo{Bots: 2, Shape: content.Shape{4}, Land: true, Machines: 1}))
}

func TestTheFinalReadCatchesWhatIsLostAfterTheLoad(t *testing.T) {
	for want, lose := range map[history.Kind]func(*fake, *fakeRepo){
		history.LostPush:   func(_ *fake, r *fakeRepo) { r.refs = r.before },
		history.Unreadable: func(f *fake, _ *fakeRepo) { f.repos.Clear() },
	} {
		server := &fake{}
		target := serve(t, server)
		target.Progress = func(phase string) {
			for _, repo := range server.repos.Range {
				if r := repo.(*fakeRepo); phase == "checking" {
					r.Lock()
					lose(server, r)
					r.Unlock()
				}
			}
		}
		requireBreach(t, want, drive(t, target, brief, openFleet()))
	}
}

func requireBreach(t *testing.T, want history.Kind, result *report.Report) {
	t.Helper()
	var kinds []history.Kind
	for _, breach := range result.Check.Breaches {
		kinds = append(kinds, breach.Kind)
	}
	require.Contains(t, kinds, want)
}

func TestPartsTogetherSetUpTheWholeFleet(t *testing.T) {
	target := serve(t, &fake{})
	for _, text := range []string{"1/2", "2/2"} {
		part := openFleet()
		require.NoError(t, part.Part.UnmarshalText([]byte(text)))
		require.Empty(t, drive(t, target, brief, part).Check.Breaches)
	}
	whole := openFleet()
	whole.Reuse = true
	require.Empty(t, drive(t, target, brief, whole).Errors)
	require.Error(t, whole.Part.UnmarshalText([]byte("3/2")))
}
