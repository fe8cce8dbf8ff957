//go:build mutants

package sim

var progressMutants = []mutant{
	{"rule 2 passes over one holder of a lost pack", "consensus/coordinator/settle.go", "if !bytes.Equal(recorded.Id, passed.id) {", "if !bytes.Equal(recorded.Id, passed.id) || passed.holders != nil {"},
	{"rule 13 gives every page two seconds", "consensus/replica/repair.go", "+2*p.repair.pullTook", ""},
	{"rule 13 catches up in silence", "consensus/replica/stream.go", "p.reportCatchingUp(req, e.Position-1)", ""},
	{"rule 13 lets the queue expire meanwhile", "consensus/coordinator/poll.go", "r.catchingUpAt = now", "_ = r"},
	{"rule 13 lets reads expire meanwhile", "consensus/router/locate.go", "p.catchingUpAt = p.client.now()", ""},
	{"rule 16 passes on a watermark that was overtaken", "protocol/watermark.go", "return known", "return heard"},
	{"rule 17 sets aside an old disk from after the reopening", "consensus/witness/verdict.go", " && !e.FollowsReopenings()", ""},
	{"rule 17 takes a repeated position as a cursor", "protocol/reset.go", "reset.AfterDoubt || planned.AfterDoubt", "false"},
	{"rule 20 lets a late withdrawal drop a note", "consensus/recovery/notes.go", "precedes(withdrawal.Serial, r.declared[p])", "false"},
	{"rule 20 calls a note stored that was removed", "consensus/recovery/notes.go", "(keeps || ", "(keeps && false || "},
	{"rule 20 tells nobody of a silence", "consensus/recovery/recovery.go", "r.reportSilenceLater(node)", ""},
	{"rule 20 stops without a ping", "consensus/recovery/silence.go", "r.Env.Ping(member.Node)", "_ = member"},
	{"rule 20 forgets the entries of a holder that shows an empty folder", "consensus/recovery/holdings.go", "if r.isWaived(member) {", "if r.isWaived(member) || r.Cluster.TrustDisks() && r.isAway(member) && r.Env.UpFor(member.Node) > 0 {"},
	{"rule 23 offers nothing while a replica catches up", "consensus/coordinator/poll.go", "now; !catchingUp {", "now; true {"},
	{"rule 23 trusts a run that has fallen silent", "consensus/coordinator/poll.go", "p.resendAt.Add(stuckAfter)", "now.Add(runningLasts)"},
	{"a node does not say that it is cut off", "protocol/health/monitor.go", "n.report.CutOff || ", ""},
	{"a node that is cut off keeps the gateways", "consensus/coordinator/term.go", "case c.Env.Health(c.Self) == protocol.Overdue:", "case false:"},
	{"a node asks no other whether it is cut off", "protocol/health/trouble.go", "m.silent < 2 ||", "true ||"},
	{"a node is cut off though another answers", "protocol/health/monitor.go", "m.answering == 0 && ", ""},
	{"a node does not report that its disk has hung", "protocol/health/monitor.go", " || v.Hung && !was.Hung", ""},
	{"a node that keeps relapsing gets its groups back", "protocol/health/monitor.go", "case now < n.trustedAt:", "case false:"},
	{"a node that has relapsed serves no reads", "protocol/health.go", "if health == Relapsed {", "if false {"},
	{"an heir does not wake a failed claimant", "consensus/coordinator/term.go", " && asker.Id == 0", " && false"},
	{"a term ends without its cause", "consensus/coordinator/poll.go", "p.term.obstacle = p.obstacle()", ""},
}
