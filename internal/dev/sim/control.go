package sim

import (
	"slices"
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// control models what the nodes can observe of internal/control. It takes any
// step that rule 15 allows, where the real planner takes only sensible ones.
type control struct {
	w *world
	// versions holds every configuration that each group has had, in order.
	versions [][]*pb.Config
	records  [maxMachines]record
	// down and slow count the faults that stop control, and that delay its maps.
	down, slow int
	lastDisk   uint64
	// waiting holds the calls that wait for control to come back.
	waiting []func()
}

// record is what control knows of a node's disks.
type record struct {
	watermark *pb.Watermark
	dead      []uint64
}

func (c *control) place(w *world, groups, replicas int) {
	c.w, c.versions = w, make([][]*pb.Config, groups)
	for group := range c.versions {
		c.versions[group] = []*pb.Config{{Group: uint32(group), Version: 1, Members: membersOf(shuffled(w, w.nodes)[:replicas])}}
		w.tracef("control", "%s", configText{c.config(uint32(group))})
	}
	for _, m := range w.machines {
		m.saved, c.records[m.index].watermark = c.configs(), m.watermark()
	}
}

func membersOf(nodes []*machine) []*pb.Member {
	members := make([]*pb.Member, len(nodes))
	for i, m := range nodes {
		members[i] = m.disk.member()
	}
	return members
}

func (c *control) config(group uint32) *pb.Config {
	return c.versions[group][len(c.versions[group])-1]
}

func (c *control) configs() []*pb.Config {
	configs := make([]*pb.Config, len(c.versions))
	for group := range configs {
		configs[group] = c.config(uint32(group))
	}
	return configs
}

func (c *control) newDiskID(m *machine) uint64 {
	c.lastDisk++
	return uint64(m.index+1)*100 + c.lastDisk
}

// write replaces a group's configuration.
func (c *control) write(old *pb.Config, members, next []*pb.Member) {
	config := &pb.Config{Group: old.Group, Version: old.Version + 1, Members: members, Next: next}
	c.versions[old.Group] = append(c.versions[old.Group], config)
	c.w.tracef("control", "%s", configText{config})
	c.w.checkDurable()
	c.w.excuse()
	c.resume()
}

// resume tells every process the map, and plans.
func (c *control) resume() {
	for _, retry := range c.waiting {
		retry()
	}
	c.waiting = nil
	for _, m := range c.w.machines {
		c.inform(m.process)
	}
	c.w.after(c.w.between(time.Millisecond, time.Second), c.plan)
}

// inform has the map as it is now reach p later, unless control is down by then.
func (c *control) inform(p *process) {
	configs, most := c.configs(), 20*time.Millisecond
	if c.slow > 0 || c.w.roughness > 0 && c.w.chance(0.5) {
		most = 5 * time.Second
	}
	p.after(c.w.between(most/100, most), func() {
		if c.down == 0 {
			p.learn(configs)
		}
	})
}

func (p *process) learn(configs []*pb.Config) {
	var changed []uint32
	for group, config := range configs {
		if config.Version > p.saved[group].Version {
			p.tracef(p.name, "learns %s", configText{config})
			p.saved[group], changed = config, append(changed, config.Group)
			p.cluster.Learn(config)
		}
	}
	if p.set != nil && changed != nil {
		p.set.MapChanged(changed)
	}
}

// recordOf returns control's record of a node, which brings its map up to date, or false if control is down.
func (c *control) recordOf(p *process) (record, bool) {
	if c.down > 0 {
		return record{}, false
	}
	p.learn(c.configs())
	return c.records[p.index], true
}

func (c *control) report(p *process) {
	if c.down > 0 {
		return
	}
	r := &c.records[p.index]
	if r.watermark.Disk != p.watermark().Disk {
		r.dead = append(r.dead, r.watermark.Disk)
		c.w.after(c.w.between(time.Millisecond, time.Second), c.plan)
	}
	r.watermark = p.watermark()
}

// moved waits for control, and reports the node's watermark first.
func (c *control) moved(p *process, joint *pb.Config) {
	if c.down > 0 {
		c.waiting = append(c.waiting, func() { p.after(0, func() { c.moved(p, joint) }) })
	} else if c.report(p); c.config(joint.Group).Version == joint.Version {
		c.w.counts["moves finished"]++
		c.write(joint, joint.Next, nil)
	}
}

func (c *control) replaced(m *pb.Member) bool {
	return slices.Contains(c.records[c.w.named[m.Node].index].dead, m.Disk)
}

// plan abandons a move to a disk that is gone, and gives each new disk its predecessor's place.
func (c *control) plan() {
	for _, config := range c.configs() {
		switch {
		case c.down > 0:
		case slices.ContainsFunc(config.Next, c.replaced):
			c.write(config, config.Members, nil)
		case !protocol.IsJoint(config) && slices.ContainsFunc(config.Members, c.replaced):
			next := make([]*pb.Member, len(config.Members))
			for i, m := range config.Members {
				next[i] = &pb.Member{Node: m.Node, Disk: c.records[c.w.named[m.Node].index].watermark.Disk}
			}
			c.write(config, config.Members, next)
		}
	}
}
