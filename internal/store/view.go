package store

import (
	"sync/atomic"

	"quorate/internal/consensus/replica"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
	"quorate/internal/store/space"
	"quorate/internal/store/staged"
)

// View implements replica.View. The packs that it reads stay while it is open, unless they are
// purged. One that stays open for minutes may find that the log has been cleaned, and then returns an error.
type View struct {
	s     *Store
	r     *repo
	state *repoState
	// held is its hold on the repository's folder.
	held             uint64
	ahead            *intake.Ahead
	closed, mayDefer bool
	// lookedUp, unless nil, is set by the lookups of checks.
	lookedUp *atomic.Bool
	// span is nil until Unpack is called.
	span *intake.Span
	// lastEntry and finder keep what each of an entry's many pushes would otherwise read again.
	lastEntry *db.StoredEntry
	finder    *rowFinder
}

// View implements replica.Store.
func (s *Store) View(repo string) (replica.View, error) {
	v, err := s.Read(repo)
	if err != nil {
		return nil, err
	}
	return v, nil
}

// Read is View, with the methods that streams need.
func (s *Store) Read(repo string) (*View, error) {
	r, err := s.pin(repo)
	if err != nil {
		return nil, err
	}
	defer r.pins.Add(-1)
	return r.view(), nil
}

// view returns a pinned repository as it is now.
func (r *repo) view() *View {
	r.pins.Add(1)
	held := r.folder.Hold() // First, so that it covers the state.
	return &View{s: r.store, r: r, state: r.state.Load(), held: held}
}

// of returns a view of another state, which needs no closing and is valid while v is.
func (v *View) of(st *repoState) *View { return &View{s: v.s, r: v.r, state: st, closed: true} }

// Close implements replica.View. It may be called twice.
func (v *View) Close() {
	if !v.closed {
		v.closed = true
		v.ahead.Stop()
		v.r.folder.Release(v.held)
		v.r.unpin()
	}
}

// Row implements replica.View. Its State is never nil.
func (v *View) Row() *pb.Row { return v.state.row }

// source reads the published objects, for a view that may have been asked for signals.
func (v *View) source() *pack.Source {
	source := v.state.source()
	source.LookedUp = v.lookedUp
	return source
}

// SizeBytes implements replica.View. A fork is not charged for linked packs, which grow as its parent does.
func (v *View) SizeBytes() uint64 { return v.state.unlinked().Size().Bytes }

// Ref implements replica.View.
func (v *View) Ref(name string) ([]byte, error) { return v.state.tables.Refs.ID(name) }

// Refs implements replica.View.
func (v *View) Refs(prefix string, each func(*pb.Ref) bool) error {
	return v.state.tables.Refs.Each(prefix, "", each)
}

// RefsFrom implements replica.View.
func (v *View) RefsFrom(prefix, from string, each func(*pb.Ref) bool) error {
	return v.state.tables.Refs.Each(prefix, from, each)
}

// intake returns a checker, whose scratch files leave the reserve alone.
func (s *Store) intake(repo string, source *pack.Source) intake.Repo {
	source.Scratch, source.Unconfirmed = s.objects.Scratch[space.Growth], true
	return intake.Repo{Name: repo, Source: source, Graph: s.graph, Signing: s.options.Signing}
}

// intake returns a checker against the published objects.
func (v *View) intake() intake.Repo {
	repo := v.s.intake(v.r.name, v.source())
	repo.Index, repo.MayDefer, repo.Only = (*landingIndex)(v.r), v.mayDefer, v.only
	return repo
}

// checked implements replica.Checked.
type checked struct {
	*intake.Checked
	// What it was made against.
	storageID, era uint64
	stored         objects.Set
	push           *pb.Push
	// stacked says that it was made on top of an earlier one, and unpacked that Unpack made it.
	stacked, unpacked bool
	// pack is the inline pack, if any.
	pack []byte
	// staged is the staged pack, if any, and file reads it.
	staged *staged.Pack
	file   *pack.File
}

// Signal implements replica.View.
func (v *View) Signal(lookedUp *atomic.Bool) { v.lookedUp = lookedUp }

// AllowDeferring implements replica.View. On a full disk the index does not grow, and a delete may be what frees space.
func (v *View) AllowDeferring() { v.mayDefer = v.s.space.Admit(0) == nil }

// Expect implements replica.View.
func (v *View) Expect(pushes []*pb.Push, packs [][]byte) {
	if v.ahead == nil && intake.WorthCheckingAhead(packs) {
		v.ahead = v.intake().CheckAhead(pushes, packs)
		v.expectLandings(pushes)
	}
}

// Check implements replica.View.
func (v *View) Check(push *pb.Push, data []byte, earlier replica.Checked) (replica.Checked, error) {
	// A vote for what cannot be recorded would make the push unknown, where it should be refused.
	if len(push.Updates) > 0 {
		if err := v.s.admit(v.state, push); err != nil {
			return nil, err
		}
	}
	v.r.expectPublication()
	result := &checked{storageID: v.state.storageID(), era: v.state.era, stored: v.state.objects, push: push}
	repo := v.intakeFor(push)
	var err error
	var before *intake.Checked
	if earlier != nil {
		own := earlier.(*checked)
		before, result.era, result.stacked = own.Checked, min(own.era, result.era), true
	}
	if push.Pack.GetStaged() {
		err = v.checkStaged(repo, push, before, result)
	} else {
		result.pack, repo.Ahead = data, v.ahead
		result.Checked, err = repo.Check(push, data, before)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// Unpack implements replica.View.
func (v *View) Unpack(push *pb.Push, data []byte, earlier replica.Checked) (_ replica.Checked, err error) {
	if err := v.s.admit(v.state, push); err != nil {
		return nil, err
	}
	if v.span == nil {
		v.span = v.intake().NewSpan()
	}
	result := &checked{storageID: v.state.storageID(), era: v.state.era, stored: v.state.objects, push: push, pack: data, unpacked: true}
	var before *intake.Checked
	if earlier != nil {
		before, result.stacked = earlier.(*checked).Checked, true
	}
	if result.Checked, err = v.span.Unpack(push, data, before); err != nil {
		return nil, err
	}
	return result, nil
}
