//go:build mutants

package sim

var spanMutants = []mutant{
	{"rule 13 judges every missed push again", "consensus/replica/replay.go", " && !p.startSpan(o)", ""},
	{"rule 13 runs ballots that are decided", "consensus/replica/vote.go", "!reached || n.published", "!reached"},
	{"rule 13 unpacks entries that may not commit", "consensus/replica/span.go", "o != nil && o.committed && ", "o != nil && "},
	{"rule 13 unpacks more than the memory holds", "consensus/replica/span.go", "s.heldBytes >= maxSpanHeldBytes()", "false"},
	{"rule 13 unpacks any pack", "consensus/replica/span.go", "protocol.DescribesPack(v.Push.Pack, pack)", "true"},
	{"rule 13 unpacks any push", "consensus/replica/span.go", "bytes.Equal(vote, v.Vote)", "vote != nil"},
	{"rule 13 unpacks any entry", "consensus/replica/span.go", "!follows || !bytes.Equal(step.Entry.Parent, s.state.GetId())", "!follows && false"},
	{"rule 13 unpacks on any references", "consensus/replica/span.go", "!bytes.Equal(held, u.Old)", "held == nil && false"},
	{"rule 13 unpacks without the new values", "consensus/replica/span.go", "if len(u.New) == 0 {", "if true {"},
}
