package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/auth"
	"quorate/internal/process"
	"quorate/internal/tools/bench"
	"quorate/internal/tools/bench/baseline"
	"quorate/internal/tools/bench/browsing"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/report"
	"quorate/internal/tools/provision"
)

type benchCommand struct {
	Fleet    fleetCommand    `cmd:"" help:"Uneven traffic over many repositories."`
	Race     raceCommand     `cmd:"" help:"Rounds of pushes from one old value."`
	Monorepo monorepoCommand `cmd:"" help:"Bots that all commit to main in a large repository."`
	Contend  contendCommand  `cmd:"" help:"Many clients in one repository, a branch each."`
	CI       ciCommand       `cmd:"" name:"ci" help:"A merge queue, whose candidates each start many checkouts at once."`
	Agents   agentsCommand   `cmd:"" help:"Many tenants' short-lived forks."`
	Large    largeCommand    `cmd:"" help:"Pushes of many megabytes."`
	Browse   browseCommand   `cmd:"" help:"Reads of the API, against git on a local clone."`
	Check    checkCommand    `cmd:"" help:"Check a saved history again."`
	Merge    mergeCommand    `cmd:"" help:"Add up the JSON reports of generators that ran together."`
	Split    splitCommand    `cmd:"" help:"Report saved waits by period, and by whether a fault touched their repositories."`
	Delay    delayCommand    `cmd:"" help:"Forward connections late, to put a network between processes of one machine."`
	Baseline baselineCommand `cmd:"" hidden:"" help:"Serve stock Git, for --stock."`
}

type fleetCommand struct {
	Workload bench.Fleet `embed:""`
	loadFlags
}

type raceCommand struct {
	Workload bench.Race `embed:""`
	loadFlags
}

type monorepoCommand struct {
	Workload bench.Monorepo `embed:""`
	loadFlags
}

type contendCommand struct {
	Workload bench.Contend `embed:""`
	loadFlags
}

type ciCommand struct {
	Workload bench.CI `embed:""`
	loadFlags
}

type agentsCommand struct {
	Workload bench.Agents `embed:""`
	loadFlags
}

type largeCommand struct {
	Workload bench.Large `embed:""`
	loadFlags
}

func (c *ciCommand) Run(ctx context.Context) error       { return c.drive(ctx, &c.Workload) }
func (c *agentsCommand) Run(ctx context.Context) error   { return c.drive(ctx, &c.Workload) }
func (c *largeCommand) Run(ctx context.Context) error    { return c.drive(ctx, &c.Workload) }
func (c *fleetCommand) Run(ctx context.Context) error    { return c.drive(ctx, &c.Workload) }
func (c *raceCommand) Run(ctx context.Context) error     { return c.drive(ctx, &c.Workload) }
func (c *monorepoCommand) Run(ctx context.Context) error { return c.drive(ctx, &c.Workload) }
func (c *contendCommand) Run(ctx context.Context) error  { return c.drive(ctx, &c.Workload) }

type loadFlags struct {
	Options bench.Options `embed:""`
	clusterFlags
	Timeline    bool  `help:"Print a row for each second."`
	NodePIDs    []int `name:"node-pids" placeholder:"PID" help:"Report the cost of these nodes, beside those that up started."`
	GatewayPIDs []int `name:"gateway-pids" placeholder:"PID" help:"The same for gateways."`

	Stock     bool   `group:"Baseline" help:"Start one unreplicated stock Git, and drive that instead."`
	StockGit  string `group:"Baseline" default:"git" help:"Its binary."`
	StockDir  string `group:"Baseline" type:"existingdir" placeholder:"DIR" help:"Where its throw-away folder goes. Choose the disk that the cluster would use."`
	StockCPUs string `group:"Baseline" name:"stock-cpus" placeholder:"0-15" help:"Pin it to these processors."`
}

// generatorGCPercent trades memory for fewer collections, which would show as the server's latency.
const generatorGCPercent = 400

func (f *loadFlags) drive(ctx context.Context, workload bench.Workload) (err error) {
	target, stop, err := f.target()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stop()) }()
	target.Progress = func(phase string) { fmt.Fprintln(os.Stderr, phase) }
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(generatorGCPercent)
	}
	process.GrowDescriptorTable()
	result, err := bench.Run(ctx, target, f.Options, workload)
	if result == nil {
		return err
	}
	return errors.Join(printReport(result, f.JSON, f.Timeline), err)
}

func (f *loadFlags) target() (target bench.Target, stop func() error, err error) {
	if !f.Stock {
		cluster, roots, err := f.trusted()
		if err != nil {
			return target, nil, err
		}
		return bench.Target{URLs: cluster.URLs, Token: cluster.Token, Roots: roots, Servers: f.servers(cluster)}, func() error { return nil }, nil
	}
	self, err := os.Executable()
	if err != nil {
		return target, nil, err
	}
	address, stop, err := baseline.Start([]string{self, "bench", "baseline", "--git=" + f.StockGit, "--parent=" + f.StockDir}, f.StockCPUs)
	return bench.Target{URLs: []string{address.URL}, Token: address.Token, Baseline: address.Version}, stop, err
}

func (f *loadFlags) servers(cluster *provision.Cluster) (servers []bench.Server) {
	for _, p := range cluster.Processes {
		if p.Role != auth.Control {
			servers = append(servers, bench.Server{PID: p.PID, Node: p.Role == auth.Node})
		}
	}
	for i, pid := range slices.Concat(f.NodePIDs, f.GatewayPIDs) {
		servers = append(servers, bench.Server{PID: pid, Node: i < len(f.NodePIDs)})
	}
	return servers
}

type browseCommand struct {
	Options browsing.Options `embed:""`
	clusterFlags
}

func (c *browseCommand) Run(ctx context.Context) error {
	cluster, roots, err := c.trusted()
	if err != nil {
		return err
	}
	debug.SetGCPercent(generatorGCPercent)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: c.Options.Clients}
	result, err := c.Options.Run(ctx, browsing.Target{URLs: cluster.URLs, Token: cluster.Token, HTTP: &http.Client{Transport: transport}})
	if err != nil {
		return err
	}
	return output(c.JSON, result, result.WriteText)
}

type delayCommand struct {
	RoundTrip time.Duration     `default:"20ms" help:"What it adds to a request and its answer."`
	Routes    map[string]string `arg:"" help:"Each is LISTEN=TARGET, such as 127.0.0.1:7511=127.0.0.1:7411."`
}

func (c *delayCommand) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for from, to := range c.Routes {
		listener, err := net.Listen("tcp", from)
		if err != nil {
			return err
		}
		group.Go(func() error { return bench.Delay(ctx, listener, to, c.RoundTrip) })
	}
	return group.Wait()
}

func printReport(result *report.Report, asJSON, timeline bool) error {
	return errors.Join(output(asJSON, result, func(w io.Writer) { result.WriteText(w, timeline) }), result.Check.Err())
}

type baselineCommand struct{ Git, Parent string }

func (c *baselineCommand) Run(ctx context.Context) error { return baseline.Serve(ctx, c.Git, c.Parent) }

type checkCommand struct {
	Record *os.File `arg:"" help:"A file that --record wrote."`
}

func (c *checkCommand) Run() error {
	record, err := history.Load(c.Record)
	if err != nil {
		return err
	}
	verdict := record.Check()
	report.WriteVerdict(os.Stdout, verdict)
	return verdict.Err()
}

type mergeCommand struct {
	Reports  []string `arg:"" type:"existingfile" help:"Files that --json wrote."`
	JSON     bool     `help:"Print JSON."`
	Timeline bool     `help:"Print a row for each second."`
}

func (c *mergeCommand) Run() error {
	sum, err := report.MergeFiles(c.Reports)
	if err != nil {
		return err
	}
	return printReport(sum, c.JSON, c.Timeline)
}
