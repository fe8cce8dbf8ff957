//go:build mutants

package sim

var refillMutants = []mutant{
	{"rule 13 puts a batch over a replica that is no longer empty", "consensus/replica/refill.go", "> 0 && p.isEmpty() && ", "> 0 && !p.busy && "},
	{"rule 13 stores a batch after leaving", "consensus/replica/refill.go", "p.place == nil || !p.group.member() {", "false {"},
	{"rule 13 repairs nothing that a batch has left out", "consensus/replica/refill.go", " && !p.repair.passedOver", ""},
	{"rule 13 has a push wait for a batch", "consensus/replica/refill.go", " || p.urgency() == repair.Awaited", ""},
	{"rule 13 lets a write end a suspicion that is not yet stored", "consensus/replica/repo.go", "if p.doubt.unflagged {", "if false {"},
	{"rule 13 runs an entry again on a store that is flagged", "consensus/replica/stream.go", " errors.Is(err, errMarkedDiverged),", ""},
	{"rule 15 takes a listing with a recorded entry for settled", "consensus/coordinator/quiet.go", "held.Recorded || ", ""},
	{"rule 15 secures many repositories once one is held", "consensus/replica/secure.go", "delete(g.securing.lacking, p.name)", "clear(g.securing.lacking)"},
	{"rule 18 lets a disk that is no member confirm", "consensus/replica/stream.go", "!p.replica.mayConfirm(req):", "false:"},
	{"rule 18 asks a learner to confirm", "consensus/coordinator/entry.go", "r.term.unvotedTo()...", "r.term.nodes..."},
	{"rule 18 keeps a confirmed entry from a new disk", "consensus/coordinator/oneround.go", "if !slices.Contains(asked, node) {", "if asked == nil {"},
	{"a new disk is asked before its group's turn", "consensus/coordinator/poll.go", "p.term.isStranger(node)", "false"},
	{"a read asks a new disk first", "protocol/health.go", " || IsStranger(c, env, node)", ""},
	{"a new configuration waits for a pre-vote", "consensus/coordinator/term.go", "alone := t.mayBeFirst(highest)", "alone := false"},
	{"the home deposes a new configuration's coordinator", "consensus/coordinator/term.go", " && highest.GetVersion() < t.config.Version {", " {"},
	{"rule 14 overlooks a lost coordinator", "consensus/repair/owed.go", "f.Replica.Promised(group).GetNode() != peer && ", ""},
	{"rule 14 forgets a broken link once it is back", "consensus/repair/owed.go", "!f.broken[other] && ", ""},
	{"rule 14 takes a member that was away for current", "consensus/repair/owed.go", "!slices.ContainsFunc(nodes, mayHaveMore)", "mayHaveMore != nil && nodes != nil"},
	{"rule 14 takes the recent changes for all", "consensus/repair/recent.go", "!= part.Digest {", "!= part.Digest && false {"},
	{"rule 20 declares at once after being cut off", "consensus/recovery/absence.go", "r.peer(member).seen = false", "_ = member"},
	{"rule 20 leaves what one member has to the routine comparison", "consensus/recovery/holdings.go", "else if held.RecordedIn == nil {", "else if false {"},
}
