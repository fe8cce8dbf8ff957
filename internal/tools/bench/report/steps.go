package report

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"quorate/internal/tools/bench/smart"
)

// The steps of a push, in order. They do not overlap, and add up to its wait. The client gives the time of each request
// and the gateway's log how much of that the gateway saw, so the rest was spent in the network or unread in a socket.
const (
	stepGenerator = iota
	stepGetInTransit
	stepAdvertise
	stepPostInTransit
	stepReceive
	stepQueue
	stepLocate
	stepRead
	stepWebhook
	stepStage
	stepDetect
	stepElect
	stepResolve
	stepCommit
	stepGateway
	stepWhole
)

// stepNames has the access log's own names for the steps that it lists.
var stepNames = [...]string{
	"generator", "GET in transit", "advertise", "POST in transit", "receive", "queue", "locate", "read", "webhook", "stage",
	"detect", "elect", "resolve", "commit", "rest in gateway", "whole push",
}

type stepTimes [len(stepNames)]time.Duration

var pushLine = regexp.MustCompile(` msg=push .*?request=(\w+) .* took=(\S+)((?: [a-z]+=[0-9]\S*s)*)`)

// Step sums up one step of the pushes of a row.
type Step struct {
	Name  string  `json:"name"`
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
	// UsualMs is its mean in the quickest 90% of the pushes, and SlowestMs in the slowest 1%.
	UsualMs   float64 `json:"usual_ms"`
	SlowestMs float64 `json:"slowest_ms"`
	// Longest is the part of the slowest 1% that spent longer in this step than in any other.
	Longest float64 `json:"longest"`
}

// StepRow says where the time of some pushes went.
type StepRow struct {
	Name string `json:"name"`
	// Pushes were answered and have their line in a log. LeftOut counts the others.
	Pushes  int    `json:"pushes"`
	LeftOut int    `json:"left_out"`
	Steps   []Step `json:"steps"`
}

// StepRows has a table for each row that Split would give.
type StepRows []StepRow

// SplitSteps is Split for the steps of the pushes, which it takes from the gateways' logs.
func (w *Waits) SplitSteps(periods []Period, touched func(repo string) bool, logs []string) (StepRows, error) {
	logged := map[string]stepTimes{}
	for _, path := range logs {
		if err := readSteps(path, logged); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if len(logged) == 0 {
		return nil, errors.New("the logs have no push's line in the text format")
	}
	var rows StepRows
	for _, selected := range w.selections(periods, touched) {
		row, pushes := StepRow{Name: selected.row.Name}, []stepTimes{}
		for _, sample := range w.samples {
			if sample.Read || !selected.window.holds(sample.Due) || selected.only != nil && !selected.only(sample) {
				continue
			} else if times, whole := sample.steps(logged); whole {
				pushes = append(pushes, times)
			} else {
				row.LeftOut++
			}
		}
		row.Pushes, row.Steps = len(pushes), sumUp(pushes)
		rows = append(rows, row)
	}
	return rows, nil
}

// readSteps adds what a log says of each push, by its id. The whole is then the gateway's part of it.
func readSteps(path string, into map[string]stepTimes) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	plain, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(plain)
	for lines.Scan() {
		match := pushLine.FindStringSubmatch(lines.Text())
		if match == nil {
			continue
		}
		var times stepTimes
		if times[stepWhole], err = time.ParseDuration(match[2]); err != nil {
			return err
		}
		times[stepGateway] = times[stepWhole]
		for field := range strings.FieldsSeq(match[3]) {
			name, text, _ := strings.Cut(field, "=")
			if step := slices.Index(stepNames[:], name); step >= 0 {
				if times[step], err = time.ParseDuration(text); err != nil {
					return err
				}
				times[stepGateway] -= times[step]
			}
		}
		into[match[1]] = times
	}
	return lines.Err()
}

// steps reports false for a push that failed, as it is charged a time that it did not take.
func (s Sample) steps(logged map[string]stepTimes) (times stepTimes, whole bool) {
	r := s.Requests
	if r == nil || s.Outcome == smart.Refused || s.Outcome == smart.Unknown {
		return times, false
	}
	times, whole = logged[r.ID]
	times[stepGenerator] = s.End - s.Due - r.Get - r.Post
	times[stepGetInTransit] = r.Get - times[stepAdvertise]
	times[stepPostInTransit] = r.Post - (times[stepWhole] - times[stepAdvertise])
	times[stepWhole] = s.End - s.Due
	return times, whole
}

// sumUp leaves out the steps that no push took.
func sumUp(pushes []stepTimes) (steps []Step) {
	if len(pushes) == 0 {
		return nil
	}
	slices.SortFunc(pushes, func(a, b stepTimes) int { return cmp.Compare(a[stepWhole], b[stepWhole]) })
	usual, slowest := pushes[:max(len(pushes)*90/100, 1)], pushes[len(pushes)*99/100:]
	for step, name := range stepNames {
		took := make([]time.Duration, len(pushes))
		for i := range pushes {
			took[i] = pushes[i][step]
		}
		s := Step{Name: name, UsualMs: meanMs(took[:len(usual)]), SlowestMs: meanMs(took[len(took)-len(slowest):])}
		for _, push := range slowest {
			if step != stepWhole && push[step] == slices.Max(push[:stepWhole]) {
				s.Longest += 1 / float64(len(slowest))
			}
		}
		if slices.Sort(took); took[len(took)-1] > 0 {
			s.P50Ms, s.P99Ms = milliseconds(took[len(took)/2]), milliseconds(took[len(took)*99/100])
			steps = append(steps, s)
		}
	}
	return steps
}

func meanMs(times []time.Duration) (mean float64) {
	for _, took := range times {
		mean += milliseconds(took) / float64(len(times))
	}
	return mean
}

// WriteText prints each row's table.
func (rows StepRows) WriteText(out io.Writer) {
	for _, row := range rows {
		fmt.Fprintf(out, "%s: %d pushes, and %d that failed or are in no log\n", row.Name, row.Pushes, row.LeftOut)
		table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
		fmt.Fprintln(table, "\tp50 ms\tp99 ms\tmean in the quickest 90%\tin the slowest 1%\ttheir longest step\t")
		for _, s := range row.Steps {
			fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.0f%%\t\n", s.Name, s.P50Ms, s.P99Ms, s.UsualMs, s.SlowestMs, 100*s.Longest)
		}
		table.Flush()
	}
}
