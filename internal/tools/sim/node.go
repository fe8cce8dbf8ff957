package sim

import (
	"slices"
	"time"

	"quorate/internal/consensus/recovery"
	"quorate/internal/consensus/roles"
	"quorate/internal/consensus/router"
	"quorate/internal/consensus/witness"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
)

// As in internal/node.
const (
	reportGap      = 3 * time.Second
	retryReportGap = time.Second
	handoverFor    = 400 * time.Millisecond
	drainFor       = 2 * time.Second
)

// machine is a node or a gateway, through all its restarts.
type machine struct {
	*world
	name  string
	index int
	// disk is nil in a gateway.
	disk *disk
	// saved and savedRecords are the map as control last gave it.
	saved        []*pb.Config
	savedRecords [maxMachines]record
	memory       memory
	// notes is its file of them, and earlierNotes all that the file has been.
	notes        []*pb.Note
	earlierNotes [][]*pb.Note
	// ranOn and oldDisk are the rest of that file.
	ranOn   []uint64
	oldDisk uint64
	// stateHangs counts the faults that hold up a write of that file.
	stateHangs int
	// stateFull counts those that leave no room for it.
	stateFull int
	// process is the latest to run here, and earlier lists all before it.
	process *process
	earlier []*process
	// gone keeps it from starting.
	gone bool
	// troubles counts the faults that it is the victim of.
	troubles int
}

// process is one run of a machine's program.
type process struct {
	*machine
	// run counts the machine's earlier processes.
	run           int
	dead, serving bool
	// muted loses what the process sent that has not arrived.
	muted       bool
	pausedUntil time.Duration
	skew        time.Duration
	// working counts its blocking work in progress.
	working int
	// hasRepairs has it report many replicas to repair, which would take more repositories than a run has.
	hasRepairs bool
	// sluggish delays the start of blocking work.
	sluggish  time.Duration
	cluster   *protocol.Map
	beliefs   [maxMachines]belief
	measuring measuring

	clientLoop *loop
	client     *router.Client

	witnessLoop *loop
	witness     *witness.Witness
	exam        examination
	// greeted has the process of each machine that the witness has greeted, and heardOf each machine's last watermark.
	greeted [maxMachines]*process
	heardOf [maxMachines]*pb.Watermark
	// mapIsCurrent is set once it has read control, and voiding while a Void is on its way there.
	mapIsCurrent, voiding bool
	recovered             bool
	// failedDisk is the id under which it found its disk old. Trusted is when an operator last vouched for its disk.
	failedDisk uint64
	trusted    time.Duration
	servedAt   time.Duration
	// latest has the last process of each machine that this one has had a message from.
	latest [maxMachines]*process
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
	if m.gone || !m.process.dead {
		return
	}
	p := &process{machine: m, run: len(m.earlier), skew: m.upTo(2*time.Hour) - time.Hour, cluster: protocol.NewMap(uint32(len(m.saved)))}
	m.earlier, m.process, p.clientLoop = append(m.earlier, m.process), p, &loop{process: p}
	p.measuring.monitor = health.New(health.Defaults())
	m.tracef(m.name, "starts")
	for _, config := range m.saved {
		p.cluster.Learn(config)
	}
	m.control.inform(p)
	if m.disk == nil {
		p.client = router.New(p.clientLoop, p.cluster)
		p.client.MayBeRevoked = func(c *pb.Credential) bool { return slices.Contains(p.knowsRevoked[c.Names[0]], p.name) }
		p.startWitness()
		m.changed()
		return
	}
	if m.now == 0 { // A new cluster's disks have their ids from control.
		p.startWitness()
		p.mapIsCurrent = true
		p.serve(true)
	} else {
		p.claimFolder()
	}
}

func (p *process) serve(newDisk bool) {
	p.servedAt = p.now
	if disk := p.watermark().Disk; len(p.ranOn) == 0 || p.ranOn[len(p.ranOn)-1] != disk {
		p.notes, p.earlierNotes, p.ranOn = nil, nil, append(p.ranOn, disk)
	}
	roles.Start(roles.Options{
		Listening: func(set *roles.Set) { p.set = set },
		Self:      p.name, Map: p.cluster, Log: p.logger(),
		CoordinatorLoop: &loop{process: p}, ReplicaLoop: &loop{process: p}, ClientLoop: p.clientLoop,
		Disk: p.disk, Peers: peers{p}, NotePush: func() {}, RepairSlots: func() int { return 2 },
		BackgroundGap: func(time.Duration) time.Duration { return 10 * time.Millisecond },
		IsRevoked:     p.isRevoked,
		Moved: func(c *pb.Config) {
			p.after(p.between(time.Millisecond, 50*time.Millisecond), func() { p.control.moved(p, c) })
		},
		Damaged:  func(err error) { p.failf("%s calls a sound disk damaged: %v", p.name, err) },
		HeardOf:  func(node string) *pb.Watermark { return p.heardOf[p.named[node].index] },
		Recovery: recovery.Options{Cluster: cluster{p}, NewDisk: newDisk, Notes: p.notes, FormerDisks: p.ranOn, SaveNotes: p.saveNotes},
	})
	p.client = p.set.Client
	for _, peer := range p.set.Finder.Peers() {
		p.greet(peer)
	}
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
	if p.reportToControl() && p.awaitsNobody() {
		p.after(reportGap, p.keepReporting)
	} else {
		p.after(retryReportGap, p.keepReporting)
	}
}

// stop hands over, makes every write durable, and calls stopped.
func (p *process) stop(stopped func()) {
	p.setServing(false)
	p.withRecovery((*recovery.Recovery).PingMembers)
	began := p.now
	end := func() {
		p.disk.syncTo(len(p.disk.images) - 1)
		p.reportToControl()
		stopped()
	}
	var drain func()
	drain = func() {
		if !p.set.Coordinator.Idle() && p.now-began < drainFor {
			p.after(handoverFor, drain)
			return
		}
		p.withRecovery(func(r *recovery.Recovery) { r.Stop(func() { p.after(0, end) }) })
		p.after(time.Second, end)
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
	p.memory.written = pick(p.world, p.memory.written, p.memory.synced)
	p.memory.synced = p.memory.written
	p.changed()
}

func (p *process) receive(sender *machine, watermark *pb.Watermark, m *pb.Message) {
	from := protocol.Peer{Node: sender.name, Disk: watermark.GetDisk()}
	if p.witness == nil {
		return
	}
	p.hear(from, watermark, m)
	if p.disk == nil {
		p.clientLoop.Do(func() { p.client.Receive(from, m) })
		return
	}
	if purge := m.GetPurgeWaits(); purge != nil {
		r, own := p.repoNamed(m.Repo), p.disk.copyOf(m.Repo).row.State.GetMeta().GetGeneration()
		if purge.Generation == 0 || own <= purge.Generation && purge.Generation <= r.head().GetMeta().GetGeneration() {
			p.disk.purgeWaited[r.index] = true
		}
	}
	if m.To != pb.Role_WITNESS && p.set != nil {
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
			if up {
				p.greet(node.name)
			}
		}
	})
}

// greet stands for the first heartbeat on a connection between peers, which carries the sender's watermark.
// It is a comparison of nothing, so a scenario that jams comparisons keeps a restarted node from being heard of.
func (p *process) greet(node string) {
	if slices.Contains(p.set.Finder.Peers(), node) {
		p.send(node, &pb.Message{To: pb.Role_REPAIR, From: pb.Role_REPAIR, Body: &pb.Message_Compare{Compare: &pb.Compare{}}})
	}
}

// suspect tells the replica that a copy, or the scrub, found a repository damaged.
func (p *process) suspect(repo string) {
	p.after(0, func() { p.set.ReplicaLoop.Do(func() { p.set.Replica.Suspect(repo) }) })
}
