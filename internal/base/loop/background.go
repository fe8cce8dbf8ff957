package loop

import "time"

const (
	// Background work rests while short work waits longer than restAbove for a thread.
	restAbove = time.Millisecond
	// It rests for restFactor times as long as it has worked, so it keeps an eighth of a processor under any load.
	restFactor = 7
	// maxStep is the most that one step counts for. A longer one has mostly waited for a disk or a processor.
	maxStep = 2 * time.Millisecond
)

// Background paces one goroutine's long work that no client waits for, and that cannot be a job. The zero value is ready for use.
type Background struct {
	// workingSince is when it last gave way.
	workingSince time.Duration
}

// Step follows each small step of the work. GiveWay alone leaves that work a third of a single processor, which a
// busy node cannot spare. So Step also rests while short work is queueing, unless the work has fallen behind.
func (b *Background) Step(isBehind bool) {
	worked := now() - b.workingSince
	if worked < giveWayGap {
		return
	}
	if rest := restAfter(worked, Delay()); rest > 0 && !isBehind {
		time.Sleep(rest)
	} else {
		GiveWay()
	}
	b.workingSince = now()
}

func restAfter(worked, delay time.Duration) time.Duration {
	if delay <= restAbove {
		return 0
	}
	return restFactor * min(worked, maxStep)
}
