package report

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"quorate/internal/tools/bench/smart"
)

// A file of waits is CSV, compressed with gzip, with a line for each push and read. Its times are those
// of the clock, so the files of generators that ran side by side can be cut at a fault afterwards.
// The columns after the first leastColumns are empty but for a push that sent its POST, and an earlier release's file lacks them.
var waitColumns = []string{"due_unix_ms", "repository", "kind", "outcome", "wait_ms", "get_ms", "post_ms", "pack_bytes", "gateway", "request"}

const leastColumns = 5

var (
	kinds    = map[bool]string{false: "push", true: "read"}
	outcomes = []smart.Outcome{smart.Acknowledged, smart.Lost, smart.Refused, smart.Unknown}
)

// SaveWaits writes the samples that were due after the warm-up, which ended at zero. A failure is charged at least the timeout.
func (s *Samples) SaveWaits(path string, zero time.Time, timeout time.Duration, name func(repo int32) string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressed := gzip.NewWriter(file)
	lines := csv.NewWriter(compressed)
	_ = lines.Write(waitColumns) // Error reports any failure.
	for _, chunk := range s.chunks {
		for _, sample := range chunk {
			if sample.Due < 0 {
				continue
			}
			fields := make([]string, 0, len(waitColumns))
			fields = append(fields, strconv.FormatInt(zero.Add(sample.Due).UnixMilli(), 10), name(sample.Repo),
				kinds[sample.Read], sample.Outcome.String(), formatMs(sample.charge(timeout)))
			if r := sample.Requests; r != nil {
				fields = append(fields, formatMs(r.Get), formatMs(r.Post), strconv.Itoa(int(sample.PackBytes)), r.Gateway, r.ID)
			}
			_ = lines.Write(fields[:len(waitColumns)])
		}
	}
	lines.Flush()
	return errors.Join(lines.Error(), compressed.Close(), file.Close())
}

func formatMs(d time.Duration) string { return strconv.FormatFloat(milliseconds(d), 'f', 2, 64) }

func parseMs(text string) (time.Duration, error) { return time.ParseDuration(text + "ms") }

func (s Sample) charge(timeout time.Duration) time.Duration {
	if s.Outcome == smart.Refused || s.Outcome == smart.Unknown {
		return max(s.End-s.Due, timeout)
	}
	return s.End - s.Due
}

// Waits is what some files of waits hold. Its samples' times count from 1970.
type Waits struct {
	samples []Sample
	repos   []string
	numbers map[string]int32
}

// LoadWaits reads files that SaveWaits wrote.
func LoadWaits(paths []string) (*Waits, error) {
	w := &Waits{numbers: map[string]int32{}}
	for _, path := range paths {
		if err := w.load(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return w, nil
}

func (w *Waits) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	plain, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return err
	}
	lines := csv.NewReader(plain)
	lines.ReuseRecord = true
	if first, err := lines.Read(); err != nil || !slices.Equal(first, waitColumns) && !slices.Equal(first, waitColumns[:leastColumns]) {
		return errors.New("not a file of waits")
	}
	for {
		fields, err := lines.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if err := w.add(fields); err != nil {
			return err
		}
	}
}

func (w *Waits) add(fields []string) error {
	dueMs, dueErr := strconv.ParseInt(fields[0], 10, 64)
	wait, waitErr := parseMs(fields[4])
	requests, requestsErr := parseRequests(fields[leastColumns:])
	outcome := slices.IndexFunc(outcomes, func(o smart.Outcome) bool { return o.String() == fields[3] })
	if dueErr != nil || waitErr != nil || requestsErr != nil || outcome < 0 {
		return fmt.Errorf("%q is not a wait", fields)
	}
	repo, known := w.numbers[fields[1]]
	if !known {
		repo, w.repos = int32(len(w.repos)), append(w.repos, fields[1])
		w.numbers[fields[1]] = repo
	}
	due := time.Duration(dueMs) * time.Millisecond
	w.samples = append(w.samples, Sample{Due: due, End: due + wait, Repo: repo, Read: fields[2] == kinds[true], Outcome: outcomes[outcome], Requests: requests})
	return nil
}

func parseRequests(fields []string) (*Requests, error) {
	if len(fields) == 0 || fields[0] == "" {
		return nil, nil
	}
	get, getErr := parseMs(fields[0])
	post, postErr := parseMs(fields[1])
	return &Requests{Get: get, Post: post, Gateway: fields[3], ID: fields[4]}, errors.Join(getErr, postErr)
}

// DropBusiest leaves out so many of the repositories with the most samples.
func (w *Waits) DropBusiest(count int) {
	counts, ranked := make([]int, len(w.repos)), make([]int, len(w.repos))
	for _, sample := range w.samples {
		counts[sample.Repo]++
		ranked[sample.Repo] = int(sample.Repo)
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(counts[b], counts[a]) })
	for _, repo := range ranked[:min(count, len(ranked))] {
		counts[repo] = 0
	}
	w.samples = slices.DeleteFunc(w.samples, func(sample Sample) bool { return counts[sample.Repo] == 0 })
}

// Rows is a table of figures.
type Rows []Row

// WriteText prints the rows under their headings.
func (r Rows) WriteText(out io.Writer) { writeTable(out, r) }

// Period is a window with a name.
type Period struct {
	Name string
	Window
}

// Split returns a row for each period. Unless touched is nil, two more follow it: for the repositories that this picks, and for the others.
func (w *Waits) Split(periods []Period, touched func(repo string) bool) Rows {
	selections := w.selections(periods, touched)
	for _, sample := range w.samples {
		for _, selected := range selections {
			selected.add(sample, 0)
		}
	}
	return rowsOf(selections, nil)
}

func (w *Waits) selections(periods []Period, touched func(repo string) bool) (selections []*selection) {
	var picked []bool
	for i := 0; touched != nil && i < len(w.repos); i++ {
		picked = append(picked, touched(w.repos[i]))
	}
	for _, p := range periods {
		selections = append(selections, &selection{row: Row{Name: p.Name}, window: p.Window})
		if touched != nil {
			selections = append(selections,
				&selection{row: Row{Name: p.Name + ", touched"}, window: p.Window, only: func(s Sample) bool { return picked[s.Repo] }},
				&selection{row: Row{Name: p.Name + ", others"}, window: p.Window, only: func(s Sample) bool { return !picked[s.Repo] }})
		}
	}
	return selections
}
