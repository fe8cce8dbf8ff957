package changes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/wake"
)

// world is a cluster whose repositories are counters, and a copy of it.
type world struct {
	sync.Mutex
	random         *rand.Rand
	source, copied map[string]int
	log            []types.FeedEvent
	trimmed        int
	incomplete     bool
}

func (w *world) read(ctx context.Context, cursor string, wait time.Duration) (types.FeedPage, error) {
	_ = wake.After(ctx, wait/10)
	w.Lock()
	defer w.Unlock()
	from, err := strconv.Atoi(cursor)
	if err != nil {
		from = len(w.log)
	}
	if from < w.trimmed {
		return types.FeedPage{}, types.Errorf(http.StatusGone, "expired")
	}
	to := min(from+5, len(w.log))
	return types.FeedPage{Events: w.log[from:to], Cursor: fmt.Sprint(to), More: to < len(w.log), Incomplete: w.incomplete}, nil
}

func (w *world) sync(ctx context.Context, repo string) error {
	w.Lock()
	value, takes := w.source[repo], time.Duration(w.random.IntN(300))*time.Millisecond
	w.Unlock()
	if wake.After(ctx, takes) != nil || takes > 270*time.Millisecond || repo == "broken" {
		return errors.New("no luck")
	}
	w.Lock()
	defer w.Unlock()
	w.copied[repo] = value
	return nil
}

func (w *world) sweep(ctx context.Context, differs func(string)) error {
	w.Lock()
	source, copied := maps.Clone(w.source), maps.Clone(w.copied)
	w.Unlock()
	for repo, value := range source {
		if copied[repo] != value {
			differs(repo)
		}
	}
	return wake.After(ctx, time.Second)
}

func (w *world) change(repo string) {
	w.Lock()
	defer w.Unlock()
	w.source[repo]++
	w.log = append(w.log, types.FeedEvent{Repository: repo, Event: types.Event{Time: time.Now()}})
	if w.random.IntN(60) == 0 {
		w.trimmed = len(w.log)
	}
}

// follow starts a follower, and returns what stops it.
func (w *world) follow(from Checkpoint) (stop func() Progress) {
	f := &Follower{Read: w.read, Sync: w.sync, Sweep: w.sweep, Wants: func(string) bool { return true }, Parallel: 3, SweepEvery: 24 * time.Hour}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { f.Run(ctx, from) })
	return func() Progress {
		defer running.Wait()
		defer cancel()
		return f.Progress()
	}
}

func TestNoChangeIsMissedThroughFailuresRestartsAndExpiredCursors(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			w := &world{random: rand.New(rand.NewPCG(seed, 1)), source: map[string]int{"earlier": 1, "broken": 1}, copied: map[string]int{}}
			stop := w.follow(Checkpoint{})
			for range 200 {
				w.change(fmt.Sprint(random.IntN(1 + random.IntN(100))))
				time.Sleep(time.Duration(1+random.IntN(100)) * time.Millisecond)
				if random.IntN(30) == 0 {
					stop = w.follow(stop().Checkpoint)
				}
			}
			time.Sleep(time.Minute)
			p := stop()
			if delete(w.source, "broken"); !maps.Equal(w.source, w.copied) {
				t.Fatalf("seed %d: the copy has %v, and the source %v", seed, w.copied, w.source)
			}
			if p.Pending != 1 || p.Failing != 1 || p.Error != "broken: no luck" || p.Lag(time.Now()) < 30*time.Second || p.CaughtUp(time.Time{}) {
				t.Fatalf("seed %d: the one failing repository does not show in %+v", seed, p)
			}
		})
	}
}

func TestLagGrowsWhilePagesAreIncomplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{random: rand.New(rand.NewPCG(0, 0)), source: map[string]int{}, copied: map[string]int{}}
		stop := w.follow(Checkpoint{})
		time.Sleep(time.Minute)
		from, outage := stop().Checkpoint, time.Now()
		w.incomplete = true
		stop = w.follow(from)
		time.Sleep(time.Minute)
		w.change("elsewhere")
		time.Sleep(time.Minute)
		p := stop()
		if p.AsOf.After(outage) || p.Checkpoint.AsOf.After(outage) || p.CaughtUp(outage) || p.Error == "" || w.copied["elsewhere"] != 1 {
			t.Fatalf("beside an outage, the progress is %+v and the copy has %v", p, w.copied)
		}
		w.incomplete = false
		stop = w.follow(p.Checkpoint)
		time.Sleep(time.Minute)
		if p = stop(); p.Lag(time.Now()) > time.Second || !p.CaughtUp(outage) || p.Error != "" {
			t.Fatalf("after the outage, the progress is %+v", p)
		}
	})
}

func TestAPageIsAsOldAsItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &Follower{Read: func(context.Context, string, time.Duration) (types.FeedPage, error) {
			time.Sleep(time.Minute) // The process is paused, with the answer in its socket.
			return types.FeedPage{Cursor: "1"}, nil
		}}
		if _, err := f.readPage(t.Context(), "1"); err != nil || f.Progress().Lag(time.Now()) != time.Minute {
			t.Fatalf("the lag is %v, with the error %v", f.Progress().Lag(time.Now()), err)
		}
	})
}
