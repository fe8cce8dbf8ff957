package planner

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"golang.org/x/net/http/httpproxy"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/config"
	"quorate/internal/consensus/witness"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/tools/local/localtest"
)

// More groups than fit one transaction.
const testGroups = 256

func problems(s *types.Status) string { return fmt.Sprint(s.Problems) }

func TestTheFirstPlacementCoversEveryInitialNode(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 3, 4, testGroups)
	a := tc.admin()
	// Two controls can place the groups before the third is on the roll.
	tc.eventually("every control has started", func() bool { return len(a.Status(t.Context()).Processes) >= 4 })
	s := tc.settle(a, tc.nodes[0])
	require.Len(t, s.Processes, 4)
	for _, n := range s.Nodes {
		require.Equal(t, testGroups*3/4, n.Groups)
		require.InDelta(t, testGroups/4, n.Homes, 2)
	}
	for g := range uint32(testGroups) {
		require.EqualValues(t, 1, tc.nodes[0].Map().Config(g).Version)
	}
}

func TestAProcessStartsFromItsSavedMapWithControlDown(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	a, n := tc.admin(), tc.nodes[0]
	require.NoError(t, clustermap.NewTable[int](n.Client, "numbers").Put(t.Context(), "one", 1))
	tc.stops[0]()
	n.stop()
	n.start()
	require.NoError(t, n.Ready(t.Context()))
	require.Equal(t, "node2:1", n.Address("node2"))
	require.Len(t, n.Map().Config(testGroups-1).Members, 3)
	require.Equal(t, map[string]int{"one": 1}, clustermap.NewTable[int](n.Client, "numbers").All())
	_, err := n.Recorded(t.Context(), "node1")
	require.ErrorIs(t, err, clustermap.ErrUnavailable)

	s := a.Status(t.Context())
	require.False(t, s.Healthy)
	require.Contains(t, problems(s), "control has no majority")
	require.Len(t, s.Nodes, 3)
}

func TestAWatermarkNeverFallsAndAFormerDiskReturnsOnlyIntact(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	ctx, n := tc.context(), tc.nodes[2]
	n.stop()
	send := func(disk, starts, writes uint64) error {
		return tc.nodes[0].Report(ctx, n.info, &pb.Watermark{Disk: disk, Starts: starts, Writes: writes}, nil)
	}
	require.NoError(t, send(300, 2, 50))
	require.NoError(t, send(300, 2, 40))
	require.ErrorIs(t, send(300, 1, 60), clustermap.ErrDiskDead)
	require.ErrorIs(t, send(300, 3, 45), clustermap.ErrDiskDead)

	require.NoError(t, send(301, 1, 0))
	record, err := tc.nodes[0].Recorded(ctx, "node3")
	require.NoError(t, err)
	require.Equal(t, []uint64{300}, record.Replaced)
	require.True(t, record.Of(300).EqualVT(&pb.Watermark{Disk: 300, Starts: 2, Writes: 50}))
	require.False(t, record.Reopened)
	for disk := range uint64(20) {
		require.NoError(t, send(302+disk, 1, 0))
	}
	require.ErrorIs(t, send(300, 3, 45), clustermap.ErrDiskDead)
	require.NoError(t, send(300, 3, 51))
	record, err = tc.nodes[0].Recorded(ctx, "node3")
	require.NoError(t, err)
	require.NotContains(t, record.Replaced, uint64(300))
	require.Less(t, len(record.Usable), 10)
}

func TestANewDiskTakesOverEveryGroupAtOnceAndAnAbandonedMoveCannotFinish(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	mover, n := tc.nodes[0], tc.nodes[2]
	n.newDisk()
	tc.eventually("all joint", func() bool { return len(mover.joint()) == testGroups })
	abandoned := mover.joint()
	n.newDisk()
	tc.eventually("all joint again", func() bool {
		return !slices.ContainsFunc(mover.View().Configs(), func(c *pb.Config) bool { return !protocol.HasMember(c, protocol.Peer{Node: "node3", Disk: 302}) })
	})
	tc.eventually("tried", func() bool { return mover.Moved(t.Context(), abandoned) == nil })
	view, err := mover.Fresh(t.Context())
	require.NoError(t, err)
	for g, c := range view.Configs() {
		require.True(t, protocol.IsJoint(c))
		require.True(t, slices.EqualFunc(abandoned[g].Members, c.Members, (*pb.Member).EqualVT))
	}
	mover.copyUntil("moved", func(v *clustermap.View) bool { return n.held(v) == testGroups })
}

func TestAMoveDoesNotFinishOnTheWordOfANodeThatWasAway(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	mover := tc.nodes[0]
	tc.nodes[2].newDisk()
	tc.eventually("all joint", func() bool { return len(mover.joint()) == testGroups })
	for _, n := range tc.nodes {
		n.stop()
	}
	mover.start()
	require.ErrorContains(t, mover.Moved(t.Context(), mover.joint()), "not heard lately")
	tc.nodes[1].start()
	mover.copyUntil("moved", func(v *clustermap.View) bool { return tc.nodes[2].held(v) == testGroups })
}

func TestAddPinDrainAndRemove(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	ctx, a, mover := tc.context(), tc.admin(), tc.nodes[0]
	require.ErrorContains(t, a.Drain(ctx, []string{"node3"}), "add a node first")
	require.ErrorContains(t, a.Drain(ctx, []string{"node9"}), "there is no node")
	require.ErrorContains(t, a.Remove(ctx, []string{"node3"}), "is up and holds")
	_, err := a.Configure(ctx, types.ControlSettings{Replicas: 5})
	require.ErrorContains(t, err, "5 replicas need 5 machines")

	added := tc.addNode()
	require.NoError(t, added.Ready(ctx))
	tc.eventually("joined", func() bool { return a.View().Node("node4") != nil })
	require.Contains(t, problems(a.Status(ctx)), "moving")
	require.InEpsilon(t, testGroups*3/4, tc.settle(a, mover).Nodes[3].Groups, 0.05)

	require.ErrorContains(t, a.Pin(ctx, "big", []string{"node2", "node3"}), "would be pinned to 2")
	require.NoError(t, a.Pin(ctx, "big", []string{"node2", "node3", "node4"}))
	tc.settle(a, mover)
	require.ElementsMatch(t, []string{"node2", "node3", "node4"}, protocol.NodesOf(a.Map().Config(a.Map().Group("big"))))
	require.ErrorContains(t, a.Pin(ctx, "big~fork", nil), "shares its group with big")
	require.ErrorContains(t, a.Drain(ctx, []string{"node3"}), "big would be pinned")
	require.NoError(t, a.Pin(ctx, "big", nil))

	require.NoError(t, a.Drain(ctx, []string{"node3"}))
	drains, err := a.Drains(ctx)
	require.NoError(t, err)
	require.Positive(t, drains[0].GroupsLeft)
	require.Zero(t, tc.settle(a, mover).Nodes[2].Drain.GroupsLeft)
	require.NoError(t, a.Remove(ctx, []string{"node3"}))
	require.ErrorIs(t, mover.Report(ctx, tc.nodes[2].info, tc.nodes[2].watermark, nil), clustermap.ErrRemoved)
	require.Len(t, tc.settle(a, mover).Nodes, 3)
}

func TestStatusShowsAStoppedProcessAtOnce(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	ctx, a := tc.context(), tc.admin()
	other, err := clustermap.Connect(tc.process("gateway2", auth.Gateway), types.Process{Role: "gateway"})
	require.NoError(t, err)
	tc.eventually("known", func() bool { return len(a.Status(ctx).Processes) == 3 })
	other.Close()
	tc.nodes[1].stop()
	s := a.Status(ctx)
	require.Contains(t, problems(s), "gateways down: gateway2")
	require.Contains(t, problems(s), "nodes down: node2")

	tc.nodes[1].start()
	require.NoError(t, a.Forget(ctx, "gateway2"))
	tc.settle(a, tc.nodes[0])
}

func TestGroupsThatLostTheirMajorityStayClosedUntilReopened(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	ctx, a, survivor := tc.context(), tc.admin(), tc.nodes[0]
	_, err := a.Reopen(ctx, types.ReopenRequest{Lost: []string{"node2"}, AcceptLoss: true})
	require.ErrorContains(t, err, "are up")
	tc.nodes[1].stop()
	_, err = a.Reopen(ctx, types.ReopenRequest{Lost: []string{"node2"}, AcceptLoss: true})
	require.ErrorContains(t, err, "still have a majority")
	tc.nodes[2].newDisk()
	tc.eventually("new disk", func() bool { return a.View().Node("node3").Disk == 301 })
	require.ErrorContains(t, a.Remove(ctx, []string{"node2"}), "would lose their majority")

	r, err := a.Reopen(ctx, types.ReopenRequest{Lost: []string{"node2"}})
	require.NoError(t, err)
	require.Equal(t, testGroups, r.Groups)
	require.Equal(t, []string{"node3"}, r.Returnable)
	require.Equal(t, types.ClosedGroup{Group: a.Map().Group("repo"), Survivors: []string{"node1"}, Repos: []string{"repo"}}, r.Closed[0])
	require.NotZero(t, a.View().Node("node2").Disk)

	_, err = a.Reopen(ctx, types.ReopenRequest{Lost: []string{"node2"}, AcceptLoss: true})
	require.NoError(t, err)
	for _, c := range a.View().Configs() {
		require.Len(t, c.Members, 1)
		require.Equal(t, "node1", c.Members[0].Node)
		require.EqualValues(t, 1, c.Lineage)
	}
	record, err := survivor.Recorded(ctx, "node2")
	require.NoError(t, err)
	require.Equal(t, witness.Record{Replaced: []uint64{200}, Reopened: true}, record)

	require.ErrorIs(t, survivor.Report(ctx, tc.nodes[1].info, tc.nodes[1].watermark, nil), clustermap.ErrDiskDead)

	tc.nodes[1].newDisk()
	tc.eventually("back", func() bool { return a.View().Node("node2").Disk == 201 })
	for _, n := range tc.settle(a, survivor).Nodes {
		require.Equal(t, testGroups, n.Groups)
	}
	require.ErrorIs(t, a.Report(ctx, tc.nodes[2].info, &pb.Watermark{Disk: 300, Starts: 9}, nil), clustermap.ErrDiskDead, "it is from before the reopening")
}

func TestEachControlInTurnRejoinsFromAnEmptyFolder(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 3, 3, testGroups)
	a := tc.admin()
	for i := range tc.controls {
		tc.settle(a, tc.nodes[0])
		tc.wipeControl(i)
		tc.startControl(i)
	}
	tc.nodes[2].newDisk()
	tc.nodes[0].copyUntil("moved", func(v *clustermap.View) bool { return tc.nodes[2].held(v) == testGroups })
	require.Nil(t, a.View().Recovery(), "control as a whole never lost anything")
}

func TestControlIsRebuiltFromTheNodesAndWaitsForEachOfThem(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 3, 4, testGroups)
	ctx, mover := tc.context(), tc.nodes[0]
	require.NoError(t, clustermap.NewTable[bool](mover.Client, "revoked").Put(ctx, "token", true))
	tc.nodes[3].stop()
	tc.nodes[2].newDisk()
	tc.eventually("a move", func() bool { return len(mover.joint()) > 0 })
	for i := range tc.controls {
		tc.wipeControl(i)
	}
	before := mover.View()
	for i := range tc.controls {
		tc.startControl(i)
	}

	a := tc.admin()
	require.Equal(t, before.Cluster().Id, a.View().Cluster().Id)
	require.Equal(t, map[string]bool{"token": true}, clustermap.NewTable[bool](a.Client, "revoked").All())
	tc.eventually("waiting", func() bool {
		return slices.ContainsFunc(a.Status(ctx).Problems, func(p types.Problem) bool {
			return p.What == "control lost data and is taking it back from the nodes, so nothing moves; it has not heard from node4"
		})
	})
	require.ErrorIs(t, mover.Moved(ctx, mover.joint()), clustermap.ErrUnavailable)

	tc.nodes[3].start()
	tc.settle(a, mover)
	for g, c := range a.View().Configs() {
		require.True(t, c.EqualVT(before.Configs()[g]) || c.Version > versionGap)
	}
}

func TestAMoveThatIsReportedTwiceInOneCallFinishes(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	ctx, mover := tc.context(), tc.nodes[0]
	tc.nodes[2].newDisk()
	tc.eventually("a move", func() bool { return len(mover.joint()) > 0 })
	joint := mover.joint()[0]
	tc.eventually("moved", func() bool { return mover.Moved(ctx, []*pb.Config{joint, joint.CloneVT()}) == nil })
	tc.eventually("heard", func() bool { return !protocol.IsJoint(mover.Map().Config(joint.Group)) })
}

func TestEtcdsPeersIgnoreAProxyInTheEnvironment(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.invalid")
	t.Setenv("NO_PROXY", "")
	newCluster(t, 1, 3, testGroups)
	// This is what net/http reads, once, and etcd's transport then asks.
	proxy, err := httpproxy.FromEnvironment().ProxyFunc()(&https("db2:7414")[0])
	require.NoError(t, err)
	require.Nil(t, proxy)
}

func TestAnOldControlRevivesNoConfigurationAndNoDisk(t *testing.T) {
	t.Parallel()
	for name, goBack := range map[string]func(t *testing.T, tc *testCluster, oldData string, snapshot []byte){
		"restored from a snapshot": func(t *testing.T, tc *testCluster, _ string, snapshot []byte) {
			tc.startControl(0)
			tc.eventually("restored", func() bool { return clustermap.Restore(t.Context(), &tc.controls[0].Process, snapshot) == nil })
		},
		"given an old copy of its folder": func(t *testing.T, tc *testCluster, oldData string, _ []byte) {
			require.NoError(t, os.CopyFS(tc.controls[0].Data, os.DirFS(oldData)))
			tc.startControl(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tc := newCluster(t, 1, 3, testGroups)
			ctx, a, mover, oldData := tc.context(), tc.admin(), tc.nodes[0], t.TempDir()
			snapshot, err := a.Snapshot(ctx)
			require.NoError(t, err)
			a.Close()
			tc.stops[0]()
			require.NoError(t, os.CopyFS(oldData, os.DirFS(tc.controls[0].Data)))
			tc.startControl(0)
			tc.nodes[2].newDisk()
			mover.copyUntil("moved", func(v *clustermap.View) bool { return tc.nodes[2].held(v) == testGroups })
			for _, n := range tc.nodes {
				n.stop()
			}

			tc.wipeControl(0)
			goBack(t, tc, oldData, snapshot)
			a = tc.admin()
			require.Zero(t, tc.nodes[2].held(a.View()))
			for _, n := range tc.nodes {
				n.start()
			}
			tc.settle(a, mover)
			require.Equal(t, testGroups, tc.nodes[2].held(a.View()))
			record, err := mover.Recorded(ctx, "node3")
			require.NoError(t, err)
			require.Equal(t, []uint64{300}, record.Replaced)
			require.EqualValues(t, 301, a.View().Node("node3").Disk)
		})
	}
}

func TestControlCanUseTheOperatorsOwnEtcd(t *testing.T) {
	t.Parallel()
	address := localtest.Addresses(t, 1)[0]
	certs, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{address}, 1, x509.ExtKeyUsageClientAuth)
	require.NoError(t, err)
	certs.TrustedCAFile = certs.CertFile
	e := embed.NewConfig()
	e.Dir, e.ZapLoggerBuilder, e.ClientTLSInfo, e.EnableGRPCGateway = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop()), certs, false
	e.ListenClientUrls, e.AdvertiseClientUrls, e.ListenPeerUrls = https(address), https(address), nil
	server, err := embed.StartEtcd(e)
	require.NoError(t, err)
	t.Cleanup(server.Close)

	cfg := config.DefaultControl()
	cfg.Name, cfg.State, cfg.Controls, cfg.Groups = "control1", t.TempDir(), []string{address}, testGroups
	cfg.Etcd = &config.TLS{CA: certs.CertFile, Cert: certs.CertFile, Key: certs.KeyFile}
	tc := &testCluster{t: t, ca: authtest.NewCA(t), controls: []*config.Control{cfg}, stops: make([]func(), 1)}
	tc.startControl(0)
	for range 3 {
		tc.addNode()
	}
	require.NoError(t, Found(tc.context(), cfg))
	require.NoError(t, tc.nodes[0].Ready(tc.context()))
	tc.nodes[2].newDisk()
	tc.nodes[0].copyUntil("moved", func(v *clustermap.View) bool { return tc.nodes[2].held(v) == testGroups })
}

func https(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }

func TestAGroupWithNoSurvivorIsNotGivenAwayWhileACopyIsUnlisted(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	ctx, a := tc.context(), tc.admin()
	for _, n := range tc.nodes {
		old := n.watermark.Disk
		n.newDisk()
		tc.eventually("new disk", func() bool { return a.View().Node(n.info.Name).Disk == old+1 })
	}
	silence := context.DeadlineExceeded
	a.List = func(_ context.Context, node string) ([]string, error) {
		switch {
		case node != "node2":
			return nil, nil
		case silence != nil:
			return nil, silence
		}
		return []string{"repo"}, nil
	}
	_, err := a.Reopen(ctx, types.ReopenRequest{AcceptLoss: true})
	require.ErrorContains(t, err, "did not list their repositories: node2")

	silence = nil
	_, err = a.Reopen(ctx, types.ReopenRequest{AcceptLoss: true})
	require.NoError(t, err)
	require.Equal(t, "node2", a.View().Configs()[a.Map().Group("repo")].Members[0].Node)
}

func TestAWordWaitsForTheReportOfANodesPresentStart(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	a, n := tc.admin(), tc.nodes[0]
	names, asked := []string{"node1"}, 0
	later := &pb.Watermark{Disk: n.watermark.Disk, Starts: n.watermark.Starts + 1}
	reportsLater := func() bool {
		reports, err := a.ReportsOf(t.Context(), names)
		return err == nil && reports["node1"].GetWatermark().GetStarts() == later.Starts
	}
	tc.eventually("waited for the report", func() bool {
		a.AwaitReports(t.Context(), names, func(string) *pb.Watermark {
			if asked++; asked == 2 { // Only a wait asks again.
				n.stop()
				n.watermark = later
				n.start()
			}
			return later
		})
		require.Greater(t, asked, 1)
		return reportsLater()
	})
}

func TestANodeThatHasNotReportedIsNotTrusted(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 3, testGroups)
	a, n := tc.admin(), tc.nodes[0]
	n.stop()
	n.running.Store(true)
	// A report that was on its way may still arrive.
	tc.eventually("refused", func() bool {
		_, err := a.Link().Txn(t.Context(), nil, etcd.OpDelete(clustermap.ReportKeys+"node1"))
		require.NoError(t, err)
		err = a.Trust(t.Context(), types.TrustRequest{Nodes: []string{"node1"}, AcceptLoss: true})
		return err != nil && strings.Contains(err.Error(), "has not reported")
	})
}
