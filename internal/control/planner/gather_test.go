package planner

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	pb "quorate/internal/protocol/pb"
)

// scatteredRows gives each group random members, as releases before 0.8.0 did.
func scatteredRows(view *clustermap.View) (rows []*clustermap.Row) {
	random, nodes, replicas := rand.New(rand.NewPCG(1, 2)), view.Nodes(), int(view.Cluster().Replicas)
	var deck []int
	for _, c := range view.Configs() {
		if len(deck) < replicas {
			deck = random.Perm(len(nodes))
		}
		var members []*pb.Member
		for _, n := range deck[:replicas] {
			members = append(members, &pb.Member{Node: nodes[n].Info.Name, Disk: nodes[n].Disk})
		}
		rows, deck = append(rows, clustermap.GroupRow(view.Successor(c, members, nil))), deck[replicas:]
	}
	return rows
}

func scatteredPaper(t *testing.T, nodes int, groups, replicas uint32) *paper {
	p := newPaper(t, nodes, groups)
	p.write(p.view.EditCluster(func(c *clustermap.Cluster) { c.Replicas = replicas }))
	p.write(scatteredRows(p.view)...)
	p.settle()
	return p
}

func mostPartners(view *clustermap.View) (most int) {
	partners := map[string][]string{}
	for _, c := range view.Configs() {
		for _, node := range protocol.NodesOf(c) {
			partners[node] = append(partners[node], protocol.NodesOf(c)...)
		}
	}
	for _, nodes := range partners {
		slices.Sort(nodes)
		most = max(most, len(slices.Compact(nodes))-1)
	}
	return most
}

// turnRound begins or ends a round as a planner would that has rested, and reports whether it did.
func (p *paper) turnRound() bool {
	row := new(rounds).next(p.fleet().schedule(), time.Now())
	if row != nil {
		p.write(row)
	}
	return row != nil
}

func (p *paper) counts() types.Groups {
	f := p.fleet()
	groups := f.availability().groups
	f.countSteps(&groups)
	return groups
}

func TestAnOlderFleetIsGatheredOneMemberAtATime(t *testing.T) {
	for replicas, limit := range map[uint32]int{3: 20, 5: 40} {
		p := scatteredPaper(t, 72, 360, replicas)
		require.Greater(t, mostPartners(p.view), limit*5/4)
		moves := 0
		for p.turnRound() {
			wanted := goalsIn(p.view)
			moves += p.settle()
			for group, nodes := range wanted {
				require.ElementsMatch(t, nodes, protocol.NodesOf(p.view.Config(group)))
			}
			require.Less(t, moves, int(360*replicas), "all the data has been copied once")
		}
		require.LessOrEqual(t, mostPartners(p.view), limit)
	}
}

func TestGatheringIsNoProblemInStatus(t *testing.T) {
	p := scatteredPaper(t, 60, 600, 3)
	require.True(t, p.turnRound())
	want := types.Groups{Total: 600, Gathering: len(goalsIn(p.view))}
	require.Equal(t, want, p.counts())
	require.Len(t, p.plan(), want.Gathering)
	for ; len(goalsIn(p.view)) > 0; p.turnRound() {
		counts := p.counts()
		require.Zero(t, counts.Moving+counts.Waiting)
		if !p.finishMoves() {
			p.plan()
		}
	}
	require.Equal(t, types.Groups{Total: 600}, p.counts())
}

// finishMoves reports whether there were any.
func (p *paper) finishMoves() (found bool) {
	for _, c := range p.view.Configs() {
		if protocol.IsMoving(c) {
			p.write(clustermap.GroupRow(p.view.Successor(c, protocol.Target(c), nil)))
			found = true
		}
	}
	return found
}

func TestGatheringWaitsForOtherMoves(t *testing.T) {
	p := scatteredPaper(t, 60, 600, 3)
	p.add()
	require.False(t, p.turnRound())
	p.settle()
	require.True(t, p.turnRound())
}

func TestAGoalIsGivenUpForADrainOrAFailure(t *testing.T) {
	for name, spoil := range map[string]func(*paper, string){
		"drain": func(p *paper, node string) {
			p.edit(t, node, func(n *clustermap.Node) { n.State = clustermap.State_DRAINING })
		},
		"death": func(p *paper, node string) { p.conditions[node] = condition{silence: time.Hour} },
	} {
		p := scatteredPaper(t, 60, 600, 3)
		require.True(t, p.turnRound())
		var node string
		for _, nodes := range goalsIn(p.view) {
			node = max(node, slices.Max(nodes))
		}
		spoil(p, node)
		p.settle()
		require.Zero(t, p.held(node), name)
		require.True(t, p.turnRound(), name)
		require.Empty(t, goalsIn(p.view), name)
	}
}

func TestThePlannerRestsForAsLongAsARoundTook(t *testing.T) {
	p, r, began := scatteredPaper(t, 60, 600, 3), new(rounds), time.Now()
	after := func(d time.Duration) *clustermap.Row { return r.next(p.fleet().schedule(), began.Add(d)) }
	p.write(after(0))
	require.Nil(t, after(time.Minute), "the round is under way")
	p.settle()
	p.write(after(time.Minute))
	p.settle()
	require.Nil(t, after(2*time.Minute-time.Second))
	require.NotNil(t, after(2*time.Minute))
}

func TestARunningPlannerGathersRoundAfterRound(t *testing.T) {
	t.Parallel()
	tc := newCluster(t, 1, 24, testGroups)
	mover := tc.nodes[0]
	require.NoError(t, mover.Amend(tc.context(), func(v *clustermap.View) ([]*clustermap.Row, error) { return scatteredRows(v), nil }))
	roundAfter := func(last goals) (next goals) {
		tc.eventually("a round has begun", func() bool {
			if next = goalsIn(mover.View()); next == nil {
				_ = mover.Moved(t.Context(), mover.joint()) // It is tried again.
			}
			return next != nil && !maps.EqualFunc(last, next, slices.Equal)
		})
		return next
	}
	first := roundAfter(nil)
	mover.copyUntil("its groups are at their goals", func(v *clustermap.View) bool {
		for group, nodes := range first {
			if slices.ContainsFunc(v.Config(group).Members, func(m *pb.Member) bool { return !slices.Contains(nodes, m.Node) }) {
				return false
			}
		}
		return true
	})
	roundAfter(first)
}

// The planner plans afresh each time that a few moves end, and must still keep the sets together.
func TestADrainAndAnAdditionInSmallStepsCopyOneShareEach(t *testing.T) {
	p := newPaper(t, 120, 1800)
	for name := range p.conditions {
		p.conditions[name] = condition{up: true, usage: &clustermap.Usage{Repositories: 5000}}
	}
	share := p.held("node1")
	p.edit(t, "node1", func(n *clustermap.Node) { n.State = clustermap.State_DRAINING })
	require.Equal(t, share, p.settle())
	p.add()
	require.InEpsilon(t, share, p.settle(), 0.1)
	require.LessOrEqual(t, mostPartners(p.view), 24)
}
