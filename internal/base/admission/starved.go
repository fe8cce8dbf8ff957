package admission

import "time"

// A gateway whose timers are late, although it does not get its processors, is kept from them: by other processes, a quota, or
// its host. Each step of a request is then as late. Lateness alone shows nothing, as the gateway's own work may be the cause:
// SSH and HTTP/2 run on goroutines, whose packets and ciphers come before the gate.
const (
	// A process is starved if its ticks were starvedAfter late on average, before each of the last starvedLooks.
	starvedAfter, starvedLooks = 40 * time.Millisecond, 8
)

// lateness follows how late the gate's ticks are.
type lateness struct {
	// sum and ticks are since the last look.
	sum, ticks time.Duration
	// looks counts the latest in a row that found the ticks late.
	looks int
}

func (l *lateness) add(late time.Duration) { l.sum, l.ticks = l.sum+late, l.ticks+1 }

func (l *lateness) look(getsItsProcessors bool) {
	*l = lateness{looks: streak(l.looks, !getsItsProcessors && l.sum > starvedAfter*l.ticks)}
}

// Starved reports whether the process has kept losing its processors for the last few seconds.
func (g *Gate) Starved() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.usedAt = g.now()
	return g.lateness.looks >= starvedLooks
}
