package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sort"

	"quorate/internal/git"
	"quorate/internal/git/browse"
	"quorate/internal/git/fetch"
	"quorate/internal/git/pack"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/objects"
	"quorate/internal/store/visible"
)

// Fetch implements replica.View. An unknown want mostly means that this replica is a moment behind, so it does not look for damage,
// which may read every reference. The gateway asks Round before it refuses the fetch.
func (v *View) Fetch(request *pb.Fetch) (*pb.Fetched, error) {
	read := &shortRead{seenThrough: seenThrough{seen{v}, v.state.source()}}
	read.source.Meter = read.reserve
	defer read.release()
	return visible.Round(&read.seenThrough, request, fetch.Quick, (*browse.Repo).SmallUnreached)
}

// Round is fetch.Round on the view.
func (v *View) Round(ctx context.Context, request *pb.Fetch, budget fetch.Budget) (*pb.Fetched, error) {
	replica, unreached := seenThrough{seen{v}, v.sourceFor(ctx)}, visible.AnyReach(ctx)
	answer, err := visible.Round(replica, request, budget, unreached)
	if err == nil && answer.Unknown != nil {
		err = visible.ConfirmUnknown(replica, request, git.IDOf(answer.Unknown), unreached)
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}

// seenThrough is seen with a source that meters its reads. A job's gives way to other work, and ends with the job.
type seenThrough struct {
	seen
	source *pack.Source
}

func (v seenThrough) Source() *pack.Source { return v.source }

// seen implements visible.Replica.
type seen struct{ *View }

func (v seen) Meta() *pb.Meta                        { return v.state.meta() }
func (v seen) Source() *pack.Source                  { return v.state.source() }
func (v seen) Browsable(seeHidden bool) *browse.Repo { return v.browsable(seeHidden) }
func (v seen) EachReplaced(each func(git.ID)) error  { return v.eachReplaced(each) }

func (v seen) NewestEntries() []*pb.Entry {
	entries := make([]*pb.Entry, len(v.state.newest))
	for i, logged := range v.state.newest {
		entries[i] = logged.Entry
	}
	return entries
}

func (v seen) EntriesSince(timeMs int64, each func(*pb.Entry)) error {
	var failure error
	isSince := func(position int) bool {
		stored, err := v.entry(uint64(position))
		failure = cmp.Or(failure, err)
		return stored.GetEntry().GetTimeMs() >= timeMs
	}
	// It searches back from the newest, as the entries of an import take milliseconds each to read.
	after, step := int(v.state.row.State.Position), 1
	for ; after > 0 && isSince(after); step *= 2 {
		after = max(after-step, 0)
	}
	after += sort.Search(min(step/2, int(v.state.row.State.Position)-after), func(i int) bool { return isSince(after + i + 1) })
	err := v.kept(uint64(after), func(stored *db.StoredEntry) bool {
		each(stored.Entry)
		return true
	})
	return cmp.Or(failure, err)
}

// WriteRest is fetch.Write on the view. It walks more commits than the budget has, if WriteHuge would cost as much.
func (v *View) WriteRest(ctx context.Context, out io.Writer, rest *pb.Fetch, budget fetch.Budget) error {
	budget.Commits = min(budget.Commits+v.state.hugeFetchCost(), budget.Objects/objectsPerCommit)
	err := fetch.Write(out, v.sourceFor(ctx), rest, v, budget)
	if !errors.Is(err, fetch.ErrLongWalk) || len(rest.Haves) == 0 || len(rest.Shallows) > 0 || v.state.published().GraphFile() == "" {
		return err
	}
	// A reader that is up to date with main asks for a branch of last year. Its pack is small, though all of main since lies between.
	boundary, err := v.browsable(true).Boundary(ctx, git.IDsOf(rest.Wants), git.IDsOf(rest.Haves), budget.Commits)
	if err != nil {
		return err
	}
	near := rest.CloneVT()
	near.Haves = git.RawIDs(boundary)
	return fetch.Write(out, v.sourceFor(ctx), near, v, budget)
}

// Checkout is fetch.CheckoutOf on the view.
func (v *View) Checkout(ctx context.Context, rest *pb.Fetch) (*fetch.Checkout, error) {
	return fetch.CheckoutOf(v.sourceFor(ctx), rest, v.AllTags)
}

// WantsFiles reports whether an answer's Rest names only blobs that are stored.
func (v *View) WantsFiles(rest *pb.Fetch) bool {
	source := v.state.source()
	return !slices.ContainsFunc(rest.GetWants(), func(id []byte) bool {
		kind, _ := source.Kind(git.IDOf(id)) // Making the pack meets any error again.
		return kind != git.Blob
	})
}

// A commit adds about objectsPerCommit objects. Reading its trees takes as long as passing indexedPerCommit in a reachability index.
const objectsPerCommit, indexedPerCommit = 10, 5000

// hugeFetchCost is what WriteHuge costs at least, in commits read. In a storm many packs have no reachability index yet.
func (st *repoState) hugeFetchCost() int {
	all := st.published()
	unindexed := all.Where(func(p objects.Pack) bool { return !p.Reach })
	return int(unindexed.Size().Objects/objectsPerCommit + all.Size().Objects/indexedPerCommit)
}

// WriteHuge is fetch.WriteHuge on the view. It writes nothing to the disk, and waits for no maintenance.
// It checks what it reads as it goes, so it needs no pass over the packs first.
func (v *View) WriteHuge(ctx context.Context, out io.Writer, rest *pb.Fetch) error {
	v.requestPacking()
	walk, err := v.walk(ctx)
	if err != nil {
		return err
	}
	return fetch.WriteHuge(out, walk, rest, v.AllTags)
}

// FetchWhole returns an answer with its pack, or git.ErrLarge. Unless larger is set, the pack fits a message.
func (v *View) FetchWhole(request *pb.Fetch, larger bool) (*pb.Fetched, error) {
	budget := fetch.Small
	if larger {
		budget = inProcess
	}
	return fetch.Answer(v.state.source(), request, v, budget)
}

// HeadBranch implements fetch.Refs.
func (v *View) HeadBranch() (string, error) { return v.state.headBranch() }

// TagsOf implements fetch.Refs.
func (v *View) TagsOf(request *pb.Fetch, peeled git.ID, each func(tag git.ID)) error {
	return v.state.tables.Tags(peeled, v.hiddenTags(request), each)
}

// AllTags calls each for every annotated tag under refs/tags/ that a request may be sent, with the object that it finally points to.
func (v *View) AllTags(request *pb.Fetch, each func(tag, peeled git.ID)) error {
	return v.state.tables.AllTags(v.hiddenTags(request), each)
}

func (v *View) hiddenTags(request *pb.Fetch) (prefixes []string) {
	if request.GetIncludeTag() {
		return nil
	}
	return v.state.meta().GetSettings().GetHiddenFromFetch()
}

// OnStorage returns a view of the objects on a storage id: the published one, or that of a fork which is being created.
// A replica that lacks those may be needed for the vote or the record, and its copy of the parent may have lost them.
func (v *View) OnStorage(storageID uint64) (_ *View, found bool) {
	if storageID == 0 || storageID == v.state.storageID() {
		return v, storageID != 0
	}
	linked := v.state.objectsOn(storageID)
	if len(linked.Packs) == 0 || storageID <= v.state.meta().GetGeneration() { // An earlier one has been purged.
		return nil, false
	}
	st, state := *v.state, v.state.row.State.CloneVT()
	state.Meta = &pb.Meta{Generation: storageID, StorageId: storageID, Format: linked.Packs[0].Format}
	st.row, st.objects = &pb.Row{State: state}, linked
	return v.of(&st), true
}

// Holds returns, once each, those of ids that are on a storage id.
func (s *Store) Holds(repo string, storageID uint64, format pb.ObjectFormat, ids [][]byte) ([][]byte, error) {
	set := git.SetOf(ids)
	lacking, err := s.Lacks(repo, storageID, format, set.List())
	for _, id := range lacking {
		delete(set, git.IDOf(id))
	}
	return set.List(), err
}
