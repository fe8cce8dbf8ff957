package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/tools/backup"
)

var (
	seeds  = flag.Uint64("seeds", 3, "how many histories of a family TestNoFaultLosesAState makes")
	rounds = flag.Int("rounds", 4, "how many runs each history has")
	trials = flag.Int("trials", 4, "how many faults of each kind it tries in a run, or 0 for every step and every file")
)

// Each round changes a family and saves it with no fault. A copy of the backup from before then gets each fault in turn.
func TestNoFaultLosesAState(t *testing.T) {
	t.Parallel()
	scenarios := map[string]func(family){}
	for seed := range *seeds {
		scenarios[fmt.Sprint("seed", seed)] = func(f family) {
			h := history{family: f, random: rand.New(rand.NewPCG(seed, 0)), choice: rand.New(rand.NewPCG(seed, 1)), live: []string{parent, fork}}
			f.push(parent, "first")
			f.fork(fork)
			for round := range *rounds {
				options := h.change(round)
				sound, requests := h.saveCopy(options)
				wanted := sound.states()
				require.Subset(f, wanted, h.present())
				h.failRequests(options, requests, wanted)
				h.spoilFiles(options, wanted)
				h.family = sound
			}
		}
	}
	runAll(t, scenarios)
}

type history struct {
	family
	// random makes the history, and choice picks its faults.
	random, choice *rand.Rand
	live           []string
}

// change makes a few changes in the cluster, and returns the options of the next run.
func (h *history) change(round int) (options backup.Options) {
	for step := range min(3*round, 3) {
		i, name := h.random.IntN(len(h.live)), fmt.Sprint(round, "-", step)
		switch member, kind := h.live[i], h.random.IntN(8); {
		case kind == 0:
			h.c.Quorate("repo", "fork", h.name+member, h.name+"~"+name)
			h.live = append(h.live, "~"+name)
		case kind == 1:
			h.destroy("prune", member)
		case kind == 2 && len(h.live) > 1:
			h.destroy("purge", member)
			h.live = slices.Delete(h.live, i, i+1)
		case kind == 3:
			h.c.Quorate("repo", "delete", h.name+member)
			h.c.Quorate("repo", "undelete", h.name+member)
		case kind == 4:
			h.work.Git("checkout", "--orphan", name)
			h.push(member, name)
		default:
			h.push(member, name)
		}
	}
	options.Mode = []backup.Mode{backup.Checked, backup.Quick, backup.Full}[h.random.IntN(3)]
	options.Keep = new([]time.Duration{0, time.Hour, time.Hour}[h.random.IntN(3)])
	return options
}

func (h *history) present() (states []string) {
	for _, member := range h.live {
		states = append(states, "latest"+member+h.work.Git("ls-remote", h.c.Remote(0, h.name+member), "main")[:40])
	}
	return states
}

// requestCounts is how many requests a run makes, and how many of them change a file.
type requestCounts struct{ all, writes atomic.Int64 }

var isAny, isWrite = matching(""), matching("^(PUT|DELETE)")

func (h *history) saveCopy(options backup.Options) (family, *requestCounts) {
	saved, counts := h.copy(), &requestCounts{}
	require.NoError(h, saved.run(options, func(request string, do func() error) error {
		if counts.all.Add(1); isWrite(request) {
			counts.writes.Add(1)
		}
		return do()
	}))
	return saved, counts
}

// try calls trial with a copy of the backup, for some of the numbers below n.
func (h *history) try(n int, trial func(f family, i int)) {
	order := h.choice.Perm(n)
	if *trials > 0 {
		order = order[:min(n, *trials)]
	}
	for _, i := range order {
		f := h.copy()
		trial(f, i)
		require.NoError(h, os.RemoveAll(f.dir))
	}
}

func (h *history) failRequests(options backup.Options, counts *requestCounts, wanted []string) {
	for _, kind := range []struct {
		name  string
		steps int64
		at    func(step int) fault
	}{
		{"a kill", counts.writes.Load(), func(step int) fault { return killAt(nth(step, isWrite)) }},
		{"a lost answer", counts.writes.Load(), func(step int) fault { return loseAnswerAt(nth(step, isWrite)) }},
		{"a refusal", counts.all.Load(), func(step int) fault { return failAt(nth(step, isAny), errRefused) }},
	} {
		h.try(int(kind.steps), func(f family, i int) {
			trial := fmt.Sprint(kind.name, " at step ", i+1)
			err := f.run(options, kind.at(i+1))
			if states := f.states(); err == nil {
				require.Subset(f, states, wanted, trial)
			}
			require.NoError(f, f.run(options, nil), trial)
			require.Subset(f, f.states(), wanted, trial)
		})
	}
}

func (h *history) spoilFiles(options backup.Options, wanted []string) {
	if *options.Keep == 0 { // A chain that loses its manifest starts afresh, and its earlier states then expire at once.
		afresh, _ := h.saveCopy(backup.Options{Mode: backup.Full, Keep: options.Keep})
		wanted = afresh.states()
	}
	small := func(f family) []string {
		return append(f.glob(filepath.Join(f.dir, "*.json")), f.glob(f.file("*", "*.json"))...)
	}
	for _, spoil := range []func(family, string) func(){family.lose, family.damage} {
		h.try(len(small(h.family)), func(f family, i int) {
			file := small(f)[i]
			putBack := spoil(f, file)
			if f.run(options, nil) != nil {
				putBack()
				require.NoError(f, f.run(options, nil), file)
			}
			require.Subset(f, f.states(), wanted, file)
		})
	}
}
