package replica

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"quorate/internal/consensus/call"
	"quorate/internal/consensus/idle"
	"quorate/internal/consensus/repair"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// A pull goes to a second source as well after pullHedge and two round trips, as the first may have a stalled disk.
	// A later page gets twice the last one's time more, or a replica that is short of processor time would take in each one twice.
	pullHedge, pullTimeout = 200 * time.Millisecond, 2 * time.Second
	// latePullFor is how long a page that is late may still show how slow its link is.
	latePullFor = time.Minute
	// firstPageBytes bounds the first pull of a repair that can wait. It holds all that most repositories have missed.
	firstPageBytes    = 128 << 10
	maxStartedRepairs = 256
	// wantedFor is how long a repository counts as busy after a push.
	wantedFor = time.Second
	// stuckAfter is how long pushes may ask at one position before the replica takes it that they wait for it.
	stuckAfter = 100 * time.Millisecond
	// seekFor is how long a replica seeks a position that no peer can supply. It
	// may be gone with a lost majority; if not, the next comparison names it again.
	seekFor = time.Minute
	// fullSnapshotGap spaces the snapshots that a replica with a full disk asks for.
	fullSnapshotGap = 10 * time.Second
	// retryPause follows a round in which no source could help.
	retryPause = 50 * time.Millisecond
)

// repairState is the state of a repository's repair.
type repairState struct {
	// needSnapshot is set when entries cannot bring the replica up to date, or would take too long.
	needSnapshot bool
	// skippedAt is when skipIfFull last asked for a snapshot.
	skippedAt time.Time
	// pulling is set from when a pull is sent, or a snapshot decided on, until the queue lets the repair run.
	pulling bool
	// queued says that the replica has been in the queue since it became stale.
	queued bool
	// inBatch is set while a refill copies the repository, and passedOver once that has not filled it.
	inBatch, passedOver bool

	nextPage *nextPage
	// attempts counts the fruitless ones in a row, and unhelpful is the source of the last.
	attempts  int
	unhelpful string
	setbacks  setbacks
	// snapshots counts those that this repair has asked for.
	snapshots int
	// pullTook is how long the last page of this repair took to come.
	pullTook time.Duration
	// restUntil holds back the next attempt. Entries from the coordinator go on meanwhile.
	restUntil time.Time
	// wantedAt is when a push last needed this replica, and wantedSince when one first did since the last commit.
	wantedAt, wantedSince time.Time
}

func (p *repo) want() {
	p.repair.wantedAt = p.env.Now()
	if p.repair.wantedSince.IsZero() {
		p.repair.wantedSince = p.repair.wantedAt
	}
}

// nextPage is a pull that starts once due is published, so that it travels while the page before it is run.
type nextPage struct {
	source     string
	after, due uint64
}

// stale reports whether the replica needs a peer's help. One that is an entry
// or two behind on the live stream does not.
func (p *repo) stale() bool {
	next := p.offers[p.published()+1]
	return p.row.Diverged || p.known.GetPosition() > p.published() && (next == nil || !next.committed)
}

// review keeps the repository in the repair queue for as long as it is stale,
// and holds its place there until what was fetched has been applied.
func (p *repo) review() {
	if next := p.repair.nextPage; next != nil && p.published() >= next.due {
		p.repair.nextPage = nil
		if !p.repair.pulling && !p.row.Diverged && p.published() < next.after {
			p.pull(next.source, next.after, maxPageBytes, 1)
		}
	}
	stale := p.stale()
	if !stale {
		p.repair.setbacks, p.repair.pullTook, p.repair.snapshots = setbacks{}, 0, 0
	}
	if p.repair.queued && !stale {
		p.repair.queued = false
		p.replica.repaired++
	}
	switch {
	case p.reviewRefill(stale):
	case p.repair.pulling:
		p.replica.repairs.Raise(p.name, p.urgency())
	case !stale && !p.replica.repairs.Has(p.name), p.busy && p.replica.repairs.Started(p.name):
	case !stale || !p.group.member() || p.paused() || p.env.Now().Before(p.repair.restUntil) || p.busy:
		p.replica.repairs.Remove(p.name)
	default:
		p.repair.queued = true
		p.replica.repairs.Add(p.name, p.urgency())
	}
}

func (p *repo) urgency() repair.Urgency {
	nodes := protocol.NodesOf(p.replica.Map.Config(p.group.id))
	scarce := slices.ContainsFunc(nodes, func(node string) bool { return p.env.UpFor(node) == 0 })
	// With every node up, another replica may still be stale, or its disk new, full or stalled.
	stuck := !p.repair.wantedSince.IsZero() && p.repair.wantedAt.Sub(p.repair.wantedSince) >= stuckAfter
	switch wanted := p.env.Now().Sub(p.repair.wantedAt) < wantedFor; {
	case wanted && (scarce || stuck):
		return repair.Awaited
	case scarce:
		return repair.Scarce
	case wanted:
		return repair.Busy
	default:
		return repair.Rest
	}
}

// others returns the group's other nodes that are up, the likeliest source first.
func (p *repo) others() []string {
	config := p.replica.Map.Config(p.group.id)
	nodes := slices.DeleteFunc(protocol.NodesOf(config), func(node string) bool {
		return node == p.replica.Self || p.env.UpFor(node) == 0
	})
	if i := slices.Index(nodes, p.source); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	protocol.SortByHealth(nodes, config, p.env)
	return nodes
}

// startRepair makes one attempt at repair. The queue calls it.
func (p *repo) startRepair() {
	p.followLineage()
	sources := p.others()
	switch {
	case !p.isRepairable():
		p.replica.repairs.Remove(p.name)
	// Only its peers' answers tell a restarted node whether a recorded entry that loses must be kept.
	case len(sources) == 0, p.row.Recorded != nil && p.replica.Recovery.Waits(p.group.id):
		p.fruitless("", 1)
		p.replica.repairs.Remove(p.name)
	case (p.row.Diverged && !p.awaitsPurge() || p.repair.needSnapshot) && p.identified(p.nextSource(sources)):
		p.repair.pulling = true
		p.replica.repairs.Run(p.name, repair.Copying, func() {
			p.repair.pulling = false
			if source := p.nextSource(sources); p.isRepairable() && p.identified(source) {
				p.snapshot(source, len(sources))
			} else {
				p.advance()
			}
		})
	case p.urgency() == repair.Awaited:
		p.pull(p.nextSource(sources), p.published(), maxPageBytes, len(sources))
	default:
		p.pull(p.nextSource(sources), p.published(), firstPageBytes, len(sources))
	}
}

// skipIfFull tries a snapshot in place of a committed entry that has no room. A purge that would make room may lie behind it.
func (p *repo) skipIfFull(o *offer) {
	if now := p.env.Now(); o.committed && !p.replica.Store.Writable() && now.Sub(p.repair.skippedAt) >= fullSnapshotGap {
		p.repair.needSnapshot, p.repair.skippedAt = true, now
		p.discard(o)
	}
}

func (p *repo) isRepairable() bool { return !p.busy && p.stale() && p.group.member() }

// identified reports whether a snapshot from node would be of this lineage. If that is not known, the answer to a pull tells.
func (p *repo) identified(node string) bool {
	return protocol.Believes(p.replica.Map.Config(p.group.id), protocol.Peer{Node: node, Disk: p.replica.disks[node]}, nil)
}

// nextSource moves on from one that did not help, however the list has changed since.
func (p *repo) nextSource(sources []string) string {
	if p.repair.attempts == 0 {
		return sources[0]
	}
	return sources[(slices.Index(sources, p.repair.unhelpful)+1)%len(sources)]
}

func (p *repo) fruitless(source string, sources int) {
	p.repair.unhelpful = source
	p.noteSetback(source)
	if p.env.Now().Sub(p.knownAt) > seekFor {
		p.known = nil
	}
	p.repair.attempts++
	if p.repair.attempts%sources == 0 {
		p.repair.restUntil = p.env.Now().Add(min(time.Duration(p.repair.attempts/sources)*retryPause, 2*time.Second))
		p.watch()
	}
}

func (p *repo) pull(source string, after uint64, maxBytes uint32, sources int) {
	p.repair.pulling = true
	pull := &pb.Pull{After: after, Known: p.known, Urgent: p.urgency() == repair.Awaited, MaxBytes: maxBytes, PurgeWaits: p.awaitsPurge()}
	lineage := p.lineage
	p.askSources(source, pull, func(source string, answer *pb.Message) {
		switch pulled := answer.GetPulled(); {
		case p.place == nil:
			return
		case p.startsBySnapshot(pulled):
			p.repair.needSnapshot = true
		case len(pulled.GetEntries()) > 0:
			p.replica.repairs.Run(p.name, repair.Replaying, func() {
				p.repair.pulling = false
				p.followLineage()
				if p.lineage == lineage {
					p.takePage(source, after, pulled)
				}
				p.advance()
			})
			return
		case answer.GetRefusal().GetWhy() == pb.Why_TRIMMED:
			p.repair.needSnapshot = p.published() == after
		default:
			p.fruitless(source, sources)
		}
		p.repair.pulling = false
		p.advance()
	})
}

// takePage adds pulled entries to the stream.
func (p *repo) takePage(source string, after uint64, pulled *pb.Pulled) {
	repairs.WithLabelValues("entries").Inc()
	p.repair.attempts, p.repair.setbacks = 0, setbacks{}
	p.repair.needSnapshot = tooFarBehind(pulled)
	p.learn(pulled.Published.Position, pulled.Published.Id, source)
	for _, packed := range pulled.Entries {
		p.heard(&pb.Publish{Position: packed.Entry.Position, Id: packed.Entry.Id})
		if o := p.accept(packed); o != nil {
			o.committed = true
		}
	}
	if last := after + uint64(len(pulled.Entries)); last < pulled.Published.Position && !p.repair.needSnapshot {
		p.repair.nextPage = &nextPage{source: source, after: last, due: after}
	}
}

// askSources calls done once: with the first entries to come, or else with what the first source said.
func (p *repo) askSources(first string, pull *pb.Pull, done func(source string, answer *pb.Message)) {
	var refusal *pb.Message
	awaited := 0
	ask := func(source string) {
		awaited++
		p.askSource(source, pull, func(answer *pb.Message) {
			if source == first {
				refusal = answer
			}
			awaited--
			switch {
			case awaited < 0:
			case len(answer.GetPulled().GetEntries()) > 0:
				awaited = 0
				done(source, answer)
			case awaited == 0:
				done(first, refusal)
			}
		})
	}
	ask(first)
	if others := slices.DeleteFunc(p.others(), func(node string) bool { return node == first }); len(others) > 0 {
		p.env.After(pullHedge+2*p.env.RoundTrip()+2*p.repair.pullTook, func() {
			if awaited > 0 {
				ask(others[0])
			}
		})
	}
}

// askSource calls done with the answer, or with nil once that is late. It still times a late one, as a slow link would otherwise never bring a page in time.
func (p *repo) askSource(source string, pull *pb.Pull, done func(*pb.Message)) {
	calls, c, sentAt, late := p.replica.calls, &call.Call{Node: source}, p.env.Now(), false
	c.Answer = func(_ protocol.Peer, answer *pb.Message) {
		calls.Close(c)
		if answer.GetPulled() != nil {
			p.repair.pullTook = p.env.Now().Sub(sentAt)
		}
		if !late {
			done(answer)
		}
	}
	c.Late = func() {
		if late || p.env.UpFor(source) == 0 {
			c.Answer(protocol.Peer{}, nil)
			return
		}
		late = true
		calls.Wait(c, latePullFor)
		done(nil)
	}
	id := calls.Open(c, pullTimeout+4*p.env.RoundTrip()+2*p.repair.pullTook)
	p.env.Send(source, &pb.Message{Id: id, To: pb.Role_REPLICA, From: pb.Role_REPLICA, Group: p.group.id, Repo: p.name, Body: &pb.Message_Pull{Pull: pull}})
}

var errUnsound = errors.New("the snapshot does not match its digest, or is behind")

func (p *repo) snapshot(source string, sources int) {
	p.repair.snapshots++
	mine := p.yielding(source)
	yields := mine != p.row
	var state *pb.State
	p.exclusively(func() error {
		if yields {
			if err := p.replica.Store.KeepOverruled(p.name); err != nil {
				return err
			}
		}
		snapshot, err := p.replica.Peers.Snapshot(source, p.name, mine)
		if err != nil {
			return err
		}
		state = snapshot.State
		if !protocol.IsSealed(state) || !protocol.MatchesSnapshot(snapshot) || state.GetPosition() < mine.State.GetPosition() {
			return errUnsound
		}
		if contradicts(snapshot, mine.State) {
			return errForked
		}
		return p.replica.Store.Install(p.name, snapshot)
	}, func(err error) {
		p.repair.needSnapshot = false
		if err != nil {
			p.replica.Log.Debug("no snapshot", "repo", p.name, "source", source, "error", err)
			p.repair.setbacks.cause = err
			p.fruitless(source, sources)
			switch {
			case errors.Is(err, errForked):
				p.contradicted()
			case errors.Is(err, git.ErrDamaged): // It is this replica's, as a peer's comes only as text. The next copy sets it aside.
				p.markDiverged(err.Error())
			case errors.Is(err, ErrMadeRoom):
				p.row = p.row.CloneVT() // A check of itself that began before must not clear this row.
				p.markDiverged(err.Error())
			}
			return
		}
		repairs.WithLabelValues("snapshot").Inc()
		row := &pb.Row{State: state}
		if state.GetPosition() == mine.State.GetPosition() {
			row.Recorded = mine.Recorded
			p.fruitless(source, sources)
		} else {
			p.repair.attempts, p.repair.setbacks = 0, setbacks{}
		}
		if mine.Diverged {
			p.replica.Log.Info("replica repaired", "repo", p.name, "source", source, "position", state.GetPosition())
			p.repair.attempts, p.repair.restUntil, p.pausedUntil = 0, time.Time{}, time.Time{}
			p.foundSound(state)
		}
		p.setRow(row)
		p.expireOffers(p.changedAt)
	})
}

// Learn implements repair.Replica.
func (r *Replica) Learn(ahead *pb.Summary, source string) {
	if waiting, _ := r.refills.Find(ahead.Repo); waiting != nil && waiting.Position >= ahead.Position && r.repos[ahead.Repo] == nil {
		return
	}
	p := r.repo(ahead.Repo)
	p.learn(ahead.Position, ahead.Id, source)
	p.advance()
}

// Recent implements repair.Replica. A repository that has changed within idle.ForgetAfter is still in memory, unless there are too many.
func (r *Replica) Recent(group uint32) (recent []*pb.Summary) {
	since := r.Env.Now().Add(-idle.ForgetAfter)
	for name, p := range r.group(group).loaded {
		if p.progress.publishedAt.After(since) {
			recent = append(recent, &pb.Summary{Repo: name, Position: p.published(), Id: p.row.State.GetId()})
		}
	}
	for name, resting := range r.recent.All(&r.group(group).resting) {
		if state, publishedAt := stateOf(resting); publishedAt.After(since) {
			recent = append(recent, &pb.Summary{Repo: name, Position: state.Position, Id: state.Id})
		}
	}
	slices.SortFunc(recent, func(a, b *pb.Summary) int { return strings.Compare(a.Repo, b.Repo) })
	return recent
}

// Repairing reports whether so many replicas are stale that other nodes should coordinate and serve. Any goroutine may call it.
func (r *Replica) Repairing() bool { return r.repairs.IsLong() }

// Backlog implements repair.Replica.
func (r *Replica) Backlog() int { return r.repairs.Len() + r.refills.Len() }

// Repaired implements repair.Replica.
func (r *Replica) Repaired() uint64 { return r.repaired }

// Reached implements repair.Replica.
func (r *Replica) Reached(name string, position uint64) bool {
	p := r.inMemory(name)
	if p == nil {
		return !r.refills.Has(name)
	}
	return !p.group.member() || p.row != nil && !p.row.Diverged && p.published() >= position
}

// Unsettled implements repair.Replica.
func (r *Replica) Unsettled() map[string]uint64 {
	targets := r.refills.Positions()
	for _, name := range slices.AppendSeq(r.repairs.Names(), maps.Keys(r.watched)) {
		if p := r.repos[name]; p.row == nil || p.stale() {
			targets[name] = p.known.GetPosition()
		} else if p.row.Recorded != nil && p.group.member() {
			targets[name] = p.published() + 1
		}
	}
	return targets
}
