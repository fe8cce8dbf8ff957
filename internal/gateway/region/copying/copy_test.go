package copying

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func applied(s *pb.State, push *pb.Push) *pb.State {
	_, next := protocol.NextEntry(s, []*pb.Voted{{Push: push, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Meta: push.Meta}}}, 1)
	return next
}

func created(s *pb.State, generation uint64) *pb.State {
	return applied(s, &pb.Push{Meta: &pb.Meta{Generation: generation, StorageId: generation, Origin: s.GetMeta().GetOrigin()}})
}

func pushed(s *pb.State, branches ...string) *pb.State {
	for _, branch := range branches {
		s = applied(s, &pb.Push{Updates: []*pb.Update{{Ref: protocol.Branches + branch, New: bytes.Repeat([]byte{1}, 20)}}})
	}
	return s
}

func deleted(s *pb.State, branch string) *pb.State {
	return applied(s, &pb.Push{Updates: []*pb.Update{{Ref: protocol.Branches + branch, Old: bytes.Repeat([]byte{1}, 20)}}})
}

func adoptedIn(s *pb.State, term uint64) *pb.State {
	return applied(s, &pb.Push{Meta: adopted(s, term), NewTimeline: &pb.Reset{Id: term, Position: 1000 * term}})
}

// attemptAt returns a region's attempt to copy a primary's state.
func attemptAt(self string, local *pb.State, primary string, source *pb.State, term uint64) *attempt {
	return &attempt{
		own: &terms.Record{Self: self, Primary: primary, Term: term}, repo: "app", local: local,
		source: &regionpb.Changes{State: source, Summary: summarize("app", source)}, past: protocol.PastOf(source).Moved(primary, self),
	}
}

func copyAt(self, primary string, source *pb.State, term uint64) *pb.State {
	return &pb.State{Position: 1, Digest: source.Digest, Meta: attemptAt(self, nil, primary, source, term).meta()}
}

func TestOnlyProofSparesAnUnsentFork(t *testing.T) {
	one := pushed(created(nil, 2), "one")
	two := pushed(one, "two")
	three := pushed(two, "three")
	north, west := copyAt("north", "east", two, 1), func(s *pb.State) *pb.State { return copyAt("west", "east", s, 1) }
	unfinished := func(self string, s *pb.State) *pb.State {
		return &pb.State{Position: 1, Digest: pushed(nil, "part").Digest, Meta: attemptAt(self, nil, "east", s, 1).unfinished()}
	}
	reopened := func(s *pb.State) *pb.State {
		_, next := protocol.NextEntryWith(s, &pb.Reset{Id: 77, Position: 500}, nil, 1)
		return next
	}
	inPrune := west(one)
	inPrune.Meta.Origin.Id = nil
	earlierRelease := north.CloneVT()
	earlierRelease.Meta.Origin.Past = nil
	switched := adoptedIn(west(one), 2)
	mistake, idle := pushed(switched, "mistake"), applied(switched, new(pb.Push))
	undone := deleted(mistake, "mistake")
	goesOn := func(self, primary string, s *pb.State, term uint64) *pb.State {
		return pushed(adoptedIn(copyAt(self, primary, s, term-1), term), self)
	}
	hasItsMark := []string{
		"behind", "purged and made again", "behind the successor", "behind a failback", "purged before a switch", "reopened with it",
		"on its way to what the primary has", "behind, by an earlier release",
	}
	for name, c := range map[string]struct {
		*attempt
		unsent bool
	}{
		"behind":                             {attemptAt("north", north, "east", three, 1), false},
		"purged and made again":              {attemptAt("north", north, "east", created(three, 4), 1), false},
		"behind the successor":               {attemptAt("north", north, "west", pushed(adoptedIn(west(three), 2), "x"), 2), false},
		"behind a failback":                  {attemptAt("north", north, "east", pushed(adoptedIn(three, 3), "x"), 3), false},
		"purged before a switch":             {attemptAt("north", north, "west", west(created(three, 4)), 2), false},
		"reopened with it":                   {attemptAt("north", north, "east", reopened(three), 1), false},
		"on its way to what the primary has": {attemptAt("north", unfinished("north", two), "east", three, 1), false},
		"purged after a failback":            {attemptAt("north", earlierRelease, "east", applied(two, &pb.Push{Meta: &pb.Meta{Generation: 2}}), 3), false},
		"behind, by an earlier release":      {attemptAt("north", earlierRelease, "east", created(three, 4), 1), false},

		"only a reset is lost":            {attemptAt("west", switched, "east", pushed(adoptedIn(one, 3), "x"), 3), false},
		"no update is lost":               {attemptAt("west", idle, "east", goesOn("east", "west", switched, 3), 3), false},
		"none is lost, and a term missed": {attemptAt("west", idle, "north", goesOn("north", "east", goesOn("east", "west", switched, 3), 4), 4), false},

		"back at an earlier switch":                       {attemptAt("west", undone, "east", goesOn("east", "west", mistake, 3), 3), true},
		"back at the switch, and reopened":                {attemptAt("north", copyAt("north", "west", undone, 2), "west", reopened(mistake), 2), true},
		"its last branch is deleted":                      {attemptAt("east", deleted(one, "one"), "west", switched, 2), true},
		"reopened before a switch, by an earlier release": {attemptAt("north", earlierRelease, "west", goesOn("west", "east", reopened(one), 2), 2), true},

		"ahead of the successor":              {attemptAt("north", north, "west", pushed(adoptedIn(west(one), 2), "x", "y"), 2), true},
		"a term ahead":                        {attemptAt("north", copyAt("north", "west", pushed(adoptedIn(west(one), 2), "x"), 2), "east", one, 3), true},
		"made again by the successor":         {attemptAt("north", north, "west", pushed(created(nil, 4), "x", "y", "z"), 2), true},
		"its own, and made again":             {attemptAt("east", two, "west", pushed(created(nil, 4), "x", "y", "z"), 2), true},
		"the successor's copy is unfinished":  {attemptAt("north", north, "west", adoptedIn(unfinished("west", three), 2), 2), true},
		"on its way to what the primary lost": {attemptAt("north", unfinished("north", two), "west", west(one), 2), true},
		"reopened without it":                 {attemptAt("north", north, "east", pushed(reopened(one), "x", "y"), 1), true},
		"reopened and made again":             {attemptAt("north", north, "east", created(reopened(nil), 4), 1), true},
		"put back, by an earlier release":     {attemptAt("north", earlierRelease, "east", applied(one, &pb.Push{NewTimeline: &pb.Reset{Id: 5, Position: 500}}), 1), true},
		"the successor stopped in a prune":    {attemptAt("north", north, "west", inPrune, 2), true},
		"put back":                            {attemptAt("north", north, "east", one, 1), true},
		"ahead, by an earlier release":        {attemptAt("north", earlierRelease, "west", created(nil, 4), 2), true},
	} {
		c.source.Delta = c.local.Meta.StorageId != c.source.Summary.StorageId // That of a young repository begins at its creation.
		c.source.Found = slices.Contains(hasItsMark, name)
		require.Equal(t, c.unsent, c.hasUnsent(), name)
	}
}

// states is a cluster that can only be asked for them, and for the id of the last entry.
type states struct {
	router.Cluster
	of map[string]*pb.State
}

func (s states) Locate(_ context.Context, repo string, _ *pb.Read) (router.Place, error) {
	return router.Place{Repo: repo, Position: s.of[repo].GetPosition()}, nil
}

func (s states) Read(_ context.Context, place router.Place, _ *pb.Read) (*pb.Reading, error) {
	state := s.of[place.Repo]
	return &pb.Reading{State: state, Entries: []*pb.Entry{{Position: state.Position, Id: state.Id}}}, nil
}

func TestAnUnsentForkIsTakenUpOnlyForItsOwnReferences(t *testing.T) {
	cluster := states{of: map[string]*pb.State{}}
	begin := func(branch string) string {
		c := attemptAt("east", pushed(created(nil, 2), branch), "west", new(pb.State), 2)
		c.Copier, c.ctx, c.place.Repo, cluster.of[c.repo] = &Copier{Parts: &Parts{Cluster: cluster}}, t.Context(), c.repo, c.local
		fork, err := c.unsentFork()
		require.NoError(t, err)
		cluster.of[fork.repo] = &pb.State{Position: 1, Meta: c.unsentMeta(0)}
		return fork.repo
	}
	require.Equal(t, []string{"app~unsent@2", "app~unsent@3", "app~unsent@2"}, []string{begin("one"), begin("other"), begin("one")})
}

func TestACopyThatOwesAPruneShowsItsPositionAndIsStillDue(t *testing.T) {
	source := pushed(created(nil, 2), "one")
	local := copyAt("west", "east", source, 1)
	local.Meta.PurgedMs = 9 // This one never crossed, and its clock was ahead.
	source = applied(source, &pb.Push{Meta: &pb.Meta{Generation: 2, StorageId: 2, PurgedMs: 5}})
	c := attemptAt("west", local, "east", source, 1)
	local.Meta = c.beforePrune(c.meta())
	require.Equal(t, protocol.Shown(source), protocol.Shown(local))
	require.False(t, isSame(summarize("app", local), c.source.Summary))
	require.True(t, c.owesPrune())
	require.EqualValues(t, 9, local.Meta.PurgedMs)
	local.Meta = c.meta()
	require.False(t, c.owesPrune())
	require.EqualValues(t, 10, c.meta().PurgedMs)
}

func TestAPrimaryDisownsAnotherEntryAtItsOwnPosition(t *testing.T) {
	copied := copyAt("west", "east", pushed(created(nil, 2), "same"), 1)
	q := &regionpb.ChangesRequest{Have: summarize("app", copied), Past: protocol.PastOf(copied).Moved("west", "east")}
	for _, branch := range []string{"same", "other"} {
		now := contents{state: pushed(created(nil, 2), branch), place: router.Place{Repo: "app"}}
		cp := &Copier{Parts: &Parts{Cluster: states{of: map[string]*pb.State{"app": now.state}}}}
		for _, asked := range []*regionpb.ChangesRequest{q, {Have: q.Have}} { // An earlier release's copy has no past.
			answer := new(regionpb.Changes)
			require.NoError(t, cp.findCopy(t.Context(), answer, now, asked))
			require.Equal(t, branch == "other", answer.Disowned)
			require.Equal(t, branch == "same", answer.Found)
		}
	}
}

func TestACopyDatesEachValueThatItReplaces(t *testing.T) {
	old, recent, passing := bytes.Repeat([]byte{1}, 20), bytes.Repeat([]byte{2}, 20), bytes.Repeat([]byte{3}, 20)
	d := &delta{updates: map[string]*pb.Update{}}
	deletion := &pb.Push{Updates: []*pb.Update{{Ref: "refs/heads/a", Old: old}}}
	d.add(&pb.Entry{TimeMs: 7, Pushes: []*pb.Voted{{Push: deletion, Outcome: &pb.Outcome{Verdict: pb.Verdict_ACCEPTED}}}})
	require.EqualValues(t, 7, d.updates["refs/heads/a"].ReplacedMs)

	had := []*pb.Ref{{Name: "refs/heads/a", Id: old}, {Name: "refs/heads/b", Id: recent}}
	updates, released := updatesHolding(had, nil, []*pb.Update{{Old: recent, ReplacedMs: 8}, {Old: passing, ReplacedMs: 9}}, false)
	times := map[string]int64{}
	for _, u := range append(updates, released...) {
		times[string(u.Old)] = u.ReplacedMs
	}
	require.Equal(t, map[string]int64{string(old): protocol.LongAgoMs, string(recent): 8, "": 0, string(passing): 9}, times)
}

func TestACarriedKeyCountsOnlyWhileTheHistoryHasItsWrite(t *testing.T) {
	c := attemptAt("west", nil, "east", pushed(created(nil, 2), "one"), 1)
	counts := func(position uint64) bool {
		return protocol.IsInHistory(&pb.State{Position: 4, Meta: c.meta()}, &pb.Voted{CarriedFrom: &pb.Ancestor{Position: position}}, 3)
	}
	require.True(t, counts(2))
	require.False(t, counts(3), "it has come ahead of its references")
	c.voidThrough = 3
	require.False(t, counts(2), "the primary has another write there")
}

func TestAKeyOutlastsManySwitches(t *testing.T) {
	state, regions := pushed(created(nil, 2), "keyed"), []string{"west", "east"}
	keyed := &pb.Voted{CarriedFrom: &pb.Ancestor{Position: 2}}
	for term := uint64(2); term < 100; term++ {
		c := attemptAt(regions[term%2], nil, regions[1-term%2], state, term-1)
		c.inherit()
		copied := &pb.State{Position: 1, Digest: state.Digest, Meta: c.meta()}
		require.True(t, protocol.IsInHistory(copied, keyed, 1))
		state = adoptedIn(copied, term)
		require.True(t, protocol.IsInHistory(state, keyed, 1), "switch %d", term-1)
	}
}

// entries is a policy.History.
type entries []*pb.Entry

func (all entries) Entries(after uint64, each func(*pb.Entry) bool) error {
	slices.Values(all[after:])(each)
	return nil
}

func TestAKeyOutlastsAFailbackByAnEarlierRelease(t *testing.T) {
	before := pushed(created(nil, 2), "before")
	keyed := pushed(before, "keyed")
	later := pushed(keyed, "later")
	goesOn := func(from *pb.State) *pb.State { return pushed(adoptedIn(copyAt("west", "east", from, 1), 2), "x") }
	for name, c := range map[string]struct {
		copies  []*pb.State
		answers bool
	}{
		"all crossed":                    {[]*pb.State{goesOn(later)}, true},
		"only a later write was lost":    {[]*pb.State{goesOn(keyed)}, true},
		"the successor never wrote":      {[]*pb.State{copyAt("west", "east", keyed, 1)}, true},
		"lost":                           {[]*pb.State{goesOn(before)}, false},
		"lost, and the successor rested": {[]*pb.State{copyAt("west", "east", before, 1)}, false},
		"lost by a third region":         {[]*pb.State{goesOn(later), goesOn(before)}, false},
	} {
		state, history := later, entries{{}, {}, {Position: 3, Digest: keyed.Digest}, {Position: 4, Digest: later.Digest}}
		for _, source := range c.copies {
			meta := copyAt("east", "west", source, 2).Meta
			meta.Origin.Past = nil
			state = applied(state, &pb.Push{Meta: meta})
			history = append(history, &pb.Entry{Position: state.Position, Pushes: []*pb.Voted{{Outcome: &pb.Outcome{Meta: meta}}}})
		}
		at := func(level uint32) *pb.Push { return &pb.Push{Key: "key", Rules: &pb.Rules{Version: level}} }
		outcome, err := policy.Repeat(adoptedIn(state, 3), history, at(protocol.NewestLevel), &pb.Voted{Push: at(protocol.Level9 - 1)}, 3)
		require.NoError(t, err)
		require.Equal(t, c.answers, outcome.GetVerdict() == pb.Verdict_REPEATED, name)
	}
}

func TestAPruneThatNeverCrossedIsNoneOfTheHistorysAfterAFailback(t *testing.T) {
	source := pushed(created(nil, 2), "one")
	east := copyAt("east", "west", source, 1)
	east.Meta.PurgedMs = 9
	for term := range uint64(3) {
		require.Zero(t, protocol.PrunedMs(east.Meta))
		require.False(t, attemptAt("west", source, "east", east, term+1).owesPrune())
		east = adoptedIn(east, term+2)
	}
	east.Meta.PurgedMs++
	require.EqualValues(t, 10, protocol.PrunedMs(east.Meta))
	require.True(t, attemptAt("west", source, "east", east, 4).owesPrune())
}

func TestAnUnmarkedTombstoneStaysUncrossedThroughSwitches(t *testing.T) {
	lost := adoptedIn(applied(nil, &pb.Push{Meta: &pb.Meta{Generation: 2, DeletedMs: 1, Origin: &pb.Origin{Follows: true}}}), 2)
	purged := applied(created(lost, 4), &pb.Push{Meta: &pb.Meta{Generation: 4, DeletedMs: 1, Origin: lost.Meta.Origin}})
	for term := uint64(3); term < 6; term++ {
		lost, purged = adoptedIn(copyAt("east", "west", lost, term-1), term), adoptedIn(copyAt("east", "west", purged, term-1), term)
		require.True(t, protocol.IsUncrossed(lost))
		require.False(t, protocol.IsUncrossed(purged))
	}
}
