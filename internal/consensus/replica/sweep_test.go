package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// ticking is an Env whose clock the test moves, and in which no timer fires by itself.
type ticking struct {
	protocol.Env
	now time.Time
}

func (e *ticking) Now() time.Time               { return e.now }
func (*ticking) After(time.Duration, func())    {}
func (*ticking) Random() uint64                 { return 1 }
func (*ticking) NewTimer(func()) protocol.Timer { return unset{} }

type unset struct{}

func (unset) Reset(time.Duration) {}
func (unset) Stop() bool          { return false }

// Each sweep of a repository looks at its group's configuration, which is how they are counted.
func TestRepositoriesThatOnlyKeepEntriesAreSeldomSwept(t *testing.T) {
	const repos = 100
	env, cluster := &ticking{now: time.Unix(1e9, 0)}, protocol.NewMap(1)
	r := New(Options{Env: env, Map: cluster})
	for i := range repos {
		p := &repo{replica: r, env: env, name: fmt.Sprint(i), group: r.group(0), row: &pb.Row{State: &pb.State{Position: 1}}}
		p.place = r.recent.Add(p)
		require.NotNil(t, p.accept(&pb.EntryWithPacks{Entry: &pb.Entry{Position: 5}}))
	}
	sweeps := cluster.CountReads()
	tickFor := func(d time.Duration) {
		for range d / sweepGap {
			env.now = env.now.Add(sweepGap)
			r.sweep()
		}
	}
	tickFor(keepOfferFor)
	require.Len(t, r.watched, repos)
	require.LessOrEqual(t, sweeps.Load(), uint64(repos*keepOfferFor/time.Second))
	tickFor(2 * time.Second)
	require.Empty(t, r.watched)
	require.Zero(t, r.heldBytes)
}
