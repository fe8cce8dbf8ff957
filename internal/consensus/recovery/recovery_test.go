package recovery

import (
	"log/slog"
	"testing"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// steppedEnv has a clock that moves only in step, and every peer is up.
type steppedEnv struct {
	protocol.Env
	now    time.Time
	timers map[time.Time][]func()
	events int
}

func (e *steppedEnv) Now() time.Time           { return e.now }
func (*steppedEnv) Random() uint64             { return 1 }
func (*steppedEnv) UpFor(string) time.Duration { return time.Hour }

// NewTimer serves only the table of calls, and no call is made.
func (*steppedEnv) NewTimer(func()) protocol.Timer { return nil }

func (e *steppedEnv) After(d time.Duration, fn func()) {
	at := e.now.Add(d)
	e.timers[at] = append(e.timers[at], fn)
}

// step runs the events that are due, and then lets a millisecond pass.
func (e *steppedEnv) step() {
	for i := 0; i < len(e.timers[e.now]); i++ {
		e.events++
		e.timers[e.now][i]()
	}
	e.now = e.now.Add(time.Millisecond)
}

type newDisk struct{ Disk }

func (newDisk) Watermark() *pb.Watermark { return &pb.Watermark{Disk: 1} }

// A review walks every group. With one for each change, a node answered no push while a peer's disk was being refilled.
func TestChangesOfTheMapShareAReview(t *testing.T) {
	env := &steppedEnv{timers: map[time.Time][]func(){}}
	r := New(Options{
		Env: env, Self: "a", Map: protocol.NewMap(4), Log: slog.New(slog.DiscardHandler), Disk: newDisk{},
		Start: Start{NewDisk: true, ControlUp: true},
	})
	const gaps = 5
	for end := env.now.Add(gaps * reviewGap); !env.now.After(end); env.step() {
		r.MapChanged()
	}
	if env.events == 0 || env.events > gaps {
		t.Errorf("a change every millisecond for %v caused %d reviews, want from 1 to %d", gaps*reviewGap, env.events, gaps)
	}
}
