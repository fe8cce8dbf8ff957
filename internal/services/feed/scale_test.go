package feed

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/protocol"
	"quorate/internal/protocol/feedpb"
	"quorate/internal/services/streams"
)

const fleetGroups = 16_384

// anyRepo draws from 1.8 million repositories, nearly by Zipf's law.
func (f *fleet) anyRepo() string { return fmt.Sprint("team/r", int(math.Pow(1.8e6, f.Float64()))) }

func TestTheFeedsCostFollowsTheEventsAndNotTheFleet(t *testing.T) {
	for _, nodes := range []int{30, 3000} {
		withFleet(t, 0, nodes, 3000, func(c *client) {
			follow := func(events int) (messages int64) {
				before := c.messages.Load()
				for range events {
					c.push(c.anyRepo())
				}
				pass(time.Second)
				c.read(MaxPage)
				require.Equal(c, c.committed, c.heard)
				return c.messages.Load() - before
			}
			c.read(MaxPage)
			require.Less(c, len(c.cursor), 100)
			require.EqualValues(c, 2, follow(0), "a page with nothing new is one call")
			// Three disks each send a batch and get its acknowledgement, and one reads the entry.
			require.EqualValues(c, 2+8, follow(1))
			require.LessOrEqual(c, follow(200), int64(2+8*200))
			require.Zero(c, c.repeats)
		})
	}
}

func TestOneBusyRepositoryIsNotHeldToItsShareOfALargeFleet(t *testing.T) {
	withFleet(t, 0, 900, 1, func(c *client) {
		for range 5000 {
			c.push("hot")
		}
		pages := 1
		for c.read(MaxPage) {
			pages++
		}
		require.Equal(c, c.committed, c.heard)
		require.LessOrEqual(c, pages, 5)
	})
}

// BenchmarkFleet follows a fleet of stub nodes over gRPC and TLS, for ten seconds. The stubs run in another process, so the
// processor time is that of the session's node and the gateway, with the page's JSON. Run it with -benchtime=1x.
func BenchmarkFleet(b *testing.B) {
	if stubs := os.Getenv("FEED_STUBS"); stubs != "" {
		serveStubs(b, stubs)
	}
	for _, nodes := range []int{100, 1100, 10_000} {
		for _, load := range [][2]int{{0, 1}, {150, 1}, {1500, 1}, {15_000, 1}, {25_000, 1}, {25_000, 4}} {
			b.Run(fmt.Sprintf("nodes=%d/rate=%d/shards=%d", nodes, load[0], load[1]), func(b *testing.B) { followStubs(b, nodes, load[0], load[1]) })
		}
	}
}

// stubReader follows one shard, through a session's node of its own.
type stubReader struct {
	*client
	home *stubRun
	lags []time.Duration
}

func (r *stubReader) follow(d time.Duration) {
	reader := &Reader{Nodes: r.call, Shard: r.shard, Disks: func() []protocol.Peer { return []protocol.Peer{r.home.Self} }, Up: func(string) bool { return true }}
	reader.Chain, r.lags = feedpb.Chain_CHAIN_EVENTS, nil
	for began := time.Now(); time.Since(began) < d; {
		page, err := reader.Read(r.Context(), r.cursor, MaxPage, time.Second)
		require.NoError(r, err)
		require.NoError(r, json.NewEncoder(io.Discard).Encode(page))
		r.take(page)
		for _, e := range page.Events {
			r.lags = append(r.lags, time.Since(e.Time))
		}
	}
}

func followStubs(b *testing.B, nodes, rate, shards int) {
	f, addresses, startLoad := startStubs(b, nodes, rate)
	var readers []*stubReader
	for i := range shards {
		network := streams.NewClient(streams.ClientOptions{
			TLS: &tls.Config{InsecureSkipVerify: true}, Address: func(node string) string { return addresses[node] },
		})
		b.Cleanup(network.Close)
		home := f.disks[i].run.Load()
		home.Nodes = Remote(network)
		b.Cleanup(home.Close)
		shard := &feedpb.Shard{Index: uint32(i), Count: uint32(shards)}
		readers = append(readers, &stubReader{client: &client{TB: b, fleet: f, heard: map[string]uint64{}, shard: shard}, home: home})
	}
	follow := func(d time.Duration) {
		var following sync.WaitGroup
		for _, r := range readers {
			following.Go(func() { r.follow(d) })
		}
		following.Wait()
	}
	for open := 0; open < nodes*shards; {
		follow(time.Second)
		open = 0
		for _, r := range readers {
			s := r.home.idle.list[0]
			s.change(func() { open += len(s.sources) })
		}
	}
	startLoad()
	follow(3 * time.Second)
	began, spent := time.Now(), processorTime()
	follow(10 * time.Second)
	var lags []time.Duration
	var repeats int
	for _, r := range readers {
		lags, repeats = append(lags, r.lags...), repeats+r.repeats
	}
	took := time.Since(began).Seconds()
	b.ReportMetric((processorTime()-spent).Seconds()/took, "cores")
	b.ReportMetric(float64(len(lags))/took, "events/s")
	b.ReportMetric(float64(repeats), "repeats")
	b.ReportMetric(float64(len(readers[0].cursor)), "cursor-chars")
	if slices.Sort(lags); len(lags) > 0 {
		b.ReportMetric(float64(lags[len(lags)/2].Milliseconds()), "p50-ms")
		b.ReportMetric(float64(lags[len(lags)*99/100].Milliseconds()), "p99-ms")
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64((memory.HeapInuse+memory.StackInuse)>>20), "MB")
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// startStubs runs serveStubs in another process, and returns an equal fleet with its nodes' addresses.
func startStubs(b *testing.B, nodes, rate int) (_ *fleet, addresses map[string]string, startLoad func()) {
	stubs := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkFleet$")
	stubs.Env, stubs.Stderr = append(os.Environ(), fmt.Sprint("FEED_STUBS=", nodes, rate)), os.Stderr
	input, err := stubs.StdinPipe()
	require.NoError(b, err)
	output, err := stubs.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, stubs.Start())
	b.Cleanup(func() { _ = stubs.Wait() }) // It is killed when the context ends.
	require.NoError(b, json.NewDecoder(output).Decode(&addresses))
	return newFleet(0, nodes, fleetGroups), addresses, func() { fmt.Fprintln(input) }
}

// serveStubs prints its nodes' addresses, waits for a line of input, and then pushes for ever.
func serveStubs(b *testing.B, size string) {
	var nodes, rate int
	_, err := fmt.Fscan(strings.NewReader(size), &nodes, &rate)
	require.NoError(b, err)
	f, times, addresses := newFleet(0, nodes, fleetGroups), map[string][]int64{}, map[string]string{}
	f.timeOf = func(repo string, position uint64) int64 { return times[repo][position-1] }
	certificate := httptest.NewTLSServer(nil)
	for machine := range slices.Chunk(f.disks, 200) {
		port, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: certificate.TLS.Certificates, NextProtos: []string{"h2"}})
		require.NoError(b, err)
		go func() { _ = streams.NewServer(dispatcher{f: f}).Serve(port) }()
		for _, d := range machine {
			d.linger, addresses[d.Node] = 200*time.Millisecond, port.Addr().String()
		}
	}
	require.NoError(b, json.NewEncoder(os.Stdout).Encode(addresses))
	_, _ = fmt.Scanln()
	for began, pushed := time.Now(), 0; ; time.Sleep(5 * time.Millisecond) {
		f.edit(func() {
			for ; float64(pushed) < time.Since(began).Seconds()*float64(rate); pushed++ {
				repo := f.anyRepo()
				times[repo] = append(times[repo], began.Add(time.Duration(pushed)*time.Second/time.Duration(rate)).UnixMilli())
				f.commit(repo)
			}
		})
	}
}

// dispatcher lets many stub nodes share a port. Each still has a connection of its own.
type dispatcher struct {
	feedpb.UnimplementedFeedServer
	f *fleet
}

func (d dispatcher) Register(r grpc.ServiceRegistrar) { feedpb.RegisterFeedServer(r, d) }

func (d dispatcher) node(ctx context.Context) *stubRun {
	return d.f.runOf(metadata.ValueFromIncomingContext(ctx, ":authority")[0])
}

func (d dispatcher) Follow(stream feedpb.Feed_FollowServer) error {
	return d.node(stream.Context()).Follow(stream)
}

func (d dispatcher) Positions(ctx context.Context, r *feedpb.PositionsRequest) (*feedpb.PositionList, error) {
	return d.node(ctx).Positions(ctx, r)
}

func (d dispatcher) Entries(ctx context.Context, r *feedpb.EntriesRequest) (*feedpb.HistoryList, error) {
	return d.node(ctx).Entries(ctx, r)
}
