package replica

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"quorate/internal/base/panics"
	"quorate/internal/base/tenant"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// maxReads bounds the reads being served. One repository may have maxRepoReads of them, and leaves the rest to its neighbours.
	maxReads, maxRepoReads = 1024, 256
	// A page of entries ends once it is this large. An entry that is larger by itself is a page of its own.
	maxReadPageBytes = 512 << 10
	// maxLargeReads bounds the reads of such entries, which take up to 100 MB each. A tenant may have only one of them.
	maxLargeReads = 2
)

// errLargeEntry says that a page would begin with an entry of over maxReadPageBytes.
var errLargeEntry = errors.New("the entry is larger than a page")

// query is a probe or a read that cannot be answered at once. It is also the task that serves it.
type query struct {
	repo *repo
	req  request
	// read is nil in a probe that only waits for a position.
	read    *pb.Read
	reading *pb.Reading
	// largeFor, unless empty, is the tenant in whose name it reads a large entry.
	largeFor string
}

// probe says how far the replica has published and recorded. Without a piggybacked read it
// answers from memory, so a stale replica and one with a stalled or full disk can too.
func (p *repo) probe(req request, probe *pb.Probe) {
	switch {
	case probe.Min > 0:
		p.reportCatchingUp(req, probe.Min)
		(&query{repo: p, req: req, read: probe.Piggyback}).serveAt(probe.Min)
	case probe.Piggyback == nil || p.published() == 0 || p.row.Recorded != nil && p.undecided(req) == 0 || p.stale():
		p.answerProbe(req, nil)
	case p.hasNoChanges(probe.Piggyback): // The position says that.
		p.answerProbe(req, nil)
	default:
		(&query{repo: p, req: req, read: probe.Piggyback}).serve()
	}
}

func (p *repo) answerProbe(req request, reading *pb.Reading) {
	switch probe := req.GetProbe(); {
	case p.place == nil: // The node has left the group meanwhile, and row says nothing.
		p.replica.abstain(req)
	case probe.MapVersion < p.group.promised.GetVersion():
		p.replica.refuse(req, pb.Why_OUTDATED)
	case p.replica.Recovery.MustWait(p.group.id):
		p.replica.abstain(req)
	default:
		all := &struct {
			body  pb.Message_ProbeReply
			reply pb.ProbeReply
		}{reply: pb.ProbeReply{
			Position: p.published(), Id: protocol.ShortID(p.row.State.GetId()), Recorded: p.row.Recorded != nil,
			MayHaveHeld: p.mayHaveHeld().GetPosition(), Stale: p.stale(), Unwritable: !p.replica.Store.Writable(), Reading: reading,
			Reopening: p.row.State.GetReopening(), Undecided: p.undecided(req),
		}}
		all.body.ProbeReply = &all.reply
		p.replica.answer(req, &all.body)
	}
}

// undecided returns the position that the node's coordinator has in flight, in the epoch that the answer to req will name, or zero.
func (p *repo) undecided(req request) uint64 {
	if len(p.offers) == 0 {
		return 0
	}
	return p.replica.Undecided(p.name, p.replica.group(req.Group).promised)
}

func (p *repo) read(req request, read *pb.Read) {
	q := &query{repo: p, req: req, read: read}
	if read.GetInspect() == nil {
		q.serveAt(read.Min)
		return
	}
	reading := &pb.Reading{State: p.row.State, Stale: p.stale(), Diverged: p.row.Diverged}
	p.replica.WhenDurable(p.name, func(durable bool) {
		reading.Stale = reading.Stale || !durable
		q.answer(reading)
	})
}

func (q *query) answer(reading *pb.Reading) {
	if q.req.GetProbe() != nil {
		q.repo.answerProbe(q.req, reading)
	} else {
		q.repo.replica.answer(q.req, &pb.Message_Reading{Reading: reading})
	}
}

// decline refuses a read. A probe is still told the position.
func (q *query) decline(why pb.Why) {
	if q.req.GetProbe() != nil {
		q.repo.answerProbe(q.req, nil)
	} else {
		q.repo.replica.refuse(q.req, why)
	}
}

// hasNoChanges reports whether read asks only for what has changed since the published position.
func (p *repo) hasNoChanges(read *pb.Read) bool {
	return read.GetRefs().GetHave() == p.published() && len(read.GetRefs().GetSpans()) == 0 && protocol.Exists(p.row.State)
}

// serveAt serves the query once the replica has reached a position. Only a read's is known to be committed.
func (q *query) serveAt(position uint64) {
	w := waiter{position: position, committed: q.req.GetProbe() == nil}
	if q.repo.satisfies(w) {
		q.serve()
		return
	}
	w.done = func(reached bool) {
		if reached {
			q.serve()
		} else {
			q.decline(pb.Why_ABSTAIN)
		}
	}
	q.repo.await(w)
}

// serve answers the query on a sound replica.
func (q *query) serve() {
	p := q.repo
	switch unchanged := p.hasNoChanges(q.read); {
	case q.read == nil || !protocol.IsSupportedRead(q.read):
		q.decline(pb.Why_UNSUPPORTED)
	case q.read.What == nil || unchanged:
		q.answer(&pb.Reading{State: p.row.State, Delta: unchanged})
	case p.replica.reads >= maxReads || p.reads >= maxRepoReads:
		q.decline(pb.Why_BUSY)
	default:
		q.start()
	}
}

// serveLarge starts the query again, and lets it read a large entry. A gateway that is told busy asks again for a while.
func (q *query) serveLarge() {
	r, owner := q.repo.replica, tenant.Of(q.repo.name).Name
	if len(r.largeReads) >= maxLargeReads || slices.Contains(r.largeReads, owner) {
		q.decline(pb.Why_BUSY)
		return
	}
	q.largeFor, r.largeReads = owner, append(r.largeReads, owner)
	q.start()
}

func (q *query) start() {
	q.repo.replica.reads++
	q.repo.reads++
	q.repo.replica.start(q.repo.name, q)
}

func (q *query) work() (err error) {
	defer panics.Recover(&err)
	q.reading, err = inView(q.repo, func(v View) (*pb.Reading, error) { return serveFrom(v, q.read, q.largeFor != "") })
	return err
}

func (q *query) done(err error) {
	p := q.repo
	p.noteDamage(err)
	p.replica.reads--
	p.reads--
	if q.largeFor != "" {
		p.replica.largeReads = slices.DeleteFunc(p.replica.largeReads, func(owner string) bool { return owner == q.largeFor })
	}
	switch {
	case errors.Is(err, errLargeEntry):
		q.serveLarge()
	case errors.Is(err, panics.ErrRecovered): // That says nothing of the replica's data.
		q.decline(pb.Why_ABSTAIN)
	case errors.Is(err, ErrTrimmed):
		q.decline(pb.Why_TRIMMED)
	case err != nil || p.row.Diverged:
		p.trialFailed(err)
		q.decline(pb.Why_ABSTAIN)
	default:
		q.answer(q.reading)
	}
}

// serveFrom answers a read from one snapshot.
func serveFrom(v View, read *pb.Read, mayBeLarge bool) (*pb.Reading, error) {
	r := &pb.Reading{State: v.Row().State}
	if v.Row().Diverged || r.State.GetPosition() < read.Min {
		return nil, errMarkedDiverged
	}
	var err error
	switch what := read.What.(type) {
	case *pb.Read_Refs:
		err = readRefs(v, what.Refs, r)
	case *pb.Read_Entries:
		r.Entries, err = page(v, what.Entries.After, int(what.Entries.Limit), mayBeLarge)
		r.HistoryMs = v.Retention().Milliseconds()
		if err == nil && what.Entries.Forced {
			r.Entries = v.MarkForced(r.Entries)
		}
	case *pb.Read_Find:
		r.Found, err = find(v, what.Find)
	case *pb.Read_KeyOf:
		r.Found, err = lookUpKey(v, what.KeyOf)
	case *pb.Read_Fetch:
		if protocol.Exists(r.State) {
			r.Fetched, err = v.Fetch(what.Fetch)
		}
	case *pb.Read_Rewinds:
		r.Rewinds, err = readRewinds(v, what.Rewinds)
	case *pb.Read_Consumed:
		r.Consumed, err = readConsumed(v, what.Consumed)
	case *pb.Read_Size:
		r.SizeBytes = v.SizeBytes()
	case *pb.Read_Browse:
		if protocol.IsBrowsable(r.State, what.Browse.GetDeleted()) {
			r.Browsed, err = v.Browse(what.Browse)
		}
	}
	if errors.Is(err, git.ErrLarge) {
		r.Large, err = true, nil
	}
	return r, err
}

// page returns errLargeEntry if the first entry is large, unless that is allowed.
func page(v View, after uint64, limit int, mayBeLarge bool) (entries []*pb.Entry, err error) {
	if after >= v.Row().State.GetPosition() {
		return nil, nil
	}
	maxEntryBytes := maxReadPageBytes
	if mayBeLarge {
		maxEntryBytes, limit = math.MaxInt, 1
	}
	size, metLarge := 0, false
	err = v.SmallEntries(after, maxEntryBytes, func(e *pb.Entry) bool {
		entryBytes := e.SizeVT() // SmallEntries passes on an entry of any size that is in memory already.
		if metLarge = entryBytes > maxEntryBytes; metLarge {
			return false
		}
		entries, size = append(entries, protocol.WithOffset(v.Row().State, e)), size+entryBytes
		return len(entries) < limit && size < maxReadPageBytes
	})
	switch {
	case !metLarge && !errors.Is(err, git.ErrLarge):
		return entries, err
	case len(entries) == 0:
		return nil, errLargeEntry
	}
	return entries, nil
}

func lookUpKey(v View, push *pb.Push) (*pb.Result, error) {
	e := evaluator{view: v, state: v.Row().State}
	outcome, err := e.repeated(push)
	if outcome == nil {
		return nil, err
	}
	return protocol.ResultAt(e.state, e.state.Position, outcome), nil
}

func find(v View, asked *pb.FindPush) (found *pb.Result, err error) {
	if asked.Since >= v.Row().State.GetPosition() {
		return nil, nil
	}
	err = v.Entries(asked.Since, func(e *pb.Entry) bool {
		for _, voted := range e.Pushes {
			if bytes.Equal(voted.Push.Id, asked.Id) {
				found = protocol.ResultAt(v.Row().State, e.Position, voted.Outcome)
			}
		}
		return found == nil
	})
	return found, err
}
