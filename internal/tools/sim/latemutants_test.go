//go:build mutants

package sim

const overtaken = "consensus/policy/overtaken.go"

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
	{"rule 26 loses the position in a submission", "protocol/entry.go", "Seen: p.Seen, ", ""},
	{"rule 26 lets a push bring what was erased", "consensus/policy/erased.go", "} else if brought {", "} else if brought && false {"},
	{"rule 27 votes for a revoked token", "consensus/replica/vote.go", "asked.Credentials); revoked != nil", "asked.Credentials); revoked != nil && false"},
	{"rule 27 confirms an entry of a revoked token", "consensus/replica/stream.go", "revokedAmong(req.GetRecord().Credentials)", "revokedAmong(nil)"},
	{"rule 27 refuses a whole chain", "consensus/coordinator/ballot.go", "if slices.ContainsFunc(p.credentials(), revoked.EqualVT) {", "if true {"},
}
