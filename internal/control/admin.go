package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"quorate/internal/consensus/protocol"
	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/control/placement"
)

// ErrRefused starts the error of a request that is mistaken or unsafe, and changed nothing.
var ErrRefused = errors.New("refused")

// Admin does what an operator asks. Its client is Ready.
type Admin struct {
	*Client
	// Survey has a node compare itself with its peers now.
	Survey func(ctx context.Context, node string, survey *pb.Survey) (router.Survey, error)
	// List returns the repositories that a node holds, or as many as it can.
	List func(ctx context.Context, node string) []string
}

// fresh returns a view that has every row written before the call.
func (c *Client) fresh(ctx context.Context) (*View, error) {
	at, err := c.link.reconcile(ctx, c.View())
	if err != nil {
		return nil, err
	}
	if at.view.Cluster() == nil {
		return nil, fmt.Errorf("%w: it has not placed the groups yet", ErrUnavailable)
	}
	c.publish(at.view.all()...)
	return c.View(), nil
}

// amend writes the rows that propose makes of a fresh view, each only if it has not changed since.
func (c *Client) amend(ctx context.Context, propose func(*View) ([]*Row, error)) error {
	for {
		view, err := c.fresh(ctx)
		if err != nil {
			return err
		}
		rows, err := propose(view)
		if err != nil {
			return err
		}
		n, err := c.link.swap(ctx, view, rows)
		if err != nil {
			return err
		}
		if n == len(rows) {
			c.publish(rows...)
			return nil
		}
	}
}

// editNodes returns the rows that result from changing each named node.
func (v *View) editNodes(names []string, change func(*Node)) (rows []*Row, err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		old := v.rows[nodeRows+name]
		if old == nil {
			return nil, fmt.Errorf("%w: there is no node %q", ErrRefused, name)
		}
		row := revise(old.Key, old)
		row.Node = old.Node.CloneVT()
		if change(row.Node); !row.Node.EqualVT(old.Node) {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// supposing returns the fleet as it would be with rows written and every node up.
func (v *View) supposing(rows ...*Row) *fleet {
	next, _ := v.with(rows)
	return newFleet(next, func(string) condition { return condition{up: true} })
}

// room refuses a fleet whose active nodes are on too few machines for its replicas, or for a pin.
func (f *fleet) room() error {
	machines := map[string]bool{}
	for _, place := range f.places() {
		if place.State != placement.Leaving {
			machines[place.Machine] = true
		}
	}
	replicas := int(f.view.Cluster().Replicas)
	if len(machines) < replicas {
		return fmt.Errorf("%w: %d replicas need %d machines, and there would be %d; add a node first", ErrRefused, replicas, replicas, len(machines))
	}
	for _, pin := range f.view.pins() {
		if n := len(slices.DeleteFunc(slices.Clone(pin.Machines), func(m string) bool { return !machines[m] })); n < replicas {
			return fmt.Errorf("%w: %d replicas need %d machines, and %s would be pinned to %d", ErrRefused, replicas, replicas, pin.Repo, n)
		}
	}
	return nil
}

// Drain is the progress of emptying a node.
type Drain struct {
	Node string `json:"node"`
	// The node is safe to stop once no groups are left.
	GroupsLeft    int `json:"groups_left"`
	GroupsAtStart int `json:"groups_at_start"`
	// SecondsLeft is zero until there is progress to judge by.
	SecondsLeft int `json:"seconds_left,omitempty"`
}

func (f *fleet) drain(i int) *Drain {
	n := f.nodes[i]
	if n.State != State_DRAINING {
		return nil
	}
	d := &Drain{Node: n.Info.Name, GroupsLeft: f.held[i], GroupsAtStart: max(int(n.DrainGroups), f.held[i])}
	if done := d.GroupsAtStart - d.GroupsLeft; done > 0 && d.GroupsLeft > 0 {
		d.SecondsLeft = 1 + int(time.Since(time.UnixMilli(n.DrainBeganMs)).Seconds()*float64(d.GroupsLeft)/float64(done))
	}
	return d
}

// Drains returns the progress of each draining node.
func (a *Admin) Drains(ctx context.Context) ([]Drain, error) {
	view, err := a.fresh(ctx)
	if err != nil {
		return nil, err
	}
	f, drains := view.supposing(), []Drain{}
	for i := range f.nodes {
		if d := f.drain(i); d != nil {
			drains = append(drains, *d)
		}
	}
	return drains, nil
}

// Drain starts to move every group off nodes. For one that is down, that is replacing it now.
func (a *Admin) Drain(ctx context.Context, names []string) error {
	return a.amend(ctx, func(v *View) ([]*Row, error) {
		before := v.supposing()
		rows, err := v.editNodes(names, func(n *Node) {
			if n.State == State_ACTIVE {
				n.State, n.DrainBeganMs, n.DrainGroups = State_DRAINING, time.Now().UnixMilli(), uint32(before.held[before.index[n.Info.Name]])
			}
		})
		if err != nil {
			return nil, err
		}
		return rows, v.supposing(rows...).room()
	})
}

// Undrain lets nodes that were drained or removed take groups again.
func (a *Admin) Undrain(ctx context.Context, names []string) error {
	return a.amend(ctx, func(v *View) ([]*Row, error) {
		return v.editNodes(names, func(n *Node) { n.State, n.DrainBeganMs, n.DrainGroups = State_ACTIVE, 0, 0 })
	})
}

// Remove takes out nodes that are empty or down, unless that would close a group.
func (a *Admin) Remove(ctx context.Context, names []string) error {
	running := a.running(ctx, names)
	return a.amend(ctx, func(v *View) ([]*Row, error) {
		rows, err := v.editNodes(names, func(n *Node) { n.State = State_REMOVED })
		if err != nil {
			return nil, err
		}
		after := v.supposing(rows...)
		for _, name := range running {
			if held := after.held[after.index[name]]; held > 0 {
				return nil, fmt.Errorf("%w: %s is up and holds %d groups; run `quorate nodes drain %s` first", ErrRefused, name, held, name)
			}
		}
		if n := len(after.closedGroups()) - len(v.supposing().closedGroups()); n > 0 {
			return nil, fmt.Errorf("%w: %d groups would lose their majority; if the nodes are gone for good, run `quorate control reopen NODE...` first", ErrRefused, n)
		}
		return rows, nil
	})
}

// running returns those of names that answer now.
func (a *Admin) running(ctx context.Context, names []string) []string {
	nodes := slices.DeleteFunc(a.View().Nodes(), func(n *Node) bool { return !slices.Contains(names, n.Info.Name) })
	surveys := a.survey(ctx, nodes)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, up := surveys[name]; return !up })
}

// Pin keeps a repository's whole group on some of these machines. With none, it lifts the pin.
func (a *Admin) Pin(ctx context.Context, repo string, machines []string) error {
	return a.amend(ctx, func(v *View) ([]*Row, error) {
		group := protocol.GroupOf(repo, v.Cluster().Groups)
		key := pinRows + strconv.Itoa(int(group))
		row := revise(key, v.rows[key])
		row.Pin = &Pin{Group: group, Repo: repo, Machines: slices.Compact(slices.Sorted(slices.Values(machines)))}
		if len(machines) == 0 {
			return []*Row{row}, nil
		}
		if old := v.rows[key].GetPin(); len(old.GetMachines()) > 0 && old.Repo != repo {
			return nil, fmt.Errorf("%w: %s shares its group with %s, which is pinned; unpin that first", ErrRefused, repo, old.Repo)
		}
		f := v.supposing(row)
		places := f.places()
		for _, machine := range machines {
			if !slices.ContainsFunc(places, func(p placement.Node) bool { return p.Machine == machine }) {
				return nil, fmt.Errorf("%w: no node is on a machine named %q", ErrRefused, machine)
			}
		}
		return []*Row{row}, f.room()
	})
}

// Settings are what an operator may change while the cluster runs.
type Settings struct {
	Replicas     uint32 `json:"replicas"`
	GraceSeconds uint32 `json:"grace_seconds"`
	MovesPerNode uint32 `json:"moves_per_node"`
}

func settingsOf(c *Cluster) Settings { return Settings{c.Replicas, c.GraceSeconds, c.MovesPerNode} }

// Configure changes those settings that are not zero, and returns them all.
func (a *Admin) Configure(ctx context.Context, s Settings) (Settings, error) {
	if s.Replicas != 0 && s.Replicas != 3 && s.Replicas != 5 {
		return s, fmt.Errorf("%w: replicas must be 3 or 5", ErrRefused)
	}
	if s.GraceSeconds != 0 && s.GraceSeconds < uint32(quietFor.Seconds()) {
		return s, fmt.Errorf("%w: the grace period must be at least %v", ErrRefused, quietFor)
	}
	err := a.amend(ctx, func(v *View) ([]*Row, error) {
		row := v.editCluster(func(c *Cluster) {
			c.Replicas, c.GraceSeconds = cmp.Or(s.Replicas, c.Replicas), cmp.Or(s.GraceSeconds, c.GraceSeconds)
			c.MovesPerNode = cmp.Or(s.MovesPerNode, c.MovesPerNode)
		})
		if row.Cluster.Replicas > v.Cluster().Replicas {
			return []*Row{row}, v.supposing(row).room()
		}
		return []*Row{row}, nil
	})
	return settingsOf(a.View().Cluster()), err
}

func (v *View) editCluster(change func(*Cluster)) *Row {
	row := revise(clusterRow, v.rows[clusterRow])
	row.Cluster = v.Cluster().CloneVT()
	change(row.Cluster)
	return row
}

// Forget stops status from expecting a gateway or a control, until it runs again.
func (a *Admin) Forget(ctx context.Context, name string) error {
	reply, err := a.link.txn(ctx, nil, etcd.OpDelete(processKeys+name))
	if err == nil && reply.Responses[0].GetResponseDeleteRange().Deleted == 0 {
		return fmt.Errorf("%w: there is no gateway or control %q", ErrRefused, name)
	}
	return err
}
