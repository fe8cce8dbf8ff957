// Package tenants knows the tenants that an operator has set, and what they use. Nodes and gateways share it.
//
//	registry.go  the tenants and their limits, which control stores
//	meters.go    the pushes, bytes and processor time that each process has counted for them, and book.go its file of those
//	ledger.go    what a tenant holds, given its repositories
//	census.go    how a node measures those, and files.go their files of Git LFS
//	count.go     the cluster's sums, and merge.go those of a group whose members differ
//	idle.go      which repositories have expired
//
// No usage is stored in a repository, or is part of a vote. What a tenant holds is summed from the replicas when it
// is needed, so no delete, restore, move or switch of regions can leave a wrong total behind.
package tenants

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/tenant"
	"quorate/internal/control/clustermap"
)

const (
	// TableName is that of the changes in control.
	TableName = "tenants"
	// MaxTenants bounds what every process keeps in memory, and posts.
	MaxTenants = 10_000
)

// change is a row of the table: all of a tenant's limits, or its removal. A row never changes, so copies of the table merge by union,
// as rights do. Of a prefix's rows the one of the latest term holds, and of those the one with the highest number.
// So what an old primary took and never sent does not undo a change at its successor, however many there were.
type change struct {
	types.TenantLimits
	// Term is that of the primary region which made the change. Release 0.8.0 and a cluster with no other region leave it out.
	Term uint64 `json:"term,omitempty"`
	// Number is above those of all the rows that the change's gateway knew, and at least the time in milliseconds.
	// A primary that is put back to a snapshot keeps its term, and a count alone would then fall behind rows that its followers have.
	Number uint64 `json:"number"`
	// ID is drawn when the tenant is first set, and again after a removal. Its meters go by that.
	ID      string `json:"id,omitempty"`
	Removed bool   `json:"removed,omitempty"`
}

// Tenant is a prefix that an operator has set. It never changes.
type Tenant struct {
	types.TenantLimits
	ID    string
	meter *tenant.Meter
}

// Registry is a process's copy of the tenants. It is safe for concurrent use.
type Registry struct {
	control *clustermap.Client
	table   *clustermap.Table[change]
	present atomic.Pointer[tenant.Prefixes[*Tenant]]
}

// NewRegistry follows control's tenants, and gives package tenant their prefixes and weights.
func NewRegistry(control *clustermap.Client) *Registry {
	r := &Registry{control: control, table: clustermap.NewTable[change](control, TableName)}
	r.table.OnChange(func([]string) { r.reload() })
	return r
}

func (r *Registry) reload() {
	meters, present, named := map[string]*tenant.Meter{}, map[string]*Tenant{}, map[string]tenant.Named{}
	for _, t := range r.All() {
		meters[t.ID] = t.meter
	}
	for prefix, last := range r.latest("") {
		if !last.Removed {
			t := &Tenant{last.TenantLimits, last.ID, cmp.Or(meters[last.ID], new(tenant.Meter))}
			present[prefix], named[prefix] = t, tenant.Named{Tenant: tenant.Tenant{Name: prefix, Weight: cmp.Or(t.Weight, 1)}, Meter: t.meter}
		}
	}
	r.present.Store(tenant.NewPrefixes(present))
	tenant.Name(named)
}

// latest returns the change that holds for each prefix, of those whose rows' keys start alike.
func (r *Registry) latest(start string) map[string]change {
	all, termless := map[string]change{}, map[string]change{}
	for _, c := range r.table.Under(start) {
		among := all
		if c.Term == 0 {
			among = termless
		}
		if last := among[c.Prefix]; c.Prefix != "" && cmp.Or(cmp.Compare(c.Term, last.Term), cmp.Compare(c.Number, last.Number)) >= 0 {
			among[c.Prefix] = c
		}
	}
	for prefix, c := range termless { // During an upgrade, a gateway of 0.8.0 may have made the last change.
		if c.Number > all[prefix].Number {
			all[prefix] = c
		}
	}
	return all
}

// Present returns the tenants by prefix. It never blocks, and a nil registry has none.
func (r *Registry) Present() *tenant.Prefixes[*Tenant] {
	if r == nil {
		return nil
	}
	return r.present.Load()
}

// All returns the tenants in order of prefix.
func (r *Registry) All() []*Tenant { return r.Present().All() }

// Saved returns what a backup keeps, which has the removals too.
func (r *Registry) Saved() (all []types.SavedTenant) {
	for _, c := range r.latest("") {
		all = append(all, types.SavedTenant{TenantLimits: c.TenantLimits, Removed: c.Removed})
	}
	return types.MergeTenants(all, nil)
}

// Set changes the limits that a request has, and keeps the others. It returns once every gateway has them.
func (r *Registry) Set(ctx context.Context, request types.TenantRequest) (limits types.TenantLimits, err error) {
	err = r.change(ctx, request.Prefix, func(c *change) error {
		if c.Number == 0 || c.Removed {
			if len(r.All()) >= MaxTenants {
				return fmt.Errorf("%w: a cluster has at most %d tenants", auth.ErrConflict, MaxTenants)
			}
			c.TenantLimits, c.ID, c.Removed = types.TenantLimits{Prefix: request.Prefix, Weight: 1}, rand.Text()[:idLength], false
		}
		c.TenantLimits = request.Applied(c.TenantLimits)
		limits = c.TenantLimits
		return nil
	})
	return limits, err
}

// Remove ends a tenant's limits and its meters. If that was done before, it fails only once every gateway knows.
func (r *Registry) Remove(ctx context.Context, prefix string) error {
	notFound, existed := fmt.Errorf("tenant %q %w", prefix, auth.ErrNotFound), false
	err := r.change(ctx, prefix, func(c *change) error {
		if c.Number == 0 {
			return notFound
		}
		existed = existed || !c.Removed
		c.TenantLimits, c.ID, c.Removed = types.TenantLimits{Prefix: prefix}, "", true
		return nil
	})
	if err == nil && !existed {
		return notFound
	}
	return err
}

const idLength = 12

// change adds a row for what edit makes of a prefix's last one, unless that is the same and of this term.
// An operator who sets a limit to the value that it has also means to overrule what an old primary may bring.
func (r *Registry) change(ctx context.Context, prefix string, edit func(*change) error) error {
	start := prefix + " " // No name has a space.
	return r.table.Extend(ctx, start, func() (map[string]change, error) {
		last := r.latest(start)[prefix]
		next := last
		next.Term = r.control.View().RegionTerm()
		if err := edit(&next); err != nil || next == last {
			return nil, err
		}
		next.Number = uint64(time.Now().UnixMilli())
		for _, c := range r.table.Under(start) {
			next.Number = max(next.Number, c.Number+1)
		}
		return map[string]change{strings.Join([]string{prefix, strconv.FormatUint(next.Number, 10), rand.Text()[:idLength]}, " "): next}, nil
	})
}
