// Package replica is one node's copies of its repositories: it promises,
// votes, records, publishes and serves. Its decisions do no I/O. They hand
// work on the Store to the Env, and go on when that is done.
//
//	promise.go  which epoch the replica obeys           (rules 1, 2, 15)
//	leave.go    deleting a group that has moved away    (rule 15)
//	vote.go     a run, and the vote on it               (rule 6)
//	evaluate.go what a run decides
//	stream.go   entries, recorded and published in order (rules 8, 9)
//	replay.go   entries whose runs it missed
//	sweep.go    timeouts
//	span.go     committed entries, taken many at a time (rule 13)
//	idle.go     repositories that are not in use
//	task.go     work away from the events
//	read.go     positions and reads                     (rule 12)
//	repair.go   catching up, and snapshots              (rules 13, 14)
//	refill.go   copying many empty replicas at once     (rule 13)
//	secure.go   holding a moving group durably          (rule 15)
//	source.go   serving a peer that catches up          (rule 13)
//	diverged.go  being outvoted or found damaged         (rules 7, 13)
//	destroy.go  deleting and purging while diverged     (rule 13)
//	contradiction.go  a history that differs from a peer's (rule 13)
//	aside.go    an entry that a reopening discards      (rule 17)
//	recovery.go what it may have lost before its start  (rule 20)
//
// The rules are those of docs/protocol.md.
package replica

import (
	"errors"
	"log/slog"

	"quorate/internal/base/memory"
	"quorate/internal/consensus/call"
	"quorate/internal/consensus/idle"
	"quorate/internal/consensus/recovery"
	"quorate/internal/consensus/repair"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// maxHeldBytes bounds the packs, entries and requests that wait in memory, as
// they do when the disk stalls. Beyond it the replica abstains, and catches up later.
func maxHeldBytes() int { return int(memory.Voting.Bytes()) }

// requestOverheadBytes stands for the bookkeeping of one request.
const requestOverheadBytes = 1 << 10

// Options is what a replica is made from.
type Options struct {
	Env   protocol.Env
	Self  string
	Map   *protocol.Map
	Log   *slog.Logger
	Store Store
	Peers Peers
	// Recovery says what the replica may have lost before its start.
	Recovery *recovery.Recovery
	// Promises and UnfinishedAtStart are what the store held when it opened: each
	// group's promise, and the repositories with a recorded entry or the diverged flag.
	Promises          map[uint32]*pb.Epoch
	UnfinishedAtStart []string
	// NotePush is called for each entry that is recorded. RepairSlots says how many repairs may run, and be served, at once.
	NotePush    func()
	RepairSlots func() int
	// BackgroundGap returns the time between the starts of repairs that can wait.
	BackgroundGap protocol.Gap
	// Advance asks the group's coordinator to commit up to a position. It must not block.
	Advance func(repo string, position uint64)
	// Undecided is coordinator.Undecided.Position.
	Undecided func(repo string, epoch *pb.Epoch) uint64
	// IsRevoked reports whether the node's copy of the rights has ended a credential. It must not block.
	IsRevoked func(*pb.Credential) bool
	// Damaged says that the disk as a whole cannot be trusted. It must not block.
	Damaged func(error)
}

// Replica is a node's voter. Call it only from its Env's events.
type Replica struct {
	Options
	calls  *call.Table
	groups map[uint32]*group
	repos  map[string]*repo
	// recent lists the repositories in memory. Those that rest are not in repos.
	recent *idle.List
	// watched holds the repositories with something that may need a timeout.
	watched map[string]*repo
	// sweeper is set while watched is not empty.
	sweeper protocol.Timer
	sweeps  sweeps
	repairs *repair.Queue
	refills *repair.Refills
	// setBack holds the repositories whose repair has had a setback, and perhaps some that have since got over it.
	setBack map[string]*repo
	// repaired counts the replicas that the queue has made current.
	repaired uint64
	// disks has the disk that each node last spoke from, if that was about a reopened group.
	disks map[string]uint64

	heldBytes int
	// reads counts those being served.
	reads int
	// largeReads has the tenant of each of those that reads a large entry.
	largeReads []string
	pulls      sourcing
	// selfChecks counts the diverged repositories that are being verified.
	selfChecks int
	departures departures
	syncs      syncs
	// carriers holds those that have no task.
	carriers []*carrier
}

// New returns a replica, which starts to finish what its store left unfinished.
func New(o Options) *Replica {
	r := &Replica{
		Options: o, calls: call.NewTable(o.Env), recent: idle.NewList(o.Env),
		groups: map[uint32]*group{}, repos: map[string]*repo{}, watched: map[string]*repo{}, disks: map[string]uint64{},
		setBack: map[string]*repo{}, departures: departures{spareAt: map[uint32]uint64{}},
	}
	r.sweeper = o.Env.NewTimer(r.sweep)
	// A quarter of the replica's memory holds the first pages of the repairs that have started.
	maxStarted := min(int(memory.Voting.Bytes()/4/firstPageBytes), maxStartedRepairs)
	r.repairs = repair.NewQueue(o.RepairSlots, maxStarted, func(name string) { r.repos[name].startRepair() })
	r.repairs.Pace = protocol.NewPacer(o.Env, o.BackgroundGap).Do
	r.refills = repair.NewRefills(r.Env, r.repairs, r.startBatch, r.isComing)
	for id, epoch := range o.Promises {
		r.groups[id] = &group{replica: r, env: r.Env, id: id, promised: epoch, durable: epoch}
	}
	for _, name := range o.UnfinishedAtStart {
		r.repo(name).watch()
	}
	return r
}

// request is a message that awaits an answer.
type request struct {
	from protocol.Peer
	*pb.Message
}

func (req request) bytes() int { return req.SizeVT() + requestOverheadBytes }

// Receive handles a message addressed to the replica.
func (r *Replica) Receive(from protocol.Peer, m *pb.Message) {
	req := request{from, m}
	if r.Map.Config(m.Group).GetLineage() > 0 {
		r.disks[from.Node] = from.Disk
	}
	switch m.Body.(type) {
	case *pb.Message_Attested, *pb.Message_Lacking, *pb.Message_Pulled, *pb.Message_Refusal:
		if r.believes(req) {
			r.calls.Deliver(from, m)
		}
	case *pb.Message_Leaving:
		r.group(m.Group).showLacking(req, m.GetLeaving())
	case *pb.Message_PreVote:
		r.group(m.Group).preVote(req)
	case *pb.Message_Claim:
		r.Map.Learn(m.GetClaim().Config)
		if r.group(m.Group).obeys(req) {
			r.acknowledge(req)
		}
	case *pb.Message_List:
		if g := r.group(m.Group); g.obeys(req) {
			g.list(req)
		}
	case *pb.Message_SecureAll:
		if r.group(m.Group).obeys(req) {
			r.group(m.Group).secureAll(req)
		}
	default:
		r.repo(m.Repo).receive(req)
	}
}

func (p *repo) receive(req request) {
	if p.row == nil {
		p.inbox = p.replica.postpone(p.inbox, req)
		return
	}
	switch body := req.Body.(type) {
	case *pb.Message_Probe:
		p.probe(req, body.Probe)
	case *pb.Message_Read:
		p.read(req, body.Read)
	case *pb.Message_Pull:
		p.servePull(req, body.Pull)
	case *pb.Message_Publish:
		// A survivor may itself have coordinated the lost lineage. Its late word would publish an entry that the operator has discarded.
		if p.replica.believes(req) && !protocol.EndedByReopening(p.replica.Map.Config(req.Group), req.Epoch) {
			p.learn(body.Publish.Position, body.Publish.Id, req.from.Node)
		}
	case *pb.Message_PurgeWaits:
		p.hearOfPurge(body.PurgeWaits)
	case *pb.Message_Attest:
		p.attest(req, body.Attest)
	case *pb.Message_Dissent:
		if p.replica.believes(req) {
			p.dissent(body.Dissent)
		}
	default:
		if p.group.obeys(req) {
			p.obey(req)
		}
	}
	p.advance()
}

// believes reports whether a request is about this lineage. One with no sender comes from Suspect.
func (r *Replica) believes(req request) bool {
	return req.from.Node == "" || protocol.Believes(r.Map.Config(req.Group), req.from, req.Epoch)
}

// obey handles a request from the promised epoch.
func (p *repo) obey(req request) {
	switch body := req.Body.(type) {
	case *pb.Message_Settle:
		p.settle(req)
	case *pb.Message_Run:
		p.vote(req, body.Run)
	case *pb.Message_Record:
		p.offer(req, body.Record.EntryWithPacks)
	case *pb.Message_Secure:
		p.secure(req, body.Secure)
	case *pb.Message_SetAside:
		p.setAside(req, body.SetAside)
	}
}

// Changed tells the replica that a node came up or went down.
func (r *Replica) Changed(node string, up bool) { r.calls.Changed(node, up) }

// Idle reports whether the replica holds nothing for later, and has no read or repair in progress.
func (r *Replica) Idle() bool {
	return r.heldBytes == 0 && r.reads+r.pulls.serving+r.Backlog() == 0
}

// postpone adds req to a list for later, if there is room.
func (r *Replica) postpone(later []request, req request) []request {
	if r.heldBytes >= maxHeldBytes() {
		r.abstain(req)
		return later
	}
	r.heldBytes += req.bytes()
	return append(later, req)
}

// resume passes postponed requests to handle.
func (r *Replica) resume(later *[]request, handle func(request)) {
	requests := *later
	*later = nil
	for _, req := range requests {
		r.heldBytes -= req.bytes()
		handle(req)
	}
}

func (r *Replica) redeliver(req request) { r.Receive(req.from, req.Message) }

func (r *Replica) answer(req request, body protocol.Body) {
	m := protocol.AnswerTo(req.Message, body)
	m.Epoch = r.group(req.Group).promised
	r.Env.Send(req.from.Node, m)
}

func (r *Replica) refuse(req request, why pb.Why) {
	if req.Id == 0 { // Nobody waits for an answer.
		return
	}
	refusal := &pb.Refusal{Why: why}
	if why == pb.Why_OUTDATED {
		refusal.Config = r.Map.Config(req.Group)
	}
	r.answer(req, &pb.Message_Refusal{Refusal: refusal})
}

func (r *Replica) abstain(req request) { r.abstainAfter(req, nil) }

// abstainAfter says so if the disk is the cause. One that takes small writes may have had no room for the one that failed.
func (r *Replica) abstainAfter(req request, failure error) {
	if req.Id != 0 && (errors.Is(failure, protocol.ErrFull) || !r.Store.Writable()) {
		r.answer(req, protocol.Refuse(pb.Why_ABSTAIN, "the disk is full or failing"))
	} else {
		r.refuse(req, pb.Why_ABSTAIN)
	}
}
