package refs

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"quorate/internal/bulk"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/git/wire"
)

// replica is the naive twin of a view: a map, and every change ever made.
type replica struct {
	router.Cluster
	refs    map[string]*pb.Ref
	digest  protocol.Digest
	entries [][]*pb.Ref
	lineage uint64

	large, dropChange       bool
	hold                    chan struct{}
	reads, ancestors, bulks atomic.Int32
}

func newReplica() *replica {
	return &replica{refs: map[string]*pb.Ref{}, entries: [][]*pb.Ref{nil}}
}

func id(seed int) []byte {
	sum := sha1.Sum(fmt.Append(nil, seed))
	return sum[:]
}

func (r *replica) apply(changes ...*pb.Ref) {
	for _, change := range changes {
		r.digest.Change(change.Name, r.refs[change.Name].GetId(), change.Id)
		if r.refs[change.Name] = change; change.Id == nil {
			delete(r.refs, change.Name)
		}
	}
	r.entries = append(r.entries, changes)
}

func (r *replica) fill(count int) *replica {
	changes := make([]*pb.Ref, count)
	for i := range changes {
		changes[i] = &pb.Ref{Name: fmt.Sprintf("refs/heads/team%d/topic-%d", i%97, i), Id: id(i)}
	}
	r.apply(changes...)
	return r
}

func (r *replica) place(repo string) router.Place {
	return router.Place{Repo: repo, Position: uint64(len(r.entries)), Lineage: r.lineage}
}

func (r *replica) state() *pb.State {
	meta := &pb.Meta{Generation: 1, StorageId: 1, Head: "refs/heads/main"}
	return &pb.State{Position: uint64(len(r.entries)), Digest: r.digest.Bytes(), Meta: meta, Born: 1}
}

func (r *replica) sorted() (all []*pb.Ref) {
	for _, name := range slices.Sorted(maps.Keys(r.refs)) {
		all = append(all, r.refs[name])
	}
	return all
}

func (r *replica) Read(_ context.Context, _ router.Place, read *pb.Read) (*pb.Reading, error) {
	if read.GetAncestors() != nil {
		r.ancestors.Add(1)
		return &pb.Reading{State: r.state(), Ancestors: [][]byte{id(-1)}}, nil
	}
	if r.reads.Add(1); r.hold != nil {
		<-r.hold
	}
	switch have := read.GetRefs().Have; {
	case r.large:
		return &pb.Reading{State: r.state(), Large: true}, nil
	case have == 0:
		return &pb.Reading{State: r.state(), Refs: r.sorted()}, nil
	case r.dropChange:
		return &pb.Reading{State: r.state(), Delta: true}, nil
	default:
		return &pb.Reading{State: r.state(), Delta: true, Refs: slices.Concat(r.entries[have:]...)}, nil
	}
}

func (r *replica) Refs(context.Context, bulk.Source) (*pb.State, []*pb.Ref, error) {
	r.bulks.Add(1)
	return r.state(), r.sorted(), nil
}

func (r *replica) view(t require.TestingT, c *Cache) *View {
	view, err := c.At(context.Background(), r.place("r"))
	require.NoError(t, err)
	return view
}

func text(l *Listing) string { return strings.Join(slices.Collect(l.Pieces()), "") }

func hasAny(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(name, p) })
}

func TestListingsMatchANaiveTwin(t *testing.T) {
	names := rapid.Map(rapid.IntRange(0, 4000), func(i int) string { return fmt.Sprintf("refs/heads/team%d/topic-%d", i%97, i) })
	prefixes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string {
		name := names.Draw(t, "name")
		return name[:rapid.IntRange(14, len(name)).Draw(t, "length")]
	}), 0, 3)
	tag := func(dst []byte, ref Ref) []byte {
		return wire.Append(dst, ref.ID, " ", ref.Name, " ", ref.Peeled, "\n")
	}

	rapid.Check(t, func(t *rapid.T) {
		r := newReplica().fill(rapid.SampledFrom([]int{0, 5, 3000}).Draw(t, "size"))
		c := New(r, r, 1<<30)
		for range 4 {
			before := r.view(t, c)
			was := slices.Collect(before.From(""))
			for _, name := range rapid.SliceOf(names).Draw(t, "changed") {
				r.apply(rapid.SampledFrom([]*pb.Ref{
					{Name: name}, {Name: name, Id: id(len(r.entries))}, {Name: name, Id: id(1), Peeled: id(2)},
				}).Draw(t, "change"))
			}
			deleted := prefixes.Draw(t, "deleted")
			for _, ref := range r.sorted() {
				if hasAny(ref.Name, deleted) {
					r.apply(&pb.Ref{Name: ref.Name})
				}
			}
			view, asked, hidden := r.view(t, c), prefixes.Draw(t, "asked"), prefixes.Draw(t, "hidden")
			require.Equal(t, was, slices.Collect(before.From("")), "an old view changed")

			selection := Select(asked).Without(hidden)
			var want []byte
			for _, ref := range r.sorted() {
				selected := (len(asked) == 0 || hasAny(ref.Name, asked)) && !hasAny(ref.Name, hidden)
				if selected != selection.Has(ref.Name) {
					t.Fatalf("%s: selected is %v", ref.Name, selected)
				}
				if selected && ref.Peeled != nil {
					want = tag(want, Ref{ref.Name, hex.EncodeToString(ref.Id), hex.EncodeToString(ref.Peeled)})
				} else if selected {
					want = wire.AppendID(want, "", ref.Id, " ", ref.Name, "\n")
				}
			}
			var listing Listing
			listing.AddRefs(view, selection, tag)
			require.Equal(t, string(want), text(&listing))
			require.Equal(t, string(want), gunzip(t, text(listing.Gzip())))
			name := names.Draw(t, "looked up")
			require.Equal(t, r.refs[name].GetId(), view.Lookup(name))
		}
	})
}

func gunzip(t require.TestingT, packed string) string {
	in := strings.NewReader(packed)
	reader, err := gzip.NewReader(in)
	require.NoError(t, err)
	reader.Multistream(false)
	plain, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Zero(t, in.Len(), "more than one member")
	return string(plain)
}

func TestAnUpdateReplacesOneChunk(t *testing.T) {
	r := newReplica().fill(30_000)
	c := New(r, r, 1<<30)
	old := map[*node]bool{}
	r.view(t, c).root.chunks("", pastAll, func(chunk *node, _ string) bool { old[chunk] = true; return true })
	r.apply(&pb.Ref{Name: "refs/heads/team5/topic-5", Id: id(0)})
	fresh := 0
	r.view(t, c).root.chunks("", pastAll, func(chunk *node, _ string) bool {
		if !old[chunk] {
			fresh++
		}
		return true
	})
	require.Greater(t, len(old), 100)
	require.Equal(t, 1, fresh)
}

func TestADeltaThatMissesAChangeIsReplacedByAFullListing(t *testing.T) {
	r := newReplica().fill(10)
	c := New(r, r, 1<<30)
	r.view(t, c)
	r.dropChange = true
	r.apply(&pb.Ref{Name: "refs/heads/main", Id: id(7)})
	require.Equal(t, id(7), r.view(t, c).Lookup("refs/heads/main"))
}

func TestAListingThatDoesNotMatchItsDigestIsNotServed(t *testing.T) {
	r := newReplica().fill(10)
	r.refs["refs/heads/forged"] = &pb.Ref{Name: "refs/heads/forged", Id: id(1)}
	c := New(r, r, 1<<30)
	_, err := c.At(t.Context(), r.place("r"))
	require.ErrorIs(t, err, errDigest)
	require.Nil(t, c.Peek("r"))
}

func TestALongListingComesByBulk(t *testing.T) {
	r := newReplica().fill(10)
	r.large = true
	require.Len(t, slices.Collect(r.view(t, New(r, r, 1<<30)).From("")), 10)
	require.EqualValues(t, 1, r.bulks.Load())
}

func TestANewLineageIsNotComparedWithTheOld(t *testing.T) {
	r := newReplica().fill(10).fill(20)
	c := New(r, r, 1<<30)
	r.view(t, c)
	r.refs, r.digest, r.entries, r.lineage = map[string]*pb.Ref{}, protocol.Digest{}, r.entries[:1], 1
	require.Empty(t, slices.Collect(r.view(t, c).From("")))
}

func TestConcurrentCallersShareOneRead(t *testing.T) {
	r := newReplica().fill(10)
	r.hold = make(chan struct{})
	c := New(r, r, 1<<30)
	var callers, started sync.WaitGroup
	for range 50 {
		started.Add(1)
		callers.Go(func() { started.Done(); r.view(t, c) })
	}
	started.Wait()
	close(r.hold)
	callers.Wait()
	require.EqualValues(t, 1, r.reads.Load())
}

func TestTheLeastRecentlyUsedRepositoriesMakeRoom(t *testing.T) {
	r := newReplica().fill(1000)
	c := New(r, r, 1<<20)
	for i := range 50 {
		_, err := c.At(t.Context(), r.place(fmt.Sprint(i)))
		require.NoError(t, err)
		require.NotNil(t, c.Peek("0"))
	}
	require.Nil(t, c.Peek("1"))
	require.LessOrEqual(t, c.bytes, c.maxBytes)
}

func TestHeadFallsBackUntilTheDefaultBranchExists(t *testing.T) {
	r := newReplica()
	c := New(r, r, 1<<30)
	r.apply(&pb.Ref{Name: "refs/tags/v1", Id: id(1)})
	require.Equal(t, Ref{Name: "refs/heads/main"}, r.view(t, c).Head())
	for _, name := range []string{"refs/heads/dev", "refs/heads/master", "refs/heads/main"} {
		r.apply(&pb.Ref{Name: name, Id: id(1)})
		require.Equal(t, name, r.view(t, c).Head().Name)
	}
}

func TestHavesLieAtGrowingDistances(t *testing.T) {
	r := newReplica()
	c := New(r, r, 1<<30)
	const moves = 200
	for i := range moves {
		r.view(t, c)
		r.apply(&pb.Ref{Name: "refs/heads/main", Id: id(i)})
	}
	haves := []byte(c.Haves(r.place("r"), r.view(t, c)))
	require.LessOrEqual(t, bytes.Count(haves, []byte(".have")), 10)
	for behind := 1; behind < moves; behind++ {
		found := false
		for distance := behind; distance <= min(4*behind, moves-1); distance++ {
			found = found || bytes.Contains(haves, hex.AppendEncode(nil, id(moves-1-distance)))
		}
		require.True(t, found, "nothing for a client %d behind", behind)
	}
	require.Contains(t, c.Haves(r.place("r"), r.view(t, c)), hex.EncodeToString(id(-1)))
	require.EqualValues(t, 1, r.ancestors.Load())
}

func TestLongListingsTakeTurnsAndASlowOneLosesItsLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica().fill(10_000)
		c := New(r, r, 1<<30)
		r.view(t, c)
		var sending atomic.Int32
		finish := make(chan struct{})
		for range 3 * lanes {
			go func() {
				if done, err := c.Pace(t.Context(), "r"); err == nil {
					sending.Add(1)
					<-finish
					done()
				}
			}()
		}
		synctest.Wait()
		require.EqualValues(t, lanes, sending.Load())
		finish <- struct{}{}
		synctest.Wait()
		require.EqualValues(t, lanes+1, sending.Load())
		time.Sleep(time.Second) // Of the test's own clock.
		require.EqualValues(t, 3*lanes, sending.Load())
		close(finish)
	})
}

func benchmarkSizes(b *testing.B, step func(b *testing.B, view *View)) {
	for _, size := range []int{1000, 30_000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			r := newReplica().fill(size)
			view := r.view(b, New(r, r, 1<<30))
			b.ReportAllocs()
			for b.Loop() {
				step(b, view)
			}
		})
	}
}

func BenchmarkUpdate(b *testing.B) {
	change := []*pb.Ref{{Name: "refs/heads/team5/topic-5", Id: id(0)}}
	benchmarkSizes(b, func(_ *testing.B, view *View) { update(view.root, change, &protocol.Digest{}) })
}

func BenchmarkNarrowListing(b *testing.B) {
	benchmarkSizes(b, func(_ *testing.B, view *View) {
		new(Listing).AddRefs(view, Select([]string{"refs/heads/team29/topic-999"}, "refs/heads/main"), nil)
	})
}

func BenchmarkListing(b *testing.B) {
	benchmarkSizes(b, func(_ *testing.B, view *View) { new(Listing).AddRefs(view, everything, nil) })
}

func BenchmarkGzipListing(b *testing.B) {
	benchmarkSizes(b, func(b *testing.B, view *View) {
		var listing Listing
		listing.AddRefs(view, everything, nil)
		b.ReportMetric(float64(listing.Gzip().Size())/float64(listing.Size()), "ratio")
	})
}

// BenchmarkFromScratch is what a listing would cost if it were not kept ready.
func BenchmarkFromScratch(b *testing.B) {
	all := newReplica().fill(30_000).sorted()
	var plain []byte
	render := func(b *testing.B) {
		plain = plain[:0]
		for _, ref := range all {
			plain = wire.AppendID(plain, "", ref.Id, " ", ref.Name, "\n")
		}
		b.SetBytes(int64(len(plain)))
	}
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			render(b)
		}
	})
	b.Run("gzip", func(b *testing.B) {
		for b.Loop() {
			render(b)
			b.ReportMetric(float64(len(segment(plain)))/float64(len(plain)), "ratio")
		}
	})
}
