package repair

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// compareGap is the time between routine comparisons. They catch only what
	// no broken connection gave away, so they can be rare.
	compareGap = 30 * time.Second
	// compareGapPerPeer lengthens it in a large cluster, so that an idle node's work does not grow.
	compareGapPerPeer = time.Second
	compareTimeout    = 5 * time.Second
	// Comparisons with more than fewPeers are spread over compareSpread.
	fewPeers      = 16
	compareSpread = 750 * time.Millisecond
	// maxListings bounds the comparisons that are answered at once.
	maxListings = 16
	// maxListed bounds one answer, beyond its last group.
	maxListed = 4096
	// maxBacklog holds back a comparison that would find more than memory should hold.
	maxBacklog = 20_000
	// A node with stormBacklog to repair puts off comparisons, its own and its peers', for at most
	// stormTimeout. Each would list thousands of repositories, to find what is known already.
	stormBacklog = 256
	stormTimeout = 10 * time.Second
	// retryGap is the wait for room in the backlog, or for a peer that did not answer.
	retryGap = 250 * time.Millisecond
)

// Disk is what a Finder reads of the store.
type Disk interface {
	// GroupDigest returns the sum of protocol.GroupTerm over a group. It does not block.
	GroupDigest(group uint32) uint64
	List(group uint32) ([]*pb.Summary, error)
	Row(repo string) (*pb.Row, error)
	// Overruled returns the copies of pushes that the other members went on without. It does not block.
	Overruled() []*pb.AsideCopy
	// ShortHistories returns the repositories that abstain on keyed writes until peers have sent their earlier entries. It does not block.
	ShortHistories() []string
	// Watermark names the disk. It does not block.
	Watermark() *pb.Watermark
}

// Replica is what a Finder needs of the replica, whose Env it shares.
type Replica interface {
	// Learn says that source has published more of a repository.
	Learn(ahead *pb.Summary, source string)
	// Refill is Learn for repositories of which this node has nothing.
	Refill(ahead []*pb.Summary, source string)
	// Recent returns those of a group's repositories that have changed lately, as far as memory tells.
	Recent(group uint32) []*pb.Summary
	// Promised returns a group's promise, or nil.
	Promised(group uint32) *pb.Epoch
	// Backlog counts the repositories that await repair.
	Backlog() int
	// Repaired counts the repairs that have ended.
	Repaired() uint64
	// Unsettled returns the repositories that are stale or have a recorded
	// entry, each with the position that would settle it.
	Unsettled() map[string]uint64
	// Reached reports whether the replica is sound and has published a position that it learned of.
	Reached(repo string, position uint64) bool
	// WhenDurable has what is published of a repository, or of all if that is "", put on the disk. It soon says whether it is.
	WhenDurable(repo string, done func(durable bool))
	// IsSpare reports whether only its deletion is left of a group that the node has left.
	IsSpare(group uint32) bool
}

// Options is what a Finder is made from.
type Options struct {
	Env     protocol.Env
	Self    string
	Map     *protocol.Map
	Log     *slog.Logger
	Disk    Disk
	Replica Replica
	// Awaited returns the peers that the node waits for since its start, and how many groups wait.
	Awaited func() (peers []string, groups int)
	// HeldGroups returns the groups that wait for those peers.
	HeldGroups func() []uint32
	// IsOld reports whether the disk is known to be an old copy that has yet to recover.
	IsOld func() bool
}

// Finder compares a node with its peers, one digest a group, and lists only the groups that differ.
type Finder struct {
	Options
	calls *call.Table
	// shared holds the groups that each peer has too.
	shared *protocol.Sharing[string]
	// comparing holds the peers being compared with, each with those who wait
	// for a comparison that starts after theirs did.
	comparing map[string][]func(*comparison)
	running   map[string]*comparison
	listing   int
	debts
	// failed holds the peers with which the last comparison failed, unless their link has come back since.
	failed map[string]bool
	// calmAt is when the node started, or was last seen without a storm to repair.
	calmAt time.Time
}

// comparison is one pass over the groups shared with a peer, or over those of them that are owed.
type comparison struct {
	peer string
	// groups holds those that are left, in order.
	groups []uint32
	// It first asks only for what is recent. Unexplained holds the groups in which that was not all, and inFull is set once it has come to those.
	unexplained []uint32
	inFull      bool
	// paging is set once a part of it has been answered, and stalled once the peer has refused one or been silent.
	paging, stalled bool
	// askedAfter is the count of debts.events when its last question was sent.
	askedAfter uint64
	// ahead holds the positions that the peer has and this node lacked.
	ahead    map[string]uint64
	complete bool
	waiting  []func(*comparison)
}

// NewFinder returns a finder that compares at once, as a node that starts has been away from every group, and then now and then.
func NewFinder(o Options) *Finder {
	f := &Finder{Options: o, calls: call.NewTable(o.Env), comparing: map[string][]func(*comparison){}, calmAt: o.Env.Now()}
	f.shared, f.running, f.failed = protocol.SharingOf(o.Map, o.Self), map[string]*comparison{}, map[string]bool{}
	f.debts = debts{broken: map[string]bool{}, owed: map[string]map[uint32]uint64{}, eventAt: o.Env.Now()}
	for peer, groups := range f.sharedGroups() {
		for _, group := range groups {
			f.owe(peer, group)
		}
	}
	f.pay()
	f.routineLater()
	return f
}

func (f *Finder) routine() {
	for _, peer := range f.Peers() {
		f.compareInTurn(peer, nil)
	}
	f.routineLater()
}

func (f *Finder) routineLater() {
	gap := max(compareGap, time.Duration(len(f.sharedGroups()))*compareGapPerPeer)
	f.Env.After(gap/2+time.Duration(f.Env.Random()%uint64(gap)), f.routine)
}

// Peers returns the nodes that share a group with this one, in order.
func (f *Finder) Peers() []string { return slices.Clone(f.shared.Peers()) }

func (f *Finder) sharedGroups() map[string][]uint32 { return f.shared.Groups() }

// Changed tells the finder that a node came up or went down.
func (f *Finder) Changed(node string, up bool) {
	f.calls.Changed(node, up)
	if f.sharedGroups()[node] == nil {
		return
	}
	if !up {
		f.broken[node] = true
		return
	}
	delete(f.failed, node)
	f.oweFor(node)
	f.pay()
}

// isUnchecked reports whether a peer may have more than this node knows of.
func (f *Finder) isUnchecked(peer string) bool {
	return f.failed[peer] || f.Env.UpFor(peer) == 0 || len(f.owed[peer]) > 0
}

// Receive handles a message addressed to the finder.
func (f *Finder) Receive(from protocol.Peer, m *pb.Message) {
	answer := func(body protocol.Body) { f.Env.Send(from.Node, protocol.AnswerTo(m, body)) }
	switch body := m.Body.(type) {
	case *pb.Message_Compare:
		if groups := body.Compare.ClaimsOf; len(groups) > 0 {
			answer(&pb.Message_Listed{Listed: f.claimsOf(groups)})
		} else {
			f.list(from.Node, body.Compare, answer)
		}
	case *pb.Message_Survey:
		if body.Survey.GetOnlyDigests() {
			answer(&pb.Message_Surveyed{Surveyed: f.sharedDigests()})
		} else {
			f.survey(body.Survey.GetEqual(), answer)
		}
	case *pb.Message_Listed:
		repos := slices.DeleteFunc(slices.Clone(body.Listed.Repos), func(s *pb.Summary) bool {
			return !protocol.Believes(f.Map.Config(f.Map.Group(s.Repo)), from, nil)
		})
		current := slices.DeleteFunc(slices.Clone(body.Listed.Current), func(group uint32) bool { // A disk that is being filled is not.
			return group >= f.Map.Groups() || !slices.ContainsFunc(f.Map.Config(group).GetMembers(), from.Is)
		})
		listed := &pb.Listed{Repos: repos, Resume: body.Listed.Resume, Current: current, Claimed: body.Listed.Claimed, Partly: body.Listed.Partly}
		f.calls.Deliver(from, &pb.Message{Id: m.Id, Body: &pb.Message_Listed{Listed: listed}})
	default:
		f.calls.Deliver(from, m)
	}
}

// compare has a comparison with peer start, now or after the one in progress, and then calls done.
func (f *Finder) compare(peer string, done func(*comparison)) {
	if done == nil {
		done = func(*comparison) {}
	}
	next, busy := f.comparing[peer]
	f.comparing[peer] = append(next, done)
	if !busy {
		f.begin(peer)
	}
}

// compareInTurn is compare for one of all the peers. A fleet that did them at once would hold up its pushes.
func (f *Finder) compareInTurn(peer string, done func(*comparison)) {
	if len(f.sharedGroups()) <= fewPeers {
		f.compare(peer, done)
		return
	}
	f.Env.After(time.Duration(f.Env.Random()%uint64(compareSpread)), func() { f.compare(peer, done) })
}

func (f *Finder) begin(peer string) {
	c := &comparison{peer: peer, groups: slices.DeleteFunc(slices.Clone(f.sharedGroups()[peer]), f.isLeftToAMove), waiting: f.comparing[peer]}
	f.comparing[peer] = nil
	if f.Env.UpFor(peer) > 0 { // If the link breaks before this has ended, it counts as broken again.
		delete(f.broken, peer)
	}
	f.run(c)
}

// isLeftToAMove reports whether a move is to fill this disk with a group. That goes at the pace which pushes allow, and a comparison would
// list all of a new disk's groups at once. With a member down the move may be stuck, just when another copy is needed most.
func (f *Finder) isLeftToAMove(group uint32) bool {
	config, nodes := f.Map.ConfigAndNodes(group)
	return !slices.ContainsFunc(config.GetMembers(), f.self().Is) && !slices.ContainsFunc(nodes, f.isDown)
}

func (f *Finder) self() protocol.Peer {
	return protocol.Peer{Node: f.Self, Disk: f.Disk.Watermark().Disk}
}

func (f *Finder) isDown(node string) bool { return node != f.Self && f.Env.UpFor(node) == 0 }

func (f *Finder) run(c *comparison) {
	c.ahead, f.running[c.peer] = map[string]uint64{}, c
	f.ask(c)
}

func (f *Finder) end(c *comparison) {
	f.failed[c.peer] = !c.complete
	delete(f.running, c.peer)
	if len(f.comparing[c.peer]) > 0 {
		f.begin(c.peer)
	} else {
		delete(f.comparing, c.peer)
	}
	for _, done := range c.waiting {
		done(c)
	}
	f.pay()
}

func (f *Finder) putsOff() bool {
	if f.Replica.Backlog() < stormBacklog {
		f.calmAt = f.Env.Now()
		return false
	}
	return f.Env.Now().Sub(f.calmAt) < stormTimeout
}

func (f *Finder) ask(c *comparison) {
	if f.Replica.Backlog() >= maxBacklog || !c.paging && f.putsOff() {
		c.ahead = map[string]uint64{} // The backlog has them.
		f.Env.After(retryGap, func() { f.ask(c) })
		return
	}
	digests := make([]uint64, len(c.groups))
	for i, group := range c.groups {
		digests[i] = f.Disk.GroupDigest(group)
	}
	m := &pb.Message{
		To: pb.Role_REPAIR, From: pb.Role_REPAIR,
		Body: &pb.Message_Compare{Compare: &pb.Compare{Groups: c.groups, Digests: digests, OnlyRecent: !c.inFull}},
	}
	c.askedAfter = f.events
	timeout := compareTimeout
	if f.Env.UpFor(c.peer) == 0 {
		timeout = retryGap // One that is still starting drops the question, and the next comparison waits for this one.
	}
	f.calls.Ask(c.peer, m, timeout, func(answer *pb.Message) {
		if listed := answer.GetListed(); listed != nil {
			c.paging = true
			f.differences(c, listed)
		} else if f.Env.UpFor(c.peer) > 0 {
			f.Env.After(retryGap, func() { f.ask(c) })
			if !c.stalled { // Another member may answer for its groups.
				c.stalled = true
				f.pay()
			}
		} else {
			f.end(c)
		}
	})
}

// differences tells the replica of each listed repository in which the peer is ahead, or has another entry at the same position.
func (f *Finder) differences(c *comparison, listed *pb.Listed) {
	var ahead, lacked []*pb.Summary
	var unexplained []uint32
	var err error
	f.Env.Go("", func() {
		var mine map[string]*pb.Summary
		if len(listed.Partly) > 0 {
			mine, unexplained, err = f.lookUp(listed)
		} else {
			mine, err = f.listGroupsOf(listed.Repos)
		}
		if err == nil {
			ahead, lacked = aheadOf(mine, listed.Repos)
		}
	}, func() {
		for _, theirs := range lacked {
			c.ahead[theirs.Repo] = theirs.Position
		}
		f.Replica.Refill(lacked, c.peer)
		for _, theirs := range ahead {
			c.ahead[theirs.Repo] = theirs.Position
			f.Replica.Learn(theirs, c.peer)
		}
		compared := len(c.groups)
		if err != nil { // The routine comparison tries again.
			f.Log.Error("could not list a group", "error", err)
		} else if listed.Resume != 0 {
			compared, _ = slices.BinarySearch(c.groups, listed.Resume)
		}
		f.paid(c, c.pass(compared, unexplained), listed.Current)
		if len(c.groups) > 0 {
			f.ask(c)
			return
		}
		c.complete = err == nil
		f.end(c)
	})
}

// listGroupsOf returns this node's repositories in the groups of some. It blocks.
func (f *Finder) listGroupsOf(theirs []*pb.Summary) (map[string]*pb.Summary, error) {
	listed, mine := map[uint32]bool{}, map[string]*pb.Summary{}
	for _, s := range theirs {
		if group := f.Map.Group(s.Repo); !listed[group] {
			listed[group] = true
			repos, err := f.Disk.List(group)
			if err != nil {
				return nil, err
			}
			for _, own := range repos {
				mine[own.Repo] = own
			}
		}
	}
	return mine, nil
}

// aheadOf returns apart those of which this node has nothing.
func aheadOf(mine map[string]*pb.Summary, theirs []*pb.Summary) (ahead, lacked []*pb.Summary) {
	for _, s := range theirs {
		if own := mine[s.Repo]; own == nil && s.Position > 0 {
			lacked = append(lacked, s)
		} else if s.Position > own.GetPosition() || s.Position == own.GetPosition() && !bytes.Equal(s.Id, own.GetId()) {
			ahead = append(ahead, s)
		}
	}
	return ahead, lacked
}

// list answers a peer's comparison.
func (f *Finder) list(asker string, theirs *pb.Compare, answer func(protocol.Body)) {
	if f.listing >= maxListings || f.putsOff() {
		answer(protocol.Refuse(pb.Why_BUSY, ""))
		return
	}
	listed := &pb.Listed{Current: f.currentIn(theirs.Groups, asker)}
	if theirs.OnlyRecent {
		f.listRecent(theirs, listed)
		answer(&pb.Message_Listed{Listed: listed})
		return
	}
	f.listing++
	var err error
	f.Env.Go("", func() {
		for i, group := range theirs.Groups {
			if digest := f.Disk.GroupDigest(group); digest == 0 || digest == theirs.Digests[i] {
				continue
			}
			if len(listed.Repos) >= maxListed {
				listed.Resume = group
				return
			}
			var repos []*pb.Summary
			repos, err = f.Disk.List(group)
			if err != nil {
				return
			}
			listed.Repos = append(listed.Repos, repos...)
		}
	}, func() {
		f.listing--
		if err != nil {
			answer(protocol.Refuse(pb.Why_ABSTAIN, err.Error()))
		} else {
			answer(&pb.Message_Listed{Listed: listed})
		}
	})
}
