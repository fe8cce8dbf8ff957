package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/base/wake"
	"quorate/internal/config"
	"quorate/internal/consensus/witness"
	"quorate/internal/control"
	"quorate/internal/control/clustermap"
	"quorate/internal/control/planner"
	"quorate/internal/process/volume"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/local/localtest"
)

const foundingTimeout = time.Minute

// founding is a control, and `control found` waiting for three nodes.
type founding struct {
	t       *testing.T
	nodes   [3]*config.Node
	founded chan error
	// asFirst speaks to control in the first node's name.
	asFirst *clustermap.Client
}

func beginFounding(t *testing.T) *founding {
	f := &founding{t: t, founded: make(chan error, 1)}
	addresses := localtest.Addresses(t, 5)
	ca := authtest.NewCA(t)
	describe := func(p *config.Process, name string, role auth.Role) {
		p.Name, p.State, p.TLS, p.Controls = name, t.TempDir(), ca.Files(name, role), []string{addresses[0]}
	}
	cfg := config.DefaultControl()
	describe(&cfg.Process, "control1", auth.Control)
	cfg.Data, cfg.Listen, cfg.Advertise, cfg.PeerListen = t.TempDir(), addresses[0], addresses[0], addresses[1]
	cfg.Peers, cfg.Groups, cfg.InitialNodes = map[string]string{cfg.Name: cfg.PeerListen}, 16, 3
	for i := range f.nodes {
		node := config.DefaultNode()
		describe(&node.Process, fmt.Sprint("node", i+1), auth.Node)
		node.Data, node.Machine, node.Listen, node.Advertise = t.TempDir(), node.Name, addresses[2+i], addresses[2+i]
		f.nodes[i] = node
	}
	f.run(func(ctx context.Context) { assert.NoError(t, control.Run(ctx, cfg)) })
	f.run(func(ctx context.Context) { f.founded <- planner.Found(ctx, cfg) })

	double := f.nodes[0].Process
	double.State = t.TempDir()
	var err error
	f.asFirst, err = clustermap.Connect(&double, types.Process{})
	require.NoError(t, err)
	t.Cleanup(func() { f.asFirst.Close() })
	return f
}

// run goes on until the test ends, or stop is called.
func (f *founding) run(work func(context.Context)) (stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(f.t.Context())
	running.Go(func() { work(ctx) })
	stop = func() { cancel(); running.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func (f *founding) startNode(n int) (stop func()) {
	return f.run(func(ctx context.Context) { assert.NoError(f.t, Run(ctx, f.nodes[n-1])) })
}

// awaitFirstsDisk returns the first node's watermark, once it has reported one with so many starts.
func (f *founding) awaitFirstsDisk(starts uint64) *pb.Watermark {
	var record witness.Record
	started := func(w *pb.Watermark) bool { return w.Starts >= starts }
	require.Eventually(f.t, func() bool {
		record, _ = f.asFirst.Recorded(f.t.Context(), "node1") // It fails until control is up.
		return slices.ContainsFunc(record.Usable, started)
	}, foundingTimeout, 10*time.Millisecond, "node1 has not reported")
	return record.Usable[slices.IndexFunc(record.Usable, started)]
}

func (f *founding) startTheOthers() {
	f.startNode(2)
	f.startNode(3)
	require.Eventually(f.t, func() bool { return f.asFirst.Map() != nil }, foundingTimeout, 10*time.Millisecond, "no placement was made")
	require.NoError(f.t, <-f.founded)
}

func TestANewClusterFormsThoughItsNodesStartFarApart(t *testing.T) {
	f := beginFounding(t)
	f.startNode(1)
	first := &process{cfg: f.nodes[0], volume: &volume.Volume{}}
	// Rather than wait 12 s for the report to lapse, replace it with one that does not count either.
	require.NoError(t, f.asFirst.Report(t.Context(), first.info(), f.awaitFirstsDisk(0), &clustermap.Usage{ReadOnly: true}))
	f.startTheOthers()
}

func TestANodeThatIsStoppedDuringTheFoundingKeepsItsPlace(t *testing.T) {
	f := beginFounding(t)
	stop := f.startNode(1)
	reported := f.awaitFirstsDisk(0)
	stop()
	first := &process{cfg: f.nodes[0], volume: &volume.Volume{}}
	stop = f.run(func(ctx context.Context) { // The report must not lapse, however slowly the others start.
		for wake.After(ctx, joinGap) == nil {
			_ = f.asFirst.Report(ctx, first.info(), reported, &clustermap.Usage{})
		}
	})
	f.startTheOthers()
	stop()
	f.startNode(1)
	require.Equal(t, reported.Disk, f.awaitFirstsDisk(1).Disk)
}
