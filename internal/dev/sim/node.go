package sim

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/admission"
	"quorate/internal/consensus/health"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/roles"
	"quorate/internal/consensus/router"
	"quorate/internal/consensus/witness"
)

// As in internal/server/node.
const (
	reportGap   = 3 * time.Second
	examineGap  = 100 * time.Millisecond
	handoverFor = 150 * time.Millisecond
	drainFor    = 2 * time.Second
)

// machine is a node or a gateway, through all its restarts.
type machine struct {
	*world
	name  string
	index int
	// disk is nil in a gateway.
	disk *disk
	// saved is the map as control last gave it.
	saved []*pb.Config
	// process is the latest to run here, and earlier lists all before it.
	process *process
	earlier []*process
	// troubles counts the faults that it is the victim of.
	troubles int
}

// process is one run of a machine's program.
type process struct {
	*machine
	dead, serving bool
	// muted loses what the process sent that has not arrived.
	muted       bool
	pausedUntil time.Duration
	skew        time.Duration
	// sluggish delays the start of blocking work.
	sluggish  time.Duration
	cluster   *protocol.Map
	beliefs   [maxMachines]belief
	measuring measuring

	clientLoop *loop
	client     *router.Client

	witnessLoop *loop
	witness     *witness.Witness
	// warned is set once a peer answers the Recall with that id with a watermark later than the disk's.
	recallID uint64
	warned   bool
	// set is nil until the disk has been examined.
	set *roles.Set
}

func (w *world) addMachine(name string) *machine {
	m := &machine{world: w, name: name, index: len(w.machines)}
	m.process = &process{machine: m, dead: true}
	w.machines, w.named[name] = append(w.machines, m), m
	return m
}

// watermark returns nil in a gateway.
func (m *machine) watermark() *pb.Watermark {
	if m.disk == nil {
		return nil
	}
	return m.disk.Watermark()
}

func (m *machine) start() {
	p := &process{machine: m, skew: m.upTo(2*time.Hour) - time.Hour, cluster: protocol.NewMap(uint32(len(m.saved)))}
	m.earlier, m.process, p.clientLoop = append(m.earlier, m.process), p, &loop{process: p}
	p.measuring.monitor = health.New(health.Defaults())
	m.tracef(m.name, "starts")
	for _, config := range m.saved {
		p.cluster.Learn(config)
	}
	m.control.inform(p)
	if m.disk == nil {
		p.client = router.New(p.clientLoop, p.cluster)
		m.changed()
		return
	}
	p.witnessLoop = &loop{process: p}
	p.witness = witness.New(p.witnessLoop)
	if m.now == 0 { // A new cluster's disks have their ids from control.
		p.serve()
	} else {
		p.examine()
	}
}

func later(a, b *pb.Watermark) bool {
	return a.GetDisk() == b.GetDisk() && (a.GetStarts() > b.GetStarts() || a.GetWrites() > b.GetWrites())
}

func (p *process) examine() {
	own := p.watermark()
	p.warned = false
	record, controlUp := p.control.recordOf(p)
	nodes := slices.Sorted(maps.Keys(p.cluster.Shared(p.name)))
	p.witnessLoop.Do(func() {
		p.witness.Examine(own, nodes, func(finding witness.Finding) {
			keeps := witness.Keeps(own, record.watermark, record.dead, finding)
			told := p.warned || later(record.watermark, own)
			p.after(0, func() {
				if keeps && !controlUp && finding != witness.Sound || !p.disk.working() {
					p.after(examineGap, p.examine)
				} else {
					p.examined(keeps, told)
				}
			})
		})
	})
}

// examined gives the disk its id. Told says that a peer or control knew it to be old, and said so in time.
func (p *process) examined(keeps, told bool) {
	id, d := p.watermark().Disk, p.disk
	switch {
	case !keeps && id != 0 && !d.old:
		p.failf("rule 16: an ordinary restart of %s looked like an old disk", p.name)
	case keeps && told:
		p.failf("rule 16: %s kept a disk that it was told is old", p.name)
	case keeps && d.old && (later(d.heard, p.watermark()) || later(p.control.records[p.index].watermark, p.watermark())):
		// Every witness is away or has forgotten. That is past the stated limit, so an operator steps in.
		p.counts["old disks past the limit"]++
		keeps = false
	case keeps && d.old:
		// No other node has heard of the lost writes, so nothing may depend on them.
		p.counts["old disks that nobody could notice"]++
		for _, before := range p.earlier {
			before.muted = true
		}
	case d.old:
		p.counts["old disks noticed"]++
	}
	if !keeps {
		id = p.control.newDiskID(p.machine)
	}
	p.tracef(p.name, "has examined its disk, and serves as disk %d", id)
	d.begin(id)
	p.checkDurable()
	p.serve()
}

func (p *process) serve() {
	p.set = roles.Start(roles.Options{
		Self: p.name, Map: p.cluster, Log: p.logger(),
		CoordinatorLoop: &loop{process: p}, ReplicaLoop: &loop{process: p}, ClientLoop: p.clientLoop,
		Disk: p.disk, Peers: peers{p}, Load: &admission.Load{}, RepairPolicy: admission.Policy{Least: 1, Most: 2, Tolerance: 2},
		Moved: func(c *pb.Config) {
			p.after(p.between(time.Millisecond, 50*time.Millisecond), func() { p.control.moved(p, c) })
		},
		Damaged: func(err error) { p.failf("%s calls a sound disk damaged: %v", p.name, err) },
	})
	p.client = p.set.Client
	p.setServing(true)
	groups := make([]uint32, p.cluster.Groups())
	for i := range groups {
		groups[i] = uint32(i)
	}
	p.set.MapChanged(groups)
	p.keepReporting()
}

func (p *process) setServing(serving bool) {
	p.serving = serving
	p.notice(p.machine)
	p.changed()
}

func (p *process) keepReporting() {
	p.control.report(p)
	p.after(reportGap, p.keepReporting)
}

// stop hands over, makes every write durable, and calls stopped.
func (p *process) stop(stopped func()) {
	p.setServing(false)
	began := p.now
	var drain func()
	drain = func() {
		if !p.set.Coordinator.Idle() && p.now-began < drainFor {
			p.after(handoverFor, drain)
			return
		}
		p.control.report(p)
		p.disk.syncTo(len(p.disk.images) - 1)
		stopped()
	}
	p.after(handoverFor, drain)
}

func (p *process) kill() {
	p.tracef(p.name, "dies")
	p.dead, p.muted = true, p.chance(0.5)
	p.open = slices.DeleteFunc(p.open, func(o *op) bool { return o.gateway == p })
	if p.disk != nil {
		p.disk.crash()
		p.checkDurable()
	}
	p.changed()
}

func (p *process) receive(sender *machine, watermark *pb.Watermark, m *pb.Message) {
	from := protocol.Peer{Node: sender.name, Disk: watermark.GetDisk()}
	if p.disk == nil {
		p.clientLoop.Do(func() { p.client.Receive(from, m) })
		return
	}
	if watermark != nil && sender != p.machine {
		p.witnessLoop.Do(func() { p.witness.Heard(sender.name, watermark) })
		if d := sender.disk; watermark.Disk == d.Watermark().Disk && (d.heard == nil || later(watermark, d.heard)) {
			d.heard = watermark
		}
	}
	if m.To == pb.Role_WITNESS {
		p.warned = p.warned || m.Id == p.recallID && later(m.GetWatermark(), p.watermark())
		p.witnessLoop.Do(func() { p.witness.Receive(from, m) })
	} else if p.set != nil {
		p.set.Receive(from, m)
	}
}

// announce tells the roles of a change of belief, a moment after UpFor shows it.
func (p *process) announce(node *machine, up bool) {
	if p.trace != nil {
		p.tracef(p.name, "believes %s up: %t", node.name, up)
	}
	p.after(10*time.Microsecond, func() {
		if p.disk == nil {
			p.clientLoop.Do(func() { p.client.Changed(node.name, up) })
		} else if p.set != nil {
			p.set.Changed(node.name, up)
		}
	})
}

// suspect tells the replica that a copy, or the scrub, found a repository damaged.
func (p *process) suspect(repo string) {
	p.after(0, func() { p.set.ReplicaLoop.Do(func() { p.set.Replica.Suspect(repo) }) })
}
