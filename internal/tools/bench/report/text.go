package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"quorate/internal/git/wire"
	"quorate/internal/tools/bench/history"
)

// WriteText prints a short table, and last a line that sums it up.
func (r *Report) WriteText(out io.Writer, timeline bool) {
	fmt.Fprintf(out, "%s against %s for %.0f s, on %s\n", r.Workload, r.Server, r.Seconds, r.Repos)
	rows := slices.Concat(r.Periods, r.Rows)
	if timeline {
		rows = slices.Concat(r.Timeline, rows)
	}
	writeTable(out, rows)
	for _, crowd := range r.Crowds {
		crowd.writeText(out)
	}
	if l := r.Landing; l != nil {
		fmt.Fprintf(out, "landed: %d commits, %d by merging lines\n", l.Commits, l.Merged)
	}
	for _, c := range r.Clones {
		fmt.Fprintf(out, "%s clones: %d, p50 %.1f s, max %.1f s\n", c.Kind, c.TookMs.Count, c.TookMs.Quantile(0.5)/1000, c.TookMs.Max/1000)
	}
	if r.CheckedOutMB > 0 {
		fmt.Fprintf(out, "checked out: %.0f MB\n", r.CheckedOutMB)
	}
	fmt.Fprintf(out, "bare round trip: p50 %.2f ms, p99 %.2f ms\n", r.RoundTripMs.Quantile(0.5), r.RoundTripMs.Quantile(0.99))
	fmt.Fprintf(out, "packs: p50 %.0f B, p99 %.0f B, max %.0f B\n", r.PackBytes.Quantile(0.5), r.PackBytes.Quantile(0.99), r.PackBytes.Max)
	r.writeGenerator(out)
	if all := r.Rows[0]; all.Pushes.Failed()+all.Reads.Failed() > 0 {
		fmt.Fprintf(out, "failures took: p99 %.1f ms for pushes, %.1f ms for reads\n", all.Pushes.FailureMs.Quantile(0.99), all.Reads.FailureMs.Quantile(0.99))
	}
	for _, text := range slices.Sorted(maps.Keys(r.Errors)) {
		fmt.Fprintf(out, "failed %d times: %q\n", r.Errors[text], text)
	}
	WriteVerdict(out, r.Check)

	var parts []string
	for _, row := range r.Rows {
		if row.Name != "all" || len(r.Rows) == 1 {
			parts = append(parts, row.summary())
		}
	}
	fmt.Fprintf(out, "result: %s; %d broken promises\n", strings.Join(parts, "; "), len(r.Check.Breaches))
}

func (r *Report) writeGenerator(out io.Writer) {
	verdict := "had time to spare"
	if !r.KeptUp() {
		verdict = "DID NOT KEEP UP"
	}
	fmt.Fprintf(out, "generator: %s; %.1f cores, with its processors %.0f%% idle; late by p99 %.2f ms, max %.2f ms; the host stole %.1f%%\n",
		verdict, r.Cores, 100*r.Idle, r.LateMs.Quantile(0.99), r.LateMs.Max, 100*r.Stolen)
}

func writeTable(out io.Writer, rows []Row) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	costs := slices.ContainsFunc(rows, func(row Row) bool { return row.Cost != nil })
	fmt.Fprint(table, "\tpushes/s\tp50 ms\tp99 ms\tmax ms\tlost\trefused\tunknown\treads/s\tp50 ms\tp99 ms\tmax ms\tfailed\t")
	if costs {
		fmt.Fprint(table, costHeadings)
	}
	for _, row := range rows {
		fmt.Fprintf(table, "\n%s\t%s\t%d\t%d\t%d\t%s\t%d\t",
			row.Name, row.Pushes.cells(), row.Pushes.Lost, row.Pushes.Refused, row.Pushes.Unknown, row.Reads.cells(), row.Reads.Failed())
		if costs {
			fmt.Fprint(table, row.Cost.cells())
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

// WriteVerdict prints what the checker found.
func WriteVerdict(out io.Writer, v history.Verdict) {
	for _, breach := range v.Breaches {
		fmt.Fprintln(out, "BROKEN:", wire.Printable(breach.String()))
	}
	fmt.Fprintf(out, "checked: %d pushes and %d listings\n", v.Pushes, v.Listings)
}

func (s *Series) cells() string {
	return fmt.Sprintf("%.1f\t%.1f\t%.1f\t%.1f", s.PerSecond, s.WaitMs.Quantile(0.5), s.WaitMs.Quantile(0.99), s.WaitMs.Max)
}

func (r *Row) summary() string {
	text := fmt.Sprintf("%s: %.1f pushes/s, p99 %.1f ms, max %.1f ms", r.Name, r.Pushes.PerSecond, r.Pushes.WaitMs.Quantile(0.99), r.Pushes.WaitMs.Max)
	if r.Reads.WaitMs.Count > 0 {
		text += fmt.Sprintf(", %.0f reads/s, p99 %.1f ms", r.Reads.PerSecond, r.Reads.WaitMs.Quantile(0.99))
	}
	return fmt.Sprintf("%s, %d failed", text, r.Pushes.Failed()+r.Reads.Failed())
}
