package store

import (
	"strings"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/replica"
	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/graph"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
)

// View implements replica.View. One that stays open for more than some seconds
// may find that housekeeping has moved objects, and then returns an error.
type View struct {
	s *Store
	r *repo
	h *head
	// cache, if set, is used in place of the store's.
	cache  *pack.Cache
	ahead  *intake.Ahead
	closed bool
}

// View implements replica.Store.
func (s *Store) View(repo string) (replica.View, error) {
	v, err := s.Read(repo)
	if err != nil {
		return nil, err
	}
	return v, nil
}

// Read is View, with the methods that bulk streams need.
func (s *Store) Read(repo string) (*View, error) {
	r, err := s.pin(repo)
	if err != nil {
		return nil, err
	}
	return &View{s: s, r: r, h: r.head.Load()}, nil
}

// Close implements replica.View. It may be called twice.
func (v *View) Close() {
	if !v.closed {
		v.closed = true
		v.ahead.Stop()
		v.r.unpin()
	}
}

// Row implements replica.View. Its State is never nil.
func (v *View) Row() *pb.Row { return v.h.row }

// Ref implements replica.View.
func (v *View) Ref(name string) ([]byte, error) {
	ref, err := v.h.refs.Get(name)
	return ref.GetId(), err
}

// Refs implements replica.View.
func (v *View) Refs(prefix string, each func(*pb.Ref) bool) error {
	return v.h.refs.Each(prefix, "", each)
}

// RefsFrom implements replica.View.
func (v *View) RefsFrom(prefix, from string, each func(*pb.Ref) bool) error {
	return v.h.refs.Each(prefix, from, each)
}

func (v *View) source() (*pack.Source, error) {
	source, err := v.s.source(v.r, v.h, v.h.storageId(), v.h.format())
	if err == nil && v.cache != nil {
		source.Cache = v.cache
	}
	return source, err
}

func (s *Store) intake(repo string, source *pack.Source) intake.Repo {
	return intake.Repo{Name: repo, Source: source, Graph: s.graph}
}

// checked implements replica.Checked.
type checked struct {
	*intake.Checked
	// What it was made against.
	storageId, era uint64
	packs          []packFile
	// stacked says that it was made on top of an earlier one.
	stacked bool
	// pack is the inline pack, if any.
	pack []byte
	// staged is the staged pack, if any, and file its mapping.
	staged *stagedPack
	file   *pack.File
}

// Expect implements replica.View.
func (v *View) Expect(pushes []*pb.Push, packs [][]byte) {
	if source, err := v.source(); err == nil && v.ahead == nil { // Check meets the error again.
		v.ahead = intake.ScanAhead(source, pushes, packs)
	}
}

// Check implements replica.View.
func (v *View) Check(push *pb.Push, data []byte, earlier replica.Checked) (replica.Checked, error) {
	// A vote for what cannot be recorded would make the push unknown, where it should be refused.
	if len(push.Updates) > 0 {
		if err := v.s.space.admit(0); err != nil {
			return nil, err
		}
	}
	source, err := v.source()
	if err != nil {
		return nil, err
	}
	result, repo := &checked{storageId: v.h.storageId(), era: v.h.era, packs: v.h.packs}, v.s.intake(v.r.name, source)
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

// Fetch implements replica.View.
func (v *View) Fetch(request *pb.Fetch) (*pb.Fetched, error) {
	return v.fetch(request, fetch.Small)
}

// FetchLarger is Fetch for an answer that need not fit a message.
func (v *View) FetchLarger(request *pb.Fetch) (*pb.Fetched, error) {
	return v.fetch(request, inProcess)
}

func (v *View) fetch(request *pb.Fetch, budget fetch.Budget) (*pb.Fetched, error) {
	source, err := v.source()
	if err != nil {
		return nil, err
	}
	return fetch.Answer(source, request, v.tags, budget)
}

// Ancestors implements replica.View.
func (v *View) Ancestors(branch string) (ids [][]byte, err error) {
	tip, err := v.Ref(branch)
	if tip == nil || !strings.HasPrefix(branch, "refs/heads/") {
		return nil, err
	}
	source, err := v.source()
	if err != nil {
		return nil, err
	}
	milestones, err := v.s.graph.Milestones(source, graph.Branch(v.r.name, branch), git.IDOf(tip))
	for _, id := range milestones {
		ids = append(ids, id.Bytes())
	}
	return ids, err
}

func (v *View) tags(each func(tag, peeled git.ID)) error {
	return v.Refs("refs/tags/", func(ref *pb.Ref) bool {
		if len(ref.Peeled) > 0 {
			each(git.IDOf(ref.Id), git.IDOf(ref.Peeled))
		}
		return true
	})
}
