package land_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/graph"
	"quorate/internal/git/intake"
	"quorate/internal/git/land"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// storm is a repository in which bots each change a file of their own, in a
// folder of their own, and land in runs from a base that main has long left.
type storm struct {
	t     testing.TB
	store *gittest.Store
	repo  intake.Repo
	// base is every bot's parent, and root its tree's entries.
	base, tip git.ID
	root      [][]byte
	pushes    int
	// ahead has a run's packs checked on other processors.
	ahead bool
}

func newStorm(t testing.TB, folders int) *storm {
	s := &storm{t: t, ahead: true, store: gittest.NewStore(t, git.SHA1)}
	s.repo = intake.Repo{Source: &s.store.Source, Graph: graph.NewCache()}
	for i := range folders {
		s.root = append(s.root, gittest.Entry(fmt.Sprintf("40000 team%04d", i), s.store.Add(gittest.Tree(s.readme()))))
	}
	s.base = s.store.Add(gittest.Commit(s.store.Add(gittest.Tree(s.root...)), 1, "base"))
	s.tip = s.base
	return s
}

func (s *storm) readme() []byte {
	return gittest.Entry("100644 README", s.store.Add(gittest.Blob("read me")))
}

func hash(object git.Object) git.ID { return gittest.Hash(git.SHA1, object) }

type push struct {
	*pb.Push
	data []byte
}

// next returns pushes that each add a file.
func (s *storm) next(count int) (pushes []push) {
	before := gittest.Tree(s.root...)
	for range count {
		s.pushes++
		blob, team := gittest.Blob(fmt.Sprint(s.pushes)), s.pushes%len(s.root)
		folder := gittest.Tree(s.readme(), gittest.Entry(fmt.Sprint("100644 file", s.pushes), hash(blob)))
		entries := slices.Clone(s.root)
		entries[team] = gittest.Entry(fmt.Sprintf("40000 team%04d", team), hash(folder))
		root := gittest.Tree(entries...)
		commit := gittest.Commit(hash(root), 2, "add a file", s.base)
		pushes = append(pushes, push{landing(hash(commit)), gittest.WritePack(git.SHA1, 4, func(w *pack.Writer) {
			for _, object := range []git.Object{commit, folder, blob} {
				w.Object(hash(object), object.Kind, object.Data)
			}
			w.Delta(hash(root), hash(before), pack.Diff(before.Data, root.Data, len(root.Data)))
		})})
	}
	return pushes
}

// run lands pushes one on another, and then publishes them all.
func (s *storm) run(pushes []push) {
	var all []*intake.Checked
	var earlier *intake.Checked
	repo := s.repo
	if s.ahead {
		var about []*pb.Push
		var packs [][]byte
		for _, p := range pushes {
			about, packs = append(about, p.Push), append(packs, p.data)
		}
		repo.Ahead = repo.CheckAhead(about, packs)
		defer repo.Ahead.Stop()
	}
	for _, p := range pushes {
		checked, err := repo.Check(p.Push, p.data, earlier)
		require.NoError(s.t, err)
		outcome, err := checked.Land(s.tip.Bytes(), nil, nil, nil)
		require.NoError(s.t, err)
		s.tip, earlier, all = git.IDOf(outcome.Landed.New), checked, append(all, checked)
	}
	for _, checked := range all {
		s.store.Publish(checked.Objects())
	}
}

func TestEveryLandingOfLongRunsArrivesAtACostThatDoesNotGrow(t *testing.T) {
	s := newStorm(t, 50)
	for range 5 {
		pushes := s.next(300)
		s.store.Lookups.Store(0)
		s.run(pushes)
		require.Less(t, int(s.store.Lookups.Load()), 30*len(pushes))
	}
	s.store.Cache = nil
	commit, err := git.ReadCommit(s.store, s.tip)
	require.NoError(t, err)
	root, err := git.ReadAs(s.store, commit.Tree, git.Tree)
	require.NoError(t, err)
	files := 0
	for team := git.SHA1.Entries(root); team.Exists(); team.Next() {
		folder, err := git.ReadAs(s.store, team.ID(), git.Tree)
		require.NoError(t, err)
		for file := git.SHA1.Entries(folder); file.Exists(); file.Next() {
			files++
		}
	}
	require.Equal(t, 50+s.pushes, files)
}

func TestReplicasLandAlikeWhateverTheirCachesHold(t *testing.T) {
	warm, cold := newStorm(t, 5), newStorm(t, 5)
	cold.repo.Graph, cold.store.Cache, cold.ahead = nil, nil, false
	for range 3 {
		pushes := warm.next(20)
		pushes = append(pushes, push{pushes[0].CloneVT(), pushes[0].data}) // One is sent twice.
		warm.run(pushes)
		for one := range slices.Chunk(pushes, 1) {
			cold.run(one)
		}
		require.Equal(t, warm.tip, cold.tip)
	}
}

func TestVeryManyCommitsLandOnlyByFastForward(t *testing.T) {
	s := newStorm(t, 1)
	head := s.base
	for n := range land.MaxCommits + 5 {
		head = s.store.Add(gittest.Commit(hash(gittest.Tree(s.root...)), n, "again", head))
	}
	checked, err := s.repo.Check(landing(head), nil, nil)
	require.NoError(t, err)
	outcome, err := checked.Land(s.base.Bytes(), nil, nil, nil)
	require.NoError(t, err)
	require.Equal(t, head.Bytes(), outcome.Landed.New)

	s.run(s.next(1))
	_, err = checked.Land(s.tip.Bytes(), nil, nil, nil)
	require.ErrorContains(t, err, "more than 1000 commits")
}

// The time is that of one landing, with the check of its pack.
func BenchmarkLanding(b *testing.B) {
	const runLength = 500
	for _, folders := range []int{100, 1000, 5000} {
		b.Run(fmt.Sprint(folders, " folders"), func(b *testing.B) {
			s := newStorm(b, folders)
			b.ReportAllocs()
			for left := b.N; left > 0; left -= runLength {
				b.StopTimer()
				pushes := s.next(min(left, runLength))
				b.StartTimer()
				s.run(pushes)
			}
		})
	}
}

func TestALandingStoresNoObjectTwice(t *testing.T) {
	s := newStorm(t, 2)
	pushes := s.next(3)
	s.run(pushes[:1])
	before := s.tip
	s.run(pushes[1:])
	// The same landings on the same tip make what is stored already.
	var earlier *intake.Checked
	for _, p := range pushes[1:] {
		checked, err := s.repo.Check(p.Push, p.data, earlier)
		require.NoError(t, err)
		outcome, err := checked.Land(before.Bytes(), nil, nil, nil)
		require.NoError(t, err)
		require.Empty(t, maps.Collect(checked.Objects()))
		before, earlier = git.IDOf(outcome.Landed.New), checked
	}
	require.Equal(t, s.tip, before)
}
