package planner

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/report"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
)

const rollCallTimeout = 2 * time.Second

// processes returns the gateways and controls or, if the roll call fails, only the members of control, and the failure.
func (a *Admin) processes(ctx context.Context) (all []types.Presence, _ error) {
	members, names := make([]types.Presence, len(a.Link().Endpoints())), a.ControlNames()
	var asking sync.WaitGroup
	probing, stop := context.WithTimeout(ctx, rollCallTimeout)
	defer stop()
	for i, address := range a.Link().Endpoints() {
		asking.Go(func() { // Beside the roll call, which takes long enough already if it fails.
			member := types.Process{Name: cmp.Or(names[address], address), Role: "control", Address: address}
			members[i] = types.Presence{Process: member, Up: a.Link().Answers(probing, address)}
		})
	}
	calling, cancel := context.WithTimeout(ctx, clustermap.AttemptTimeout+rollCallTimeout+time.Second)
	defer cancel()
	roll, err := a.RollCall(calling, rollCallTimeout)
	if err != nil {
		asking.Wait()
		return members, err
	}
	for _, name := range slices.SortedFunc(maps.Keys(roll), clustermap.CompareNames) {
		all = append(all, *roll[name])
	}
	return all, nil
}

const (
	controlIsFull        = "has filled its database's quota"
	controlHasNoMajority = "has no majority"
)

// controlFault says why control could not be asked. That it has no majority is known only if half of its members are down.
func controlFault(failure error, processes []types.Presence) string {
	switch all, _, up := countRole(processes, auth.Control, nil); {
	case failure == nil:
		return ""
	case errors.Is(failure, rpctypes.ErrNoSpace):
		return controlIsFull
	case 2*up <= all:
		return controlHasNoMajority
	}
	return "did not answer, though most of its members run"
}

// acquitGateways drops a gateway's complaint that it cannot reach a group, if that group is unavailable to all.
func (a availability) acquitGateways(processes []types.Presence) {
	for i, p := range processes {
		repo, unreached := strings.CutPrefix(p.Fault, types.CannotReach)
		if unreached && len(a.ofGroup) > 0 && a.ofGroup[protocol.GroupOf(repo, uint32(len(a.ofGroup)))] < unwritable {
			processes[i].Fault = ""
		}
	}
}

// busiest adds up what the gateways that are up have said.
func busiest(processes []types.Presence) (repos []types.Busy, tenants []types.BusyTenant) {
	byRepo, byTenant := map[string]int{}, map[string]int{}
	for _, p := range processes {
		if !p.Up {
			continue
		}
		for _, busy := range p.Busiest {
			byRepo[busy.Repo] += busy.Requests
		}
		for _, busy := range p.BusiestTenants {
			byTenant[busy.Prefix] += busy.Requests
		}
	}
	for _, repo := range mostAsked(byRepo) {
		repos = append(repos, types.Busy{Repo: repo, Requests: byRepo[repo]})
	}
	for _, prefix := range mostAsked(byTenant) {
		tenants = append(tenants, types.BusyTenant{Prefix: prefix, Requests: byTenant[prefix]})
	}
	return repos, tenants
}

func mostAsked(requests map[string]int) []string {
	names := slices.SortedFunc(maps.Keys(requests), func(a, b string) int { return cmp.Or(requests[b]-requests[a], strings.Compare(a, b)) })
	return names[:min(len(names), report.ShownNames)]
}
