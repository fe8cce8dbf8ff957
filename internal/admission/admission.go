// Package admission shares a process between repositories, and between kinds of work.
//
// Work takes a Turn from the process's Queue before it computes. A Load says how
// much slower live work is than when this machine is calm, and each Limit on the
// number of turns shrinks while that is too much. A Budget shares out bytes.
//
// Invariants:
//   - While work waits, a free turn goes to the repository that holds the fewest
//     and has had the fewest of late, and within it to each subject in rotation.
//   - The last quarter of the turns go only to repositories that hold none.
//   - A gateway's live work is limited only during a storm or an overload, and a quiet
//     repository's only if quiet repositories are themselves the overload.
//   - No limit falls below its floor, so every class makes progress under any load.
//   - A turn covers computing. Release it before waiting for a client.
package admission

import (
	"errors"
	"runtime"
	"time"
)

// ErrBusy is in every refusal for want of room. The work did nothing, and may be tried again.
var ErrBusy = errors.New("busy")

// Class is a kind of work. Later classes give way to earlier ones.
type Class int

// Push and Read are live work, which somebody waits for and which takes milliseconds. They share their turns.
const (
	// Push is checking and applying a push.
	Push Class = iota
	// Read is a listing, an advertisement or a small fetch.
	Read
	classes
)

func (c Class) String() string {
	return [classes]string{"push", "read"}[c]
}

// Work says whom a turn is for.
type Work struct {
	Class Class
	Repo  string
	// Subject is whom the client's credentials name. It is empty for the cluster's own work.
	Subject string
	// Begun says that the request has already cost something, as every push has.
	// It goes ahead of its repository's new requests, and is not refused to make room.
	Begun bool
}

func (w Work) begun() bool { return w.Begun || w.Class == Push }

// Policy is the rules for one pool of turns.
type Policy struct {
	// The number of turns moves between Least and Most, so as to keep the slowdown of live work at Tolerance.
	Least, Most int
	Tolerance   float64
	// MaxWaiting bounds the queue. When it is full, the longest line's newest work is refused.
	MaxWaiting int
	// MaxWait, unless zero, refuses new work at once if it would wait longer, and any work that has waited twice as long.
	MaxWait time.Duration
}

// Policies has a Policy for each pool.
type Policies struct{ Live Policy }

// NodePolicies returns the policies of a node. Its live work never gives way, and is only put in a fair order.
func NodePolicies() Policies {
	cores := runtime.GOMAXPROCS(0)
	const maxWaiting = 1 << 16
	return Policies{
		Live: Policy{Least: 2 * cores, Most: 2 * cores, MaxWaiting: maxWaiting},
	}
}

// GatewayPolicies returns the policies of a gateway, where a live turn is one call to the cluster.
func GatewayPolicies(maxWaiting int, maxWait time.Duration) Policies {
	p := NodePolicies()
	p.Live = Policy{Least: 1, Most: 1 << 14, Tolerance: 1.35, MaxWaiting: maxWaiting, MaxWait: maxWait}
	return p
}
