//go:build mutants

package sim

const overtaken, yield = "consensus/policy/overtaken.go", "consensus/coordinator/yield.go"

var lateMutants = []mutant{
	{"rule 26 compares only values", overtaken, "return slices.ContainsFunc(protocol.AppliedUpdates(later), s.isOutdatedBy)", "return false"},
	{"rule 26 misses a reference that was deleted since", overtaken, " || len(ours.Old) == 0)", ")"},
	{"rule 26 heeds no fence", overtaken, "return s.isFencedBy(later)", "return false"},
	{"rule 26 heeds no fence of a create or an undelete", overtaken, "return later.Push.Op == s.Op", "return false"},
	{"rule 26 stores no refusal", "protocol/entry.go", `v.Push.Key != "" || v.Push.Seen != nil`, `v.Push.Key != ""`},
	{"rule 26 forgets settings that refused the second send", overtaken, " || forbidden(meta, s.Push) != nil", ""},
	{"rule 26 lets a push into the next generation", overtaken, "return gone || ", "return gone && false || "},
	{"rule 26 deletes, undeletes or creates again", overtaken, "theirs.Op == pb.Op_OP_PURGE:\n\t\treturn true", "theirs.Op == pb.Op_OP_PURGE:\n\t\treturn false"},
	{"rule 26 prunes again", overtaken, "case theirs.Op != s.Op:", "case theirs.Op != s.Op, s.Op == pb.Op_OP_PRUNE:"},
	{"rule 26 compares settings by value", overtaken, "sameRequest || leftSettings ||", "sameRequest || leftSettings && false ||"},
	{"rule 26 has landings overtake each other", overtaken, "pb.Op_OP_LAND && s.sharesUpdateWith(later.Push)", "pb.Op_OP_LAND"},
	{"rule 26 takes a short history for an empty one", "consensus/replica/evaluate.go", "err = ErrShortHistory\n", "err = nil\n"},
	{"rule 6 lets a push that nobody can judge keep its turn", yield, "if r.phase != settled || b.mayDoWithout(b.forgetful) && hopeful {", "if hopeful || true {"},
	{"rule 6 waits on for a replica that gives no sign", yield, "(b.forgetful) && hopeful {", "(b.forgetful) && (hopeful || true) {"},
	{"rule 6 gives up such a push at once", yield, "now.Add(deferGap).Before(p.deadline)", "false"},
	{"rule 21 seeks a position of the stage that is lost", yield, "return donor.state.GetPosition() < position", "return position == 0"},
	{"rule 21 does not find out how far the stage is", yield, "t.repo(name).proceed()", ""},
	{"rule 17 publishes on the survivor's own late word", "consensus/replica/replica.go",
		" && !protocol.EndedByReopening(p.replica.Map.Config(req.Group), req.Epoch)", ""},
	{"rule 17 settles beside a write in progress", "consensus/replica/promise.go", "p.busy && protocol.PrecedesReopening(", "false && protocol.PrecedesReopening("},
	{"rule 27 gives up objects for a revoked token's purge", "consensus/router/purge.go", "purge.Credentials = p.push.Credentials", ""},
	{"rule 20 keeps a note that the map has voided", "consensus/recovery/absence.go", "r.keeperChanges, voids, len(r.down)", "r.keeperChanges, 0, len(r.down)"},
	{"rule 26 loses the position in a submission", "protocol/entry.go", "Seen: p.Seen, ", ""},
	{"rule 26 lets a push bring what was erased", "consensus/policy/erased.go", "} else if brought {", "} else if brought && false {"},
	{"rule 26 forgets at a purge what was erased", "consensus/policy/administer.go", "namingAtPurge(meta), Erased: meta.Erased,", "namingAtPurge(meta),"},
	{"rule 27 votes for a revoked token", "consensus/replica/vote.go", "asked.Credentials); revoked != nil", "asked.Credentials); revoked != nil && false"},
	{"rule 27 confirms an entry of a revoked token", "consensus/replica/stream.go", "revokedAmong(req.GetRecord().Credentials)", "revokedAmong(nil)"},
	{"rule 27 submits what its gateway knows to be revoked", "consensus/router/push.go", "case p.mayBeRevoked():", "case false:"},
	{"rule 27 refuses a whole chain", "consensus/coordinator/ballot.go", "if slices.ContainsFunc(p.credentials(), revoked.EqualVT) {", "if true {"},
}
