// Package model_test draws the steps of two customers and an operator from a seed, takes them on two real regions,
// and after each compares what the regions answer with a model that follows the manual.
package model_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quorate/test/harness"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 4, "how many seeds to run")
	stepCount = flag.Int("steps", 70, "how many steps each seed takes")
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			for len(w.steps) < *stepCount {
				w.draw(everyStep)
			}
			w.backup()
			w.drill()
		})
	}
}

// world is one run: the clusters, and the model of what they hold.
type world struct {
	*state
	*site
	*history
	t *testing.T
	// choices draws the steps. Samples draws what the checks look at, so that a new check changes no seed's steps.
	choices, samples *rand.Rand
	steps            []string
	began            time.Time
	// known has the commits that each tenant has had a right to, by their ids. It never shrinks, as nobody can be made to forget.
	known map[string]set[string]
	saved backupModel
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		began: time.Now(),
		state: &state{repos: map[int]*repo{}}, site: newSite(t), history: newHistory(t, seed), t: t,
		choices: rand.New(rand.NewPCG(seed, 0)), samples: rand.New(rand.NewPCG(seed, 1)),
		known: map[string]set[string]{acme: {}, newco: {}}, saved: backupModel{latest: map[string]*savedRepo{}},
	}
	t.Cleanup(func() {
		if t.Failed() || testing.Verbose() {
			t.Logf("seed %d took these steps:\n%s\nThe model then had:\n%s", seed, strings.Join(w.steps, "\n"), w.state)
		}
	})
	return w
}

// begin records a step.
func (w *world) begin(format string, args ...any) {
	w.steps = append(w.steps, fmt.Sprintf("%3d %5.1fs ", len(w.steps)+1, time.Since(w.began).Seconds())+fmt.Sprintf(format, args...))
}

// note adds to the record of the present step.
func (w *world) note(format string, args ...any) {
	w.steps[len(w.steps)-1] += " -> " + fmt.Sprintf(format, args...)
}

// A seed has found this. The restore's stage has the backup's files, under a stored name of the tenant's.
func TestARestoreThatFailsAddsNothingToATenantsCount(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.create("acme/a")
	w.pushNew("acme/a", branches[0], nil, true)
	w.fork("acme/a", "acme/b")
	w.pushNew("acme/b", branches[1], nil, true)
	w.backup()
	w.purge(w.holder("acme/b"))
	w.create("acme/b")
	w.restore("acme/b")
}
