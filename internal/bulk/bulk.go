// Package bulk streams what is too large for a message: staged packs, clones,
// long listings and snapshots. It shares a node's port with messages, but never
// their connections.
package bulk

import (
	"context"
	"errors"
	"fmt"

	"quorate/internal/admission"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
)

// Replica is what a Server needs of its node's replica.
type Replica interface {
	// Await waits until the replica is current for repo, at position least or later.
	Await(ctx context.Context, repo string, least uint64) error
	// Damaged marks the replica diverged and has it repaired.
	Damaged(repo string)
}

// Source says where a read may be served.
type Source struct {
	Repo string
	// Min is the least position.
	Min uint64
	// Nodes are tried in order.
	Nodes []string
}

// Verified is one replica's state, and what is wrong with it.
type Verified struct {
	Repo  string
	State *pb.State
	// Fault is empty if the replica is sound.
	Fault string
}

// Listing selects repositories of one node.
type Listing struct {
	Prefix string
	// After is the last name of the page before.
	After string
	Limit int
	// Deleted asks for tombstones rather than repositories that exist.
	Deleted bool
}

// Listed is one repository of a listing. Its state lacks the settings.
type Listed struct {
	Repo  string
	State *pb.State
	// Changing says that an entry which may have been acknowledged is not in State yet, and may create or delete it.
	Changing bool
}

// Page is part of a node's listing. A short one is the last.
type Page struct {
	Repos []Listed
	// Disk is the node's disk, and Groups those of which it is a member, in order. Of other groups the page proves nothing.
	Disk   uint64
	Groups []uint32
}

var (
	// ErrBusy says that the nodes have too much such work, and that a retry may succeed.
	ErrBusy = fmt.Errorf("%w: too many transfers, try again shortly", admission.ErrBusy)
	// ErrUnavailable says that too few replicas could do the work.
	ErrUnavailable = fmt.Errorf("%w: too few of this repository's replicas are answering", router.ErrNoQuorum)
	// ErrGeneration says that the repository was deleted or made anew.
	ErrGeneration = errors.New("repository was deleted or made anew")
)
