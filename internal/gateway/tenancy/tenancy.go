// Package tenancy holds clients to their tenants' limits. No lock is shared between gateways, so each limit is approximate, by a stated amount.
//
//	room.go      repositories and bytes
//	rate.go      commands a second
//	commands.go  which requests make one command
//
// A request about a repository that has no tenant costs one search of the prefixes, and one load of a nil pointer if there are none.
package tenancy

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/tenant"
	"quorate/internal/control/clustermap"
	"quorate/internal/services/tenants"
)

// listTimeout lets a node that has just started measure a few hundred thousand repositories.
const listTimeout = 20 * time.Second

// Options is what Limits are built on.
type Options struct {
	// Gateway is this one's name.
	Gateway string
	// Tenants is tenants.Registry.Present.
	Tenants func() *tenant.Prefixes[*tenants.Tenant]
	// Count is tenants.Client.Count.
	Count func(ctx context.Context, prefixes []string) ([]tenants.Holdings, bool)
	// Gain is tenants.Client.Gain.
	Gain func(ctx context.Context, prefixes []string, repo string) ([]tenants.Holdings, bool)
	// AwaitsDoubling, unless nil, is clustermap.Client.AwaitsDoubling.
	AwaitsDoubling func(context.Context) bool
	// Totals is tenants.Registry.Totals.
	Totals func(context.Context) (map[string]tenants.Totals, error)
	// Board is clustermap.Client.Board.
	Board func(ctx context.Context, name string, posts map[string][]byte) (map[string]clustermap.Post, error)
}

// Limits is one gateway's part in the limits of all tenants. It is safe for concurrent use, and nil limits nothing.
type Limits struct {
	Options
	rooms rooms
	rates rates
}

// New returns limits that must be Run.
func New(o Options) *Limits {
	l := &Limits{Options: o}
	l.rooms.accounts, l.rooms.wanted, l.rooms.due = map[string]*account{}, map[*account]bool{}, make(chan struct{}, 1)
	l.rooms.next = make(chan struct{})
	l.rates.paces, l.rates.due = map[string]*pace{}, make(chan struct{}, 1)
	l.rates.tabs.seed = maphash.MakeSeed()
	return l
}

// Run does the counts that writes ask for, and shares the rates with the other gateways, until ctx ends.
func (l *Limits) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { l.keepCounting(ctx) })
	tasks.Go(func() { l.keepSharingRates(ctx) })
	tasks.Wait()
}

// askNodes gives each try so long. While the groups are doubled all nodes restart, and it waits for them as other requests do.
func (l *Limits) askNodes(ctx context.Context, timeout time.Duration, try func(context.Context) ([]tenants.Holdings, bool),
) ([]tenants.Holdings, bool) {
	for {
		asking, cancel := context.WithTimeout(ctx, timeout)
		held, whole := try(asking)
		if cancel(); whole || l.AwaitsDoubling == nil || !l.AwaitsDoubling(ctx) {
			return held, whole
		}
	}
}

// List returns some tenants with what they use.
func (l *Limits) List(ctx context.Context, some []*tenants.Tenant) (types.TenantList, error) {
	list := types.TenantList{Tenants: []types.Tenant{}}
	if len(some) == 0 {
		return list, nil
	}
	reading, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	totals, err := l.Totals(reading)
	if err != nil {
		return list, fmt.Errorf("the tenants' pushes and traffic cannot be read: %w", err)
	}
	prefixes := make([]string, len(some))
	for i, t := range some {
		prefixes[i] = t.Prefix
	}
	held, whole := l.askNodes(ctx, listTimeout, func(ctx context.Context) ([]tenants.Holdings, bool) { return l.Count(ctx, prefixes) })
	list.Incomplete = !whole
	for i, t := range some {
		used := totals[t.ID]
		list.Tenants = append(list.Tenants, types.Tenant{
			TenantLimits: t.TenantLimits, Repos: held[i].Repos, Bytes: held[i].Bytes, DeletedBytes: held[i].DeletedBytes,
			Pushes: used.Pushes, BytesIn: used.BytesIn, BytesOut: used.BytesOut, CPUSeconds: time.Duration(used.Nanoseconds).Seconds(),
		})
	}
	return list, nil
}
