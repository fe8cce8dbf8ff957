package report

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"quorate/internal/dev/bench/smart"
)

// Window is a period of a run, such as that of a fault.
type Window struct{ From, To time.Duration }

// UnmarshalText reads a window such as 10s-12s.
func (w *Window) UnmarshalText(text []byte) (err error) {
	from, to, _ := strings.Cut(string(text), "-")
	if w.From, err = time.ParseDuration(from); err == nil {
		w.To, err = time.ParseDuration(to)
	}
	if err != nil || w.From >= w.To {
		return fmt.Errorf("%q is not a period such as 10s-12s", text)
	}
	return nil
}

func (w Window) holds(t time.Duration) bool { return w.From <= t && t < w.To }

const (
	// chunkSamples keeps Add from ever copying much while others wait.
	chunkSamples  = 4096
	maxErrorTexts = 100
)

// Samples collects the samples of a run. It is safe for concurrent use.
type Samples struct {
	mu     sync.Mutex
	chunks [][]Sample
	errors map[string]int
}

// Add keeps a sample.
func (s *Samples) Add(sample Sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) == chunkSamples {
		s.chunks = append(s.chunks, make([]Sample, 0, chunkSamples))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = append(*last, sample)
}

// Explain counts the reason for a failure.
func (s *Samples) Explain(text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.errors == nil {
		s.errors = map[string]int{}
	}
	if s.errors[text] == 0 && len(s.errors) >= maxErrorTexts {
		text = "others"
	}
	s.errors[text]++
}

// Breakdown says which rows a report has.
type Breakdown struct {
	Duration, Timeout time.Duration
	// Window, unless zero, gets a row, and so does the calm before it.
	Window Window
	// Touched, unless nil, picks the repositories that get rows of their own.
	Touched func(repo int32) bool
}

// Tally works out the figures. Nothing may be added any more.
func (s *Samples) Tally(b Breakdown) *Report {
	type selection struct {
		Window
		touchedOnly bool
	}
	whole := Window{0, b.Duration}
	r := &Report{Seconds: b.Duration.Seconds(), Errors: s.errors}
	var selections []selection
	addRows := func(name string, w Window) {
		r.Rows, selections = append(r.Rows, Row{Name: name}), append(selections, selection{w, false})
		if b.Touched != nil {
			r.Rows, selections = append(r.Rows, Row{Name: name + ", on nodes"}), append(selections, selection{w, true})
		}
	}
	addRows("all", whole)
	if b.Window != (Window{}) {
		addRows("calm", Window{0, b.Window.From})
		addRows("window", b.Window)
	}
	for second := 0; time.Duration(second)*time.Second < b.Duration; second++ {
		r.Timeline = append(r.Timeline, Row{Name: strconv.Itoa(second) + "s"})
	}

	for _, chunk := range s.chunks {
		for _, sample := range chunk {
			succeeded := sample.Outcome == smart.Acknowledged
			for i, selected := range selections {
				if selected.touchedOnly && !b.Touched(sample.Repo) {
					continue
				}
				if selected.holds(sample.Due) {
					r.Rows[i].series(sample).add(sample, b.Timeout)
				}
				if succeeded && selected.holds(sample.End) {
					r.Rows[i].series(sample).PerSecond += 1 / (selected.To - selected.From).Seconds()
				}
			}
			if succeeded && whole.holds(sample.End) {
				r.Timeline[sample.End/time.Second].series(sample).PerSecond++
			}
			if whole.holds(sample.Due) {
				r.Timeline[sample.Due/time.Second].series(sample).add(sample, b.Timeout)
				r.LateMs.Add(milliseconds(sample.Late))
				if sample.PackBytes > 0 {
					r.PackBytes.Add(float64(sample.PackBytes))
				}
			}
		}
	}
	return r
}
