//go:build mutants

package terms

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each mutant removes one rule from the shipped code, by replacing text that occurs once in a file.
var mutants = []struct{ name, file, from, to string }{
	{"the clock orders terms", "term.go", "if !t.hasAncestry() || a.ID == 0 {", "if true {"},
	{"a number names a term", "term.go", "slices.Contains(t.Ancestry.Ancestors, a)",
		"slices.ContainsFunc(t.Ancestry.Ancestors, func(b Ancestor) bool { return b.Number == a.Number })"},
	{"a number may fall", "term.go", "if child.Number <= parent.Number {", "if false {"},
	{"only parents are ancestors", "term.go", "slices.Compact(older)...", "older[:0]..."},
	{"an ancestry has no bound", "term.go", "min(len(ancestry.Ancestors), MaxAncestors)", ""},
	{"no term descends from those before an upgrade", "term.go", "a.Number <= t.Ancestry.Root || ", ""},
	{"a former primary copies at once", "record.go", "own.Fencing || own.Leads()", "own.Fencing"},
	{"an opening is kept quiet", "record.go", "if own.Phase == Opening {\n\t\treturn", "if false {\n\t\treturn"},
	{"any new term ends a stop", "record.go", "next.Stop = own.Stop", "_ = next"},
	{"a successor that is opening declines", "record.go", "yielded && own.Phase != Opening {", "yielded {"},
	{"a switch that is called off undoes a forced promotion", "record.go", `case own.Phase != "":`, "case false:"},
	{"a successor that has led is called off without a reset", "record.go", "own.Deposed || own.Succeeded", "own.Deposed"},
	{"every switch that is called off resets", "meet.go", "order == Same && g.Role == Serving && v.Yielded", "v.Yielded"},
	{"a switch is called off in a rival term", "record.go", "d.Child(from, next)", "d.Child(from, own.Current())"},
	{"a promotion resets no position", "record.go", "own.Promoted = t.Number", ""},
	{"a choice does not wait for the rival's lease", "record.go", "\tif serving {", "\tif true {"},
	{"a choice interrupts a primary", "record.go", "\tif serving {", "\tif false {"},
	{"no ancestry is learnt after finalizing", "meet.go", "own.Ancestry = t.Ancestry", "_ = t"},
	{"a stop ends with a cut link", "meet.go", "v.HasLease && !v.IsStopped()", "v.HasLease"},
	{"a removed region is followed", "meet.go", "case membership == Removed:", "case false:"},
	{"a removed region stops a primary that is serving", "removed.go", "\tif v.IsServing() {", "\tif false {"},
	{"a primary starts beside a removed successor", "removed.go", "leadsOn && order != Earlier || ", ""},
	{"a split is not stored", "removed.go", "Response{Split: leadsOn}", "Response{}"},
	{"a removed region's successor is followed", "removed.go", "!v.Claimed().includes(a) || ", ""},
	{"a separate cluster's new primary is admitted", "removed.go", " || g.Refuses && order == Rival", ""},
	{"a refusal stops no primary", "meet.go", "r.Wait = r.Wait || g.Refuses && v.Membership(g.From) == Member", ""},
	{"a stranger is not admitted", "meet.go", "[]Term{g.Term}}, Admit: membership == Stranger}", "[]Term{g.Term}}}"},
	{"a lost answer ends a switch", "meet.go", `Response{TakeOver: v.Phase == ""}`, "Response{}"},
	{"two terms of one primary stay apart", "meet.go", `r.Absorb = v.Leads() && v.Phase == "" &&`, "r.Absorb = false &&"},
	{"a rival that is serving stops nobody", "meet.go", `stop(v.IsServing() && v.barIn(g).By == "")`, "Response{}"},
	{"only one of two serving rivals stops", "meet.go", `stop(v.IsServing() && v.barIn(g).By == "")`, "stop(false)"},
	{"a rival that returns stops one that is serving", "meet.go", `stop(v.IsServing() && v.barIn(g).By == "")`, "stop(true)"},
	{"a rival that is starting ends a lease", "meet.go", "case g.Role == Stopped, v.IsServing():", "case g.Role == Stopped:"},
	{"a stopped rival keeps the other from starting", "meet.go", "case g.Role == Stopped, v.IsServing():", "case v.IsServing():"},
	{"a follower's word of a rival counts for nothing", "meet.go", "if g.Role == Serving && own.", "if false && own."},
	{"a number that is passed on deposes a primary", "meet.go", "g.From != g.Term.Primary && v.mayBeRival(g.Term):", "false:"},
	{"a primary serves on beside such a number", "meet.go", "case !v.Leads() || v.LastTerm", "case true || v.LastTerm"},
	{"it waits though that rival has spoken", "meet.go", " || v.LastTerm(g.Term.Primary).Number >= g.Term.Number", ""},
	{"a stranger passes for its own follower", "meet.go", `case g.Refuses, g.From == "":`, "case g.Refuses:"},
	{"a follower of a lost rival stops a primary", "meet.go", "if g.Role == Serving && own.", "if own."},
	{"a removed rival's stop hides the next", "meet.go", " || own.Stop.Rival.asAncestor() == n.Ended", ""},
	{"two rivals that are starting wait in memory alone", "meet.go", "return stop(true)\n\t}", "return Response{Wait: true}\n\t}"},
	{"a stop on hearsay is not stored", "meet.go", "return v.stopFor(g.Term, false)", "return Response{Wait: true}"},
	{"a follower passes no bar on", "removed.go", "return v.HeardBar", "return Bar{}"},
	{"a bar stops nobody", "meet.go", `r.Bar, r.Wait = bar, bar.By != ""`, "r.Bar = bar"},
	{"a removed region's bar counts", "removed.go", " && v.Membership(g.Bar.By) != Removed", ""},
	{"a follower that is behind is barred", "removed.go", "v.Conflicts(theirs) && ", ""},
	{"a removed region's follower deposes a primary", "meet.go", "case v.bars(g.Term):", "case false:"},
	{"it takes that primary's followers", "removed.go", "(v.IsServing() || v.PrimaryServes)", "v.IsServing()"},
	{"a primary that returns bars its successor", "removed.go", "(v.IsServing() || v.PrimaryServes)", "true"},
	{"a bar ends with a restart", "removed.go", "return v.IsServing() && v.Membership(g.From)", "return false && v.Membership(g.From)"},
	{"an operator's choice is barred", "record.go", "d.NowMs = max(d.NowMs, barred.Number+1)", ""},
	{"a rival that is barred stops the other", "meet.go", ` && v.barIn(g).By == "")`, ")"},
	{"split clusters outbid each other", "removed.go", " && !g.Refuses && g.Term", " && g.Term"},
	{"two regions follow each other", "meet.go", "r.Offer = order == Earlier &&", "r.Offer = false &&"},
	{"a region is forced into the term of an unfinished switch", "record.go", "parents = append(parents, own.next())",
		"own.Phase, own.Seized = Opening, own.Term\n\t\treturn"},
	{"a primary that is chosen again keeps its term", "record.go", "*own = own.Under(d.Child(own.Self, own.Current()))", "_ = d"},
	{"a forced switch says that nothing was lost", "record.go", "\town.Seized = own.Term", ""},
	{"a new term puts a primary's writes in doubt", "record.go", "next.LeadsSince = cmp.Or(own.LeadsSince, own.Term)", ""},
	{"a yielded term descends from its child", "term.go", "return a.Number >= number", "return false"},
	{"a refusal ends with a cut link", "meet.go", " && !v.IsRefused()", ""},
	{"a new term ends a refusal", "record.go", "next.RefusedBy = own.RefusedBy; ", ""},
	{"a bar is not stored", "meet.go", "v.refusalIn(g, r.Bar)", "v.refusalIn(g, Bar{})"},
	{"a refusal outlasts the removal", "removed.go", "return Refusal{In: own.Number}", "return Refusal{}"},
	{"a forced switch passes for a planned one", "record.go", "Ancestors[0].Number, true", "Ancestors[0].Number, false"},
}

var brokenPromise = regexp.MustCompile(`.* breaks the promise .*`)

// TestMutants builds the simulator on each mutant, through an overlay so that no file changes, and demands that a promise breaks.
func TestMutants(t *testing.T) {
	require.True(t, t.Run("the shipped code passes the scenarios", TestScenarios))
	require.True(t, t.Run("and the seeds", TestSeeds))
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			original, err := filepath.Abs(m.file)
			require.NoError(t, err)
			source, err := os.ReadFile(original)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), m.from), "the mutant no longer applies")
			mutated, overlay := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
			replace, err := json.Marshal(map[string]map[string]string{"Replace": {original: mutated}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlay, replace, 0o600))
			require.NoError(t, os.WriteFile(mutated, []byte(strings.Replace(string(source), m.from, m.to, 1)), 0o600))
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1",
				"-run=Scenarios|Seeds", ".").CombinedOutput() // A mutant that does not compile fails too, so the output decides.
			require.Regexp(t, brokenPromise, string(output), "the mutant survived")
			t.Log(brokenPromise.FindString(string(output)))
		})
	}
}
