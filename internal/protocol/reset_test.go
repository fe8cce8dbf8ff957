package protocol

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
	"quorate/internal/tools/knownissue"
)

// site is one cluster's copy of a repository. States has each that a survivor could have, the present one last.
type site struct {
	config *pb.Config
	states []*pb.State
}

func newSite() *site {
	return &site{config: &pb.Config{}, states: []*pb.State{{Position: 1, Meta: &pb.Meta{}}}}
}

func (s *site) state() *pb.State { return s.states[len(s.states)-1] }

func (s *site) shown() Position { return Shown(s.state()) }

func (s *site) write(entries uint64) {
	next := s.state().CloneVT()
	next.Position += entries
	s.states = append(s.states, next)
}

func (s *site) commit(pushes ...*pb.Voted) {
	_, next := NextEntryWith(s.state(), ResetAfter(s.config, s.state()), pushes, 0)
	s.states = append(s.states, next)
}

func (s *site) restore(now time.Time) {
	s.commit(&pb.Voted{Push: &pb.Push{NewTimeline: NewReset(rand.Uint64(), now, 0)}, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}})
}

func (s *site) reopen(now time.Time, survived int) {
	s.config, s.states = Reopened(s.config, 0, nil, nil, rand.Uint64(), now), s.states[:survived]
	s.commit()
}

func (s *site) has(shown Position) bool {
	index, present := TimelinesOf(s.state()).IndexOf(shown)
	return present && index <= s.state().Position
}

func TestPositionsRiseThroughAnyRestoresAndReopenings(t *testing.T) {
	for seed := range uint64(300) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		sites := []*site{newSite(), newSite(), newSite()}
		serving := sites[0]
		for range 60 {
			now = now.Add(2*time.Second + time.Duration(random.Int64N(1<<random.IntN(52))))
			was := serving.shown()
			switch random.IntN(3) {
			case 0:
				serving.write(1 + random.Uint64N(10_000))
			case 1:
				serving = sites[random.IntN(len(sites))]
				serving.restore(now)
			case 2:
				had, survived := serving.states, 1+random.IntN(len(serving.states))
				kept := Shown(had[survived-1])
				serving.reopen(now, survived)
				require.Equal(t, survived == len(had), serving.has(was), "seed %d: a cursor lasts as long as its state", seed)
				require.True(t, serving.has(kept), "seed %d", seed)
			}
			require.Greater(t, serving.shown(), was, "seed %d", seed)
			index, present := TimelinesOf(serving.state()).IndexOf(serving.shown())
			require.True(t, present, "seed %d", seed)
			require.Equal(t, serving.state().Position, index, "seed %d", seed)
		}
	}
}

func TestAReopeningJumpsFarWithoutAGoodClock(t *testing.T) {
	s, now := newSite(), time.Now()
	s.reopen(time.Time{}, 1)
	require.Equal(t, PositionIn(1, 2), s.shown())
	s.restore(now)
	for _, clock := range []time.Time{now, now.Add(-time.Hour), {}, now.AddDate(200, 0, 0)} {
		was, rank := s.shown(), ReopeningRank(s.config)
		s.reopen(clock, 3)
		require.GreaterOrEqual(t, s.shown(), was+PositionIn(1, 0))
		require.LessOrEqual(t, s.shown(), was+PositionIn(1, 1), "a clock that is plainly wrong is not believed")
		require.Greater(t, ReopeningRank(s.config), rank)
	}
}

func TestPositionsRiseThoughNothingRemembersARestore(t *testing.T) {
	s, now := newSite(), time.Now()
	s.restore(now)
	s.write(1)
	was := s.shown()
	s.reopen(now.Add(time.Minute), 1)
	require.Greater(t, s.shown(), was)
}

func TestPositionsRiseThoughAClockIsBehindARestoreThatNothingRemembers(t *testing.T) {
	s, other, now := newSite(), newSite(), time.Now()
	s.restore(now)
	was, behind := s.shown(), now.Add(-time.Hour)
	s.reopen(behind, 1)
	other.restore(behind)
	for _, next := range []*site{s, other} {
		var fell error
		if next.shown() <= was {
			fell = fmt.Errorf("positions fall from %d to %d", was, next.shown())
		}
		knownissue.Expect(t, "wrong-clock-lets-positions-fall", "positions fall", fell)
	}
}

func TestPositionsRiseThoughTheMapForgetsEveryReopening(t *testing.T) {
	for _, clock := range []time.Time{time.Now().Add(time.Hour), {}} {
		s := newSite()
		for i := range 3 {
			s.reopen(time.Now().Add(time.Duration(i)*time.Minute), len(s.states))
		}
		was, rank := s.shown(), ReopeningRank(s.config)
		s.config = &pb.Config{Reopening: HandedOver(&pb.Config{}, false, rand.Uint64(), clock)}
		require.True(t, OwesReset(s.config, s.state().Position, s.state().Reopening))
		s.commit()
		require.Greater(t, s.shown(), was)
		require.True(t, s.has(was))
		require.True(t, clock.IsZero() || ReopeningRank(s.config) > rank)
	}
}

// The wanted positions are those that 29f95cc gives entries 1 to 4.
func TestPositionsOfEarlierReleasesKeepTheirMeaning(t *testing.T) {
	const far, first, second = 1 << 40, 1 << 50, 1<<50 + 1<<30
	restored := func(offset uint64) *pb.Meta {
		return &pb.Meta{PositionOffset: offset, EarlierOffsets: []*pb.EarlierOffset{{Through: 2}}}
	}
	floored := &pb.Config{Lineage: 2, Reopening: &pb.Reopening{Floors: []uint64{first}}}
	for name, c := range map[string]struct {
		config       *pb.Config
		meta         *pb.Meta
		early, later Position
	}{
		"neither":                 {&pb.Config{}, &pb.Meta{}, 0, 0},
		"restored":                {&pb.Config{}, restored(first), 0, first},
		"reopened":                {&pb.Config{Lineage: 2}, &pb.Meta{}, 2 * far, 2 * far},
		"reopened, with no floor": {&pb.Config{Lineage: 1}, restored(first), far, far + first},
		"restored, then reopened": {floored, restored(first - 1<<41), first, first},
		"restored past the floor": {floored, restored(second), first, second + 2*far},
		"reopened, then restored": {floored, restored(1<<53 | (second - far)), first, second},
	} {
		for _, next := range []func(*site){
			func(s *site) { s.commit() },
			func(s *site) { s.restore(time.Now()) },
			func(s *site) { s.reopen(time.Now(), 1) },
		} {
			s := &site{c.config, []*pb.State{{Position: 4, Meta: c.meta}}}
			require.Equal(t, c.config.Lineage, ReopeningID(s.config), "%s: stored marks of the feed hold the lineage", name)
			require.Equal(t, c.config.Lineage, ReopeningRank(s.config), "%s: and cursors their sum", name)
			require.Equal(t, c.later+4, TimelinesIn(s.config, s.state()).Shown(4), name)
			next(s)
			require.Greater(t, s.shown(), c.later+4, name)
			for i, want := range []Position{c.early + 1, c.early + 2, c.later + 3, c.later + 4} {
				require.Equal(t, want, ShownEntry(WithOffset(s.state(), &pb.Entry{Position: uint64(i + 1)})), name)
				index, present := TimelinesOf(s.state()).IndexOf(want)
				require.True(t, present, name)
				require.EqualValues(t, i+1, index, name)
			}
			require.Equal(t, c.early == 0, s.has(1), "%s: a cursor from before a reopening", name)
		}
	}
}

func TestAStateVouchesForItsTimelines(t *testing.T) {
	s := newSite()
	s.reopen(time.Now(), 1)
	require.True(t, IsSealed(s.state()))
	for _, damage := range []func(*pb.State){
		func(s *pb.State) { s.Timelines[1].Offset++ },
		func(s *pb.State) { s.Timelines = nil },
		func(s *pb.State) { s.Reopening++ },
	} {
		damaged := s.state().CloneVT()
		damage(damaged)
		require.False(t, IsSealed(damaged))
	}
}
