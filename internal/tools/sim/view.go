package sim

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

func (d *disk) Row(name string) (*pb.Row, error) { return d.copyOf(name).row, nil }

func (d *disk) View(name string) (replica.View, error) {
	return view{d.world, d.copyOf(name), &indexing{until: d.unindexedUntil}}, nil
}

func (d *disk) List(group uint32) (list []*pb.Summary, _ error) {
	for _, r := range d.repos {
		if s := d.current().copies[r.index]; r.group == group && s.hasRow() {
			list = append(list, &pb.Summary{
				Repo: r.name, Position: s.position(), Id: s.row.State.GetId(), Recorded: s.row.Recorded != nil, Diverged: s.row.Diverged,
				Reopening: s.row.State.GetReopening(),
			})
		}
	}
	return list, nil
}

func (d *disk) GroupDigest(group uint32) (sum uint64) {
	for _, r := range d.repos {
		if r.group == group {
			sum += protocol.GroupTerm(r.name, d.current().copies[r.index].row.State)
		}
	}
	return sum
}

func (d *disk) Promises() map[uint32]*pb.Epoch {
	promises := map[uint32]*pb.Epoch{}
	for group, epoch := range d.current().promises {
		if epoch != nil {
			promises[uint32(group)] = epoch
		}
	}
	return promises
}

func (d *disk) Unfinished() (names []string) {
	for _, r := range d.repos {
		if row := d.current().copies[r.index].row; row.Recorded != nil || row.Diverged {
			names = append(names, r.name)
		}
	}
	return names
}

// view is a replica.View.
type view struct {
	w *world
	*stored
	index *indexing
}

// indexing says when a view's index for landings is ready, and whether they may wait for that outside their turn.
type indexing struct {
	until    time.Duration
	mayDefer bool
}

func (v view) AllowDeferring() { v.index.mayDefer = true }

func (v view) Row() *pb.Row { return v.row }
func (view) Close()         {}

func (v view) Ref(name string) ([]byte, error) {
	if i := refIndex(name); i >= 0 {
		return v.refs[i].ID(), nil
	}
	return nil, nil
}

func (v view) Refs(prefix string, each func(*pb.Ref) bool) error { return v.RefsFrom(prefix, "", each) }

func (v view) RefsFrom(prefix, from string, each func(*pb.Ref) bool) error {
	for _, ref := range v.refs.list() {
		if strings.HasPrefix(ref.Name, prefix) && ref.Name >= from && !each(ref) {
			break
		}
	}
	return nil
}

// since returns the entries past a position that are still kept, and whether those are all.
func (s *stored) since(after uint64) (entries []*pb.Entry, all bool) {
	wanted := int(s.position() - min(after, s.position()))
	return s.entries[max(len(s.entries)-wanted, 0):], wanted <= len(s.entries)
}

func (v view) SmallEntries(after uint64, _ int, each func(*pb.Entry) bool) error {
	return v.Entries(after, each)
}

func (v view) Entries(after uint64, each func(*pb.Entry) bool) error {
	entries, all := v.since(after)
	if !all {
		return replica.ErrTrimmed
	}
	for _, e := range entries {
		if !each(e) {
			break
		}
	}
	return nil
}

func (v view) Keyed(key string) (*pb.Voted, uint64, error) {
	for _, e := range slices.Backward(v.entries) {
		for _, voted := range slices.Backward(e.Pushes) {
			if voted.Push.Key == key {
				return voted, e.Position, nil
			}
		}
	}
	return nil, 0, nil
}

func (v view) Pack(position uint64, push *pb.Push) ([]byte, error) {
	return v.pack(position, push.Pack)
}

// pack returns a staged pack, or an inline one of the entry at position.
func (s *stored) pack(position uint64, wanted *pb.Pack) ([]byte, error) {
	for _, packs := range [][]keptPack{s.recordedPacks, s.packs} {
		for _, p := range packs {
			if bytes.Equal(p.Hash, wanted.Hash) && p.Staged == wanted.Staged && (p.Staged || p.position == position) {
				return p.data, nil
			}
		}
	}
	return nil, replica.ErrNoPack
}

// SizeBytes is zero, as simulated objects take no room.
func (view) SizeBytes() uint64 { return 0 }

// Retention is zero, as the simulator trims by count.
func (view) Retention() time.Duration { return 0 }

// MarkForced leaves every update unknown.
func (view) MarkForced(entries []*pb.Entry) []*pb.Entry { return entries }

// Browse has no answer, as simulated commits hold no files.
func (view) Browse(*pb.Browse) (*pb.Browsed, error) { return nil, git.ErrLarge }

func (v view) Fetch(fetch *pb.Fetch) (*pb.Fetched, error) {
	var wanted objectSet
	for _, id := range fetch.Wants {
		c := v.w.objects.find(id)
		if !v.objects().has(c) {
			return &pb.Fetched{Unknown: id}, nil
		}
		wanted = wanted.plus(c.history)
	}
	if !v.objects().covers(wanted) {
		return nil, git.ErrDamaged
	}
	return &pb.Fetched{Pack: packOf(slices.Collect(v.w.objects.each(wanted)))}, nil
}

func (v view) Ancestors(branch string) ([][]byte, bool, error) {
	if tip := v.refs[refIndex(branch)]; tip != nil && tip.parent != nil {
		return [][]byte{tip.parent.id}, false, nil
	}
	return nil, false, nil
}

// checked is a replica.Checked.
type checked struct {
	w     *world
	index *indexing
	pack  []byte
	// pushed is the first new value.
	pushed *commit
	// brought holds the pack's objects and those that a landing made.
	brought objectSet
	// below holds what the push may refer to, and relied what it does.
	below, relied objectSet
	// storageID is set in the check of a new fork, whose objects are not on the published one.
	storageID uint64
}

func (view) Expect([]*pb.Push, [][]byte) {}

func (v view) Check(push *pb.Push, pack []byte, earlier replica.Checked) (replica.Checked, error) {
	v.w.counts["pushes judged"]++
	return v.Unpack(push, pack, earlier)
}

func (v view) Unpack(push *pb.Push, pack []byte, earlier replica.Checked) (_ replica.Checked, err error) {
	if !v.w.quick && v.w.chance(0.3) { // Meanwhile the disk moves on.
		v.w.sleep(v.w.between(50*time.Microsecond, 5*time.Millisecond))
	}
	if push.Pack.GetStaged() {
		pack, err = v.pack(0, push.Pack)
		if err != nil {
			return nil, err
		}
	}
	if string(pack) == badPack {
		return nil, &git.Rejection{Verdict: pb.Verdict_INVALID, Reason: "a bad pack"}
	}
	c := &checked{w: v.w, index: v.index, pack: pack, pushed: v.w.objects.find(push.Updates[0].New), brought: v.w.objects.unpack(pack), below: v.objects()}
	if before, ok := earlier.(*checked); ok {
		c.below = before.below.plus(before.brought)
	}
	for object := range v.w.objects.each(c.brought) {
		if err := c.need(object.parent); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *checked) need(object *commit) error {
	switch {
	case object == nil || c.brought.has(object):
	case c.below.has(object):
		c.relied = c.relied.with(object)
	default:
		return &git.Missing{IDs: [][]byte{object.id}}
	}
	return nil
}

// HasDroppedRules is false for every push until the simulated nodes are upgraded.
func (v view) HasDroppedRules(push *pb.Push) bool {
	return !v.w.earlierRelease && protocol.HasEarlierRules(push)
}

func (c *checked) Target(id []byte) (isCommit bool, peeled []byte, err error) {
	return c.w.misjudging == 0, nil, c.need(c.w.objects.find(id))
}

func (c *checked) Brings(id []byte) (bool, error) {
	return c.w.objects.unpack(c.pack).has(c.w.objects.find(id)), nil
}

func (c *checked) Reaches(tip, ancestor []byte) (bool, error) {
	return c.w.objects.find(tip).history.has(c.w.objects.find(ancestor)), nil
}

func (c *checked) Land(id []byte, _ *pb.Settings, _ *pb.Rewinds, _ protocol.FindConsumed) (*pb.Outcome, error) {
	if behind := !c.pushed.history.has(c.w.objects.find(id)); behind && c.w.now < c.index.until {
		if c.index.mayDefer {
			return nil, git.ErrUnindexed
		}
		c.w.sleep(c.index.until - c.w.now)
	}
	c.w.counts["landings decided"]++
	return c.land(id)
}

func (c *checked) land(id []byte) (*pb.Outcome, error) {
	objects := &c.w.objects
	tip := objects.find(id)
	if !c.below.covers(tip.history) {
		return nil, git.ErrDamaged
	}
	if objects.conflict(tip, c.pushed) {
		return nil, &git.Rejection{Verdict: pb.Verdict_CONFLICT, Reason: "a path has changed"}
	}
	landed := objects.replay(tip, c.pushed)
	c.relied, c.brought = c.relied.with(tip), c.brought.plus(landed.history.minus(tip.history))
	return &pb.Outcome{Verdict: pb.Verdict_ACCEPTED, Landed: update(refMain, tip, landed)}, nil
}

func (c *checked) Redo(tip []byte, _ *pb.Settings, won *pb.Outcome) (bool, error) {
	own, err := c.land(tip)
	return err == nil && own.EqualVT(won), nil // Land meets the error again.
}

// The simulated landings need no rewinds, so none are kept.
func (*checked) Rewind([]protocol.Move) ([]*pb.Rewinds, error) { return nil, nil }
func (view) Rewinds(string) (*pb.Rewinds, error)               { return nil, nil }

func (c *checked) Bytes() int { return len(c.pack) + c.w.checksHoldBytes }

// Signal does nothing, as a simulated run takes no time.
// Signal begins a run, and so takes the time of a long one.
func (v view) Signal(lookedUp *atomic.Bool) {
	v.w.counts["runs and spans"]++
	for end := v.w.now + v.w.runsTake; v.w.now < end; v.w.sleep(10 * time.Millisecond) {
		lookedUp.Store(true)
	}
}

// Shrinks is false, as simulated objects take no room.
func (*checked) Shrinks() (bool, error) { return false, nil }
