package clustermap_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	etcd "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/placement"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/client"
	"quorate/internal/tools/provision"
)

var (
	fleetBinary = flag.String("quorate", "quorate", "the binary that BenchmarkFleet runs")
	fleetNodes  = flag.Int("nodes", 1000, "its stub nodes")
	fleetPort   = flag.Int("port", 7600, "its first port")
	fleetWindow = flag.Duration("window", 2*time.Minute, "how long it measures the idle fleet")
)

const (
	// stubsVariable holds a stubHost that this program is to run, in place of its tests.
	stubsVariable = "BENCHMARK_STUBS"
	// A stub has four sockets.
	stubsPerProcess               = 2500
	stubsPerMachine, reposPerStub = 20, 2000
)

func TestMain(m *testing.M) {
	var host stubHost
	if json.Unmarshal([]byte(os.Getenv(stubsVariable)), &host) == nil {
		host.run()
	}
	m.Run()
}

// stubFleet is three controls, a gateway and three nodes, all real, among thousands of stubs.
type stubFleet struct {
	b       *testing.B
	dir     string
	config  *config.Control
	control *clustermap.Client
	// running has the processes of each role.
	running map[string][]*os.Process
}

// BenchmarkFleet logs what the real processes cost in each state of the fleet. See docs/fleet.md.
func BenchmarkFleet(b *testing.B) {
	f := newStubFleet(b)
	f.place()
	f.measure("starting", func() {
		for first := 0; first < *fleetNodes; first += stubsPerProcess {
			text, err := json.Marshal(&stubHost{
				Dir: f.dir, State: b.TempDir(), Control: f.config.Process, First: first, End: min(first+stubsPerProcess, *fleetNodes), Repos: reposPerStub * *fleetNodes,
			})
			require.NoError(b, err)
			f.start("stubs", stubsVariable+"="+string(text), os.Args[0])
		}
		f.startReal("node")
		f.startReal("gateway")
		f.quorate("status", "--wait", "10m")
	})
	time.Sleep(*fleetWindow / 4)
	f.measure("idle", func() { time.Sleep(*fleetWindow) })
	for _, process := range f.running["stubs"] {
		require.NoError(b, process.Signal(syscall.SIGUSR1))
	}
	f.measure("all stubs write", func() { time.Sleep(*fleetWindow / 2) })
	f.measure("status", func() { f.quorate("status") })
	f.list()
	machine := f.foreignMachine()
	f.measure("another machine is drained", func() { f.quorate(append([]string{"nodes", "drain"}, machine...)...) })
	for _, process := range f.running["control"] {
		require.NoError(b, process.Kill())
		_, _ = process.Wait() // It was killed.
	}
	delete(f.running, "control")
	f.startReal("control")
	f.measure("control has restarted", func() { f.quorate("status", "--wait", "10m") })
}

func newStubFleet(b *testing.B) *stubFleet {
	f := &stubFleet{b: b, dir: filepath.Join(b.TempDir(), "cluster"), config: config.DefaultControl(), running: map[string][]*os.Process{}}
	f.quorate("init", "--root", b.TempDir(), "--port", strconv.Itoa(*fleetPort), "--planned-nodes", strconv.Itoa(*fleetNodes),
		"--gateways", "127.0.1.1", "127.0.1.1@zone0", "127.0.1.2@zone1", "127.0.1.3@zone2")
	f.startReal("control")
	require.NoError(b, config.Load(must(provision.ControlFile(f.dir)), f.config))
	f.config.State = b.TempDir()
	f.control = must(clustermap.Connect(&f.config.Process, types.Process{}))
	b.Cleanup(f.control.Close)
	return f
}

func (f *stubFleet) quorate(arguments ...string) {
	output, err := exec.CommandContext(f.b.Context(), *fleetBinary, append(arguments, "--dir", f.dir)...).CombinedOutput()
	require.NoError(f.b, err, "%s", output)
}

func (f *stubFleet) startReal(role string) {
	for _, file := range must(filepath.Glob(filepath.Join(f.dir, "config", "*", role+"*", "config.toml"))) {
		f.start(role, "GOMAXPROCS=4", *fleetBinary, role, "--config", file)
	}
}

func (f *stubFleet) start(role, variable, program string, arguments ...string) {
	cmd := exec.CommandContext(f.b.Context(), program, arguments...)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), variable), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log := must(os.CreateTemp(f.dir, role+"-*.log"))
	defer log.Close()
	cmd.Stderr = log
	require.NoError(f.b, cmd.Start())
	f.running[role] = append(f.running[role], cmd.Process)
	f.b.Cleanup(func() { _ = cmd.Wait() }) // It ends with the benchmark's context.
}

// place writes the rows of a fleet of stubs. The real nodes then join it.
func (f *stubFleet) place() {
	var rows []*clustermap.Row
	var places []placement.Node
	for n := range *fleetNodes {
		machine := n / stubsPerMachine
		info := &clustermap.Info{
			Name: stubName(n), Address: net.JoinHostPort(net.IPv4(127, 1, byte(n>>8), byte(n)).String(), strconv.Itoa(*fleetPort)),
			Zone: fmt.Sprint("zone", machine%3), Machine: fmt.Sprint("machine", machine), Level: protocol.NewestLevel,
		}
		rows = append(rows, &clustermap.Row{Key: clustermap.NodeRows + info.Name, Version: 1, Node: &clustermap.Node{Info: info, Disk: uint64(n + 1)}})
		places = append(places, placement.Node{Zone: info.Zone, Machine: info.Machine, Weight: 1})
	}
	for g, members := range placement.Plan(places, make([]placement.Group, f.config.Groups), 3) {
		c := &pb.Config{Group: uint32(g), Version: 1}
		for _, n := range members {
			c.Members = append(c.Members, &pb.Member{Node: rows[n].Node.Info.Name, Disk: rows[n].Node.Disk})
		}
		rows = append(rows, clustermap.GroupRow(c))
	}
	cluster := &clustermap.Row{Key: clustermap.ClusterRow, Version: 1, Cluster: &clustermap.Cluster{
		Format: clustermap.Format, Id: 1, Groups: f.config.Groups, Replicas: 3, Level: protocol.NewestLevel, GraceSeconds: 900, MovesPerNode: 10_000,
	}}
	for _, step := range [][]*clustermap.Row{rows, {cluster}} {
		require.Eventually(f.b, func() bool {
			_, err := f.control.Link().Swap(f.b.Context(), new(clustermap.View), step)
			return err == nil
		}, 5*time.Minute, time.Second)
	}
	require.NoError(f.b, f.control.Ready(f.b.Context()))
	f.b.Logf("the map has %d groups in %d bytes", f.config.Groups, len(f.control.View().Snapshot()))
}

// foreignMachine returns as many stubs as a machine has, none of which shares a group with a real node.
func (f *stubFleet) foreignMachine() (names []string) {
	for n := 0; len(names) < stubsPerMachine; n++ {
		shares := func(node string) bool { return protocol.SharingOf(f.control.Map(), node).Groups()[stubName(n)] != nil }
		if n/stubsPerMachine%3 == 0 && !slices.ContainsFunc([]string{"node1", "node2", "node3"}, shares) {
			names = append(names, stubName(n))
		}
	}
	return names
}

// list measures the first page apart, as the gateway connects to every node for it.
func (f *stubFleet) list() {
	cluster := must(provision.ReadCluster(f.dir))
	api := client.New(cluster.URLs, cluster.Token, must(auth.ReadPool(filepath.Join(f.dir, cluster.CA))))
	params := types.ListReposParams{Limit: types.MaxRepoPage}
	for _, pages := range []int{1, 10} {
		f.measure(fmt.Sprintf("%d names are listed", pages*types.MaxRepoPage), func() {
			for range pages {
				page, err := api.ListRepos(f.b.Context(), params)
				require.NoError(f.b, err)
				require.Len(f.b, page.Repos, types.MaxRepoPage)
				params.After = page.Next
			}
		})
	}
}

// totals returns control's revision, and the milliseconds of processor time that the mean process of each role has used.
func (f *stubFleet) totals() map[string]float64 {
	var revision int64
	require.Eventually(f.b, func() bool {
		_, revision, _ = f.control.Link().Get(f.b.Context(), etcd.OpGet(clustermap.TermKey))
		return revision > 0
	}, 5*time.Minute, 10*time.Millisecond)
	totals := map[string]float64{"writes": float64(revision)}
	for role, processes := range f.running {
		for _, process := range processes {
			var used unix.Timespec
			require.NoError(f.b, unix.ClockGettime(^int32(process.Pid)<<3|2, &used)) // See clock_getcpuclockid(3).
			totals[role] += float64(used.Nano()) / 1e6 / float64(len(processes))
		}
	}
	return totals
}

// measure logs how long work takes, what each role uses in a second of that, and the memory that it then has.
func (f *stubFleet) measure(state string, work func()) {
	began, before := time.Now(), f.totals()
	work()
	after, seconds := f.totals(), time.Since(began).Seconds()
	text := fmt.Sprintf("%s: %.1f s, %.0f writes/s", state, seconds, (after["writes"]-before["writes"])/seconds)
	for _, role := range []string{"control", "gateway", "node"} {
		memory := must(must(procfs.NewProc(f.running[role][0].Pid)).NewStatus()).RssAnon
		text += fmt.Sprintf("; %s %.2f ms/s, %d MB", role, (after[role]-before[role])/seconds, memory>>20)
	}
	f.b.Log(text)
}
