package region

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"quorate/internal/control/clustermap"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/git/signing"
	"quorate/internal/services/tenants"
)

// sharedTables are the same in every region. They are copied in this order, so that no certificate works for a moment although it was revoked.
// Rows are merged by union, so a revocation that never crossed reaches the next primary too. Where two values differ, the primary's wins,
// unless the other removes a region.
var sharedTables = []string{clustermap.RevokedTable, "keys", "ssh", signing.TableName, "webhooks", tenants.TableName, clustermap.LFSTable, memberTable}

// buckets is how many parts of the rows are compared, so that a change moves few of them.
const buckets = 256

type sharedTable = clustermap.Table[json.RawMessage]

// rights is this region's copy of the shared tables.
type rights struct {
	tables map[string]*sharedTable
	// changed has the keys, with their tables' names, whose rows last may lack.
	mu      sync.Mutex
	changed map[string]bool
	last    *rowSet
	// merged is the primary's sum and this region's, as they were after the last exchange.
	merged atomic.Pointer[[2]uint64]
}

// rowSet is all the rows at one moment.
type rowSet struct {
	rows [buckets][]*regionpb.Row
	sums [buckets]uint64
	sum  uint64
}

func newRights(control *clustermap.Client) *rights {
	r := &rights{tables: map[string]*sharedTable{}, changed: map[string]bool{}, last: &rowSet{}}
	for _, name := range sharedTables {
		r.tables[name] = clustermap.NewTable[json.RawMessage](control, name)
		r.tables[name].OnChange(func(keys []string) {
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, key := range keys {
				r.changed[name+"/"+key] = true
			}
		})
	}
	return r
}

// orNull gives a row that an earlier release deleted a value that means the same.
func orNull(value json.RawMessage) json.RawMessage {
	if len(value) == 0 {
		return json.RawMessage("null")
	}
	return value
}

func (r *rights) present() *rowSet {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.changed) == 0 {
		return r.last
	}
	set, rebuilt := new(*r.last), map[uint64]bool{}
	for key := range r.changed {
		i := xxhash.Sum64String(key) % buckets
		if !rebuilt[i] { // Earlier sets share the bucket.
			rebuilt[i], set.rows[i] = true, slices.DeleteFunc(slices.Clone(set.rows[i]), func(row *regionpb.Row) bool {
				if r.changed[row.Key] {
					set.sums[i], set.sum = set.sums[i]-sumOf(row), set.sum-sumOf(row)
				}
				return r.changed[row.Key]
			})
		}
		table, name, _ := strings.Cut(key, "/")
		if value, found := r.tables[table].Get(name); found {
			row := &regionpb.Row{Key: key, Value: orNull(value)}
			sum := sumOf(row)
			set.rows[i], set.sums[i], set.sum = append(set.rows[i], row), set.sums[i]+sum, set.sum+sum
		}
	}
	r.last, r.changed = set, map[string]bool{}
	return set
}

func sumOf(row *regionpb.Row) uint64 {
	hash := sha256.Sum256(slices.Concat([]byte(row.Key), []byte{0}, row.Value))
	return binary.BigEndian.Uint64(hash[:])
}

// differing returns the rows of the buckets whose sums are not another region's.
func (set *rowSet) differing(sums []uint64) (rows []*regionpb.Row) {
	for i, sum := range sums[:min(len(sums), buckets)] {
		if sum != set.sums[i] {
			rows = append(rows, set.rows[i]...)
		}
	}
	return rows
}

// eachChanged calls take with each table's rows that are new or differ.
func (r *rights) eachChanged(rows []*regionpb.Row, take func(*sharedTable, map[string]json.RawMessage) error) error {
	for _, name := range sharedTables {
		values := map[string]json.RawMessage{}
		for _, row := range rows {
			if key, ofTable := strings.CutPrefix(row.Key, name+"/"); ofTable {
				if had, found := r.tables[name].Get(key); !found || !bytes.Equal(orNull(had), row.Value) {
					values[key] = row.Value
				}
			}
		}
		if len(values) > 0 {
			if err := take(r.tables[name], values); err != nil {
				return err
			}
		}
	}
	return nil
}

// storeBorrowed writes to control the primary's rows that this gateway has only in memory.
// The other gateways need not be waited for, as each compares its own rows with the primary's before it serves a read.
func (r *rights) storeBorrowed(ctx context.Context) error {
	for _, name := range sharedTables {
		if err := r.tables[name].StoreBorrowed(ctx); err != nil {
			return err
		}
	}
	return nil
}

// answerRights is the primary's side of an exchange.
func (r *Region) answerRights(ctx context.Context, theirs *regionpb.Rights) (*regionpb.Rights, error) {
	err := r.rights().eachChanged(theirs.Rows, func(t *sharedTable, values map[string]json.RawMessage) error { return t.Copy(ctx, values) })
	if err == nil {
		err = r.takeRemovals(ctx, theirs.Rows)
	}
	ours := r.rights().present()
	return &regionpb.Rights{Rows: ours.differing(theirs.Sums), Sums: ours.sums[:]}, err
}

// RightsSum is part of copying.Region.
func (r *Region) RightsSum() uint64 { return r.rights().present().sum }

// MatchRights returns once this gateway has every row that the primary had when it gave a sum.
func (r *Region) MatchRights(ctx context.Context, theirs uint64) error {
	now := [2]uint64{theirs, r.rights().present().sum}
	if merged := r.rights().merged.Load(); now[0] == now[1] || merged != nil && *merged == now {
		return nil
	}
	return r.copyRights(ctx)
}

// copyRights returns once this gateway has every row that the primary had at the call.
func (r *Region) copyRights(ctx context.Context) error {
	_, err := r.chores.Do(ctx, "an exchange of rights", func() (struct{}, error) { return struct{}{}, r.exchangeRights(r.life) })
	return err
}

func (r *Region) exchangeRights(ctx context.Context) error {
	before := r.control.View()
	s, err := r.mayCopy()
	if err != nil {
		return err
	}
	theirs := new(regionpb.Rights)
	if err := r.peers.Ask(ctx, &s.Record, "rights", "", &regionpb.Rights{Sums: r.rights().present().sums[:]}, theirs); err != nil {
		return err
	}
	borrow := func(t *sharedTable, values map[string]json.RawMessage) error { return t.Borrow(before, values) }
	if err := r.rights().eachChanged(slices.DeleteFunc(theirs.Rows, s.undoesRemoval), borrow); err != nil {
		return err
	}
	ours, sum := r.rights().present(), uint64(0)
	for _, part := range theirs.Sums {
		sum += part
	}
	r.rights().merged.Store(&[2]uint64{sum, ours.sum})
	if more := ours.differing(theirs.Sums); len(more) > 0 {
		r.start("giving the primary the rights that it lacks", func(ctx context.Context) error {
			return r.peers.Ask(ctx, &s.Record, "rights", "", &regionpb.Rights{Rows: more}, new(regionpb.Rights))
		})
	}
	return nil
}

// inheritRights returns once control has the rows of a primary that has yielded.
// It goes on until nothing changes, as another gateway may have stored an older answer first.
func (r *Region) inheritRights(ctx context.Context) error {
	for {
		before := r.rights().present().sum
		if err := r.copyRights(ctx); err != nil {
			return err
		}
		if err := r.rights().storeBorrowed(ctx); err != nil || r.rights().present().sum == before {
			return err
		}
	}
}

// Refresh is auth.Access.Refresh.
func (r *Region) Refresh() bool {
	s := r.standing.Load()
	return !s.leads() && r.peers.Reaches(s.Primary) && offloop.Do(func() error { return r.copyRights(r.life) }) == nil
}
