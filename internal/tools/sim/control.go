package sim

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/recovery"
	"quorate/internal/consensus/witness"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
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
	// publishedAt is when a configuration last changed.
	publishedAt time.Duration
	// lone says that it has one member. Otherwise it has three, and short counts the faults that keep one of them down.
	lone  bool
	short int
	// loss names a loss of its voids, until every node has been heard from again.
	loss uint64
	// past has what it knew before each report that is not on every member.
	past [][maxMachines]record
	// oldMap is what it shows after it has gone back in time, until the processes' copies have brought the map back.
	oldMap []*pb.Config
	// waiting holds the calls that wait for control to come back.
	waiting []func()
}

// record is what control knows of a node's disks, as in internal/control/clustermap. Its slices and maps never change.
type record struct {
	// watermark is nil while the node is lost.
	watermark *pb.Watermark
	// heeded counts the reopenings after which the present disk has left what it had to.
	heeded uint64
	dead   []uint64
	former []formerDisk
	lost   bool
	// failed lists the former disks that the node found old.
	failed []uint64
	// voids has the count of its Void for each disk.
	voids map[uint64]uint64
}

type formerDisk struct {
	watermark *pb.Watermark
	heeded    uint64
}

// watermarkOf returns the last report of the present disk or a former one, or nil.
func (r record) watermarkOf(disk uint64) *pb.Watermark {
	for _, f := range append(slices.Clip(r.former), formerDisk{watermark: r.watermark}) {
		if f.watermark.GetDisk() == disk {
			return f.watermark
		}
	}
	return nil
}

func (c *control) evidence(node *machine) witness.Record {
	return c.evidenceIn(c.records[node.index], node)
}

func (c *control) evidenceIn(r record, node *machine) witness.Record {
	reopened := slices.DeleteFunc(c.configs(), func(config *pb.Config) bool { return config.Lineage == 0 })
	e := witness.Record{Replaced: r.dead, Reopened: r.lost || c.reopenings() > 0, Failed: r.failed}
	if !r.lost {
		e.Reopenings = c.reopenings()
	}
	for _, f := range r.former {
		if witness.MayReturn(protocol.Peer{Node: node.name, Disk: f.watermark.Disk}, f.heeded, reopened) {
			e.Usable = append(e.Usable, f.watermark)
		}
	}
	if r.watermark != nil {
		e.Usable = append(e.Usable, r.watermark)
	}
	return e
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
	for _, m := range w.machines {
		m.savedRecords = c.records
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

func (c *control) shown() []*pb.Config {
	if c.oldMap != nil {
		return c.oldMap
	}
	return c.configs()
}

func (c *control) newDiskID(m *machine) uint64 {
	c.lastDisk++
	return uint64(m.index+1)*100 + c.lastDisk
}

func successor(old *pb.Config, members, next []*pb.Member) *pb.Config {
	return &pb.Config{Group: old.Group, Version: old.Version + 1, Members: members, Next: next, Lineage: old.Lineage, Reopening: old.Reopening}
}

// write replaces a group's configuration.
func (c *control) write(old *pb.Config, members, next []*pb.Member) {
	c.publish(successor(old, members, next))
}

// beginMove starts a move at its first stage, in which the new members are learners.
func (c *control) beginMove(old *pb.Config, planned []*pb.Member) {
	config := successor(old, old.Members, nil)
	config.Planned = planned
	c.publish(config)
}

func (c *control) publish(config *pb.Config) {
	c.versions[config.Group] = append(c.versions[config.Group], config)
	c.publishedAt = c.w.now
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
	configs, most := c.shown(), 20*time.Millisecond
	if c.slow > 0 || c.w.roughness > 0 && c.w.chance(0.5) {
		most = 5 * time.Second
	}
	p.after(c.w.between(most/100, most), func() {
		if c.down == 0 {
			voided := !maps.Equal(p.savedRecords[p.index].voids, c.records[p.index].voids)
			p.savedRecords = c.records
			if p.learn(configs); voided && p.set != nil {
				p.withRecovery((*recovery.Recovery).Review)
			}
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

// recordOf returns control's record of a node, which brings its map up to date, or its saved map's and false if control is down.
func (c *control) recordOf(p *process) (witness.Record, bool) {
	if c.down > 0 {
		saved := p.savedRecords[p.index]
		return witness.Record{Usable: []*pb.Watermark{{Disk: saved.watermark.GetDisk()}}, Replaced: saved.dead}, false
	}
	p.savedRecords = c.records
	p.learn(c.shown())
	return c.evidence(p.machine), true
}

// report takes a node's watermark, unless its disk may not serve.
func (c *control) report(p *process) (accepted bool) {
	r, now := &c.records[p.index], p.watermark()
	if r.watermark.GetDisk() != now.Disk {
		if e := c.evidence(p.machine); e.Knows(now.Disk) && e.Of(now.Disk) == nil {
			return false
		}
		r.dead = slices.DeleteFunc(slices.Clone(r.dead), func(disk uint64) bool { return disk == now.Disk })
		r.former = slices.DeleteFunc(slices.Clone(r.former), func(f formerDisk) bool { return f.watermark.Disk == now.Disk })
		if r.watermark != nil {
			r.dead, r.former = append(r.dead, r.watermark.Disk), append(r.former, formerDisk{r.watermark, r.heeded})
		}
		r.failed = slices.DeleteFunc(append(slices.Clone(r.failed), p.failedDisk), func(disk uint64) bool { return disk == now.Disk })
		r.heeded, r.lost = 0, false
		c.w.after(c.w.between(time.Millisecond, time.Second), c.resume)
	}
	r.watermark = now
	c.heed(p)
	return true
}

// moved waits for control, and reports the node's watermark first.
func (c *control) moved(p *process, config *pb.Config) {
	if c.down > 0 {
		c.waiting = append(c.waiting, func() { p.after(0, func() { c.moved(p, config) }) })
		return
	}
	if !p.reportToControl() || c.config(config.Group).Version != config.Version {
		return
	}
	members, next := protocol.NextStage(config)
	if next == nil {
		c.w.counts["moves finished"]++
	} else {
		c.w.counts["moves whose learners caught up"]++
	}
	c.write(config, members, next)
}

func (c *control) replaced(m *pb.Member) bool {
	return slices.Contains(c.records[c.w.named[m.Node].index].dead, m.Disk)
}

// passing reports whether a member's node is on a stand-in that control gives no groups.
func (c *control) passing(m *pb.Member) bool {
	return c.w.passing[c.records[c.w.named[m.Node].index].watermark.GetDisk()]
}

// plan abandons a move to a disk that is gone, gives each new disk its predecessor's place, and refills a reopened group.
func (c *control) plan() {
	for _, config := range c.configs() {
		switch {
		case c.down > 0 || c.w.closing:
		case slices.ContainsFunc(protocol.Target(config), c.replaced):
			c.write(config, config.Members, nil)
		case protocol.IsMoving(config) || slices.ContainsFunc(c.target(config), c.passing):
		default:
			if next := c.target(config); len(next) > len(config.Members) {
				c.beginMove(config, next)
			} else if !slices.EqualFunc(next, config.Members, (*pb.Member).EqualVT) {
				c.write(config, config.Members, next)
			}
		}
	}
}

func (c *control) target(config *pb.Config) []*pb.Member {
	present := func(node *machine) *pb.Member {
		return &pb.Member{Node: node.name, Disk: c.records[node.index].watermark.Disk}
	}
	next := slices.Clone(config.Members)
	for i, m := range next {
		if node := c.w.named[m.Node]; c.mayJoin(config, node) {
			next[i] = present(node)
		}
	}
	for _, node := range c.w.nodes {
		if len(next) < 3 && c.mayJoin(config, node) && !slices.Contains(protocol.NodesOf(config), node.name) {
			next = append(next, present(node))
		}
	}
	return next
}
