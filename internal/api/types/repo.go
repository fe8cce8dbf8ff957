package types

import (
	"slices"
	"time"
)

// CreateRequest is the optional body of a create.
type CreateRequest struct {
	DefaultBranch string `json:"default_branch,omitempty"`
	ObjectFormat  string `json:"object_format,omitempty"`
	Landing       bool   `json:"landing,omitempty"`
	Blocked       bool   `json:"blocked,omitempty"`
}

// Summary is a repository at one position.
type Summary struct {
	Name         string    `json:"name"`
	Generation   uint64    `json:"generation"`
	Head         string    `json:"head"`
	Position     uint64    `json:"position"`
	ObjectFormat string    `json:"object_format"`
	Deleted      time.Time `json:"deleted,omitzero"`
	// Purged says that a deleted repository's contents are destroyed, and its name is free.
	Purged bool `json:"purged,omitempty"`
}

// Repo is a repository and its replicas.
type Repo struct {
	Summary
	// Quorum is false if no majority answered, so that the summary may be out of date.
	Quorum      bool      `json:"quorum"`
	Coordinator string    `json:"coordinator"`
	Replicas    []Replica `json:"replicas"`
}

// Converged reports whether every replica is current, and all are alike.
func (r Repo) Converged() bool {
	return r.Quorum && !slices.ContainsFunc(r.Replicas, func(replica Replica) bool {
		return replica.State != Current || replica.Position != r.Position || replica.Digest != r.Replicas[0].Digest
	})
}

// Replica is one node's copy.
type Replica struct {
	Node     string `json:"node"`
	State    string `json:"state"`
	Position uint64 `json:"position"`
	Digest   string `json:"digest"`
}

// The states of a Replica. Only verify finds one damaged.
const (
	Current = "current"
	Stale   = "stale"
	Down    = "down"
	Damaged = "damaged"
)

// RepoPage is some repositories in order of name. It may be short, or empty, and still have a next.
type RepoPage struct {
	Repos []Summary `json:"repos"`
	// Next is the following page's after. The last page has none.
	Next string `json:"next,omitempty"`
}

// Description is all of a repository but its references, at one position.
type Description struct {
	Summary
	// Version changes with every write. Unlike a position it is never repeated, even in a reopened group.
	Version  string   `json:"version"`
	Settings Settings `json:"settings"`
	// Pruned is when its unreachable objects were last ordered destroyed.
	Pruned time.Time `json:"pruned,omitzero"`
}
