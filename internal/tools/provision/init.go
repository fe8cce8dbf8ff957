package provision

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"quorate/internal/auth"
	"quorate/internal/config"
)

// DefaultRoot is where real machines keep data and state.
const DefaultRoot = "/var/lib/quorate"

// Fixed is what is chosen once, as a cluster is made. Zero keeps the earlier choice, or takes the default.
type Fixed struct {
	Port     int
	Groups   uint32
	Replicas int
	LFSStore string
	// TrustDisks is nil if nothing was said.
	TrustDisks *bool
}

// Fix records the choices of a fresh cluster, and refuses to change those of another.
func (f *Folder) Fix(local bool, want Fixed) error {
	plan := &f.Plan
	if f.Fresh() {
		*plan = Plan{Local: local, Port: cmp.Or(want.Port, DefaultPort), Groups: want.Groups, Replicas: want.Replicas}
		plan.TrustDisks = want.TrustDisks != nil && *want.TrustDisks
		return f.chooseLFSStore(want.LFSStore)
	}
	have := plan.control()
	switch {
	case local != plan.Local:
		return fmt.Errorf("init and up cannot share the folder %s", f.Dir)
	case want.Port != 0 && want.Port != plan.Port:
		return fmt.Errorf("this cluster was made with --port %d, which cannot change", plan.Port)
	case want.Groups != 0 && want.Groups != have.Groups:
		return fmt.Errorf("this cluster was made with --groups %d; only `quorate control set --groups` can change that", have.Groups)
	case want.Replicas != 0 && want.Replicas != have.Replicas:
		return fmt.Errorf("this cluster was made with --replicas %d: to change that, use quorate control set --replicas", have.Replicas)
	case want.LFSStore != "" && want.LFSStore != plan.LFSStore:
		return errors.New("--lfs-store is for a new cluster: to change it, set lfs_store in each gateway's file")
	case !local && want.TrustDisks != nil && *want.TrustDisks != have.TrustDisks:
		return fmt.Errorf("this cluster was made with --trust-disks=%t: to change that, use quorate control set --trust-disks", have.TrustDisks)
	}
	return nil
}

// Request is what init is asked for. Machines are written HOST or HOST@ZONE.
type Request struct {
	Fixed
	Nodes, Controls, Gateways []string
	NodesPerMachine           int
	// PlannedNodes is how many the cluster may grow to. Zero is twice the first nodes.
	PlannedNodes int
	Root         string
	BehindProxy  bool
}

// Init plans and saves whatever the request names and the folder lacks, and returns those processes.
func (f *Folder) Init(r Request) ([]Process, error) {
	if err := f.chooseGroups(&r); err != nil {
		return nil, err
	}
	if err := f.Fix(false, r.Fixed); err != nil {
		return nil, err
	}
	if r.BehindProxy && !f.Fresh() && !f.Plan.BehindProxy {
		return nil, errors.New("this cluster was made without --behind-proxy: to change that, set behind_proxy and empty [https] in each gateway's file")
	}
	f.Plan.Root, f.Plan.BehindProxy = cmp.Or(r.Root, f.Plan.Root, DefaultRoot), f.Plan.BehindProxy || r.BehindProxy
	nodes, controls, gateways := machines(r.Nodes), machines(r.Controls), machines(r.Gateways)
	if f.Fresh() && len(controls) == 0 {
		controls = Spread(nodes, 3)
	}
	if f.Fresh() && len(gateways) == 0 {
		gateways = Spread(nodes, 3)
	}
	var errs []error
	grow := func(role auth.Role, machines []Machine, count int) {
		for _, m := range machines {
			errs = append(errs, f.Plan.Grow(role, m, count))
		}
	}
	grow(auth.Node, nodes, r.NodesPerMachine)
	grow(auth.Control, controls, 1)
	grow(auth.Gateway, gateways, 1)
	switch {
	case cmp.Or(errs...) != nil:
		return nil, cmp.Or(errs...)
	case !filepath.IsAbs(f.Plan.Root):
		return nil, errors.New("--root must be an absolute path")
	}
	added := f.Added()
	if err := f.Save(); err != nil {
		return nil, err
	}
	_, err := f.Describe(nil)
	return added, err
}

// groupsPerNode gives a node 21 replicas at the planned size. Its share then changes in steps of 5%, and it refills from 42 peers.
const groupsPerNode = 7

// chooseGroups doubles a new cluster's groups until they suit its planned size, unless the request gives their number.
func (f *Folder) chooseGroups(r *Request) error {
	if most := config.MaxGroups / groupsPerNode; r.PlannedNodes < 0 || r.PlannedNodes > most {
		return fmt.Errorf("--planned-nodes must be from 1 to %d", most)
	}
	groups := cmp.Or(r.Groups, f.Plan.control().Groups)
	if f.Fresh() && r.Groups == 0 {
		for planned := cmp.Or(r.PlannedNodes, 2*len(r.Nodes)*r.NodesPerMachine); int(groups) < min(groupsPerNode*planned, config.MaxGroups); {
			groups *= 2
			r.Groups = groups
		}
	}
	if int(groups) < groupsPerNode*r.PlannedNodes {
		return fmt.Errorf("%d groups suit at most %d nodes, and a cluster's groups cannot change", groups, groups/groupsPerNode)
	}
	return nil
}

func machines(names []string) (parsed []Machine) {
	for _, name := range names {
		host, zone, _ := strings.Cut(name, "@")
		parsed = append(parsed, Machine{host, zone})
	}
	return parsed
}
