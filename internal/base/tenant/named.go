package tenant

import (
	"sync/atomic"
	"time"
)

// Named is a tenant that an operator has set, with what it has used of this process.
type Named struct {
	Tenant
	*Meter
}

// Meter counts what a tenant has used.
type Meter struct{ Pushes, BytesIn, BytesOut, Nanoseconds atomic.Uint64 }

var named atomic.Pointer[Prefixes[Named]]

// Name replaces the operator's tenants, by prefix, for the whole process.
func Name(tenants map[string]Named) { named.Store(NewPrefixes(tenants)) }

// Spend counts processor time that work on a repository has taken.
func Spend(repo string, took time.Duration) {
	for t := range named.Load().Matching(repo) {
		t.Nanoseconds.Add(uint64(took))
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
