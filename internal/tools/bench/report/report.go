// Package report turns the samples of a run into figures, and prints and merges those.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

// Sample is one push or read. Times count from the end of the warm-up.
type Sample struct {
	Due, End time.Duration
	// Late is how long after Due the generator got to it.
	Late      time.Duration
	Repo      int32
	PackBytes int32
	// A read that succeeds counts as acknowledged, and one that fails as refused.
	Outcome smart.Outcome
	Read    bool
	// Dropped says that the generator had no connection for it.
	Dropped bool
	// Group, unless empty, names a row that the sample is in besides the others.
	Group string
	// Requests is set for a push that sent its POST, if the waits are to be saved.
	Requests *Requests
}

// Requests is what a client knows of a push's two requests.
type Requests struct {
	Get, Post time.Duration
	// ID names the POST in the log of the Gateway.
	ID, Gateway string
}

// Series sums up the pushes, or the reads, that were due in some period.
type Series struct {
	// PerSecond counts successes by when they ended, so a backlog adds nothing to it.
	PerSecond float64 `json:"per_second"`
	OK        int     `json:"ok"`
	Lost      int     `json:"lost"`
	Refused   int     `json:"refused"`
	Unknown   int     `json:"unknown"`
	// WaitMs runs from the due time. A failure is charged at least the timeout.
	WaitMs Histogram `json:"wait_ms"`
	// FailureMs is how long the failures really took.
	FailureMs Histogram `json:"failure_ms"`
}

// Failed counts what got neither success nor the answer that it lost a race.
func (s *Series) Failed() int { return s.Refused + s.Unknown }

func (s *Series) add(sample Sample, timeout time.Duration) {
	wait := sample.End - sample.Due
	if sample.Dropped {
		wait = timeout
	}
	*[...]*int{smart.Acknowledged: &s.OK, smart.Lost: &s.Lost, smart.Refused: &s.Refused, smart.Unknown: &s.Unknown}[sample.Outcome]++
	if sample.Outcome == smart.Refused || sample.Outcome == smart.Unknown {
		s.FailureMs.Add(milliseconds(wait))
		wait = max(wait, timeout)
	}
	s.WaitMs.Add(milliseconds(wait))
}

func (s *Series) merge(other Series) {
	s.PerSecond += other.PerSecond
	s.OK, s.Lost, s.Refused, s.Unknown = s.OK+other.OK, s.Lost+other.Lost, s.Refused+other.Refused, s.Unknown+other.Unknown
	s.WaitMs.merge(other.WaitMs)
	s.FailureMs.merge(other.FailureMs)
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// Row is the figures of one period, on some or all repositories.
type Row struct {
	Name   string `json:"name"`
	Pushes Series `json:"pushes"`
	Reads  Series `json:"reads"`
	// Cost is set for whole periods, if the servers ran on this machine.
	Cost *Cost `json:"cost,omitempty"`
}

func (r *Row) series(sample Sample) *Series {
	if sample.Read {
		return &r.Reads
	}
	return &r.Pushes
}

// Report is the result of one run, or of several at once.
type Report struct {
	Workload string `json:"workload"`
	// Server is "quorate", or the version of stock Git.
	Server string `json:"server"`
	// Repos is the name of the repository, or what the names begin with.
	Repos   string    `json:"repos"`
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`
	Rows    []Row     `json:"rows"`
	// Periods has a row for each period of the length that was asked for.
	Periods []Row `json:"periods,omitempty"`
	// Crowds is set if clients raced for shared branches.
	Crowds []Crowd  `json:"crowds,omitempty"`
	Clones []Clones `json:"clones,omitempty"`
	// Landing is set if the server landed the commits.
	Landing *Landing `json:"landing,omitempty"`
	// CheckedOutMB is the size of the packs that checkouts received, warm-up included.
	CheckedOutMB float64 `json:"checked_out_mb,omitempty"`
	// Timeline has a row for each second.
	Timeline  []Row     `json:"timeline"`
	PackBytes Histogram `json:"pack_bytes"`
	// RoundTripMs is the wait for a request that a gateway answers by itself.
	RoundTripMs Histogram `json:"round_trip_ms"`
	// LateMs is the part of each wait that passed before the generator began on it.
	LateMs Histogram `json:"generator_late_ms"`
	Cores  float64   `json:"generator_cores"`
	// Idle is the part of the time in which the generator's processors had nothing to do.
	Idle float64 `json:"generator_idle"`
	// Dropped counts the work that it had no connection for.
	Dropped int `json:"generator_dropped"`
	// Stolen is the part of this machine's working time in which its host ran something else.
	Stolen float64 `json:"stolen"`
	// Errors counts the failures by their text, warm-up included.
	Errors map[string]int  `json:"errors"`
	Check  history.Verdict `json:"check"`
}

// KeptUp reports whether the generator had time and connections to spare, so that the figures are the servers'.
func (r *Report) KeptUp() bool {
	const leastIdle, mostLateMs = 0.2, 10
	return r.Dropped == 0 && r.Idle >= leastIdle && r.LateMs.Quantile(0.99) <= mostLateMs
}

// Landing describes a run of landings, warm-up included.
type Landing struct {
	// Commits counts those that landed, and Merged those of them whose file had changed since their base.
	Commits int `json:"commits"`
	Merged  int `json:"merged"`
}

// Clones times the clones of one kind that ran beside the load, warm-up included.
type Clones struct {
	Kind   string    `json:"kind"`
	TookMs Histogram `json:"took_ms"`
}

// Merge adds the report of a generator that ran beside r's with the same settings.
func (r *Report) Merge(other *Report) error {
	sameName := func(a, b Row) bool { return a.Name == b.Name }
	if r.Workload != other.Workload || !slices.EqualFunc(r.Rows, other.Rows, sameName) || len(r.Timeline) != len(other.Timeline) || len(r.Periods) != len(other.Periods) {
		return errors.New("the reports differ in workload, duration, window or nodes")
	}
	if r.Start.Sub(other.Start).Abs() > time.Second {
		return errors.New("the runs began over a second apart, so their rates do not add up: use --start-at")
	}
	for _, pair := range [][2][]Row{{r.Rows, other.Rows}, {r.Periods, other.Periods}, {r.Timeline, other.Timeline}} {
		for i, row := range pair[1] {
			pair[0][i].Pushes.merge(row.Pushes)
			pair[0][i].Reads.merge(row.Reads)
			pair[0][i].Cost = nil // Each generator divided it by its own pushes alone.
		}
	}
	if !slices.Contains(strings.Fields(r.Repos), other.Repos) {
		r.Repos += " " + other.Repos
	}
	r.mergeCrowds(other.Crowds)
	r.Clones = append(r.Clones, other.Clones...)
	r.PackBytes.merge(other.PackBytes)
	r.RoundTripMs.merge(other.RoundTripMs)
	r.LateMs.merge(other.LateMs)
	r.Cores += other.Cores
	r.CheckedOutMB += other.CheckedOutMB
	r.Idle, r.Stolen, r.Dropped = min(r.Idle, other.Idle), max(r.Stolen, other.Stolen), r.Dropped+other.Dropped
	if r.Errors == nil {
		r.Errors = map[string]int{}
	}
	for text, count := range other.Errors {
		r.Errors[text] += count
	}
	r.Check.Pushes += other.Check.Pushes
	r.Check.Listings += other.Check.Listings
	r.Check.Breaches = append(r.Check.Breaches, other.Check.Breaches...)
	return nil
}

// MergeFiles adds up the reports in one or more JSON files.
func MergeFiles(paths []string) (*Report, error) {
	var sum *Report
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		next := &Report{}
		err = json.Unmarshal(data, next)
		switch {
		case err != nil:
		case len(next.Rows) == 0:
			err = errors.New("not a report")
		case sum == nil:
			sum = next
		default:
			err = sum.Merge(next)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return sum, nil
}
