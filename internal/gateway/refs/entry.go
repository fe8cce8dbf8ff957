package refs

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/base/loop"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/flight"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// maxRecent bounds the changes that are kept for reads of spans in progress.
	maxRecent = 1 << 14
	// A view that has gathered more spans than this starts afresh, as adding one copies them all.
	maxCoveredSpans = 1 << 13
	// maxLoopRefs is the most references that are taken in on the event loop, and maxLoopChunks the most that are listed or searched.
	maxLoopRefs, maxLoopChunks = 2048, 128
)

var (
	errDigest   = errors.New("a replica's references do not match its digest")
	errNoChange = errors.New("the replica cannot say what changed")
)

// entry is one repository's newest view. Its methods are safe for concurrent use.
type entry struct {
	name  string
	reads flight.Group[sharedRead, struct{}]
	// readingWide is set while a wide request reads spans in its first round trip.
	readingWide atomic.Bool
	// onWin is Cache.OnWin.
	onWin func(repo, pusher string)
	// view is replaced under mu.
	view atomic.Pointer[View]
	// confirmed is from the last read that brought the view up to date, or zero. Its lock is never held for long, as mu may be.
	confirmed   confirmation
	confirmedMu sync.Mutex
	// askedAncestorsMs is when ancestors that lag were last asked for again.
	askedAncestorsMs atomic.Int64

	mu sync.Mutex
	// A read of spans may be answered at a position that the view has passed by then. So while
	// awaited counts any such reads, recent has the changes from recentAfter to the view's position.
	awaited     int
	recent      []*pb.RefChange
	recentAfter protocol.Position
}

// sharedRead is a kind of read that concurrent callers share.
type sharedRead int

const (
	ofChanges sharedRead = iota
	ofListing
)

// confirmation says that place includes every push that was acknowledged before asked.
type confirmation struct {
	place router.Place
	asked time.Time
}

func (e *entry) confirm(c confirmation) {
	e.confirmedMu.Lock()
	defer e.confirmedMu.Unlock()
	e.confirmed = c
}

func (e *entry) confirmation() confirmation {
	e.confirmedMu.Lock()
	defer e.confirmedMu.Unlock()
	return e.confirmed
}

func newEntry(name string, onWin func(repo, pusher string)) *entry {
	e := &entry{name: name, onWin: onWin}
	e.view.Store(unknown)
	return e
}

// detachFor comes before work on that many references.
func detachFor(refs int) {
	if refs > maxLoopRefs {
		loop.Compute()
	}
}

// awaitSpans notes a read of spans, until done is called.
func (e *entry) awaitSpans() (done func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.awaited++
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.awaited--
		if e.awaited == 0 {
			e.replace(e.view.Load())
		}
	}
}

// replace sets a view that the recent changes do not lead to.
func (e *entry) replace(view *View) {
	e.view.Store(view)
	e.recent, e.recentAfter = nil, view.at
}

// discard drops a view that cannot be brought up to date.
func (e *entry) discard(view *View) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.view.Load() == view {
		e.replace(unknown)
	}
}

// take applies the answer to a read of changes or of all references, unless the view is as good already.
func (e *entry) take(read *pb.ReadRefs, reading *pb.Reading, lineage uint64) error {
	detachFor(len(reading.Refs) + len(reading.Changes))
	if read.Have > 0 && protocol.Exists(reading.State) {
		e.mu.Lock()
		defer e.mu.Unlock()
		return e.advance(read.Have, reading, lineage)
	}
	isBetter := func() bool {
		old := e.view.Load()
		return protocol.PositionIn(lineage, reading.State.GetPosition()) > old.at || !old.Covers(Everything)
	}
	switch {
	case reading.Large || !isBetter():
		return nil
	case protocol.Exists(reading.State) && !protocol.MatchesDigest(reading.State, reading.Refs):
		mismatches.Inc()
		return errDigest
	}
	fulls.Inc()
	view := unknown.movedTo(reading, lineage).with(Everything, reading.Refs) // Outside the lock: it may take a second.
	e.mu.Lock()
	defer e.mu.Unlock()
	if isBetter() {
		e.replace(view)
	}
	return nil
}

// advance applies a reading's changes, which begin after have.
func (e *entry) advance(have uint64, reading *pb.Reading, lineage uint64) error {
	old := e.view.Load()
	from := old.at.IndexIn(lineage)
	switch {
	case protocol.PositionIn(lineage, reading.State.Position) <= old.at:
		return nil
	case !reading.Delta || old.have() == 0 || from < have:
		return errNoChange
	}
	changes := protocol.ChangesAfter(reading.Changes, from)
	if !protocol.LeadsTo(old.State, reading.State, changes) {
		mismatches.Inc()
		return errDigest
	}
	deltas.Inc()
	for _, change := range changes {
		if change.Winner != "" && e.onWin != nil {
			e.onWin(e.name, change.Winner)
		}
	}
	view := old.movedTo(reading, lineage).with(nil, refsIn(old.covered, changes))
	if e.awaited == 0 || len(e.recent) > maxRecent {
		e.replace(view)
	} else {
		e.view.Store(view)
		e.recent = append(e.recent, changes...)
	}
	return nil
}

// addSpans returns a view that covers the spans of a reading, at its position or later.
func (e *entry) addSpans(confirmed router.Confirmed, have uint64) *View {
	reading, lineage := confirmed.Reading, confirmed.Lineage
	detachFor(len(reading.Refs) + len(reading.Changes))
	at, spans := protocol.PositionIn(lineage, reading.State.GetPosition()), selectSpans(reading.Spans)
	e.mu.Lock()
	defer e.mu.Unlock()
	if protocol.Exists(reading.State) {
		_ = e.advance(have, reading, lineage) // If it fails, the reading takes the view's place.
	} else {
		spans = Everything
	}
	old := e.view.Load()
	joins := e.recentAfter <= at && at <= old.at && old.at.Lineage() == lineage
	if joins && protocol.Exists(reading.State) && len(old.covered) < maxCoveredSpans {
		since := refsIn(spans, protocol.ChangesAfter(e.recent, at.Index()))
		view := old.with(spans, slices.Concat(reading.Refs, since))
		e.view.Store(view)
		return view
	}
	view := unknown.movedTo(reading, lineage).with(spans, reading.Refs)
	if at >= old.at {
		e.replace(view)
	}
	return view
}

// refsIn returns the new values of those changes that are to selected names.
func refsIn(selection Selection, changes []*pb.RefChange) (refs []*pb.Ref) {
	for _, change := range changes {
		if selection.Has(change.Ref.GetName()) {
			refs = append(refs, change.Ref)
		}
	}
	return refs
}
