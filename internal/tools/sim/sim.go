// Package sim runs the shipped coordinator, replica, repair, witness and client
// under a seeded clock, network and disk. One seed is one small cluster, some
// dozens of pushes and reads, and a few kinds of fault. It checks every answer
// and every write as it happens, then lets the faults end and demands that the
// cluster converges. The same seed on the same code gives the same run.
//
//	go test ./internal/tools/sim                                   scenarios and the fixed seeds
//	go test ./internal/tools/sim -run Seeds -seed 17               replay one seed, with its trace
//	go test ./internal/tools/sim -run Seeds -v -timeout 0 -from 1 -seeds 1000000
//	go test ./internal/tools/sim -run Seeds -v -timeout 0 -from 1000000000 -seeds 1000000   with --trust-disks
//	go test ./internal/tools/sim -run Mutants -v -timeout 0 -tags mutants
//
// The parts are:
//
//	schedule.go  time, processes and blocking work
//	network.go   messages and the failure detector
//	health.go    round trips, pings, and the faults that only slow things down
//	objects.go   toy commits, packs and references
//	disk.go      a store's writes, and what a crash leaves of them
//	view.go      its reads
//	peers.go     copies between stores
//	node.go      a node's start and stop, as in internal/node
//	identity.go  which disk a node believes
//	recovery.go  absences, and what a restarted node may have lost
//	waits.go     which waits are allowed, and the operator who ends those
//	reopen.go    groups that lose their majority for good
//	control.go   configurations and moves
//	workload.go  what clients ask
//	faults.go    what goes wrong
//	late.go      writes and messages that arrive minutes late
//	alarms.go    suspicions of sound replicas
//	ledger.go    what has committed, checked against a plain model
//	answers.go   whether clients were told the truth
//	heal.go      convergence, progress and leaks
package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"quorate/internal/protocol"
)

const (
	maxGroups = 2
	maxRepos  = 4
	// maxEvents is far more than any sound run takes.
	maxEvents = 1_000_000
	// FirstTrustingSeed and all after it run a cluster whose operator has said, truly, that no disk is put back.
	FirstTrustingSeed = 1_000_000_000
)

// Counts says how often each notable thing happened.
type Counts map[string]int

// Run simulates one seed, and returns the first broken promise, if any. It writes every step to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) (Counts, error) {
	w := newWorld(seed, trace)
	w.play(func() {
		replicas := pick(w, 3, 3, 3, 5)
		w.control.lone, w.trustDisks = w.chance(0.4), seed >= FirstTrustingSeed
		w.build(replicas, w.rng.IntN(3), 1+w.rng.IntN(maxGroups), 1+w.rng.IntN(maxRepos))
		if len(w.repos) > 1 && w.chance(0.5) {
			w.repos[1].becomeForkOf(w.repos[0])
		} else if len(w.repos) > 1 && seed%2 == 0 {
			w.repos[1].becomeStageOf(w.repos[0])
		}
		w.twoRounds, w.namesPositions = w.chance(0.2), w.chance(0.9)
		w.chooseFaults()
		w.offerLoad(25 + w.rng.IntN(60))
	})
	return w.counts, w.failure
}

// world is one run. All of it happens on one thread of control.
type world struct {
	rng     *rand.Rand
	trace   io.Writer
	counts  Counts
	failure error
	healed  bool
	// quick has the check of a pack take no time, and no step take long.
	quick bool
	// inOrder gives every message the same delay, so that none overtakes another, as on a connection that never breaks.
	inOrder bool
	// trustDisks is the cluster's setting.
	trustDisks bool

	schedule
	network
	nodes, gateways []*machine
	// machines is the nodes and then the gateways.
	machines []*machine
	named    map[string]*machine
	control  control
	objects  objects
	repos    []*repo
	// durable holds what each disk id last held durably, even if that disk is lost.
	durable map[protocol.Peer]*image
	// undone holds what a disk held before each time that it was put back unnoticed, until it has recovered.
	undone map[protocol.Peer][]*image
	// passing has the ids of the stand-ins that control gives no groups.
	passing map[uint64]bool
	waits
	// ops holds every operation by name, and open those not yet answered.
	ops  map[string]*op
	open []*op
	faults
	alarms
	lateness
	// clockless is set if the clock of every reopening and handover is wrong.
	clockless bool
	// runsTake is how long a replica needs to run a push.
	runsTake time.Duration
	// checksHoldBytes is the memory that each check takes beside its pack.
	checksHoldBytes int
	// earlierRelease is set while the cluster runs a release whose rules this one has dropped.
	earlierRelease bool
	batches
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{
		rng: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: Counts{},
		named: map[string]*machine{}, durable: map[protocol.Peer]*image{}, ops: map[string]*op{},
		undone: map[protocol.Peer][]*image{}, passing: map[uint64]bool{}, lateness: lateness{knowsRevoked: map[string][]string{}},
	}
}

// build starts a cluster whose groups have that many replicas.
func (w *world) build(replicas, spares, groups, repos int) {
	w.encodes = w.chance(0.2)
	w.tracef("sim", "%d replicas, %d spare nodes, %d groups, %d repositories", replicas, spares, groups, repos)
	for i := range replicas + spares {
		m := w.addMachine(string(rune('A' + i)))
		m.disk = newDisk(m)
		w.nodes = append(w.nodes, m)
	}
	w.gateways = []*machine{w.addMachine("g1"), w.addMachine("g2")}
	for i := range repos {
		w.repos = append(w.repos, newRepo(w, i, uint32(groups)))
	}
	w.control.place(w, groups, replicas)
	for _, m := range w.machines {
		m.start()
	}
}

// play calls begin, and runs events until the cluster has healed or a promise is broken.
func (w *world) play(begin func()) {
	defer w.endTasks()
	defer w.catch()
	for begin(); w.failure == nil && !w.healed; w.step() {
		if w.steps > maxEvents {
			w.failf("livelock: %d events and no end", maxEvents)
		}
	}
	w.counts["events"] = w.steps
}

// catch, when deferred, turns a panic into the run's failure.
func (w *world) catch() {
	if r := recover(); r != nil && r != errEnded { //nolint:errorlint // It is a panic's value, and never wrapped.
		w.failf("panic: %v\n%s", r, debug.Stack())
	}
}

func (w *world) failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf(format, args...)
		w.tracef("FAIL", "%v", w.failure)
	}
}

func (w *world) chance(p float64) bool { return w.rng.Float64() < p }

// between draws a duration whose order of magnitude is uniform.
func (w *world) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Exp(w.rng.Float64()*math.Log(float64(most)/float64(least))))
}

// upTo draws a duration uniformly.
func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.rng.Int64N(int64(most)))
}

func pick[T any](w *world, choices ...T) T { return choices[w.rng.IntN(len(choices))] }

func shuffled[T any](w *world, items []T) []T {
	items = append([]T(nil), items...)
	w.rng.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
