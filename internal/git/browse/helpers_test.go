package browse

import (
	"bytes"
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/pack"
	"quorate/internal/git/reach"
	"quorate/internal/git/stock"
	"quorate/internal/protocol/pb"
)

var (
	realRepo = flag.String("repo", "", "compare with stock Git on this packed SHA-1 repository, in place of generated ones")
	samples  = flag.Int("samples", 25, "questions of each kind for each history")
)

// fixture is a repository that both stock Git and this package read.
type fixture struct {
	*gittest.Repo
	t    *testing.T
	repo *Repo
	// processes counts the questions that ran stock Git, and walks those that listed all the objects.
	processes, walks int
	// wrongDates says that Git's own walk of a range is not exact here.
	wrongDates bool
	// unindexed says that the packs have no reachability indexes.
	unindexed bool
	commits   []string
	random    *rand.Rand
	// states has the references at each open.
	states []refMap
}

type refMap map[string]*pb.Ref

func (m refMap) Ref(name string) ([]byte, error) { return m[name].GetId(), nil }

func (m refMap) RefsFrom(prefix, from string, each func(*pb.Ref) bool) error {
	for _, name := range slices.Sorted(maps.Keys(m)) {
		if strings.HasPrefix(name, prefix) && name >= from && !each(m[name]) {
			break
		}
	}
	return nil
}

// stateLog implements RefLog for one of a fixture's states.
type stateLog struct {
	f  *fixture
	at int
}

func (l stateLog) State() RefState { return RefState{Position: uint64(l.at)} }

func (l stateLog) Moves(from RefState, each func(ref string, was, now []byte) error) (bool, error) {
	was, now := l.f.states[from.Position], l.f.states[l.at]
	both := maps.Clone(was)
	maps.Copy(both, now)
	for name := range both {
		if before, after := was[name].GetId(), now[name].GetId(); !bytes.Equal(before, after) {
			if err := each(name, before, after); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// hide replaces what is hidden from the caller.
func (f *fixture) hide(hidden func(ref string) bool) {
	f.repo.Hidden, f.repo.HiddenBy = hidden, f.repo.HiddenBy+"+"
}

func newFixture(t *testing.T, format git.Format) *fixture {
	f := &fixture{Repo: gittest.New(t, format), t: t, random: rand.New(rand.NewPCG(1, 2))}
	f.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	f.repo = &Repo{Cache: NewCache(256 << 20)}
	return f
}

// eachHistory runs test on a history that is wholly in a commit-graph, one that is partly, one that has none, and a fork's.
func eachHistory(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	if *realRepo != "" {
		f := newFixture(t, git.SHA1)
		f.Dir, f.wrongDates = *realRepo, true
		f.open()
		test(t, f)
		return
	}
	for seed, name := range []string{"indexed", "half indexed with wrong dates", "sha256 without an index", "a fork that is ahead of its origin"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, []git.Format{git.SHA1, git.SHA1, git.SHA256, git.SHA1}[seed])
			f.wrongDates = seed == 1
			f.Generate(gittest.History{Seed: uint64(seed), Commits: 300, WrongDates: f.wrongDates})
			if indexed := []string{"main", "v150^0", "", "v150^0"}[seed]; indexed != "" {
				f.Pipe([]byte(f.ID(indexed).String()), "commit-graph", "write", "--stdin-commits", "--changed-paths")
			}
			if f.refresh(); seed == 3 {
				f.forkFrom("main~20")
			}
			test(t, f)
		})
	}
}

// forkFrom gives the repository an origin that has the commit-graph, and one branch.
func (f *fixture) forkFrom(rev string) (origin *Repo) {
	origin = new(*f.repo)
	origin.Name, origin.Log, origin.Refs = "origin", nil, refMap{"refs/heads/main": {Name: "refs/heads/main", Id: f.ID(rev).Bytes()}}
	f.repo.Origin = func(use func(*Repo)) { use(origin) }
	return origin
}

// refresh packs what Git has written, unreachable objects too, and opens it. The cache stays.
func (f *fixture) refresh() {
	f.Git("repack", "-adq", "--keep-unreachable")
	f.open()
}

func (f *fixture) open() {
	dir := f.Git("rev-parse", "--absolute-git-dir")
	store, refs := gittest.NewStore(f.t, f.Format), refMap{}
	packs, _ := filepath.Glob(filepath.Join(dir, "objects", "pack", "*.pack"))
	for _, path := range packs {
		store.Open(path)
	}
	for _, line := range f.lines("show-ref", "--dereference") {
		text, name, _ := strings.Cut(line, " ")
		id, _ := f.Format.ParseID([]byte(text))
		if tag, peeled := strings.CutSuffix(name, "^{}"); peeled {
			refs[tag].Peeled = id.Bytes()
		} else {
			refs[name] = &pb.Ref{Name: name, Id: id.Bytes()}
		}
	}
	f.commits = f.lines("rev-list", "--all")
	head := f.Git("symbolic-ref", "HEAD")
	f.repo.Source, f.repo.Refs, f.repo.Head = &store.Source, refs, func() (string, error) { return head, nil }
	f.states = append(f.states, refs)
	f.repo.Log = stateLog{f, len(f.states) - 1}
	f.repo.CommitGraph = func() []byte {
		data, _ := os.ReadFile(filepath.Join(dir, "objects", "info", "commit-graph"))
		return data
	}
	f.repo.SharedGitDir = func([]git.ID) (string, Dir, error) { return f.repo.GitDir() }
	f.repo.GitDir = func() (string, Dir, error) {
		f.processes++
		path := f.t.TempDir()
		require.NoError(f.t, stock.Init(path, f.Format, "refs/heads/main"))
		for _, name := range []string{"pack", "info"} {
			require.NoError(f.t, os.Remove(filepath.Join(path, "objects", name)))
			require.NoError(f.t, os.Symlink(filepath.Join(dir, "objects", name), filepath.Join(path, "objects", name)))
		}
		return path, soundDir{}, nil
	}
	f.repo.Walk = func(_ context.Context, source *pack.Source) (*reach.Walk, error) {
		f.walks++
		return reach.NewWalk(source, func(file *pack.File) ([]byte, error) {
			if f.unindexed {
				return nil, nil
			}
			var index bytes.Buffer
			err := reach.WriteIndex(&index, file, nil, &store.Source, reach.NoIndexes, reach.Alone(&store.Source))
			return index.Bytes(), err
		})
	}
	f.repo.VerifyPacks = func() error { return nil }
}

// soundDir has no damage. The store's tests have folders that do.
type soundDir struct{}

func (soundDir) VerifyUnpacked(context.Context, *stock.Unpacked, git.IDSet) error { return nil }

func (soundDir) VerifyAmong(context.Context, *stock.Unpacked, git.IDSet, git.IDSet) error { return nil }

func (soundDir) Close() error                      { return nil }
func (soundDir) VerifyFiles(context.Context) error { return nil }

func (f *fixture) lines(args ...string) []string {
	return strings.FieldsFunc(f.Git(args...), func(c rune) bool { return c == '\n' })
}

// records splits output at NULs.
func (f *fixture) records(args ...string) []string {
	fields := strings.Split(string(f.Pipe(nil, args...)), "\x00")
	return fields[:len(fields)-1]
}

func pick[T any](f *fixture, items []T) T { return items[f.random.IntN(len(items))] }

// pathIn returns the path of a blob or a tree in a commit, or nothing if there is none.
func (f *fixture) pathIn(commit string, kinds ...string) string {
	var paths []string
	for _, record := range f.records("ls-tree", "-rtz", commit) {
		about, path, _ := strings.Cut(record, "\t")
		if slices.Contains(kinds, strings.Fields(about)[1]) {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		return ""
	}
	return pick(f, paths)
}

// about completes a question with a path and revisions.
func about(q *pb.Browse, path string, revs ...string) *pb.Browse {
	q.Path = []byte(path)
	for _, rev := range revs {
		q.Revs = append(q.Revs, []byte(rev))
	}
	return q
}

// try asks as a gateway does, and returns any body as well. An answer that is small must equal the large one.
func (f *fixture) try(q *pb.Browse) (*pb.Browsed, []byte) {
	f.t.Helper()
	small, err := f.repo.Small(q)
	if err != nil {
		require.ErrorIs(f.t, err, git.ErrLarge)
	}
	large, err := f.repo.Answer(f.t.Context(), q)
	require.NoError(f.t, err)
	defer large.Close()
	var body bytes.Buffer
	if large.Body != nil {
		require.NoError(f.t, large.Body(f.t.Context(), &body))
	}
	if small != nil && q.GetRaw() != nil && len(small.Objects) > 0 {
		require.Equal(f.t, body.String(), string(small.Objects[0].Data))
		small.Objects[0].Data = nil
	}
	require.True(f.t, small == nil || small.EqualVT(large.Browsed), "small: %v\nlarge: %v", small, large.Browsed)
	return large.Browsed, body.Bytes()
}

func (f *fixture) ask(q *pb.Browse) *pb.Browsed {
	f.t.Helper()
	answer, _ := f.try(q)
	require.Empty(f.t, answer.Reason, "%v", q)
	return answer
}

func (f *fixture) fails(q *pb.Browse, kind pb.Browsed_Failure, reason string) {
	f.t.Helper()
	answer, _ := f.try(q)
	require.Equal(f.t, kind, answer.Failure, "%v: %s", q, answer.Reason)
	require.Contains(f.t, answer.Reason, reason)
}

// pages calls each for up to most pages of a listing.
func (f *fixture) pages(q *pb.Browse, most int, each func(*pb.Browsed)) {
	f.t.Helper()
	for range most {
		answer := f.ask(q)
		each(answer)
		q.Skip = answer.MoreAfter
		if q.Skip == 0 {
			break
		}
	}
}

func hexOf(id []byte) string { return git.IDOf(id).String() }

func rawQuestion(path string, revs ...string) *pb.Browse {
	return about(&pb.Browse{What: &pb.Browse_Raw_{Raw: &pb.Browse_Raw{}}}, path, revs...)
}

func logQuestion(limit uint32, path string, revs ...string) *pb.Browse {
	return about(&pb.Browse{Limit: limit, What: &pb.Browse_Log_{Log: &pb.Browse_Log{}}}, path, revs...)
}

func compareQuestion(limit uint32, patches bool, revs ...string) *pb.Browse {
	return about(&pb.Browse{Limit: limit, What: &pb.Browse_Compare_{Compare: &pb.Browse_Compare{Patches: patches}}}, "", revs...)
}

func archiveQuestion(format, path, rev string) *pb.Browse {
	return about(&pb.Browse{What: &pb.Browse_Archive_{Archive: &pb.Browse_Archive{Format: format, Prefix: []byte("top")}}}, path, rev)
}

func objectsQuestion(maxBytes uint64, revsAndPaths ...string) *pb.Browse {
	what := &pb.Browse_Objects{MaxBytes: maxBytes}
	q := &pb.Browse{What: &pb.Browse_Objects_{Objects: what}}
	for _, item := range revsAndPaths {
		rev, path, _ := strings.Cut(item, ":")
		q.Revs, what.Paths = append(q.Revs, []byte(rev)), append(what.Paths, []byte(path))
	}
	return q
}

// authorship is that of gittest's commits.
var authorship = &pb.Browse_Authorship{
	Author: []byte("Ada <ada@example.com> 1700000000 +0100"), Committer: []byte("Cy <cy@example.com> 1700000000 +0000"), Message: []byte("Message\n"),
}

func mergeQuestion(method pb.Browse_Merge_Method, revs ...string) *pb.Browse {
	return about(&pb.Browse{What: &pb.Browse_Merge_{Merge: &pb.Browse_Merge{Authorship: authorship, Method: method}}}, "", revs...)
}

func commitQuestion(rev string, changes ...*pb.Browse_Change) *pb.Browse {
	return about(&pb.Browse{What: &pb.Browse_Commit_{Commit: &pb.Browse_Commit{Authorship: authorship, Changes: changes}}}, "", strings.Fields(rev)...)
}
