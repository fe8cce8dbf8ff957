package router

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/base/admission"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Cluster is how a gateway, or anything else, pushes to and reads from
// repositories. Its methods block, retry and fail over by themselves.
type Cluster interface {
	// Push applies push at most once and returns its true answer. It chooses
	// the push's id, and sets its time if that is zero. Pack is the inline pack
	// that push.Pack describes. A push cannot be cancelled; the wait is bounded.
	Push(repo string, push *pb.Push, pack []byte) Answer
	// Locate finds a position that includes every push acknowledged before the
	// call. Concurrent calls for one repository share their messages. Next, if
	// not nil, is the Read that the caller expects to make, which may then need
	// no messages of its own. It must not change afterwards.
	Locate(ctx context.Context, repo string, next *pb.Read) (Place, error)
	// Read asks one of the place's replicas, or another if that is slow or
	// fails. It sets read.Min. With no read.What it returns the state alone.
	Read(ctx context.Context, place Place, read *pb.Read) (*pb.Reading, error)
	// ReadSpans returns some of a repository's references, as a majority shows them, or ErrUnconfirmed.
	ReadSpans(ctx context.Context, repo string, read *pb.ReadRefs) (Confirmed, error)
	// Inspect asks every replica of a repository for its state.
	Inspect(ctx context.Context, repo string) (Inspection, error)
}

// Status is how a push ended.
type Status int

const (
	// Refused means that the push did not apply and never will.
	Refused Status = iota
	// Decided means that a majority agreed on the outcome. If that is ACCEPTED, the push is durable.
	Decided
	// Unknown means that the push applies whole or not at all.
	Unknown
)

// Answer is the end of a push.
type Answer struct {
	Status Status
	// ID is the id of the last submission, for logs.
	ID []byte
	// Outcome and Position are set if the push was decided. For a repeated
	// key they are the first push's.
	Outcome  *pb.Outcome
	Position uint64
	// Shown is what clients see for Position, if the push was accepted.
	Shown protocol.Position
	// Err says why it was not. The cluster's reasons are ErrNoQuorum and admission.ErrBusy.
	Err error
	// Failover is zero for a push that went to a known coordinator, and was answered by it.
	Failover Failover
}

// Failover is the time that a change of coordinator cost a push. Its parts do not overlap.
type Failover struct {
	// Detect is the wait for submissions that their coordinator did not decide, until it was doubted or said so.
	Detect time.Duration
	// Elect is the search for a coordinator, with its claim.
	Elect time.Duration
	// Resolve is finding out whether those submissions applied (rule 11).
	Resolve time.Duration
}

// Place says where a read may be served. Any state of the same lineage at
// Position or later will do, a cached one too. Position 0 is a name never used.
type Place struct {
	Repo     string
	Position uint64
	Lineage  uint64
	// Reopening is the protocol.ReopeningID of the group.
	Reopening uint64
	// Timelines are the repository's, if the place is from Current.
	Timelines protocol.Timelines
	// ID is protocol.ShortID of the entry at Position, or zero if that is not known.
	ID uint64
	// Nodes lists the group's nodes, those known to be at Position first.
	Nodes []string
	// Avoid lists those of them that are down, slow or stale, and Near those of the rest that are in this process's zone.
	Avoid, Near []string
	Early       Early
}

// At returns the position of the entry with a number, in the place's lineage.
func (place Place) At(index uint64) protocol.Position {
	return protocol.PositionIn(place.Lineage, index)
}

// Early is a read that was served while the place was being located, perhaps at too low a position.
type Early struct {
	Read    *pb.Read
	Reading *pb.Reading
}

// Answers reports whether the early reading will do for read at place.
func (place Place) Answers(read *pb.Read) bool {
	early := place.Early
	return early.Reading != nil && early.Reading.State.GetPosition() >= place.Position && early.Read.EqualVT(read)
}

// Inspection describes each replica of a repository.
type Inspection struct {
	// Coordinator is the node that coordinates the group, or would if asked.
	Coordinator string
	Replicas    []Replica
	Lineage     uint64
}

// Replica is one node's copy. State is nil if the node is down or the name was never used there.
type Replica struct {
	Node  string
	Down  bool
	Stale bool
	// Diverged says why it is stale: not only behind, but suspected of differing from the others.
	Diverged bool
	State    *pb.State
	// Member says that the disk which answered is the one that the map names.
	Member bool
}

// Survey is what a node found when it compared itself with its peers.
type Survey struct {
	// Disk is the node's present disk id.
	Disk uint64
	// Stale counts its stale replicas, and Names has some of them.
	Stale int
	Names []string
	// OldDisk says that some process has shown its disk to be an old copy, and that it has not recovered.
	OldDisk bool
	// Repaired counts the repairs that it has finished since its start.
	Repaired int
	// Incompatible says that it runs, but shares no wire version with the asker. Nothing else is set then.
	Incompatible bool
	// Unchecked lists the peers that it could not compare itself with.
	Unchecked []string
	// Health is the node's, as the asker finds it, and SlowPeers names the peers that the node finds slow.
	Health    protocol.Health
	SlowPeers []string
	// UpFor is how long it has answered the asker without a break.
	UpFor time.Duration
	// WaitingGroups counts the groups in which it does not count yet since its start. Awaited names the peers that it needs and are down.
	WaitingGroups int
	Awaited       []string
	// HeldGroups has, in order, the groups that wait for those peers.
	HeldGroups []uint32
	// Peers, in order, and SharedDigests answer a survey that asks only for digests.
	Peers         []string
	SharedDigests []uint64
	// LeftoverGroups counts the groups that it still holds though it is no member, and LeftoverNames has some of their repositories.
	LeftoverGroups int
	LeftoverNames  []string
	// Overruled has the first of its copies of pushes that the other members went on without.
	Overruled      []*pb.AsideCopy
	OverruledCount int
}

var (
	// ErrNoAnswer says that a node is down or silent.
	ErrNoAnswer = errors.New("the node is not answering")
	// ErrNoQuorum is in every failure for want of a majority of a repository's replicas.
	ErrNoQuorum    = errors.New("no quorum")
	errNoMajority  = noQuorum("a majority of this repository's replicas is not answering; try again later")
	errLate        = noQuorum("a majority of this repository's replicas is up, but did not answer in time; try again later")
	errUncommitted = noQuorum("a majority of this repository's replicas answers, but has not committed its last push; try again later")
	errReopened    = noQuorum("the repository was reopened from a survivor while the push was in flight")
	errBacklog     = fmt.Errorf("%w: this repository's nodes have more work than they can do now; try again shortly", admission.ErrBusy)
	errInterrupted = fmt.Errorf("%w: the repository's coordinator kept changing during the push; try again shortly", admission.ErrBusy)
	errOverrun     = fmt.Errorf("%w: the replicas are still at work on the push", admission.ErrBusy)
	// ErrReopened says that a read began before a reopening or a handover, and ended after it.
	ErrReopened = noQuorum("the repository's group was reopened during the request; try again")
	// ErrUnsupported says that every replica that is up runs a version that is too old for the read.
	ErrUnsupported = errors.New("unsupported: the repository's nodes must be upgraded first")
	// ErrRevoked refuses a push, as one of its credentials has been changed since its gateway checked them, or may have been.
	ErrRevoked = errors.New("the token or key has just been revoked or changed")
	// ErrTrimmed says that no replica has the entries asked for any more.
	ErrTrimmed = errors.New("history does not reach that position")
)

func noQuorum(detail string) error { return fmt.Errorf("%w: %s", ErrNoQuorum, detail) }
