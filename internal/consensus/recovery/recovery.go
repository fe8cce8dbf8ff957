// Package recovery lets a node that has restarted count in its groups again (rule 20 of docs/protocol.md).
//
// Nothing on a disk shows whether it is an older copy of itself. So a node assumes after every start that it
// has lost its last writes. Each write that counted toward a majority is also on a peer, and the node asks for those:
//
//	wait.go      a group waits until its members have answered, or are excused
//	holdings.go  the question, the answer, and what the node then knows that it lacks
//	fence.go     no coordinator may still count an acknowledgement of the earlier run
//	silence.go   a member that one finds silent is pinged by the others
//	absence.go   a member that is down is declared absent, so that a later restart need not wait for it
//	excluded.go  the node makes no majority with it meanwhile
//	notes.go     the other members keep a note of that
//	withdraw.go  until it returns
//
// Invariants:
//   - In a group that waits, the replica promises, records and reports nothing.
//   - Afterwards it keeps the highest promise that any member had. For each repository it names the
//     furthest entry that any member had, until it has published that far itself.
//   - A member is a disk. What its node says from another disk is no answer.
//   - While enough members may keep a note, no majority has had both of the two that it names since the keepers caught up.
//     So losing a note is always safe.
package recovery

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

const (
	// reviewGap spaces the attempts at whatever is unfinished. There is no timer while nothing is.
	reviewGap = 200 * time.Millisecond
	// askTimeout covers a peer that lists a page of groups from a slow disk.
	askTimeout = 5 * time.Second
)

// Disk is what recovery needs of the store.
type Disk interface {
	// GroupDigest and Watermark do not block.
	GroupDigest(group uint32) uint64
	Watermark() *pb.Watermark
	List(group uint32) ([]*pb.Summary, error)
	Sync() error
}

// Replica is what recovery needs of the replica, whose Env it shares.
type Replica interface {
	// Promised returns a group's promise, or nil.
	Promised(group uint32) *pb.Epoch
	// Promise raises a group's promise to at least epoch, and reports whether that is durable yet.
	Promise(group uint32, epoch *pb.Epoch) (durable bool)
	// Position returns how far a repository in memory is published, or zero.
	Position(repo string) uint64
	// Learn has the replica catch up with a peer.
	Learn(ahead *pb.Summary, source string)
	// Unfinished lists every repository that may have a recorded entry.
	Unfinished() []string
	// Furthest returns a repository's recorded entry or, if it has none or has lost its packs, the last published one.
	// It blocks, and any goroutine may call it.
	Furthest(repo string) (*pb.Held, error)
}

// Cluster is what recovery needs of the network, the witness and the map. No method blocks.
type Cluster interface {
	// DiskOf returns the disk from which a node was last heard, and how long that had been taking over a write.
	DiskOf(node string) (id uint64, syncDelay time.Duration)
	// GivenUp reports whether a member's disk is known to have failed, or a reopening has gone on without it.
	GivenUp(protocol.Peer) bool
	// Trusted names the last word by which an operator has vouched for this start of the node, or is zero.
	Trusted() int64
	// TrustDisks reports whether the operator has said that no disk is ever put back.
	TrustDisks() bool
	// Waive says that the node has done without a member on one of those grounds. What that member held may then be overruled.
	Waive()
	// Waived takes the time of the last such waiver that a peer knows of, and returns the last that this node does.
	Waived(heardMs int64) int64
	// IsOld reports whether some process has shown that this node's disk is an old copy.
	IsOld() bool
	// IsConfirmed reports whether every start of this disk has been compared with control's record (rule 16).
	IsConfirmed() bool
	// Recovered says that the disk has got back whatever it may have lost.
	Recovered()
	// Voids returns the count in a node's Void for a disk. A review follows when one of this node's changes.
	Voids(node string, disk uint64) uint64
	// Loss names the loss of data from which control is recovering, or is zero. A review follows when it changes.
	Loss() uint64
	// KnowsVoids reports whether the map has every Void from before this node's start, or at least those since a Loss.
	// If not, it has control read, and a review follows.
	KnowsVoids(since uint64) bool
	// Void asks, perhaps repeatedly, for a Void of this node's. Recovery.Voided follows once no one machine can take it back.
	Void(*pb.Void)
}

// Options is what a Recovery is made from.
type Options struct {
	Env     protocol.Env
	Self    string
	Map     *protocol.Map
	Log     *slog.Logger
	Disk    Disk
	Cluster Cluster
	// NewDisk says that the disk has just taken its id, and so has never counted.
	NewDisk bool
	// Notes is what SaveNotes last saved under this disk's id. SaveNotes blocks until no earlier list can return, and logs its failures.
	Notes     []*pb.Note
	SaveNotes func([]*pb.Note) error
	// FormerDisks lists the node's earlier disks whose notes were saved in the same place.
	FormerDisks []uint64
}

// Recovery is called only from its Env's events, apart from Excluded.
type Recovery struct {
	Options
	// Replica must be set before the first event.
	Replica   Replica
	calls     *call.Table
	self      protocol.Peer
	startedAt time.Time
	// counts says, for each group, whether its wait has ended.
	counts []bool
	// waiting holds those of the others that the node is in, as of wokenAt changes of the map.
	waiting map[uint32]bool
	wokenAt uint64
	peers   map[protocol.Peer]*peer
	// lacking holds, for each peer, what it had and this node may have lost.
	lacking map[protocol.Peer]*holdings
	// shared has the groups in which each peer votes too.
	shared *protocol.Sharing[protocol.Peer]
	// reviewing is set while a review is due, and reviewingNow while one is due at once.
	reviewing, reviewingNow bool
	// recovered is set once the end of the recovery has been logged.
	recovered bool
	fences    map[string]*fence
	// silent has the nodes whose silence is about to be reported.
	silent map[string]bool
	absences
	notebook
}

// New returns a recovery in which every group waits, unless the disk is new. Call Review to begin.
func New(o Options) *Recovery {
	r := &Recovery{
		Options: o, calls: call.NewTable(o.Env), self: protocol.Peer{Node: o.Self, Disk: o.Disk.Watermark().Disk}, startedAt: o.Env.Now(),
		counts: slices.Repeat([]bool{o.NewDisk}, int(o.Map.Groups())), waiting: map[uint32]bool{},
		peers: map[protocol.Peer]*peer{}, lacking: map[protocol.Peer]*holdings{},
		fences: map[string]*fence{o.Self: {told: true, toldOfOwn: true}}, silent: map[string]bool{},
	}
	r.shared = protocol.NewSharing(o.Map, o.Self, r.fellowVoters, comparePeers)
	r.down, r.absent = map[protocol.Peer]*outage{}, map[protocol.Peer]*absence{}
	r.notes, r.taking, r.declared = map[pair]*note{}, map[pair]*pb.Declare{}, map[pair]*pb.Serial{}
	r.serial = &pb.Serial{Run: o.Env.Random()}
	r.connectedAt = r.startedAt
	r.wakeGroups()
	if !o.NewDisk {
		for _, saved := range o.Notes {
			r.keep(saved)
		}
	}
	return r
}

// Receive handles a message addressed to the recovery.
func (r *Recovery) Receive(from protocol.Peer, m *pb.Message) {
	answer := func(body protocol.Body) { r.Env.Send(from.Node, protocol.AnswerTo(m, body)) }
	switch body := m.Body.(type) {
	case *pb.Message_AskHoldings:
		r.listHoldings(from, body.AskHoldings, answer)
	case *pb.Message_Declare:
		r.takeNote(from, body.Declare, answer)
	case *pb.Message_Withdraw:
		r.dropNote(pair{from, peerOf(body.Withdraw.Absent)}, body.Withdraw, answer)
	case *pb.Message_Silent:
		r.Env.Ping(body.Silent.Node)
	default:
		r.calls.Deliver(from, m)
	}
}

// Changed tells the recovery that a node came up or went down.
func (r *Recovery) Changed(node string, up bool) {
	r.calls.Changed(node, up)
	if disk, _ := r.Cluster.DiskOf(node); up { // It may have lost a note, or an entry that it had only recorded.
		member := protocol.Peer{Node: node, Disk: disk}
		r.declareAgainTo(member)
		if theirs := r.lacking[member]; theirs != nil {
			theirs.askedAt = time.Time{}
		}
	}
	r.Review()
}

// MapChanged tells the recovery that configurations have changed. Refilling a disk changes thousands of them, a few at a time.
// The changes share one review, and so one declaration to each keeper and one write of its notes.
func (r *Recovery) MapChanged() { r.reviewAfter(reviewGap, &r.reviewing) }

// Slowed tells the recovery that a node turned slow or overdue. Its disk may have hung.
func (r *Recovery) Slowed(node string) {
	r.reportSilenceLater(node)
	r.reviewAfter(reviewGap, &r.reviewing)
}

// Review takes, in an event of its own, whatever steps have become possible.
func (r *Recovery) Review() { r.reviewAfter(0, &r.reviewingNow) }

func (r *Recovery) reviewAfter(wait time.Duration, due *bool) {
	if *due {
		return
	}
	*due = true
	r.Env.After(wait, func() {
		*due = false
		fenced := r.reviewFences()
		r.reviewGroups()
		r.reviewLacking()
		if !r.recovered && r.Idle() {
			r.recovered = true
			r.Cluster.Recovered()
			r.Log.Info("has all that its peers held at its start")
		}
		if unfinished := r.reviewAbsences(); fenced || unfinished || len(r.waiting)+len(r.lacking) > 0 {
			r.reviewAfter(reviewGap, &r.reviewing)
		}
	})
}

// isUp reports whether a member's node is up, and works on that disk.
func (r *Recovery) isUp(member protocol.Peer) bool {
	disk, syncDelay := r.Cluster.DiskOf(member.Node)
	return r.Env.UpFor(member.Node) > 0 && disk == member.Disk && syncDelay < health.HungAfter
}

// isAway reports whether no answer is to be expected from a member for now.
func (r *Recovery) isAway(member protocol.Peer) bool {
	return !r.isUp(member) || r.peer(member).failing
}

// IsOnItsDisk reports whether a node was last heard from a disk that votes in a configuration.
func (r *Recovery) IsOnItsDisk(config *pb.Config, node string) bool {
	member := r.self
	if node != r.Self {
		member.Node = node
		member.Disk, _ = r.Cluster.DiskOf(node)
	}
	return votesIn(config, member)
}

func (r *Recovery) isMember(config *pb.Config) bool { return votesIn(config, r.self) }

func votesIn(config *pb.Config, disk protocol.Peer) bool {
	return side(config.GetMembers()).has(disk) || side(config.GetNext()).has(disk)
}

// side is the members of which a write needs a majority. A joint configuration has two.
type side []*pb.Member

func sidesOf(config *pb.Config) []side {
	if protocol.IsJoint(config) {
		return []side{config.Members, config.Next}
	}
	return []side{config.GetMembers()}
}

func (s side) has(disk protocol.Peer) bool { return slices.ContainsFunc(s, disk.Is) }

// enough reports whether the members for which yes holds would make a majority together with one more.
func (s side) enough(yes func(protocol.Peer) bool) bool {
	count := 0
	for _, m := range s {
		if yes(peerOf(m)) {
			count++
		}
	}
	return count >= len(s)/2
}

// others returns the disks of other nodes among some members.
func (r *Recovery) others(members []*pb.Member) (others []protocol.Peer) {
	for _, m := range members {
		if m.Node != r.Self && !protocol.IsAmong(m, others) {
			others = append(others, peerOf(m))
		}
	}
	return others
}

// sharedWith returns, for each other member, the groups in which it and this node both vote.
func (r *Recovery) sharedWith() map[protocol.Peer][]uint32 { return r.shared.Groups() }

// membersInOrder returns the keys of sharedWith.
func (r *Recovery) membersInOrder() []protocol.Peer { return r.shared.Peers() }

// fellowVoters returns the other voters of a configuration, or nil if this node is none.
func (r *Recovery) fellowVoters(config *pb.Config) []protocol.Peer {
	if !r.isMember(config) {
		return nil
	}
	return r.others(protocol.Voters(config))
}

func peerOf(m *pb.Member) protocol.Peer { return protocol.Peer{Node: m.GetNode(), Disk: m.GetDisk()} }

func memberOf(p protocol.Peer) *pb.Member { return &pb.Member{Node: p.Node, Disk: p.Disk} }

func comparePeers(a, b protocol.Peer) int {
	return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Disk, b.Disk))
}

func inOrder[V any](byMember map[protocol.Peer]V) []protocol.Peer {
	return slices.SortedFunc(maps.Keys(byMember), comparePeers)
}

func message(body protocol.Body) *pb.Message {
	return &pb.Message{To: pb.Role_RECOVERY, From: pb.Role_RECOVERY, Body: body}
}
