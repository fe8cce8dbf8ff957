package intake_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/gittest"
	"quorate/internal/git/intake"
	"quorate/internal/git/pack"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/tools/allocations"
)

func version(n int) git.Object {
	return gittest.Blob(strings.Repeat("shared text ", 40) + fmt.Sprint(n))
}

func TestThinPushesOfRealGitBuildOnEachOther(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		repo := gittest.New(t, format)
		repo.Commit("first", "a/file", string(version(0).Data))
		s := newServer(t, repo.Store("main"))
		for n := 1; n < 4; n++ {
			tip := repo.Commit("edit", "a/file", string(version(n).Data))
			checked := s.accept(repo.Pack("main", "^main~"))
			require.Len(t, objectIDs(checked), 4)
			require.ElementsMatch(t, []git.ID{repo.ID("main~"), repo.ID("main~:a/file")}, checked.Edge())
			forward, err := checked.Reaches(tip.Bytes(), repo.ID("main~").Bytes())
			require.NoError(t, err)
			require.True(t, forward)
		}
		s.Cache = nil
		blob, err := s.Read(repo.ID("main:a/file"))
		require.NoError(t, err)
		require.Equal(t, version(3), blob)
	})
}

func TestAPushCachesTheFilesThatItEditsButNotNewOnes(t *testing.T) {
	repo := gittest.New(t, git.SHA1)
	repo.Commit("first", "edited", string(version(0).Data))
	s := newServer(t, repo.Store("main"))
	repo.Commit("second", "edited", string(version(1).Data), "new", "unlike any other")
	s.accept(repo.Pack("main", "^main~"))
	for name, wanted := range map[string]bool{"main": true, "main^{tree}": true, "main:edited": true, "main:new": false} {
		_, cached := s.Cache.Get(repo.ID(name))
		require.Equal(t, wanted, cached, name)
	}
}

func TestAStagedThinPackIsCompletedAsGitWouldIndexIt(t *testing.T) {
	gittest.EachFormat(t, func(t *testing.T, format git.Format) {
		repo := gittest.New(t, format)
		repo.Commit("first", "file", string(version(0).Data))
		s := newServer(t, repo.Store("main"))
		noise := make([]byte, 2<<20) // Enough for several workers.
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		tip := repo.Commit("second", "file", string(version(1).Data), "noise", string(noise))
		repo.Git("tag", "-m", "release", "v1")
		sent := repo.Pack("v1", "^main~")

		checked, file, err := s.checkStaged(&pb.Push{}, sent)
		require.NoError(t, err)
		requireHas(t, file, repo.ID("main~:file"))
		repo.Git("verify-pack", file.Path())
		isCommit, peeled, err := checked.Target(repo.ID("v1").Bytes())
		require.NoError(t, err)
		require.False(t, isCommit)
		require.Equal(t, tip.Bytes(), peeled)

		var original bytes.Buffer
		require.NoError(t, intake.Original(&original, file))
		require.Equal(t, sent, original.Bytes())
	})
}

func TestDeltasMayComeBeforeTheirBases(t *testing.T) {
	s := emptyServer(t)
	s.Add(version(0))
	data := gittest.WritePack(git.SHA1, 5, func(w *pack.Writer) {
		writeDelta(w, version(2), version(1))
		writeDelta(w, version(5), version(4))
		writeDelta(w, version(1), version(0))
		writeDelta(w, version(4), version(3))
		w.Object(id(version(3)), git.Blob, version(3).Data)
	})
	require.NoError(t, s.judgeScanned(nil, data))
	require.Equal(t, []git.ID{id(version(3)), id(version(4)), id(version(5)), id(version(1)), id(version(2))}, objectIDs(s.accept(data)))
}

func TestWhatIsMissingIsNamedAndAStagedPackStaysAsItWas(t *testing.T) {
	s := emptyServer(t)
	thin := gittest.WritePack(git.SHA1, 1, func(w *pack.Writer) { writeDelta(w, version(1), version(0)) })
	want := &git.Missing{IDs: [][]byte{id(version(0)).Bytes()}}
	require.Equal(t, want, s.judgeScanned(nil, thin))
	require.Equal(t, want, s.judgeScanned(nil, gittest.Pack(git.SHA1, gittest.Tree(gittest.Entry("100644 a", id(version(0)))))))

	checked, err := s.Check(&pb.Push{}, nil, nil)
	require.NoError(t, err)
	_, _, err = checked.Target(id(version(0)).Bytes())
	require.Equal(t, want, err)

	path := s.save(thin)
	require.Equal(t, want, s.Stage(t.Context(), nil, path))
	s.Add(version(0))
	require.NoError(t, s.Stage(t.Context(), nil, path))
}

func TestTheVerdictDoesNotDependOnWhichOfThePacksObjectsAreStoredAlready(t *testing.T) {
	chain := gittest.WritePack(git.SHA1, 2, func(w *pack.Writer) {
		writeDelta(w, version(2), version(1))
		writeDelta(w, version(1), version(0))
	})
	cycle := gittest.WritePack(git.SHA1, 2, func(w *pack.Writer) {
		writeDelta(w, version(2), version(1))
		writeDelta(w, version(1), version(2))
	})
	s := emptyServer(t)
	for _, stored := range []git.Object{version(0), version(1)} {
		s.Add(stored)
		require.NoError(t, s.judgeScanned(nil, chain))
		require.ErrorContains(t, s.judgeScanned(&pb.Rules{MaxDeltaDepth: 1}, chain), "max_delta_depth")
	}
	require.ErrorContains(t, s.judgeScanned(nil, cycle), "cycle")
}

func TestAStoredObjectIsNeverReplaced(t *testing.T) {
	s := emptyServer(t)
	s.Add(version(0))
	checked := s.accept(gittest.Pack(git.SHA1, version(0)))
	require.Empty(t, objectIDs(checked))
	require.Equal(t, []git.ID{id(version(0))}, checked.Edge())

	// No collision is at hand that the hash lets through, so the store plays the other half of one.
	s.Publish(func(yield func(git.ID, git.Packed) bool) {
		yield(id(version(1)), git.Packed{Kind: git.Blob, Size: 5, Deflated: pack.Deflate([]byte("other"))})
	})
	require.ErrorContains(t, s.judgeScanned(nil, gittest.Pack(git.SHA1, version(1))), "differs from the stored object")
}

func TestEachLimitAdmitsItsValueAndNamesItselfPastIt(t *testing.T) {
	nested := []git.Object{version(0), gittest.Tree(gittest.Entry("100644 file", id(version(0))))}
	for range 3 {
		nested = append(nested, gittest.Tree(gittest.Entry("40000 folder", id(nested[len(nested)-1]))))
	}
	deep := gittest.Pack(git.SHA1, nested...)
	chain := gittest.WritePack(git.SHA1, 4, func(w *pack.Writer) {
		w.Object(id(version(0)), git.Blob, version(0).Data)
		for n := range 3 {
			writeDelta(w, version(n+1), version(n))
		}
	})
	size := uint64(len(version(0).Data))
	expanded := 4*size + 3*uint64(len(pack.Diff(version(0).Data, version(1).Data, math.MaxInt)))
	for name, test := range map[string]struct {
		data        []byte
		fits, tight *pb.Rules
	}{
		"max_objects":        {chain, &pb.Rules{MaxObjects: 4}, &pb.Rules{MaxObjects: 3}},
		"max_object_bytes":   {chain, &pb.Rules{MaxObjectBytes: size}, &pb.Rules{MaxObjectBytes: size - 1}},
		"max_expanded_bytes": {chain, &pb.Rules{MaxExpandedBytes: expanded}, &pb.Rules{MaxExpandedBytes: expanded - 1}},
		"max_delta_depth":    {chain, &pb.Rules{MaxDeltaDepth: 3}, &pb.Rules{MaxDeltaDepth: 2}},
		"max_tree_depth":     {deep, &pb.Rules{MaxTreeDepth: 3}, &pb.Rules{MaxTreeDepth: 2}},
	} {
		s := emptyServer(t)
		require.NoError(t, s.judgeScanned(test.fits, test.data), name)
		require.NoError(t, s.judgeScanned(intake.Trusted, test.data), name)
		require.ErrorContains(t, s.judgeScanned(test.tight, test.data), name)
	}
}

func TestRulesFromALaterVersionAreTheReplicasFault(t *testing.T) {
	_, err := emptyServer(t).Check(&pb.Push{Rules: &pb.Rules{Version: protocol.RulesVersion + 1}}, nil, nil)
	require.Equal(t, "fault", verdict(err))
}

// bomb returns a small pack whose deltas each make an object of that many megabytes.
func bomb(deltas, megabytes int) []byte {
	zeros := git.Object{Kind: git.Blob, Data: make([]byte, 1<<20)}
	return gittest.WritePack(git.SHA1, deltas+1, func(w *pack.Writer) {
		w.Object(id(zeros), git.Blob, zeros.Data)
		for n := range deltas {
			var d pack.DeltaBuilder
			for range megabytes {
				d.Copy(0, len(zeros.Data))
			}
			d.Insert(fmt.Append(nil, n))
			w.Delta(git.ID{}, id(zeros), d.Delta(len(zeros.Data)))
		}
	})
}

func TestASmallPackThatExpandsHugelyTakesLittleMemory(t *testing.T) {
	s := emptyServer(t)
	large := gittest.Pack(git.SHA1, git.Object{Kind: git.Blob, Data: make([]byte, 40<<20)})
	allowed, refused := bomb(2, 40), bomb(5, 1000)
	allocated := allocations.In("git/").Of(func() {
		require.NoError(t, s.judge(nil, large))
		s.accept(large)
		require.Empty(t, objectIDs(s.accept(large)))
		require.NoError(t, s.judge(nil, allowed))
		require.ErrorContains(t, s.judge(nil, refused), "max_expanded_bytes")
	})
	require.Positive(t, allocated.Bytes)
	require.Less(t, allocated.Bytes, int64(16<<20))
	left, err := os.ReadDir(s.Scratch.Dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAPackOfVeryManyObjectsKeepsItsTablesOutOfTheHeap(t *testing.T) {
	const count = 400_000
	s := emptyServer(t)
	data := gittest.WritePack(git.SHA1, count, func(w *pack.Writer) {
		for n := range count {
			w.Object(git.ID{}, git.Blob, fmt.Append(nil, n))
		}
	})
	_, file, err := s.checkStaged(&pb.Push{}, data)
	require.NoError(t, err)
	stored, err := file.Len()
	require.NoError(t, err)
	require.Equal(t, count, stored)
	requireHas(t, file, id(gittest.Blob("399999")))
}

func TestStagingStopsWhenCancelled(t *testing.T) {
	s := emptyServer(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, s.Stage(ctx, nil, s.save(bomb(2, 1000))), context.Canceled)
}

func TestOneChangeToAWideTreeCostsFewLookups(t *testing.T) {
	s := emptyServer(t)
	entries := s.wideTree(2000)
	before := gittest.Tree(entries...)
	parent := s.Add(gittest.Commit(s.Add(gittest.Tree(gittest.Entry("40000 wide", s.Add(before)))), 1, "before"))
	entries[700] = gittest.Entry("100644 file00700", id(version(0)))
	after := gittest.Tree(entries...)
	root := gittest.Tree(gittest.Entry("40000 wide", id(after)))
	commit := gittest.Commit(id(root), 2, "after", parent)

	asDelta := gittest.WritePack(git.SHA1, 1, func(w *pack.Writer) { writeDelta(w, after, before) })
	whole := gittest.Pack(git.SHA1, commit, root, after)
	for _, data := range [][]byte{asDelta, whole} {
		require.Equal(t, &git.Missing{IDs: [][]byte{id(version(0)).Bytes()}}, s.judge(nil, data))
	}
	s.Add(version(0))
	for _, data := range [][]byte{asDelta, whole} {
		s.Lookups.Store(0)
		require.NoError(t, s.judge(nil, data))
		require.Less(t, int(s.Lookups.Load()), 30)
	}
}

func TestChainsOfStoredDeltasStayShort(t *testing.T) {
	s := emptyServer(t)
	s.Add(version(0))
	for n := range 200 {
		s.accept(gittest.WritePack(git.SHA1, 1, func(w *pack.Writer) { writeDelta(w, version(n+1), version(n)) }))
	}
	s.Cache = nil
	for n := range 200 {
		s.Lookups.Store(0)
		object, err := s.Read(id(version(n)))
		require.NoError(t, err)
		require.Equal(t, version(n), object)
		require.LessOrEqual(t, int(s.Lookups.Load()), 3)
	}
}

func TestAPushSeesOnlyThePushesThatItWasCheckedOn(t *testing.T) {
	s := emptyServer(t)
	check := func(n int, earlier *intake.Checked) *intake.Checked {
		checked, err := s.Check(&pb.Push{}, gittest.Pack(git.SHA1, version(n)), earlier)
		require.NoError(t, err)
		return checked
	}
	sees := func(checked *intake.Checked) (versions []int) {
		for n := range 6 {
			if _, _, err := checked.Target(id(version(n)).Bytes()); err == nil {
				versions = append(versions, n)
			}
		}
		require.Empty(t, checked.Edge())
		return versions
	}
	staged, _, err := s.checkStaged(&pb.Push{}, gittest.Pack(git.SHA1, version(0)))
	require.NoError(t, err)
	one := check(1, staged)
	two, three := check(2, one), check(3, one)
	four, five := check(4, two), check(5, three)
	require.Equal(t, [][]int{{0}, {0, 1}, {0, 1, 2}, {0, 1, 3}, {0, 1, 2, 4}, {0, 1, 3, 5}},
		[][]int{sees(staged), sees(one), sees(two), sees(three), sees(four), sees(five)})
}

// Whatever is accepted reads back under its id, and all else is the push's fault.
func FuzzCheck(f *testing.F) {
	tree := gittest.Tree(gittest.Entry("100644 .gitmodules", id(version(1))))
	f.Add(gittest.WritePack(git.SHA1, 3, func(w *pack.Writer) {
		w.Object(git.ID{}, git.Commit, gittest.Commit(id(tree), 1, "m").Data)
		w.Object(git.ID{}, git.Tree, tree.Data)
		writeDelta(w, version(1), version(0))
	}))
	f.Add(slices.Concat(pack.AppendHeader(nil, 2), []byte{0x34}, pack.Deflate([]byte("base")),
		[]byte{0x64, 16}, pack.Deflate([]byte{4, 2, 0x90, 2}), make([]byte, 20)))
	s := emptyServer(f)
	s.Add(version(0))
	s.Cache = nil
	f.Fuzz(func(t *testing.T, data []byte) {
		checked, err := s.Check(&pb.Push{Rules: &pb.Rules{MaxExpandedBytes: 1 << 20}}, reseal(git.SHA1, data), nil)
		if err != nil {
			require.NotEqual(t, "fault", verdict(err), err)
			return
		}
		objects := maps.Collect(checked.Objects())
		published := s.With(func(id git.ID) (git.Packed, bool) { return objects[id], objects[id].Kind != git.None })
		for want := range objects {
			object, err := published.Read(want)
			require.NoError(t, err)
			require.Equal(t, want, id(object))
		}
	})
}

func BenchmarkCheckSmallPush(b *testing.B) {
	repo := gittest.New(b, git.SHA1)
	random := rand.New(rand.NewPCG(1, 1))
	text := func(lines int) (text string) {
		for range lines {
			text += fmt.Sprintf("\tvalue%d := compute(%d)\n", random.IntN(1000), random.Int64())
		}
		return text
	}
	var files []string
	for n := range 40 {
		files = append(files, fmt.Sprintf("src/part%d/file%d.go", n%2, n), text(80))
	}
	repo.Commit("first", files...)
	s := newServer(b, repo.Store("main"))
	repo.Commit("Change a file", files[0], files[1]+text(70))
	data := repo.Pack("main", "^main~")
	b.ReportAllocs()
	for b.Loop() {
		if _, err := s.Check(&pb.Push{}, data, nil); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(data)), "pack-bytes")
}

func TestNamingEachTagOfAChainCostsFewLookups(t *testing.T) {
	const length = 500
	s := emptyServer(t)
	end := s.Add(version(0))
	tags, kind := []git.ID{end}, git.Blob
	for range length {
		text := fmt.Appendf(nil, "object %s\ntype %s\ntag nested\n\n", tags[len(tags)-1], kind)
		tags, kind = append(tags, s.Add(git.Object{Kind: git.Tag, Data: text})), git.Tag
	}
	checked := s.accept(gittest.Pack(git.SHA1))
	s.Lookups.Store(0)
	for _, tag := range tags[1:] {
		_, peeled, err := checked.Target(tag.Bytes())
		require.NoError(t, err)
		require.Equal(t, end.Bytes(), peeled)
	}
	require.Positive(t, int(s.Lookups.Load()))
	require.Less(t, int(s.Lookups.Load()), 10*length)
}

func TestPacksCheckedAheadFareAsTheyWouldInTurn(t *testing.T) {
	s := emptyServer(t)
	whole := func(n int) []byte { return gittest.Pack(git.SHA1, version(n)) }
	packs := [][]byte{
		whole(0), nil, whole(1), whole(2)[:20],
		whole(1), // Sent twice.
		gittest.WritePack(git.SHA1, 1, func(w *pack.Writer) { writeDelta(w, version(3), version(1)) }),
		gittest.WritePack(git.SHA1, 1, func(w *pack.Writer) { writeDelta(w, version(4), version(2)) }),
		gittest.Pack(git.SHA1, gittest.Tree(gittest.Entry("100644 file", id(version(0))))),
		whole(5), whole(6), whole(7),
	}
	var pushes []*pb.Push
	for range packs {
		pushes = append(pushes, &pb.Push{})
	}
	run := func() (results []string) {
		var earlier *intake.Checked
		for _, n := range []int{0, 1, 2, 3, 4, 5, 6, 7, 9, 9} { // Some are passed over, and one is asked for twice.
			checked, err := s.Check(pushes[n], packs[n], earlier)
			results = append(results, verdict(err))
			if err == nil {
				_, _, err = checked.Target(id(version(0)).Bytes())
				results, earlier = append(results, fmt.Sprint(objectIDs(checked), checked.Edge(), err)), checked
			}
		}
		return results
	}
	inTurn := run()
	require.Subset(t, inTurn, []string{"accepted", "INVALID", "missing"})
	s.Ahead = s.CheckAhead(pushes, packs)
	defer s.Ahead.Stop()
	require.Equal(t, inTurn, run())
}

func requireHas(t *testing.T, file *pack.File, id git.ID) {
	found, err := file.Has(id)
	require.NoError(t, err)
	require.True(t, found)
}
