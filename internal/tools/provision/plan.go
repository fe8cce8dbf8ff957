// Package provision makes a cluster's folder, for init and for up:
//
//	plan.json         which process runs where, and on which ports
//	cluster.json      how commands reach the cluster
//	keys/             the certificate authority, and the gateways' shared keys
//	config/HOST/NAME/ all that one process needs, to copy to its machine
package provision

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/auth"
	"quorate/internal/base/visible"
)

// DefaultPort is the first gateway's port, from which the others are counted.
const DefaultPort = 7400

// gatewayPorts is how many ports are kept for the HTTP of a machine's first gateways.
const gatewayPorts = 10

// Plan is the shape of a cluster. It only grows.
type Plan struct {
	// Local says that up runs every process, on loopback, with its data in the folder.
	Local bool `json:"local"`
	// Root is where real machines keep data and state.
	Root string `json:"root,omitempty"`
	// BehindProxy says that gateways speak plain HTTP.
	BehindProxy bool `json:"behind_proxy,omitempty"`
	// LFSStore is the gateways' lfs_store.
	LFSStore string `json:"lfs_store,omitempty"`
	Port     int    `json:"port"`
	// Groups and Replicas are zero for the defaults.
	Groups     uint32    `json:"groups,omitempty"`
	Replicas   int       `json:"replicas,omitempty"`
	TrustDisks bool      `json:"trust_disks,omitempty"`
	Processes  []Process `json:"processes"`
}

// Machine is a host name or address, and its zone if there are zones.
type Machine struct {
	Host string `json:"host"`
	Zone string `json:"zone,omitempty"`
}

// Process is one process of a plan.
type Process struct {
	Name string    `json:"name"`
	Role auth.Role `json:"role"`
	Machine
	// LFSStore is the gateways' lfs_store.
	LFSStore    string `json:"lfs_store,omitempty"`
	Port        int    `json:"port"`
	MetricsPort int    `json:"metrics_port"`
	// SecondPort is a gateway's for SSH, and a control's for other controls.
	SecondPort int `json:"second_port,omitempty"`
}

// Ports returns every port that the process listens on.
func (p Process) Ports() []int {
	return slices.DeleteFunc([]int{p.Port, p.MetricsPort, p.SecondPort}, func(port int) bool { return port == 0 })
}

// Address returns one of the process's ports as host:port.
func (p Process) Address(port int) string { return net.JoinHostPort(p.Host, strconv.Itoa(port)) }

// Of returns the processes that have a role.
func (p *Plan) Of(role auth.Role) []Process {
	return slices.DeleteFunc(slices.Clone(p.Processes), func(q Process) bool { return q.Role != role })
}

// URLs returns the address of each gateway.
func (p *Plan) URLs() (urls []string) {
	for _, gateway := range p.Of(auth.Gateway) {
		urls = append(urls, p.url(gateway))
	}
	return urls
}

func (p *Plan) url(gateway Process) string {
	if p.https() {
		return "https://" + gateway.Address(gateway.Port)
	}
	return "http://" + gateway.Address(gateway.Port)
}

func (p *Plan) https() bool { return !p.Local && !p.BehindProxy }

var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// Grow adds processes of a role to a machine until it has count of them.
func (p *Plan) Grow(role auth.Role, machine Machine, count int) error {
	if ip := net.ParseIP(machine.Host); ip.IsUnspecified() || ip == nil && !hostName.MatchString(machine.Host) {
		return fmt.Errorf("%q is not a machine's host name or address", machine.Host)
	}
	if err := visible.Check(machine.Zone); err != nil {
		return fmt.Errorf("the zone %q %w", machine.Zone, err)
	}
	inZone := func(q Process) bool { return q.Zone == machine.Zone }
	alike := slices.IndexFunc(p.Processes, func(q Process) bool { return strings.EqualFold(q.Zone, machine.Zone) })
	if alike >= 0 && !slices.ContainsFunc(p.Processes, inZone) {
		return fmt.Errorf("the zones %q and %q differ only in case, and would count as two: write them alike", p.Processes[alike].Zone, machine.Zone)
	}
	number, here, port := len(p.Of(role)), 0, p.Port+gatewayPorts
	for _, q := range p.Processes {
		if q.Host != machine.Host {
			continue
		}
		if machine.Zone != "" && q.Zone != machine.Zone {
			return fmt.Errorf("%s is already planned in zone %q", q.Host, q.Zone)
		}
		machine.Zone, port = q.Zone, max(port, slices.Max(q.Ports())+1)
		if q.Role == role {
			here++
		}
	}
	take := func() int { port++; return port - 1 }
	for ; here < count; here++ {
		number++
		q := Process{Name: fmt.Sprint(role, number), Role: role, Machine: machine, MetricsPort: take(), Port: p.Port + here}
		if role != auth.Gateway || here >= gatewayPorts {
			q.Port = take()
		}
		if role != auth.Node {
			q.SecondPort = take()
		}
		if p.Port < 1 || port > 1<<16 {
			return errors.New("ports must be from 1 to 65535: choose another --port")
		}
		p.Processes = append(p.Processes, q)
	}
	return nil
}

// Spread returns up to count machines, from as many zones as it can.
func Spread(machines []Machine, count int) (chosen []Machine) {
	for _, newZone := range []bool{true, false} {
		for _, m := range machines {
			clash := func(c Machine) bool { return c.Host == m.Host || newZone && c.Zone == m.Zone }
			if len(chosen) < count && !slices.ContainsFunc(chosen, clash) {
				chosen = append(chosen, m)
			}
		}
	}
	return chosen
}

// machineLabel keeps a group's replicas apart. On one machine each node has its own.
func (p *Plan) machineLabel(node Process) string {
	if p.Local {
		return node.Name
	}
	return node.Host
}

// Check says why the planned cluster could not work, or returns nil.
func (p *Plan) Check() error {
	machines := map[string]bool{}
	for _, node := range p.Of(auth.Node) {
		machines[p.machineLabel(node)] = true
	}
	switch replicas := p.control().Replicas; {
	case replicas < 1 || replicas > 7:
		return errors.New("--replicas must be from 1 to 7")
	case len(machines) < replicas && p.Local:
		return fmt.Errorf("%d replicas need at least %[1]d nodes: raise --nodes, or lower --replicas", replicas)
	case len(machines) < replicas:
		return fmt.Errorf("%d replicas need nodes on at least %[1]d machines: name more, or lower --replicas", replicas)
	case len(p.Of(auth.Control)) == 0 || len(p.Of(auth.Gateway)) == 0:
		return errors.New("a cluster needs at least one control and one gateway")
	}
	return nil
}
