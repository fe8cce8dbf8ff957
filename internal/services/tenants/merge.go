package tenants

// Two members of a group can each lack writes that the other has, so that neither's sums are right. A merge takes each
// repository from whoever has it latest, and costs about as much as they differ:
//
//  1. The base, which is the furthest member, gives a sketch: a digest for each bucket of its repositories.
//  2. A majority returns its own repositories in the buckets that differ.
//  3. The base gives the sums that its ledger would have with those that are later than its own.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/tenants/tenantspb"
)

const (
	// A sketch has a bucket for about so many repositories, up to maxBuckets.
	reposPerBucket, maxBuckets = 4, 4096
	// A merge that has not ended after firstMergeTime begins again with the members that answer then, and gets twice as long.
	firstMergeTime, maxMerges = 500 * time.Millisecond, 6
)

type merge struct {
	view
	prefixes []string
	ask      asker
	// bases has the node for each part that is to be merged.
	bases map[part]string
}

// run puts the merged sums in tallies, and reports whether it has all of them.
func (m merge) run(ctx context.Context, tallies map[part]*tenantspb.Tally) bool {
	if len(m.bases) == 0 {
		return true
	}
	sketches, ok := m.askBases(ctx, func(_ part, d *tenantspb.Dispute) { d.Step = &tenantspb.Dispute_WantsSketch{WantsSketch: true} })
	if !ok {
		return false
	}
	differing, ok := m.askMajorities(ctx, sketches)
	if !ok {
		return false
	}
	merged, ok := m.askBases(ctx, func(key part, d *tenantspb.Dispute) {
		assumed := new(tenantspb.Replicas)
		for _, t := range differing[key] {
			assumed.Replicas = append(assumed.Replicas, t.Differing...)
		}
		d.Step = &tenantspb.Dispute_Assumed{Assumed: assumed}
	})
	maps.Copy(tallies, merged)
	return ok
}

func (m merge) askBases(ctx context.Context, fill func(part, *tenantspb.Dispute)) (_ map[part]*tenantspb.Tally, whole bool) {
	disputes, nodes := map[string][]*tenantspb.Dispute{}, map[string]bool{}
	for key, node := range m.bases {
		d := &tenantspb.Dispute{Prefix: key.prefix, Group: key.group}
		fill(key, d)
		disputes[node], nodes[node] = append(disputes[node], d), true
	}
	said := m.talliesIn(askEach(ctx, nodes, m.asking(disputes), func(answers) bool { return false }))
	tallies := map[part]*tenantspb.Tally{}
	for key, node := range m.bases {
		if t := said[key][node]; t != nil {
			tallies[key] = t
		}
	}
	return tallies, len(tallies) == len(m.bases)
}

func (m merge) askMajorities(ctx context.Context, sketches map[part]*tenantspb.Tally) (_ map[part]map[string]*tenantspb.Tally, whole bool) {
	disputes, configs := map[string][]*tenantspb.Dispute{}, map[uint32]*pb.Config{}
	for key, t := range sketches {
		configs[key.group] = m.configs[key.group]
		d := &tenantspb.Dispute{Prefix: key.prefix, Group: key.group, Step: &tenantspb.Dispute_Theirs{Theirs: t.Sketch}}
		for _, node := range protocol.NodesOf(configs[key.group]) {
			disputes[node] = append(disputes[node], d)
		}
	}
	all, whole := m.gather(ctx, slices.Collect(maps.Values(configs)), m.asking(disputes))
	return m.talliesIn(all), whole
}

func (m merge) asking(disputes map[string][]*tenantspb.Dispute) func(context.Context, string) *tenantspb.Census {
	return func(ctx context.Context, node string) *tenantspb.Census {
		if census := m.ask(ctx, node, &tenantspb.CountRequest{Prefixes: m.prefixes, Disputes: disputes[node]}); census.GetMerges() {
			return census
		}
		return nil
	}
}

// step is a node's part in a merge.
func (l *ledger) step(d *tenantspb.Dispute) *tenantspb.Tally {
	replicas, tally := cmp.Or(l.groups[d.Group], &groupSum{}).replicas, &tenantspb.Tally{Group: d.Group}
	switch theirs := d.GetTheirs().GetDigests(); {
	case d.GetWantsSketch():
		tally.Sketch = &tenantspb.Sketch{Digests: sketch(replicas, min(len(replicas)/reposPerBucket+1, maxBuckets))}
	case len(theirs) > 0:
		own := sketch(replicas, len(theirs))
		for name, r := range replicas {
			if i := bucketOf(name, len(own)); own[i] != theirs[i] && r.position > 0 {
				tally.Differing = append(tally.Differing, r.encode(name))
			}
		}
	default:
		later := map[string]holding{}
		for _, r := range d.GetAssumed().GetReplicas() {
			known, found := later[r.Name]
			if own := replicas[r.Name]; !found && own != nil {
				known = own.holding
			}
			if h := decodeHolding(r); h.isLaterThan(known) {
				later[r.Name] = h
			}
		}
		return l.tallyWith(d.Group, later)
	}
	return tally
}

// isLaterThan breaks a tie by the files. A member has fewer if it has yet to publish an upload, or has missed the purge of a parent.
func (h holding) isLaterThan(other holding) bool {
	return cmp.Or(cmp.Compare(h.position, other.position), cmp.Compare(h.fileBytes(), other.fileBytes())) > 0
}

func bucketOf(name string, buckets int) uint64 { return xxhash.Sum64String(name) % uint64(buckets) }

func sketch(replicas map[string]*replica, buckets int) []uint64 {
	digests := make([]uint64, buckets)
	for name, r := range replicas {
		digests[bucketOf(name, buckets)] += r.digest(name)
	}
	return digests
}

func (h holding) encode(name string) *tenantspb.Replica {
	r := &tenantspb.Replica{Name: name, Position: h.position, Exists: h.exists, Bytes: h.bytes, Lenders: h.lenders, Ancestors: h.ancestors}
	for _, u := range h.files {
		r.Files = append(r.Files, &tenantspb.Uploads{
			Key: u.by.key, Generation: u.by.generation, Bytes: u.bytes, Dropped: u.dropped, DroppedSum: u.droppedSum,
		})
	}
	return r
}

func decodeHolding(r *tenantspb.Replica) holding {
	h := holding{position: r.Position, exists: r.Exists, bytes: r.Bytes, lenders: r.Lenders, ancestors: r.Ancestors}
	for _, u := range r.Files {
		h.files = append(h.files, uploads{uploader{protocol.FamilyOf(r.Name), u.Key, u.Generation}, share{u.Bytes, u.Dropped, u.DroppedSum}})
	}
	return h
}
