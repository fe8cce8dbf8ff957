package types

import (
	"slices"
	"time"
)

// Converged reports whether every replica is current, and all are alike.
func (r Repo) Converged() bool {
	return r.Quorum && !slices.ContainsFunc(r.Replicas, func(replica Replica) bool {
		return replica.State != Current || replica.Position != r.Position || replica.Digest != r.Replicas[0].Digest
	})
}

// The states of a Replica. Only verify finds one damaged or incomplete, or fails to check it.
const (
	Current    = "current"
	Stale      = "stale"
	Down       = "down"
	Damaged    = "damaged"
	Unchecked  = "unchecked"
	Incomplete = "incomplete"
)

// GatewayPackIdle is how long a gateway keeps a pack that nobody reads. An erasure has to wait that out.
const GatewayPackIdle = 2 * time.Second

// GatewayRecheck is how often a gateway looks whether a long answer's objects have been destroyed. An erasure waits for that too.
const GatewayRecheck = time.Second

// The states of a NodeRemains, besides Stale and Down.
const (
	// Erased says that a node has carried out every prune and purge.
	Erased = "erased"
	// Erasing says that it is still at work on one.
	Erasing = "erasing"
)
