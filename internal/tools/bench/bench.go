// Package bench is the load generator. It is a black box: it knows only Git's
// protocols and the public API, records all that it sends and is told, and has
// that history checked after every run.
package bench

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/protocol"
	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/report"
	"quorate/internal/tools/bench/smart"
)

// Options are the settings that all workloads share.
type Options struct {
	Duration   time.Duration `default:"10s" help:"How long to measure."`
	Warmup     time.Duration `default:"2s" help:"Load before that, which is checked but not measured."`
	Timeout    time.Duration `default:"10s" help:"When a client gives up, and what a failure is charged."`
	Reads      int           `default:"5" help:"Listings and incremental fetches for each push. The workloads ci, agents and large have none."`
	Retries    int           `help:"In fleet and ci, run a command that failed again, up to this many times, after about 1, 2, 4 ... seconds. Each try is counted."`
	Seed       uint64        `default:"1" help:"Fixes the arrivals, repositories, kinds and sizes."`
	Prefix     string        `default:"bench/" help:"What repository names begin with. Generators that run at once each need their own, or their own --part."`
	Connect    string        `enum:"none,pushes,all" default:"none" help:"Which commands open a connection of their own and get a 401 first, as Git does without a proxy: ${enum}."`
	NoFailover bool          `help:"Fail a command whose connection is reset or times out, as Git does. By default it moves on to another gateway, as behind a load balancer."`
	From       netip.Addr    `placeholder:"ADDRESS" help:"Connect from this address of the machine. A gateway that ends TLS shares its handshakes among addresses."`
	Every      time.Duration `placeholder:"1m" help:"Report each period of this length apart."`
	Window     report.Window `placeholder:"10s-12s" help:"Report this period, and the calm before it, apart."`
	Nodes      []string      `placeholder:"NAME" help:"Report the repositories that have a replica on these nodes apart."`
	StartAt    int64         `placeholder:"UNIX-TIME" help:"Begin the warm-up at this second, to keep in step with other generators."`
	Balance    bool          `help:"Choose the ready gateway with the fewest commands in flight, as a load balancer would."`
	SetUpOnly  bool          `help:"Make the repositories, and stop."`
	Record     string        `type:"path" placeholder:"FILE" help:"Save the history, for 'bench check'."`
	Waits      string        `type:"path" placeholder:"FILE" help:"Save every wait, for 'bench split'."`
}

const maxRetries = 10

// Validate reports a setting that makes no sense.
func (o *Options) Validate() error {
	switch {
	case o.Duration <= 0 || o.Timeout <= 0:
		return errors.New("--duration and --timeout must be positive")
	case o.Warmup < 0 || o.Reads < 0 || o.Every < 0:
		return errors.New("--warmup, --reads and --every cannot be negative")
	case o.Retries < 0 || o.Retries > maxRetries:
		return fmt.Errorf("--retries takes a number from 0 to %d", maxRetries)
	case o.Window.To > o.Duration:
		return errors.New("--window must end within --duration")
	}
	return nil
}

// Target is the server under load.
type Target struct {
	URLs  []string
	Token string
	// Roots, unless nil, replaces the system's authorities.
	Roots *x509.CertPool
	// Baseline is the version of stock Git, if that is the server.
	Baseline string
	// Servers are the processes whose cost is reported, if they run on this machine.
	Servers []Server
	// Progress, unless nil, is told as each phase begins.
	Progress func(phase string)
	// Failed, unless nil, is told of each failure that the report counts, from any goroutine.
	Failed func(text string, began, ended time.Time)
	// Enough, once it is closed, ends the load before its duration. The history is still checked.
	Enough <-chan struct{}
	// Patient counts each timeout from the start of the work and not from its due time, so that none goes in the load's own queue.
	Patient bool
}

// Workload is one kind of traffic: a Fleet, Race, Monorepo, Contend, CI, Agents or Large. It serves one run.
type Workload interface {
	Validate() error
	// setUp makes the repositories, and returns the workload's name and theirs.
	setUp(ctx context.Context, r *run) (name, repos string, err error)
	// drive returns once r.over is true and all that it began has ended.
	drive(ctx context.Context, r *run)
}

// run is what the clients of one run share.
type run struct {
	Options
	target   Target
	baseline bool
	client   *smart.Client
	enough   <-chan struct{}
	failed   func(text string, began, ended time.Time)
	// id goes into all content, so that a seed that is used again still pushes new objects.
	id     string
	labels atomic.Uint64
	// plainText is the last failure's, without its particulars. An overload repeats one text too often to search it each time.
	plainText atomic.Pointer[string]
	// zero is the end of the warm-up, from which all times count.
	zero    time.Time
	samples report.Samples
	crowds  []report.Crowd
	clones  []report.Clones
	landing *report.Landing
	// unpacker reads the packs of checkouts, whose bytes checkedOut counts.
	unpacker   content.Unpacker
	checkedOut atomic.Int64
	// folders are removed when the run ends.
	folders []string

	mu    sync.Mutex
	repos []*repository
	// maxPack, unless zero, bounds the packs that are drawn.
	maxPack int
}

// Run drives a workload and checks its history. A broken promise is in the report, not an error.
// With SetUpOnly there is no report.
func Run(ctx context.Context, target Target, options Options, workload Workload) (*report.Report, error) {
	if err := errors.Join(options.Validate(), workload.Validate()); err != nil {
		return nil, err
	}
	client, err := smart.New(target.URLs, target.Token, target.Roots)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	client.NoFailover = options.NoFailover
	if options.From.IsValid() {
		client.ConnectFrom(options.From)
	}
	if options.Balance {
		balancing, stop := context.WithCancel(ctx)
		defer stop()
		go client.Balance(balancing)
	}
	progress := target.Progress
	if progress == nil {
		progress = func(string) {}
	}
	if err := protocol.ValidRepoName(options.Prefix + "r"); err != nil {
		return nil, fmt.Errorf("--prefix: %w", err)
	}
	r := &run{Options: options, target: target, baseline: target.Baseline != "", client: client, enough: target.Enough, failed: target.Failed, id: strconv.FormatInt(time.Now().UnixMicro(), 36)}

	defer func() {
		for _, folder := range r.folders {
			_ = os.RemoveAll(folder)
		}
	}()

	progress("setting up")
	name, repos, err := workload.setUp(ctx, r)
	if err != nil {
		return nil, fmt.Errorf("setting up: %w", err)
	}
	if options.SetUpOnly {
		return nil, nil
	}
	if options.StartAt != 0 && !sleepUntil(ctx, time.Unix(options.StartAt, 0)) && ctx.Err() == nil {
		return nil, errors.New("the set-up ended after --start-at")
	}
	progress("warming up")
	began, cpuBefore, machineBefore := time.Now(), cpuTime(), readMachine()
	r.zero = began.Add(options.Warmup)
	defer time.AfterFunc(options.Warmup, func() { progress("measuring") }).Stop()
	stopObserving := r.observe(ctx, target.Servers)
	workload.drive(ctx, r)
	observed := stopObserving()
	cores := (cpuTime() - cpuBefore).Seconds() / time.Since(began).Seconds()
	idle, stolen := readMachine().since(machineBefore)

	if err := r.saveWaits(); err != nil {
		return nil, err
	}
	progress("checking")
	record := &history.Record{Baseline: r.baseline}
	for _, repo := range r.repos {
		record.Repos = append(record.Repos, repo.history)
	}
	if err := r.closeAll(ctx); err != nil {
		return nil, err
	}
	touched, err := r.onNodes(ctx)
	if err != nil {
		return nil, err
	}
	result := r.samples.Tally(report.Breakdown{
		Duration: options.Duration, Timeout: options.Timeout, Every: options.Every, Window: options.Window, Touched: touched, Readings: observed.readings,
	})
	result.RoundTripMs, result.Crowds, result.Clones, result.Landing = observed.roundTripMs, r.crowds, r.clones, r.landing
	result.Workload, result.Repos, result.Server = name, repos, cmp.Or(target.Baseline, "quorate")
	result.Start, result.Cores, result.Check = r.zero, cores, record.Check()
	result.Idle, result.Stolen, result.CheckedOutMB = idle, stolen, float64(r.checkedOut.Load())/1e6
	if result.Rows[0].Pushes.WaitMs.Count == 0 {
		err = errors.New("no push was due after the warm-up, so the figures mean nothing: raise --duration")
	}
	return result, errors.Join(err, save(record, options.Record))
}

func (r *run) saveWaits() error {
	if r.Waits == "" {
		return nil
	}
	return r.samples.SaveWaits(r.Waits, r.zero, r.Timeout, func(repo int32) string { return r.repos[repo].name })
}

func save(record *history.Record, path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(record.Save(file), file.Close())
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// sleepUntil reports whether it had to wait, and did.
func sleepUntil(ctx context.Context, t time.Time) bool {
	if time.Until(t) < 0 {
		return false
	}
	select {
	case <-time.After(time.Until(t)):
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *run) now() time.Duration { return time.Since(r.zero) }

// explain counts the failure of something that began at a time of the run.
func (r *run) explain(text string, began time.Duration) {
	if plain := r.plainText.Load(); plain == nil || *plain != text {
		text = particulars.ReplaceAllString(text, "N")
		r.plainText.Store(new(text))
	}
	r.samples.Explain(text)
	if r.failed != nil {
		r.failed(text, r.zero.Add(began), time.Now())
	}
}

func (r *run) over(ctx context.Context) bool { return r.now() >= r.Duration || r.cutShort(ctx) }

func (r *run) cutShort(ctx context.Context) bool {
	select {
	case <-r.enough:
		return true
	default:
		return ctx.Err() != nil
	}
}

// rng returns one of the seed's streams.
func (r *run) rng(stream int) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, uint64(stream))) }

// label returns text that no other change has.
func (r *run) label() string { return r.id + "-" + strconv.FormatUint(r.labels.Add(1), 36) }

// tenant returns the prefix with a tenant's number in its first part, so that bench/ becomes bench-t7/.
func (r *run) tenant(number string) string {
	first, rest, _ := strings.Cut(r.Prefix, "/")
	return first + "-t" + number + "/" + rest
}

// retrying runs a command, and runs it again after each failure as far as --retries allows.
func (r *run) retrying(rng *rand.Rand, due time.Duration, command func(due time.Duration) smart.Outcome) smart.Outcome {
	for try := 0; ; try++ {
		outcome := command(due)
		if outcome == smart.Acknowledged || outcome == smart.Lost || try == r.Retries {
			return outcome
		}
		due = r.now() + time.Duration((0.5+rng.Float64())*float64(time.Second<<try))
		if due >= r.Duration || !r.waitUntil(context.Background(), due) {
			return outcome
		}
	}
}

// evenLoop starts work at even gaps, whatever became of earlier work, and waits for all of it.
func (r *run) evenLoop(ctx context.Context, perSecond float64, work func(number int, due time.Duration)) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for number := 0; ; number++ {
		seconds := float64(number)/perSecond - r.Warmup.Seconds()
		due := time.Duration(seconds * float64(time.Second))
		if seconds >= r.Duration.Seconds() || r.cutShort(ctx) || !r.waitUntil(ctx, due) {
			return
		}
		wg.Go(func() { work(number, due) })
	}
}

// closedLoop runs clients that each take one step after another. A step reports whether the
// server answered; a client that got no answer pauses, rather than spin on a dead server.
func (r *run) closedLoop(ctx context.Context, clients int, newClient func(client int, rng *rand.Rand) (step func() bool)) {
	var wg sync.WaitGroup
	for client := range clients {
		wg.Go(func() {
			for step := newClient(client, r.rng(client)); !r.over(ctx); {
				if !step() {
					time.Sleep(retryPause)
				}
			}
		})
	}
	wg.Wait()
}

// parallel calls each for 0 to n-1, until one fails.
func (r *run) parallel(ctx context.Context, n int, each func(ctx context.Context, i int) error) error {
	if r.baseline {
		return r.parallelUpTo(ctx, 32, n, each)
	}
	return r.parallelUpTo(ctx, 256, n, each)
}

func (r *run) parallelUpTo(ctx context.Context, limit, n int, each func(ctx context.Context, i int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < n && groupCtx.Err() == nil; i++ {
		group.Go(func() error { return each(groupCtx, i) })
	}
	return cmp.Or(ctx.Err(), group.Wait())
}

// onNodes asks where each repository lives, and returns a test for having a replica on r.Nodes.
func (r *run) onNodes(ctx context.Context) (func(repo int32) bool, error) {
	if len(r.Nodes) == 0 {
		return nil, nil
	}
	touched := make([]bool, len(r.repos))
	err := r.parallel(ctx, len(r.repos), func(ctx context.Context, i int) error {
		if r.repos[i].removed {
			return nil
		}
		return r.persist(ctx, func(s *smart.Session) error {
			body, err := s.Call(http.MethodGet, "repos/"+r.repos[i].name, "")
			if err != nil {
				return fmt.Errorf("asking for the replicas of %s: %w", r.repos[i].name, err)
			}
			var shown struct{ Replicas []struct{ Node string } }
			err = json.Unmarshal(body, &shown)
			for _, replica := range shown.Replicas {
				touched[i] = touched[i] || slices.Contains(r.Nodes, replica.Node)
			}
			return err
		})
	})
	return func(repo int32) bool { return touched[repo] }, err
}
