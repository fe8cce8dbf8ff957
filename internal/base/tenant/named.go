package tenant

import (
	"context"
	"sync/atomic"
	"time"
)

// Named is a tenant that an operator has set, with what it has used of this process.
type Named struct {
	Tenant
	*Meter
}

// Meter counts what a tenant has used.
type Meter struct {
	Pushes, BytesIn, BytesOut, Nanoseconds atomic.Uint64
	// turns is time that Settle has yet to add to Nanoseconds.
	turns atomic.Int64
}

var named atomic.Pointer[Prefixes[Named]]

// Name replaces the operator's tenants, by prefix, for the whole process.
func Name(tenants map[string]Named) { named.Store(NewPrefixes(tenants)) }

// UnbilledKey has a value in the context of the operator's work, such as a backup. That takes its tenant's turns, but is not on its bill.
type UnbilledKey struct{}

// IsUnbilled reports whether ctx has an UnbilledKey.
func IsUnbilled(ctx context.Context) bool { return ctx.Value(UnbilledKey{}) != nil }

// Spend counts processor time that work on a repository has taken.
func Spend(repo string, took time.Duration) {
	for t := range named.Load().Matching(presentName(repo)) {
		t.Nanoseconds.Add(uint64(took))
	}
}

// allTurns is the sum of all that Turn was given since the last Settle, whosever it was.
var allTurns atomic.Int64

// Turn counts a stretch of short work by its length, as reading a thread's processor time would cost more than much of that work.
func Turn(repo string, took time.Duration) {
	if tenants := named.Load(); tenants != nil {
		allTurns.Add(int64(took))
		for t := range tenants.Matching(presentName(repo)) {
			t.turns.Add(int64(took))
		}
	}
}

// Settle turns the turns into processor time, given what the whole process has used since the last call.
// On a starved machine a turn is mostly a wait for a processor, and nobody is to pay for that.
func Settle(used time.Duration) {
	part := min(1, float64(used)/float64(max(allTurns.Swap(0), 1)))
	for _, t := range named.Load().All() {
		t.Nanoseconds.Add(uint64(part * float64(t.turns.Swap(0))))
	}
}

// Moved counts the bytes of a client's request about a repository, and of its answer.
func Moved(repo string, in, out int64) {
	for t := range named.Load().Matching(repo) {
		t.BytesIn.Add(uint64(in))
		t.BytesOut.Add(uint64(out))
	}
}

// Pushed counts an accepted change of a repository's references.
func Pushed(repo string) {
	for t := range named.Load().Matching(repo) {
		t.Pushes.Add(1)
	}
}
