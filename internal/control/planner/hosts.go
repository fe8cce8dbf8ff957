package planner

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/control/clustermap"
)

// processesOf returns the processes that some names stand for, and how many hosts stop whole. Only nodes have a machine and a zone,
// so a control or a gateway is known by its host. It stops if all the nodes on that host do, and not only because they were named.
func processesOf(s *types.Status, names []string, resolve func(host string) []string) (_ map[string]bool, hosts int, _ error) {
	stopping, unknown := map[string]bool{}, slices.Clone(names)
	named := func(labels ...string) bool {
		isLabel := func(name string) bool { return name != "" && slices.Contains(labels, name) }
		unknown = slices.DeleteFunc(unknown, isLabel)
		return slices.ContainsFunc(names, isLabel)
	}
	stops, stays := map[string]bool{}, map[string]bool{}
	for _, n := range s.Nodes {
		host := hostOf(n.Address)
		byName, byPlace := named(n.Name), named(n.Machine, n.Zone, host)
		if byName || byPlace {
			stopping[n.Name] = true
		} else {
			stays[host] = true
		}
		stops[host] = stops[host] || byPlace
	}
	var aliases []string
	for host, stopped := range stops {
		if stopped && !stays[host] {
			hosts++
			aliases = append(append(aliases, host), resolve(host)...)
		}
	}
	// The files may name one machine in two ways, such as by its name for a node and by its address for a control.
	stopsWhole := func(host string) bool { return slices.Contains(aliases, host) }
	for _, p := range s.Processes {
		own := hostsOf(p)
		if named(append(own, p.Name)...) || slices.ContainsFunc(own, stopsWhole) ||
			hosts > 0 && len(p.Hosts) == 0 && len(own) == 1 && slices.ContainsFunc(resolve(own[0]), stopsWhole) {
			stopping[p.Name] = true
		}
	}
	if len(unknown) > 0 {
		return nil, 0, fmt.Errorf("%w: there is no machine, zone or process %q", clustermap.ErrRefused, unknown[0])
	}
	return stopping, hosts, nil
}

// hostsOf returns what a process's machine is called, or nothing if that is not known.
func hostsOf(p types.Presence) []string {
	if host := hostOf(p.Address); host != "" {
		return []string{host}
	}
	return slices.Clone(p.Hosts)
}

// hostOf returns nothing for an address that stands for all of a machine's.
func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // Without a host it matches no name.
	if net.ParseIP(host).IsUnspecified() {
		return ""
	}
	return host
}

// addressesOf returns a host's IP addresses, and for a name in a domain also its first part, which a machine may call itself.
func addressesOf(ctx context.Context, host string) []string {
	if net.ParseIP(host) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rollCallTimeout)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupHost(ctx, host) // The name still matches itself.
	short, _, _ := strings.Cut(host, ".")
	return append(addresses, short)
}
