package land_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/consensus/policy"
	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/land"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/transport"
)

const (
	// landingTime is when every landing takes place, in seconds.
	landingTime = 1_800_000_000
	future      = 2 * landingTime
)

// dated returns a copy of a commit with another date.
func (b *branch) dated(commit git.ID, date int) git.ID {
	header := b.header(commit)
	return b.add(gittest.Commit(header.Tree, date, fmt.Sprint("dated ", len(b.made)), header.FirstParent()))
}

// bury returns the last of some empty commits on top of head. Date is given each one's right date.
func (b *branch) bury(head git.ID, commits int, date func(now int) int) git.ID {
	tree := b.header(head).Tree
	for range commits {
		head = b.add(gittest.Commit(tree, date(int(b.now())), "more", head))
	}
	return head
}

func onTime(now int) int  { return now }
func tooLate(now int) int { return future + now }

// staysOff fails if a commit that was forced off can land.
func (b *branch) staysOff(commit git.ID) error {
	_, refusal := b.try(commit)
	if refusal == "" {
		return errors.New("the commit landed again")
	}
	require.Contains(b.t, refusal, "forced off the branch")
	return nil
}

func TestNeitherDatesNorOtherReferencesDecideWhatWasForcedOff(t *testing.T) {
	t.Parallel()
	for clock, date := range map[string]func(int) int{
		"right": onTime, "slow": func(int) int { return 1 }, "fast": func(now int) int { return future + now },
		"fast by turns": func(now int) int { return now + now%2*future },
	} {
		for _, test := range []struct {
			name, others    string
			commits, beside int
			deleted         bool
		}{
			{name: "main", commits: 3, others: "tags", beside: 3000},
			{name: "topic", commits: 100, others: "heads", beside: 1500},
			{name: "topic", commits: 100, deleted: true},
			{name: "main", commits: 5000},
		} {
			for _, ahead := range []int{0, future} {
				t.Run(fmt.Sprint(clock, test, ahead), func(t *testing.T) {
					t.Parallel()
					b, _ := diverged(t)
					clean, to := b.tip, b.tip
					secret := b.dated(b.commit(clean, files{"secret": "hunter2\n"}), int(b.now())+ahead)
					middle := b.bury(secret, test.commits/2, date)
					top := b.push(b.bury(middle, test.commits/2+1, date))
					var others []*pb.Update
					for i := range test.beside {
						others = append(others, &pb.Update{Ref: fmt.Sprint("refs/", test.others, "/", i), Old: top.Bytes(), New: clean.Bytes()})
					}
					if test.deleted {
						to = git.ID{}
					}
					b.pushAt(b.now(), "refs/heads/"+test.name, to, others...)
					b.tip = clean
					for range 2 { // By fast-forward, and then by replay.
						b.refuses(secret, "forced off the branch")
						_, refusal := b.try(middle)
						require.NotEmpty(t, refusal)
						b.land(b.commit(clean, files{b.tip.String(): "new\n"}))
					}
				})
			}
		}
	}
}

func TestCommitsFromTheFutureStopNoLandingWhenManyPushesForceThemOff(t *testing.T) {
	b, _ := diverged(t)
	clean := b.tip
	var firsts []git.ID
	for range 4 {
		firsts = append(firsts, b.dated(b.commit(clean, nil), future))
		b.push(b.bury(firsts[len(firsts)-1], protocol.MaxRewound/2, func(now int) int { return future + now }))
		b.push(clean)
	}
	// A restore joins them with the present ones, and a landing with the gateway's doubt.
	saved := b.rewinds
	b.rewinds = protocol.AddRewinds(&pb.Rewinds{WholeFrom: 1}, saved, &pb.Push{TimeMs: b.now() * 1000})
	require.True(t, protocol.HasRewinds(b.rewinds, saved))
	require.False(t, protocol.HasRewinds(&pb.Rewinds{WholeFrom: 1}, saved))
	b.rewinds = protocol.JoinRewinds(b.rewinds, &pb.Rewinds{WholeFrom: 2})
	for _, first := range firsts {
		b.refuses(first, first.String()+" was forced off")
	}
	b.land(b.commit(clean, files{"new": "1\n"}))
}

func TestCommitsFromTheFutureThatStayHideNoneThatGo(t *testing.T) {
	b, _ := diverged(t)
	ahead := func(now int) int { return future + now }
	clean := b.bury(b.tip, 2, ahead)
	secret := b.dated(b.commit(clean, files{"secret": "hunter2\n"}), future)
	b.push(b.bury(secret, 2*protocol.MaxRewound, ahead))
	b.push(b.bury(clean, 3, func(int) int { return 1 }))
	b.refuses(secret, secret.String()+" was forced off")
}

func TestACommitFromTheFutureStaysOffWhenItsReplayIsForgotten(t *testing.T) {
	b, base := diverged(t)
	clean, secret := b.tip, b.dated(b.commit(base, files{"secret": "hunter2\n"}), future)
	b.land(secret)
	b.push(b.bury(b.tip, protocol.MaxRewound, func(now int) int { return landingTime + now }))
	b.pushAt(landingTime+b.now(), "refs/heads/main", clean)
	b.refuses(secret, "too old to tell")
}

func TestACommitFromTheFutureStaysOffWhenTheFirstOfItsRunIsPushedBack(t *testing.T) {
	t.Parallel()
	for _, hasRanges := range []bool{false, true} {
		b, _ := diverged(t)
		clean, first := b.tip, b.bury(b.tip, 1, tooLate)
		secret := b.dated(b.commit(first, files{"secret": "hunter2\n"}), future)
		b.push(b.bury(secret, 2*protocol.MaxRewound, tooLate))
		b.push(clean)
		if !hasRanges { // Level 9 stored none.
			b.rewinds.Unnamed, b.rewinds.Descendants = nil, nil
		}
		b.push(first)
		require.NoError(t, b.staysOff(secret))
		b.land(b.commit(first, files{"new": "1\n"}))
	}
}

func TestMoreCommitsFromTheFutureThanABranchNamesStopNoLanding(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	clean := b.tip
	var firsts []git.ID
	var saved []*pb.Rewinds
	for i := range 17 {
		firsts = append(firsts, b.bury(clean, 1, tooLate))
		b.push(b.bury(firsts[i], protocol.MaxRewound-1, tooLate))
		b.push(clean)
		saved = append(saved, b.rewinds)
	}
	for i, first := range firsts {
		require.NoError(t, b.staysOff(first))
		require.True(t, protocol.HasRewinds(b.rewinds, saved[i]), "a restore has nothing to add")
	}
	b.land(b.commit(clean, files{"new": "1\n"}))
}

func TestLandingsGoOnWhenTheDatesOfUnnamedCommitsCome(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	clean, start := b.tip, int(b.now())
	b.push(b.bury(clean, 3*protocol.MaxRewound, func(now int) int { return landingTime - protocol.MaxRewound + now - start }))
	b.push(clean)
	for range 3 {
		b.land(b.dated(b.commit(b.tip, files{b.tip.String(): "1\n"}), landingTime))
	}
}

func TestALandingThatCannotTraceItsBaseIsRefused(t *testing.T) {
	t.Parallel()
	b, _ := diverged(t)
	clean, stopped := b.tip, func(int) int { return future }
	below := b.bury(clean, 12_000, stopped)
	secret := b.dated(b.commit(below, files{"secret": "hunter2\n"}), future)
	b.push(b.bury(secret, protocol.MaxRewound, tooLate))
	b.push(clean)
	b.push(below)
	b.refuses(secret, "to tell whether "+secret.String()+" is one")
}

func TestAStoredDateInTheFutureStopsLandingsOnlyUntilAnAdminResumesThem(t *testing.T) {
	b, _ := diverged(t)
	clean := b.tip
	named, unnamed := b.dated(b.commit(clean, files{"secret": "1\n"}), future), b.commit(clean, files{"secret": "2\n"})
	b.push(named)
	b.push(clean)
	b.rewinds.WholeFrom = future // As level 8 stored after a forced push of more such commits than it named.
	b.refuses(b.commit(clean, files{"new": "1\n"}), "quorate repo resume-landings")

	b.rewinds = policy.ResumedRewinds(b.rewinds, "refs/heads/main", &pb.Push{TimeMs: 1, ReceivedMs: b.now() * 1000})
	b.refuses(named, "was forced off")
	b.refuses(unnamed, "too old to tell") // The gateway's clock was behind.
	b.land(b.commit(clean, files{"new": "2\n"}))
}

// readCounter counts the objects that are read.
type readCounter struct {
	git.Source
	reads int
}

func (c *readCounter) Read(id git.ID) (git.Object, error) {
	c.reads++
	return c.Source.Read(id)
}

func TestARewriteOfManyBranchesReadsTheirHistoryAFewTimes(t *testing.T) {
	t.Parallel()
	const commits, branches = 20_000, 200
	b, _ := diverged(t)
	was, now := b.bury(b.tip, commits, onTime), b.bury(b.commitTree(b.header(b.tip).Tree), commits, onTime)
	var moves []protocol.Move
	for range branches {
		was, now = b.bury(was, 1, onTime), b.bury(now, 1, onTime)
		for _, u := range []*pb.Update{{Old: was.Append(nil), New: now.Append(nil)}, {Old: b.tip.Append(nil), New: was.Append(nil)}} {
			moves = append(moves, protocol.Move{Update: u, Past: 2, Future: 2})
		}
	}
	source := &readCounter{Source: &b.store.Source}
	all, err := land.Rewind(graph.Repo{Source: source}, &pb.Push{TimeMs: b.now() * 1000}, moves)
	require.NoError(t, err)
	require.Greater(t, source.reads, 2*commits)
	require.Less(t, source.reads, 15*commits)
	for i, rewinds := range all {
		require.Equal(t, i%2 == 1, rewinds == nil, "only a fast-forward takes nothing off")
	}
}

func TestAForcedPushIsRefusedIfItsRewindsWouldNotFitAMessage(t *testing.T) {
	t.Parallel()
	b, base := diverged(t)
	full := new(pb.Rewinds)
	for i := range uint64(protocol.MaxRewound) {
		full.Commits, full.Dates = append(full.Commits, i), append(full.Dates, landingTime-1)
	}
	move := protocol.Move{Update: &pb.Update{Old: b.tip.Bytes(), New: base.Bytes()}, Rewinds: full, Past: 3, Future: 3}
	force := func(branches int) (size int, _ error) {
		push := &pb.Push{TimeMs: landingTime * 1000}
		all, err := land.Rewind(graph.Repo{Source: b.store}, push, slices.Repeat([]protocol.Move{move}, branches))
		for _, rewinds := range all {
			size += rewinds.SizeVT()
		}
		return size, err
	}
	size, err := force(5100)
	require.NoError(t, err)
	require.Greater(t, 4*size, transport.MaxMessageBytes)
	size, err = force(4 * 5100)
	require.ErrorContains(t, err, "push fewer", "its outcome has %d bytes", size)
}
