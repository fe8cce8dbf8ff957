// Package browse answers the API's questions about one state of a repository, and computes
// the commits that its writes then push. It changes nothing.
//
// Invariants:
//   - Every object in an answer is reached by a reference that the caller may see. Each question
//     starts from revisions that resolve has checked, and follows only what they refer to.
//   - An answer is the one that stock Git gives. What is cached changes only the cost.
//   - The memory and the size of an answer are bounded, whatever was pushed.
package browse

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"quorate/internal/base/jobs"
	"quorate/internal/git"
	"quorate/internal/git/mailmap"
	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
	"quorate/internal/git/stock"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// smallReads is how many objects a small answer may read, which takes some milliseconds.
	smallReads = 600
	// stepsPerRead is how many commits of a graph, or references, cost about as much to visit as one object to read.
	stepsPerRead = 16
	// smallBytes is the size of a small answer, and of any object that it reads.
	smallBytes = protocol.MaxInlinePackBytes
	// maxParsedBytes bounds an object that is read into memory. A file that is sent as it is has no limit.
	maxParsedBytes = 64 << 20
	// MaxPageBytes is the size at which a page of commits, patches or objects ends early.
	MaxPageBytes = 8 << 20
)

// Refs is the references of one state.
type Refs interface {
	// Ref returns a reference's value, or nil.
	Ref(name string) ([]byte, error)
	// RefsFrom calls each, in order and until it returns false, for the names with a prefix that do not sort before from.
	RefsFrom(prefix, from string, each func(*pb.Ref) bool) error
}

// Repo is one state of a repository, as one caller may see it.
type Repo struct {
	Source *pack.Source
	Refs   Refs
	// Head returns the reference that HEAD points to.
	Head func() (string, error)
	// Hidden, unless nil, reports whether the caller may not see a reference.
	Hidden func(ref string) bool
	// HiddenBy tells Hidden from the other such functions of the repository.
	HiddenBy string
	// Log, unless nil, lets what the references reach be kept from one question to the next.
	Log RefLog
	// FormerValues calls each for the stored values that references have had since the last prune.
	FormerValues func(each func(git.ID) error) error
	// StoresUnreadable says that Source may have objects of which the caller must learn nothing, such as those of a fork's relatives.
	StoresUnreadable bool
	// Pushed are more objects that the caller may see, with all that they reach.
	Pushed []git.ID
	// Shallows are commits that the caller claims to have. A partial clone mostly asks for their files.
	Shallows []git.ID
	// Push, unless nil, is the push that the caller inspects.
	Push *Push

	Cache *Cache
	// Name tells the repository and its commit-graph file from all others in Cache.
	Name string
	// CommitGraph returns the contents of Git's commit-graph file, or nothing.
	CommitGraph func() []byte
	// AwaitsGraph says that the repository is large and has no such file yet, as just after an import. Its history then takes long to read.
	AwaitsGraph bool
	// Origin, unless nil, may give use the repository whose packs this one shares. Its history then stands in for the commit-graph.
	Origin func(use func(*Repo))
	// Walk returns a new walk of a source that has Source's packs, and WalkBytes is about the memory that it takes.
	Walk      func(context.Context, *pack.Source) (*reach.Walk, error)
	WalkBytes int64
	// GitDir makes a bare repository with Source's objects and no references, which may be written to.
	GitDir func() (path string, dir Dir, err error)
	// SharedGitDir is GitDir for reading only. The folder may be older than Source, but has all that needs reach.
	SharedGitDir func(needs []git.ID) (path string, dir Dir, err error)
	// VerifyPacks checks Source's packs and their indexes. It trusts a recent check of a large file.
	VerifyPacks func() error
	// Resume, unless nil, is offered the search at which a small question has given up. If it runs that on this or a later state,
	// Cache gains what such questions need.
	Resume func(search func(context.Context, *Repo) error)

	effort Effort
}

// Dir is one use of a folder for stock Git.
type Dir interface {
	io.Closer
	// VerifyFiles checks all its packs and indexes.
	VerifyFiles(context.Context) error
	// VerifyUnpacked checks all its indexes, and at least those entries and every copy of those objects.
	VerifyUnpacked(context.Context, *stock.Unpacked, git.IDSet) error
	// VerifyAmong is VerifyUnpacked for a Git that has had no use for any object but the known ones. It mostly checks no index.
	VerifyAmong(ctx context.Context, unpacked *stock.Unpacked, sized, known git.IDSet) error
}

// Answer is the answer to a question. It must be closed.
type Answer struct {
	*pb.Browsed
	// Body, unless nil, writes the bytes of a file or an archive.
	Body func(context.Context, io.Writer) error
	// ReadsRepo says that the Repo must stay open for Body. Otherwise the answer does not depend on it.
	ReadsRepo bool
	cleanup   []func()
}

// Close frees what Body needs.
func (a *Answer) Close() {
	for _, free := range a.cleanup {
		free()
	}
	a.cleanup = nil
}

// Small answers a question at once and without starting a process, or returns git.ErrLarge.
func (repo *Repo) Small(question *pb.Browse) (*pb.Browsed, error) {
	r := repo.newSmallReader()
	defer r.Close()
	if err := r.answer(question); err != nil {
		return nil, err
	}
	if r.SizeVT() > smallBytes {
		return nil, git.ErrLarge
	}
	return r.Browsed, nil
}

// Answer answers any question. A fault of the question is part of the answer, and an error is this replica's.
func (repo *Repo) Answer(ctx context.Context, question *pb.Browse) (*Answer, error) {
	r := repo.newReader(ctx)
	if err := r.answer(question); err != nil {
		r.Close()
		return nil, err
	}
	return r.Answer, nil
}

// reader works on one question. It is a git.Source that keeps to the question's budget.
type reader struct {
	*Answer
	repo   *Repo
	ctx    context.Context
	source pack.Source
	// small says that work beyond smallReads ends with git.ErrLarge.
	small        bool
	reads, steps int
	// readsTables is set only for the server's own questions. A fork's tables have its parent's rows, and its admin may be a stranger.
	readsTables bool
	// held is the memory that hold has counted.
	held int
	// writes says that Git needs a folder of its own to write to, and needs are the objects that it must find.
	writes bool
	needs  []git.ID
	// gitBytes, unless zero, lowers the memory that Git gets, apart from what it needs for each object.
	gitBytes uint64
	// index, dir and packs are set on first use. Packs is the folder from which dir has its objects.
	index *index
	dir   string
	packs Dir
	// verified says that all the files of packs have been checked.
	verified bool
	// unpacked is what Git has read of packs since the last check, or nil if it has not run since.
	unpacked *stock.Unpacked
	// sized has the files that Git may judge by their sizes, without reading them. Its trace leaves those out.
	sized noted
	// compared has the objects in which the trees that Git is given differ. Roams says that it has been run for other work too.
	compared noted
	roams    bool
	workTree workTree
	mailmap  mailmap.Map
	// listed has the places of the commits in Browsed.Commits, and listedBytes their size.
	listed      map[git.ID]uint32
	listedBytes int
}

// newReader returns a reader, which must be closed.
func (repo *Repo) newReader(ctx context.Context) *reader {
	r := &reader{Answer: &Answer{Browsed: &pb.Browsed{}}, repo: repo, ctx: ctx, source: *repo.Source}
	r.source.MaxBytes, r.source.KeepBases = ordinaryObjectBytes, true
	r.cleanup = append(r.cleanup, func() { r.drop(r.held); r.removeWorkTree() })
	return r
}

func (repo *Repo) newSmallReader() *reader {
	r := repo.newReader(context.Background())
	r.small, r.source.MaxBytes = true, smallBytes
	return r
}

func (r *reader) Format() git.Format { return r.source.ObjectFormat }

func (r *reader) Kind(id git.ID) (git.Kind, error) {
	if err := r.spend(); err != nil {
		return git.None, err
	}
	return r.source.Kind(id)
}

// spend accounts for about one object's worth of work.
func (r *reader) spend() error {
	r.reads++
	if r.small && r.reads > smallReads {
		return git.ErrLarge
	}
	return jobs.Yield(r.ctx)
}

// step accounts for a visit to one commit of the graph, or to one reference.
func (r *reader) step() error {
	r.steps++
	if r.steps%stepsPerRead != 0 {
		return nil
	}
	return r.spend()
}

// maxSteps bounds a walk that the graph makes by itself.
func (r *reader) maxSteps() int {
	if r.small {
		return smallReads * stepsPerRead
	}
	return math.MaxInt
}

func (r *reader) answer(q *pb.Browse) error {
	defer r.chargeIndex()
	err := r.unlessMisled(r.ctx, r.dispatch(q))
	if f, ok := errors.AsType[*failure](err); ok {
		r.Browsed = &pb.Browsed{Failure: f.kind, Reason: f.reason, Conflicts: f.conflicts, Resolved: r.Resolved}
		return nil
	}
	return r.source.Explain(err)
}

func (r *reader) dispatch(q *pb.Browse) error {
	if listsCommits(q) {
		if err := r.loadMailmap(); err != nil {
			return err
		}
	}
	switch what := q.What.(type) {
	case *pb.Browse_Objects_:
		return r.objects(q.Revs, what.Objects)
	case *pb.Browse_Refs_:
		return r.refs(what.Refs, int(q.Limit))
	case *pb.Browse_Pointers_:
		return r.pointers(q.Revs, what.Pointers)
	case *pb.Browse_Excerpt_:
		return r.excerpt(what.Excerpt)
	case *pb.Browse_Additions_:
		return r.additions(what.Additions, int(q.Limit))
	}
	r.writes = q.GetMerge() != nil
	revs, err := r.resolve(q.Revs)
	if err != nil {
		return err
	}
	if r.isCached(q) {
		return nil
	}
	path, err := splitPath(q.Path)
	if err != nil {
		return err
	}
	if what := q.GetCommit(); what != nil {
		return r.commit(revs, what)
	}
	if len(revs) == 0 {
		return invalid("the question names no revision")
	}
	page := page{int(q.Skip), int(q.Limit)}
	switch what := q.What.(type) {
	case *pb.Browse_Raw_:
		return r.raw(revs[0], path)
	case *pb.Browse_Tree_:
		return r.tree(revs[0], path, page, what.Tree)
	case *pb.Browse_Log_:
		return r.log(revs, path, page, what.Log)
	case *pb.Browse_Compare_:
		return r.compare(revs, page, what.Compare)
	case *pb.Browse_Blame_:
		return r.blame(revs[0], path, page)
	case *pb.Browse_Archive_:
		return r.archive(revs[0], path, q)
	case *pb.Browse_Merge_:
		return r.merge(revs, what.Merge)
	default:
		return errors.New("this node's version does not know the question")
	}
}

// isCached reports whether the caller has the answer, by all that it is so far known to depend on, and notes that.
func (r *reader) isCached(q *pb.Browse) bool {
	r.Unchanged = len(q.Cached) > 0 && slices.EqualFunc(q.Cached, Version(r.Browsed), slices.Equal)
	return r.Unchanged
}

// Version returns the ids from which an answer to a question about revisions follows.
func Version(b *pb.Browsed) [][]byte {
	if len(b.DependsOn) == 0 {
		return b.Resolved
	}
	return append(slices.Clip(b.Resolved), b.DependsOn)
}

// page is part of a listing.
type page struct{ skip, limit int }

// of returns the bounds of the page in a listing of count items.
func (p page) of(count int) (start, end int) { return min(p.skip, count), min(p.skip+p.limit, count) }

// endPage notes whether a listing of count items goes on past a page that ends at end.
func (r *reader) endPage(end, count int) {
	if end < count {
		r.MoreAfter = uint32(end)
	}
}

// failure is a fault of the question, which every replica finds alike.
type failure struct {
	kind      pb.Browsed_Failure
	reason    string
	conflicts [][]byte
}

func (f *failure) Error() string { return f.reason }

// Is lets a limit keep its meaning outside a question too, as when a fetch searches for the objects that it wants.
func (f *failure) Is(target error) bool {
	return f.kind == pb.Browsed_OVER_LIMIT && target == stock.ErrOverLimit
}

func failureOf(kind pb.Browsed_Failure) func(format string, args ...any) error {
	return func(format string, args ...any) error {
		return &failure{kind: kind, reason: fmt.Sprintf(format, args...)}
	}
}

var (
	notFound  = failureOf(pb.Browsed_NOT_FOUND)
	invalid   = failureOf(pb.Browsed_INVALID)
	overLimit = failureOf(pb.Browsed_OVER_LIMIT)
	conflict  = failureOf(pb.Browsed_CONFLICT)
)
