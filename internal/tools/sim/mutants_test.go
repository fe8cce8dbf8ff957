//go:build mutants

package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var mutantSeeds = flag.Int("mutant-seeds", 200_000, "how many seeds a mutant may survive")

// A mutant removes one rule from the shipped code, by replacing text that occurs once in a file under internal.
type mutant struct{ name, file, from, to string }

var mutants = []mutant{
	{"a create destroys a deleted repository", "consensus/policy/administer.go", "meta.GetStorageId() != 0:", "false:"},
	{"rule 25 takes the old owner's push", "consensus/policy/naming.go", "push.Name != protocol.NameIn(meta) &&", "false &&"},
	{"rule 25 takes names at any count", "consensus/policy/naming.go", "asked.Count != meta.GetNaming().GetCount()+1", "false"},
	{"rule 25 creates over an alias", "consensus/policy/naming.go", "case protocol.IsAlias(meta), ", "case "},
	{"rule 25 writes an alias over a repository", "consensus/policy/naming.go", `asked.AliasOf != "" && meta.StorageId != 0`, "false"},
	{"rule 25 does not stop a rival", "protocol/naming.go", "return StopRival", "return WriteAlias"},
	{"rule 25 lets a slow claimant lower its alias's count", "protocol/naming.go", "return ClaimantChanged", "return WriteAlias"},
	{"rule 25 tells the old owner who won a race", "consensus/coordinator/ballot.go", "p.Name == ran.Name && ", ""},
	{"rule 24 applies no entry with earlier rules", "consensus/replica/evaluate.go", "earlier && e.won != nil", "false"},
	{"rule 24 judges such an entry by today's rules", "consensus/replica/evaluate.go", "e.view.HasDroppedRules(push)", "false"},
	{"rule 24 takes no objects", "consensus/replica/earlier.go", "case push.Pack == nil && len(push.Updates) == 0:", "case true:"},
	{"rule 24 leaves a landing's commits to a peer", "consensus/replica/earlier.go", "err == nil && e.won.Landed != nil", "false"},
	{"rule 2 adopts nothing", "consensus/coordinator/settle.go", "case orphan == nil:", "case true:"},
	{"rule 2 adopts any epoch's entry", "protocol/recorded.go", "CompareEpochs(rec.Epoch, orphan.GetEpoch()) > 0", "orphan == nil"},
	{"rule 2 does not wait for records in progress", "consensus/replica/promise.go", "g.promising || g.recording > 0", "g.promising"},
	{"rule 2 keeps trying an entry whose pack is lost", "consensus/coordinator/entry.go", "e.repo.coordinator.unadopted = e.packed.Entry.Id", ""},
	{"rule 4 has no epoch in a submission", "consensus/coordinator/push.go", "protocol.CompareEpochs(req.Epoch, t.epoch) != 0 || ", ""},
	{"rule 4 has a since that is too late", "consensus/router/resolve.go", "s.id, Since: s.push.since}", "s.id, Since: position - 1}"},
	{"rule 5 ignores prefixes", "protocol/conflict.go", "needs = append(needs, Need{Name: folder, Shared: true})", "_ = folder"},
	{"rule 5 lets a delete pass pushes", "protocol/conflict.go", "return []Need{{}}", `return append(needs, Need{Name: "whole"})`},
	{"rule 5 deletes what has been written to since it expired", "consensus/coordinator/ballot.go", "first.IfLastEntry != nil &&", "false &&"},
	{"rule 6 votes from ahead", "consensus/replica/vote.go", "touched || errors.Is(err, ErrTrimmed)", "errors.Is(err, ErrTrimmed)"},
	{"rule 6 votes from behind", "consensus/replica/vote.go", "p.learn(asked.Position, asked.Id, req.from.Node)",
		"asked = &pb.Run{Position: min(asked.Position, p.published()), Pushes: asked.Pushes, Packs: asked.Packs}"},
	{"rule 7 takes the first vote", "consensus/coordinator/ballot.go", "if protocol.HasMajority(b.repo.term.config, func", "if true || protocol.HasMajority(b.repo.term.config, func"},
	{"rule 8 records without exactly n", "consensus/replica/stream.go", "\to := p.accept(packed)\n", `if e.Position > p.published()+1 {
		p.replica.write(p.replica.Store.Sync, func(error) { p.acknowledge(req, true) })
		return
	}
	o := p.accept(packed)
`},
	{"rule 6 does not check the objects", "consensus/policy/refs.go", "isCommit, peeled, err := objects.Target(u.New)", "isCommit, peeled, err := true, []byte(nil), error(nil)"},
	{"rule 8 records without the objects", "consensus/replica/replay.go", "return errLacking", "continue"},
	{"rule 10 rejects later arrivals", "consensus/coordinator/ballot.go", "p.arrival > b.before", "false"},
	{"rule 11 commits no entry of its own", "consensus/coordinator/resolve.go", "r.wait(waiter{asker: req, met: func() bool { return sameEpoch ||", "sameEpoch = true\nr.wait(waiter{asker: req, met: func() bool { return sameEpoch ||"},
	{"rule 11 takes an adopted entry for its own", "consensus/coordinator/entry.go", "r.fence == 0 && e.origin != adopted", "r.fence == 0"},
	{"rule 11 bans nothing", "consensus/coordinator/resolve.go", "t.banned[string(asked.Id)] = true", ""},
	{"rule 11 extends a push again and again", "consensus/router/push.go", "p.overran && !p.reprieved", "p.overran"},
	{"rule 12 does not wait for n+1", "consensus/router/locate.go", "p.replies[i].recorded = answer.Position + 1", ""},
	{"rule 12 believes a deposed coordinator", "consensus/router/undecided.go", " || !p.isUnopposed(word.promised)", ""},
	{"rule 12 takes a former epoch's word for the promised one's", "consensus/coordinator/undecided.go", "entry.epoch, epoch) != 0", "entry.epoch, epoch) > 0"},
	{"rule 12 calls an adopted entry undecided", "consensus/coordinator/entry.go", "if r.phase == settled {", "if true {"},
	{"rule 12 calls a committed entry undecided", "consensus/coordinator/entry.go", "r.coordinator.Undecided.remove(r)", ""},
	{"rule 12 names no least position", "consensus/router/read.go", "Min: place.Position, ", ""},
	{"rule 12 trusts an early reading", "consensus/router/types.go", " && early.Reading.State.GetPosition() >= place.Position", ""},
	{"rule 12 serves an old map", "consensus/replica/read.go", "probe.MapVersion < p.group.promised.GetVersion()", "probe == nil"},
	{"rule 12 does not check the digest", "consensus/replica/listing.go", "!protocol.MatchesDigest(r.State, r.Refs)", "false"},
	{"rule 12 takes spans on one replica's word", "consensus/router/spans.go", "protocol.IsQuorum(config, agreeing)", "true"},
	{"rule 12 takes spans on a learner's word", "consensus/router/spans.go", "protocol.IsQuorum(config, agreeing)", "len(agreeing) > len(config.Members)/2"},
	{"rule 13 leaves a recorded entry for ever", "consensus/replica/sweep.go", "p.replica.Advance(p.name, p.published()+1)", ""},
	{"rule 13 takes no snapshot when behind", "consensus/replica/repair.go", "p.repair.needSnapshot = p.published() == after", "p.fruitless(source, sources)"},
	{"rule 5 ignores names of two parts", "protocol/conflict.go", "slashes > 1", "slashes > 2"},
	{"rule 13 never clears a suspicion", "consensus/replica/diverged.go", "p.clear(checked, done)", "_ = checked; done()"},
	{"rule 13 has no diverged replica vote on a purge", "consensus/replica/vote.go", "evenDiverged: needsNoData(n.Pushes), ", ""},
	{"rule 13 has a diverged replica vote on anything", "consensus/replica/destroy.go", "{ return !isDestructive(push) }", "{ return false }"},
	{"rule 13 has no diverged replica finish its entry", "consensus/replica/destroy.go", "|| bytes.Equal(", "|| false && bytes.Equal("},
	{"rule 13 lets an entry hold up a purge", "consensus/router/push.go", "p.clearWay()", ""},
	{"rule 13 does without objects though no purge waits", "consensus/replica/destroy.go", "return p.awaitsPurge() && (", "return ("},
	{"rule 13 does without objects for any purge", "consensus/replica/destroy.go", " || !mayDestroy(verdicts[0].Outcome.Verdict)", ""},
	{"rule 13 refuses a purge that has begun", "consensus/router/purge.go", "told && answer.Status", "told && false && answer.Status"},
	{"rule 13 sends no entry without its packs", "consensus/replica/source.go", "noPack != nil && pull.PurgeWaits", "false"},
	{"rule 17 waits for a lost pack", "consensus/coordinator/entry.go", "e.repo.coordinator.packless = e.packed.Entry.Id", ""},
	{"rule 13 clears a suspicion without a check", "consensus/replica/diverged.go", "return p.replica.Store.Verify(p.name)", "return nil"},
	{"rule 13 applies no entry by its outcome", "consensus/replica/replay.go", "case !s.sound ||", "case true || !s.sound ||"},
	{"rule 13 gives up a history on one peer's word", "consensus/replica/contradiction.go", "protocol.IsQuorum(p.replica.Map.Config(p.group.id), peers)", "len(peers) > 0"},
	{"rule 13 takes a snapshot of another history", "consensus/replica/repair.go", "if contradicts(snapshot, mine.State) {", "if false {"},
	{"rule 14 makes no routine comparison", "consensus/repair/finder.go", "%uint64(gap)), f.routine)", "%uint64(gap)), func() {})"},
	{"rule 15 does not wait for durably", "consensus/replica/secure.go", "r.Store.Sync,", "func() error { return nil },"},
	{"rule 15 lists without raising the promise", "consensus/replica/replica.go", "g := r.group(m.Group); g.obeys(req) {", "g := r.group(m.Group); true {"},
	{"rule 15 counts the learners", "protocol/config.go", "(!IsJoint(c) || IsMajority(c.Next, yes))", "(!IsMoving(c) || IsMajority(Target(c), yes))"},
	{"rule 15 has a lone member wait for a learner", "consensus/coordinator/acks.go", "{ return isQuorum(p.term.config, p.acks) }", "{ return isQuorum(p.term.config, p.acks) && len(p.acks) >= min(len(p.term.nodes), 2) }"},
	{"rule 15 deletes on the map's word", "consensus/replica/leave.go", "if held && config ==", "if config =="},
	{"rule 15 deletes on one member's word", "consensus/replica/leave.go", "protocol.HasMajority(config, func", "slices.ContainsFunc(config.Members, func"},
	{"rule 15 takes a member that is behind for a holder", "consensus/replica/leave.go", "own.GetPosition() < s.Position ||", ""},
	{"rule 15 takes a diverged member for a holder", "consensus/replica/leave.go", " || own.GetDiverged()", ""},
	{"rule 15 takes a node that is leaving for a holder", "consensus/replica/leave.go", "err != nil || !g.member() ||", "err != nil ||"},
	{"rule 15 shrinks a group onto a dead member", "protocol/config.go", "len(Target(c)) < len(c.Members)", "false"},
	{"a move stays with a coordinator that control does not hear", "consensus/coordinator/term.go", "t.returnMoveLater()", ""},
	{"rule 15 has no joint stage", "protocol/config.go", "return c.Members, c.Planned", "return c.Planned, nil"},
	{"rule 15 does not wait for the learners", "consensus/coordinator/move.go", "case c.failed:", "case c.failed && protocol.IsJoint(t.config):"},
	{"rule 15 copies to the learners only once", "consensus/coordinator/move.go", "case c.slow && ", "case false && "},
	{"rule 15 overlooks a learner's absence", "consensus/coordinator/move.go", "t.move = move{}", ""},
	{"rule 15 ends a move whose new member owes a note", "consensus/recovery/absence.go", " && !r.owesNote(group)", ""},
	{"rule 15 adds a disk that control has yet to confirm", "consensus/recovery/absence.go", "r.Cluster.IsConfirmed() && ", ""},
	{"rule 16 does not ask the peers", "consensus/witness/verdict.go", "old := peers.Later || ", "old := "},
	{"rule 16 does not ask control", "consensus/witness/verdict.go", "e.Record.Disproves(e.Own) || ", ""},
	{"rule 16 does not count writes", "consensus/witness/verdict.go", " || own.GetWrites() < seen.GetWrites()", ""},
	{"rule 16 takes silence for a vouching", "consensus/witness/verdict.go", "len(peers.Silent) == 0 && ", ""},
	{"rule 16 takes ignorance for a vouching", "consensus/witness/verdict.go", " && len(peers.Unknown) == 0", ""},
	{"rule 16 ignores a peer while control is down", "consensus/witness/verdict.go", " && !peers.Later && ", " && "},
	{"rule 16 forgets at a restart", "consensus/witness/witness.go", "range options.Saved", "range options.Saved[:0]"},
	{"rule 16 drops the proof that control had", "consensus/witness/verdict.go", " || e.Unconfirmed.GetDisk() == disk && e.Record.Disproves(e.Unconfirmed)", ""},
	{"rule 16 takes any named folder", "consensus/witness/verdict.go", "named != nil && *named != self", "false"},
	{"rule 16 takes any unnamed folder", "consensus/witness/verdict.go", "disk == 0 || record.Knows(disk)", "true"},
	{"rule 16 takes no former disk back", "consensus/witness/verdict.go", "return heeded >= reopenings || !named", "return named && !named && heeded >= reopenings"},
	{"rule 17 takes any former disk back", "consensus/witness/verdict.go", "return heeded >= reopenings || !named", "return true || !named"},
	{"rule 17 keeps a lost disk as a head start", "consensus/witness/verdict.go", "(old && !e.FollowsReopenings() || unusable) && e.Record.Reopened", "false"},
	{"rule 17 does not wait for a node to leave", "consensus/roles/roles.go", " != 0) && left", " != 0) || left"},
	{"rule 17 applies what nobody chose", "consensus/coordinator/settle.go", "case protocol.Discards(r.term.config, orphan):", "case false:"},
	{"rule 17 discards what was chosen", "protocol/recorded.go", "return bytes.Equal(id, recorded.Entry.Id)", "return bytes.Equal(id, nil)"},
	{"rule 17 discards the new lineage's entries", "protocol/recorded.go", "GetVersion() < c.GetReopening()", "GetVersion() <= c.GetReopening()"},
	{"rule 17 makes no reset", "consensus/coordinator/reset.go", "protocol.ResetAfter(t.config, s)", "nil"},
	{"rule 17 reads before the reset", "consensus/router/locate.go", "protocol.OwesReset(p.config, answer.Position, answer.Reopening)", "false"},
	{"rule 17 resets no idle repository", "consensus/coordinator/term.go", "t.queueResets()", ""},
	{"rule 17 overlooks a creation that is only recorded", "consensus/coordinator/reset.go", "if s.Recorded {", "if false {"},
	{"rule 17 leaves the reset to the next push", "consensus/coordinator/repo.go", "r.term.owesReset(r.state)", "false"},
	{"rule 17 lets a chosen entry keep its position", "consensus/coordinator/settle.go", "&pb.EntryWithPacks{Entry: entry, Packs: chosen.Packs}", "chosen"},
	{"rule 17 believes a clock that is behind", "protocol/reset.go", "planned.Position > reset.Position+1", "true"},
	{"rule 17 overlooks a reset that the survivor missed", "protocol/reset.go", "missed := r.Resets", "missed := r.Resets[len(r.Resets)-1:]"},
	{"a reset shares its position", "protocol/timeline.go", "Offset+last+1, reset.Position)", "Offset+last, reset.Position)"},
	{"rule 17 keeps no objects", "consensus/replica/aside.go", "case recorded == nil || ", "case true || "},
	{"rule 18 has the own replica record on its own vote", "consensus/replica/stream.go", "!req.GetRecord().Unvoted || req.from.Node != p.replica.Self", "true"},
	{"rule 18 records on another's vote", "consensus/replica/replay.go", "case bytes.Equal(v.Vote, won.Vote):", "case r.unvoted || bytes.Equal(v.Vote, won.Vote):"},
	{"rule 18 overwrites what is recorded", "consensus/replica/stream.go", "(p.row.Recorded != nil || p.mayHaveHeld()", "(p.mayHaveHeld()"},
	{"rule 18 presumes past a recorded entry", "consensus/coordinator/oneround.go", "row.Recorded != nil || ", ""},
	{"rule 18 takes one round where few can confirm", "consensus/coordinator/oneround.go", "len(c.Members) == 3 && (!protocol.IsJoint(c) || !protocol.HasMajority(c, cannotConfirm))", "cannotConfirm != nil"},
	{"rule 18 blames a replica on one vote", "consensus/replica/replay.go", "case unvoted && (", "case false && ("},
	{"rule 18 takes one round again", "consensus/router/push.go", "p.last == nil && p.seenSound", "p.seenSound"},
	{"rule 6 votes on a landing without its index", "consensus/replica/vote.go", "n.trial.mayDefer = n.MayDefer", ""},
	{"rule 18 runs a landing without its index", "consensus/replica/replay.go", "s.trial.mayDefer = r.unvoted", ""},
	{"rule 19 lets a push name a relative's objects", "consensus/replica/forks.go", "len(foreign) > 0", "len(foreign) < 0"},
	{"rule 19 confines a push that has won", "consensus/replica/forks.go", " || e.won != nil", ""},
	{"rule 19 does not wait for the parent", "protocol/fork.go", "case MakesFork(push):", "case false:"},
	{"rule 21 replaces any state", "consensus/policy/replace.go", "!bytes.Equal(replace.At, protocol.ContentsID(state))", "bytes.Equal(nil, []byte{0})"},
	{"rule 21 lets a copy take a push", "consensus/policy/copy.go", "if protocol.Follows(state) &&", "if false &&"},
	{"rule 21 empties a copy only through a tombstone", "consensus/policy/copy.go", "== 0 || empties)", "== 0 || empties && false)"},
	{"rule 21 copies under an earlier primary", "consensus/policy/copy.go", "after.GetOrigin().GetTerm() < before.GetOrigin().GetTerm()", "false"},
	{"rule 21 does not wait for the stage", "protocol/fork.go", "case push.Staging != nil:", "case false:"},
	{"rule 21 takes no objects from the stage", "consensus/replica/trial.go", " || v.Push.Staging != nil", ""},
	{"rule 12 takes equal positions for equal histories", "consensus/router/locate.go", "if p.isSplit() {", "if false {"},
	{"rule 14 takes equal positions for equal histories", "consensus/repair/finder.go", "!bytes.Equal(s.Id, own.GetId())", "bytes.Equal(s.Id, nil)"},
	{"rule 17 takes a push from a gateway with an old map", "consensus/coordinator/term.go", "req.From == pb.Role_CLIENT && ", "false && "},
	{"a move stays with a home that has lost its disk", "consensus/coordinator/term.go", "if req.from.Node == c.Self {", "if false {"},
	{"members stay loyal to a node that has lost its disk", "consensus/replica/promise.go", " && g.replica.Recovery.IsOnItsDisk(config, present)", ""},
	{"rule 13 keeps no copy of the history that it gives up", "consensus/replica/repair.go", "if yields {", "if yields && false {"},

	// These bring back what the simulator found.
	{"a reopened group ignores the scrub", "consensus/replica/replica.go", `req.from.Node == "" || `, ""},
	{"a fork's creation makes losers", "consensus/coordinator/ballot.go", " || !protocol.ChangesRefs(ran.Push)", ""},
	{"a vote after the data is gone", "consensus/replica/vote.go", "at < position {", "false {"},
	{"a replay runs rejections", "consensus/replica/replay.go", "won.Outcome.Verdict == pb.Verdict_ACCEPTED {", "true {"},
	{"slow members are always late for a leave", "consensus/replica/leave.go", "min(2*g.timeout, maxLeaveTimeout)", "leaveTimeout"},
	{"a new disk answers for the old one's vote", "consensus/replica/diverged.go", "d.Disk != 0 && ", "false && "},
	{"a failed leave is not tried again", "consensus/replica/leave.go", "g.leaving && err != nil", "false"},
	{"only the first objectSource is asked", "consensus/replica/trial.go", "== nil || answered\n", "== nil || answered\nif answered { break }\n"},
	{"a claim carries no map", "consensus/replica/replica.go", "r.Map.Learn(m.GetClaim().Config)", ""},
	{"nobody steps aside", "consensus/coordinator/poll.go", "p.resend > stuckAfter", "false"},
	{"a coordinator that waits keeps the others loyal", "consensus/coordinator/term.go", "highest.GetNode() == t.coordinator.Self {", "false {"},
	{"nobody checks itself beside a missing object", "consensus/coordinator/ballot.go", "b.poll.await(v.by.Node)\n\t\tb.repo.env.Send(v.by.Node,",
		"b.poll.await(v.by.Node)\n\t\tb.repo.env.Send(map[bool]string{false: v.by.Node}[missing],"},
	{"nobody abdicates", "consensus/coordinator/term.go", "c.abdicate(config, req.Epoch, true)", ""},
	{"a refusal does not wait for its probe", "consensus/router/locate.go", " && p.client.now().Sub(p.began) >= probeGap", ""},
	{"a snapshot is sought from the next source", "consensus/replica/repair.go", "p.repair.needSnapshot = p.published() == after", "p.repair.needSnapshot, p.repair.unhelpful = p.published() == after, source"},
	{"an abstention withdraws nothing", "consensus/coordinator/ballot.go", "return v.by == from })", "return v.by == from && vote.Vote != nil })"},
	{"a run answers another ballot", "consensus/replica/vote.go", " && same.asker.Id == req.Id", ""},
	{"a campaign ends at the second of two crossed claims", "consensus/coordinator/term.go", "if passedOn {", "if false && passedOn {"},
	{"any loyalty counts", "consensus/coordinator/term.go", "refused && protocol.CompareEpochs(m.Epoch, highest) == 0:", "refused:"},
}

var firstFailure = regexp.MustCompile(`seed (\d+): .*|FAIL: TestScenarios\w*/\S+`)

// apply returns the path of the mutant's file, and its text without the rule.
func (m mutant) apply(t *testing.T) (path, text string) {
	path, err := filepath.Abs(filepath.Join("../..", m.file))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.from), "the mutant %q no longer applies: %s needs %q once", m.name, m.file, m.from)
	return path, strings.Replace(string(source), m.from, m.to, 1)
}

func TestEveryMutantApplies(t *testing.T) {
	for _, m := range slices.Concat(mutants, restartMutants, refillMutants, progressMutants, spanMutants, lateMutants) {
		t.Run(m.name, func(t *testing.T) { m.apply(t) })
	}
}

// TestMutants builds the simulator on each mutant, through an overlay so that no
// file changes, and demands that a scenario or a seed fails. The assertions are off, so that it is a broken promise that fails.
func TestMutants(t *testing.T) {
	require.True(t, t.Run("the shipped code passes the scenarios", TestScenarios))
	require.True(t, t.Run("and those of recovery", TestScenariosOfRecovery))
	require.True(t, t.Run("and those of leaving", TestScenariosOfLeaving))
	require.True(t, t.Run("and those of a move's stages", TestScenariosOfStages))
	require.True(t, t.Run("and those of waiting", TestScenariosOfWaiting))
	require.True(t, t.Run("and those of joining", TestScenariosOfJoining))
	require.True(t, t.Run("and those of absences", TestScenariosOfAbsences))
	require.True(t, t.Run("and those of progress", TestScenariosOfProgress))
	require.True(t, t.Run("and those of a faulty minority", TestScenariosOfAFaultyMinority))
	require.True(t, t.Run("and those of grey failures", TestScenariosOfGreyFailures))
	require.True(t, t.Run("and those of giving way", TestScenariosOfGivingWay))
	require.True(t, t.Run("and those of an emptied holder", TestScenariosOfAnEmptiedHolder))
	require.True(t, t.Run("and those of refills", TestScenariosOfRefills))
	require.True(t, t.Run("and those of the short path", TestScenariosOfTheShortPath))
	require.True(t, t.Run("and those of comparisons", TestScenariosOfComparisons))
	require.True(t, t.Run("and those of renames", TestScenariosOfRenames))
	require.True(t, t.Run("and those of a failover", TestScenariosOfAFailover))
	require.True(t, t.Run("and those of far landings", TestScenariosOfFarLandings))
	require.True(t, t.Run("and those of spans", TestScenariosOfSpans))
	require.True(t, t.Run("and those of late writes", TestScenariosOfLateWrites))
	assertions, err := filepath.Abs("../../protocol/assert.go")
	require.NoError(t, err)
	noAssertions := filepath.Join(t.TempDir(), "assert.go")
	require.NoError(t, os.WriteFile(noAssertions, []byte("package protocol\nfunc Assert(bool, string) {}\n"), 0o600))
	for _, m := range slices.Concat(mutants, restartMutants, refillMutants, progressMutants, spanMutants, lateMutants) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			original, source := m.apply(t)
			mutated, overlay := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
			replace, err := json.Marshal(map[string]map[string]string{"Replace": {original: mutated, assertions: noAssertions}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlay, replace, 0o600))
			require.NoError(t, os.WriteFile(mutated, []byte(source), 0o600))

			run := func(tests string) ([]byte, error) {
				return exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-timeout=0", "-failfast", "-run="+tests, ".",
					"-failures=1", fmt.Sprintf("-seeds=%d", *mutantSeeds)).CombinedOutput()
			}
			output, err := run("Scenarios") // They take seconds, and the seeds up to half an hour.
			if err == nil {
				output, err = run("Seeds")
			}
			require.Error(t, err, "the mutant survived %d seeds", *mutantSeeds)
			require.Regexp(t, firstFailure, string(output), "the mutant failed, but not on a seed or scenario")
			failure := firstFailure.FindStringSubmatch(string(output))
			t.Logf("%.150s", failure[0])
			if seed, err := strconv.ParseUint(failure[1], 10, 64); err == nil {
				_, err = Run(seed, nil)
				require.NoError(t, err, "the seed fails without the mutant too")
			}
		})
	}
}
