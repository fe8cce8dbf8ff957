package replica

import (
	"bytes"
	"errors"
	"time"

	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Proposals from the coordinator and entries pulled from a peer form one
// stream, which advance takes in order. An entry known to be committed is
// published without an fsync of its own, so a replica that lags gains on the
// others, and rejoins a repository that never goes quiet.

// keepOfferFor is how long an entry waits for its turn. After that it is pulled.
const keepOfferFor = 30 * time.Second

var errDiverged = errors.New("an entry does not follow from this replica's state")

// offer is an entry that the replica has been given but has not published.
type offer struct {
	*pb.EntryWithPacks
	// committed is set once the entry is known to be.
	committed bool
	// failedDiverged is set once the replica has diverged and failed at the entry, until it is asked again.
	failedDiverged bool
	// needsRun is set once a span has failed at the entry.
	needsRun bool
	// asker is the coordinator that awaits an acknowledgement, if one does.
	asker request
	// checked is set once the replica's own runs have given the winning votes.
	checked []Checked
	// next is the state that the entry leads to, once that has been worked out.
	next  *pb.State
	bytes int
	at    time.Time
	write entryWrite
}

// offer takes a coordinator's proposal.
func (p *repo) offer(req request, packed *pb.EntryWithPacks) {
	e := packed.Entry
	p.learn(e.Position-1, e.Parent, req.from.Node)
	p.want()
	p.reportCatchingUp(req, e.Position-1)
	if e.Position <= p.published() {
		p.acknowledge(req, bytes.Equal(e.Id, p.row.State.Id))
		return
	}
	o := p.accept(packed)
	switch {
	case o == nil:
		p.acknowledge(req, false)
	case req.GetRecord().Unvoted && req.from.Node != p.replica.Self && !p.replica.mayConfirm(req):
		p.acknowledge(req, false)
	case req.from.Node != p.replica.Self && p.replica.revokedAmong(req.GetRecord().Credentials) != nil:
		p.acknowledge(req, false)
	case !req.GetRecord().Unvoted || req.from.Node != p.replica.Self:
		if askedAgain := o.asker.GetId() == req.Id; askedAgain && o.checked == nil && e.Position == p.published()+1 && len(e.Pushes) > 0 {
			p.reportRunning(req)
		}
		o.asker, o.at, o.failedDiverged = req, p.repair.wantedAt, false
		p.hurry(o)
	default: // This replica's vote is the only one so far. It keeps the entry to record or publish later.
	}
}

// unvoted reports whether the entry is offered on one replica's vote, and may be wrong.
func (o *offer) unvoted() bool { return !o.committed && o.asker.GetRecord().GetUnvoted() }

func (p *repo) acknowledge(req request, held bool) {
	if held && req.Message != nil {
		p.replica.acknowledge(req)
	} else {
		p.decline(req, nil)
	}
}

// decline tells a coordinator, if one waits, that its entry is not recorded here.
func (p *repo) decline(req request, failure error) {
	switch {
	case req.Message == nil:
	case req.GetRecord().Unvoted:
		p.replica.refuse(req, pb.Why_DISAGREES)
	default:
		p.replica.abstainAfter(req, failure)
	}
}

// accept adds an entry to the stream, and returns its offer or, if it has no place there, nil.
func (p *repo) accept(packed *pb.EntryWithPacks) *offer {
	e := packed.Entry
	o := p.offers[e.Position]
	if o != nil && bytes.Equal(o.Entry.Id, e.Id) {
		if len(packed.Packs) > 0 && len(o.Packs) == 0 {
			size := charged(o.bytes+packed.SizeVT()) - o.bytes
			o.EntryWithPacks, o.bytes, p.replica.heldBytes = packed, o.bytes+size, p.replica.heldBytes+size
		}
		return o
	}
	if e.Position <= p.published() || o != nil && o.committed || p.replica.heldBytes >= maxHeldBytes() && e.Position > p.published()+1 {
		return nil
	}
	p.discard(o)
	o = &offer{EntryWithPacks: packed, bytes: charged(packed.SizeVT() + requestOverheadBytes), at: p.env.Now()}
	if p.offers == nil {
		p.offers = map[uint64]*offer{}
	}
	p.offers[e.Position] = o
	p.replica.heldBytes += o.bytes
	p.watch()
	o.committed = e.Position == p.known.GetPosition() && bytes.Equal(e.Id, p.known.Id)
	return o
}

func (p *repo) discard(o *offer) {
	if o != nil && p.offers[o.Entry.Position] == o {
		delete(p.offers, o.Entry.Position)
		p.replica.heldBytes -= o.bytes
		protocol.Assert(p.replica.heldBytes >= 0, "memory is given back once")
	}
}

func (p *repo) discardAll() {
	for _, o := range p.offers {
		p.discard(o)
	}
	for _, n := range p.runs {
		p.dropRun(n)
	}
}

func (p *repo) expireOffers(now time.Time) {
	for _, o := range p.offers {
		if o.Entry.Position <= p.published() || !p.busy && now.Sub(o.at) > keepOfferFor {
			p.discard(o)
		}
	}
}

// learn takes note that a position is committed. Its id may be unknown.
func (p *repo) learn(position uint64, id []byte, source string) {
	commit := p.known
	if commit == nil || position != commit.Position || !bytes.Equal(id, commit.Id) {
		commit = &pb.Publish{Position: position, Id: id}
	}
	if position > p.known.GetPosition() {
		p.repair.wantedSince = time.Time{}
	}
	if position > p.known.GetPosition() || position == p.known.GetPosition() && id != nil {
		p.known, p.knownAt = commit, p.usedAt
		if source != "" {
			p.source = source
		}
	}
	if p.row != nil {
		p.heard(commit)
	}
}

// heard marks as committed the entry with that id, and so those before it.
func (p *repo) heard(commit *pb.Publish) {
	position, id := commit.GetPosition(), commit.GetId()
	for ; position > p.published() && id != nil; position-- {
		o := p.offers[position]
		if o != nil && !bytes.Equal(o.Entry.Id, id) {
			p.discard(o)
			o = nil
		}
		if recorded := p.row.Recorded.GetEntry(); o == nil && bytes.Equal(recorded.GetId(), id) {
			o = p.accept(&pb.EntryWithPacks{Entry: recorded})
		}
		if o == nil || o.committed {
			return
		}
		o.committed, id = true, o.Entry.Parent
		p.hurry(o)
	}
	if position == p.published() && id != nil && !bytes.Equal(id, p.row.State.GetId()) {
		p.contradicted()
	}
}

// advance starts the repository's next write, if it has one and none is in progress.
func (p *repo) advance() {
	if p.row == nil || p.place == nil || p.group.leaving {
		return
	}
	if !p.busy && !p.paused() {
		p.step()
	}
	p.review()
	if !p.needsSweep() {
		p.unwatch()
	}
}

func (p *repo) step() {
	p.followLineage()
	o := p.offers[p.published()+1]
	switch {
	case p.doubt.unflagged:
		p.flag()
	case o == nil || p.row.Diverged && !p.takesWhileDiverged(o) || !o.committed && o.asker.Message == nil:
	case !o.committed && protocol.CompareEpochs(o.asker.Epoch, p.group.promised) < 0:
		// Checked at the last moment: a new coordinator that has been answered must not miss a record.
		p.replica.refuse(o.takeAsker(), pb.Why_OUTDATED)
	case !o.committed && protocol.CompareEpochs(p.row.Recorded.GetEpoch(), o.asker.Epoch) == 0:
		p.acknowledge(o.takeAsker(), bytes.Equal(p.row.Recorded.Entry.Id, o.Entry.Id))
	case !o.committed && o.asker.GetRecord().Unsettled && (p.row.Recorded != nil || p.mayHaveHeld() != nil):
		// What it holds, or may have lost, may have committed.
		p.acknowledge(o.takeAsker(), false)
	case !bytes.Equal(o.Entry.Parent, p.row.State.GetId()):
		p.acknowledge(o.takeAsker(), false)
		p.contradicted()
	case !p.ran(o):
	case o.committed:
		p.publish(o)
	default:
		p.record(o)
	}
}

func (o *offer) takeAsker() (req request) {
	req, o.asker = o.asker, request{}
	return req
}

// exclusively runs the repository's one write, replay or copy.
func (p *repo) exclusively(fn func() error, done func(error)) {
	p.occupy()
	p.replica.write(fn, func(err error) { p.vacate(done, err) })
}

// occupy makes the repository busy until vacate is called.
func (p *repo) occupy() {
	protocol.Assert(!p.busy, "a repository has one write at a time")
	protocol.Assert(!p.group.dropping, "nothing is written to a group that is being deleted")
	p.busy = true
	p.group.writes++
}

// vacate passes a write's result to done, and goes on with whatever waited for it.
func (p *repo) vacate(done func(error), err error) {
	p.busy = false
	p.group.writes--
	done(err)
	p.group.proceed()
	p.advance()
}

// entryWrite is the task of recording or publishing an offer. It has its own copy of what the events may change meanwhile.
type entryWrite struct {
	repo    *repo
	offer   *offer
	entry   *pb.Entry
	checked []Checked
	// next is nil until it has been worked out from state.
	state, next *pb.State
	// recorded is nil if the entry is being published.
	recorded *pb.Recorded
}

func (p *repo) record(o *offer) {
	recorded := &pb.Recorded{Epoch: o.asker.Epoch, Entry: o.Entry}
	protocol.Assert(o.Entry.Position == p.published()+1, "only the next entry is recorded")
	protocol.Assert(protocol.CompareEpochs(recorded.Epoch, p.group.durable) == 0 && !p.group.promising, "an entry is recorded in the epoch that is promised on disk")
	protocol.Assert(protocol.CompareEpochs(recorded.Epoch, p.row.Recorded.GetEpoch()) != 0, "an epoch records one entry at a position")
	p.group.recording++
	p.writeEntry(o, recorded)
}

func (p *repo) publish(o *offer) {
	protocol.Assert(o.committed, "only a committed entry is published")
	protocol.Assert(bytes.Equal(o.Entry.Parent, p.row.State.GetId()), "an entry is published on its parent")
	p.writeEntry(o, nil)
}

func (p *repo) writeEntry(o *offer, recorded *pb.Recorded) {
	p.occupy()
	o.write = entryWrite{repo: p, offer: o, entry: o.Entry, checked: o.checked, state: p.row.State, next: o.next, recorded: recorded}
	p.replica.start("", &o.write)
}

func (w *entryWrite) work() error {
	if w.next == nil {
		var follows bool
		if w.next, follows = protocol.ApplyEntry(w.state, w.entry); !follows {
			return errDiverged
		}
	}
	if w.recorded != nil {
		return w.repo.replica.Store.Record(w.repo.name, w.recorded, w.checked)
	}
	return w.repo.replica.Store.Publish(w.repo.name, w.next, w.entry, w.checked)
}

func (w *entryWrite) done(err error) {
	if w.recorded != nil {
		w.repo.vacate(w.endRecord, err)
	} else {
		w.repo.vacate(w.endPublish, err)
	}
}

func (w *entryWrite) endRecord(err error) {
	p, o, recorded := w.repo, w.offer, w.recorded
	p.group.recording--
	if err != nil {
		p.entryFailed("record", o, err)
		return
	}
	o.next = w.next
	p.setRow(&pb.Row{State: w.state, Recorded: recorded, Diverged: p.row.Diverged})
	p.replica.NotePush()
	if o.asker.Message != nil && protocol.CompareEpochs(o.asker.Epoch, recorded.Epoch) == 0 {
		p.replica.acknowledge(o.takeAsker())
	}
}

func (w *entryWrite) endPublish(err error) {
	p, o := w.repo, w.offer
	if err != nil {
		p.entryFailed("publish", o, err)
		return
	}
	p.retire(o)
	p.setRow(&pb.Row{State: w.next, Diverged: p.row.Diverged})
	p.checkIfPurged()
}

// retire ends an offer that has been published, and the runs that are of no more use.
func (p *repo) retire(o *offer) {
	p.acknowledge(o.takeAsker(), true)
	p.discard(o)
	for _, v := range o.Entry.Pushes {
		if n := p.runs[string(v.Push.Id)]; n != nil && !n.started {
			n.published = true
		}
	}
	p.dropRunsOf(o.Entry)
}

func (p *repo) dropRunsOf(e *pb.Entry) {
	for _, v := range e.Pushes {
		if n := p.runs[string(v.Push.Id)]; n != nil && (n.verdicts != nil || n.published) {
			p.dropRun(n)
		}
	}
}

func (p *repo) entryFailed(step string, o *offer, err error) {
	switch {
	case errors.Is(err, ErrRecheck):
		o.checked = nil
		p.dropRunsOf(o.Entry)
		return
	case errors.Is(err, errDiverged), errors.Is(err, errOutvoted), errors.Is(err, errMarkedDiverged), errors.Is(err, git.ErrDamaged):
		p.markDiverged(err.Error())
		o.failedDiverged = true
	default:
		p.replica.failed(step, p.name, err)
		p.pause(failurePause)
	}
	p.decline(o.takeAsker(), err)
}

func (p *repo) pause(d time.Duration) {
	p.pausedUntil = p.env.Now().Add(d)
	p.watch()
}

func (p *repo) paused() bool { return !p.pausedUntil.IsZero() && p.env.Now().Before(p.pausedUntil) }
