package tenants

// The ledger is the one place that says what a tenant holds. It reads nothing, so it can also say what the tenant would
// hold after a change, or with another member's replicas.

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/protocol"
	"quorate/internal/services/tenants/tenantspb"
)

// minusOne undoes a sum's addition, as the sums wrap around.
const minusOne = ^uint64(0)

// holding is what a repository adds to its tenant. One that has left the tenant has only its position.
type holding struct {
	position uint64
	exists   bool
	// bytes is that of its own packs.
	bytes uint64
	// lenders are the relatives whose packs it has for nothing, and ancestors those whose files it may have.
	lenders, ancestors []string
	// files is what it answers for.
	files []uploads
}

func (h holding) fileBytes() (sum uint64) {
	for _, u := range h.files {
		sum += u.bytes
	}
	return sum
}

// digest leaves out the size of the packs, since each member packs in its own way.
func (h holding) digest(name string) uint64 {
	if !h.exists && h.bytes == 0 && len(h.files) == 0 {
		return 0
	}
	hash := xxhash.NewWithSeed(h.position ^ h.fileBytes()<<24)
	_, _ = hash.WriteString(name) // It never fails.
	return hash.Sum64()
}

// ledger sums a node's replicas under one prefix.
type ledger struct {
	repos  map[string]*replica
	groups map[uint32]*groupSum
	// charged counts, for each size of an uploader's files, the replicas in use that answer for that much.
	charged map[uploader]map[share]uint64
}

type groupSum struct {
	progress, repos, bytes, deletedBytes, digest uint64
	replicas                                     map[string]*replica
}

type replica struct {
	holding
	group uint32
	// borrowers counts the repositories that exist, and have it among their lenders. Heirs is the same for ancestors.
	borrowers, heirs uint64
	// read is the census's.
	read reading
}

// inUse reports whether its bytes count. A fork has its lenders' objects for nothing, so a deleted one counts until its last borrower is deleted too.
func (r *replica) inUse() bool { return r.exists || r.borrowers > 0 || r.heirs > 0 }

func newLedger() ledger {
	return ledger{map[string]*replica{}, map[uint32]*groupSum{}, map[uploader]map[share]uint64{}}
}

func (l *ledger) tally(group uint32) *tenantspb.Tally {
	g := cmp.Or(l.groups[group], &groupSum{})
	return &tenantspb.Tally{Group: group, Progress: g.progress, Repos: g.repos, Bytes: g.bytes, DeletedBytes: g.deletedBytes, Digest: g.digest}
}

// tallyWith returns a group's tally as it would be with some other holdings.
func (l *ledger) tallyWith(group uint32, assumed map[string]holding) *tenantspb.Tally {
	for name, h := range assumed {
		defer l.set(name, group, l.replica(name, group).holding)
		l.set(name, group, h)
	}
	return l.tally(group)
}

func (l *ledger) replica(name string, group uint32) *replica {
	if l.repos[name] == nil {
		if l.groups[group] == nil {
			l.groups[group] = &groupSum{replicas: map[string]*replica{}}
		}
		l.repos[name] = &replica{group: group}
		l.groups[group].replicas[name] = l.repos[name]
	}
	return l.repos[name]
}

// set replaces a repository's holding. Its lenders are of its family, and so of its group.
func (l *ledger) set(name string, group uint32, h holding) {
	var old holding
	l.edit(name, group, func(r *replica) { old, r.holding = r.holding, h })
	if old.exists == h.exists && slices.Equal(old.lenders, h.lenders) && slices.Equal(old.ancestors, h.ancestors) {
		return
	}
	lend := func(to holding, times uint64) {
		if !to.exists {
			return
		}
		for _, lender := range to.lenders {
			l.edit(lender, group, func(r *replica) { r.borrowers += times })
		}
		for _, ancestor := range to.ancestors {
			l.edit(ancestor, group, func(r *replica) { r.heirs += times })
		}
	}
	lend(h, 1)
	lend(old, minusOne)
}

// edit keeps the sums right across a change of one replica.
func (l *ledger) edit(name string, group uint32, change func(*replica)) {
	r := l.replica(name, group)
	l.add(name, r, minusOne)
	change(r)
	l.add(name, r, 1)
	if r.position == 0 && !r.inUse() { // Its group has left the node.
		delete(l.repos, name)
		if delete(l.groups[r.group].replicas, name); len(l.groups[r.group].replicas) == 0 {
			delete(l.groups, r.group)
		}
	}
}

func (l *ledger) add(name string, r *replica, times uint64) {
	g := l.groups[r.group]
	g.progress += times * r.position
	g.digest += times * r.digest(name)
	if r.exists && !protocol.IsStage(name) {
		g.repos += times
	}
	if r.inUse() {
		g.bytes += times * r.bytes
	} else {
		g.deletedBytes += times * r.bytes
	}
	for _, u := range r.files {
		if r.exists || r.heirs > 0 { // Once their parent is purged, forks borrow a sibling's packs, but none of its files.
			g.bytes += l.charge(u, times)
		} else if u.by.key == protocol.LFSUsageKey(name) {
			g.deletedBytes += times * u.bytes
		}
	}
}

// charge counts some uploads for one more repository, or with times at minus one for one less. It returns the change of the tenant's bytes.
func (l *ledger) charge(u uploads, times uint64) uint64 {
	sizes := l.charged[u.by]
	if sizes == nil {
		sizes = map[share]uint64{}
		l.charged[u.by] = sizes
	}
	before := bytesOf(sizes)
	if sizes[u.share] += times; sizes[u.share] == 0 {
		delete(sizes, u.share)
	}
	if len(sizes) == 0 {
		delete(l.charged, u.by)
	}
	return bytesOf(sizes) - before
}

// bytesOf returns no less than the size of the files that some tables have between them from one uploader.
func bytesOf(shares map[share]uint64) uint64 {
	var sum, ever uint64
	largest := map[[2]uint64]uint64{}
	for s := range shares {
		pruned := [2]uint64{s.dropped, s.droppedSum}
		sum += s.bytes - min(s.bytes, largest[pruned])
		largest[pruned], ever = max(largest[pruned], s.bytes), max(ever, s.bytes+s.dropped)
	}
	return min(sum, ever)
}
