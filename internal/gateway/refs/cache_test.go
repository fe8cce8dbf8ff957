package refs

import (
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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"quorate/internal/consensus/router"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

// replica is the naive twin of a view: a map, and every change ever made. It stands for the whole cluster.
type replica struct {
	// tracing says that its ancestors lag.
	tracing bool

	refs    map[string]*pb.Ref
	digest  protocol.Digest
	changes []*pb.RefChange
	// position is 1 for a repository just made.
	position, lineage uint64

	large, dropChange, unconfirmed bool
	hold                           chan struct{}
	// afterSpans, if set, runs between a read of spans and its answer's arrival.
	afterSpans func()
	// askedFrom is the position from which the last Locate asked for changes.
	askedFrom atomic.Uint64
	// reads counts the round trips that follow a Locate, and listed the references that were sent.
	reads, streamed, listed atomic.Int32
}

func newReplica() *replica { return &replica{refs: map[string]*pb.Ref{}, position: 1} }

func id(seed int) []byte {
	sum := sha1.Sum(fmt.Append(nil, seed))
	return sum[:]
}

func (r *replica) apply(changes ...*pb.Ref) {
	r.position++
	for _, change := range changes {
		old := r.refs[change.Name].GetId()
		r.digest.Change(change.Name, old, change.Id)
		r.changes, r.refs[change.Name] = append(r.changes, &pb.RefChange{Position: r.position, Old: old, Ref: change}), change
		if change.Id == nil {
			delete(r.refs, change.Name)
		}
	}
}

func (r *replica) fill(count int) *replica {
	changes := make([]*pb.Ref, count)
	for i := range changes {
		changes[i] = &pb.Ref{Name: fmt.Sprintf("refs/heads/team%d/topic-%d", i%97, i), Id: id(i)}
	}
	r.apply(changes...)
	return r
}

func (r *replica) state() *pb.State {
	meta := &pb.Meta{Generation: 1, StorageId: 1, Head: "refs/heads/main"}
	return &pb.State{Position: r.position, Digest: r.digest.Bytes(), Meta: meta, Born: 1}
}

func (r *replica) sorted() (all []*pb.Ref) {
	for _, name := range slices.Sorted(maps.Keys(r.refs)) {
		all = append(all, r.refs[name])
	}
	return all
}

func (r *replica) answer(read *pb.ReadRefs) *pb.Reading {
	reading, all := &pb.Reading{State: r.state(), Delta: read.Have > 0, Ancestors: [][]byte{id(-int(r.position))}}, r.sorted()
	if r.tracing {
		reading.Ancestors, reading.AncestorsLag = nil, true
	}
	if reading.Delta && !r.dropChange {
		reading.Changes = protocol.ChangesAfter(r.changes, read.Have)
	}
	switch {
	case len(read.Spans) > 0:
		protocol.FindHead(reading.State.Meta, func(s *pb.Span) string {
			reading.Spans = append(reading.Spans, s)
			for _, ref := range all {
				if selectSpans([]*pb.Span{s}).Has(ref.Name) {
					reading.Spans[len(reading.Spans)-1] = &pb.Span{Start: s.Start, End: protocol.SpanOf(ref.Name).End}
					return ref.Name
				}
			}
			return ""
		})
		reading.Spans = append(reading.Spans, read.Spans...)
		selected := selectSpans(reading.Spans)
		reading.Refs = slices.DeleteFunc(all, func(ref *pb.Ref) bool { return !selected.Has(ref.Name) })
	case read.Have == 0 && r.large:
		reading.Large = true
	case read.Have == 0:
		reading.Refs = all
	}
	r.listed.Add(int32(len(reading.Refs)))
	return reading
}

func (r *replica) Locate(_ context.Context, repo string, next *pb.Read) (router.Place, error) {
	r.askedFrom.Store(next.GetRefs().GetHave())
	place := router.Place{Repo: repo, Position: r.position, Lineage: r.lineage}
	if next != nil && r.hold == nil {
		place.Early = router.Early{Read: next, Reading: r.answer(next.GetRefs())}
	}
	return place, nil
}

func (r *replica) Read(_ context.Context, place router.Place, read *pb.Read) (*pb.Reading, error) {
	if place.Early.Read.EqualVT(read) {
		return place.Early.Reading, nil
	}
	r.reads.Add(1)
	if r.hold != nil {
		<-r.hold
	}
	return r.answer(read.GetRefs()), nil
}

func (r *replica) ReadSpans(_ context.Context, _ string, read *pb.ReadRefs) (router.Confirmed, error) {
	if r.unconfirmed {
		return router.Confirmed{}, router.ErrUnconfirmed
	}
	confirmed := router.Confirmed{Reading: r.answer(read), Lineage: r.lineage}
	if after := r.afterSpans; after != nil {
		r.afterSpans = nil
		synctest.Wait() // For the Locate that goes with it.
		after()
	}
	return confirmed, nil
}

func (r *replica) Refs(context.Context, reads.Source) (*pb.State, []*pb.Ref, error) {
	r.streamed.Add(1)
	return r.state(), r.sorted(), nil
}

func (r *replica) view(t require.TestingT, c *Cache, prefixes ...string) *View {
	_, view, err := c.Current(context.Background(), "r", Select(prefixes))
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
		return wire.Append(dst, ref.ID, " ", ref.Name, " peeled:", ref.Peeled, "\n")
	}

	rapid.Check(t, func(t *rapid.T) {
		r := newReplica().fill(rapid.SampledFrom([]int{0, 5, 3000}).Draw(t, "size"))
		c := New(r, r, 1<<30)
		for range 4 {
			before := r.view(t, c, append(prefixes.Draw(t, "asked before"), "refs/tags/")...)
			was := slices.Collect(before.From(""))
			for _, name := range rapid.SliceOf(names).Draw(t, "changed") {
				r.apply(rapid.SampledFrom([]*pb.Ref{
					{Name: name}, {Name: name, Id: id(int(r.position))}, {Name: name, Id: id(1), Peeled: id(2)},
				}).Draw(t, "change"))
			}
			deleted := prefixes.Draw(t, "deleted")
			for _, ref := range r.sorted() {
				if hasAny(ref.Name, deleted) {
					r.apply(&pb.Ref{Name: ref.Name})
				}
			}
			asked, hidden := prefixes.Draw(t, "asked"), prefixes.Draw(t, "hidden")
			view := r.view(t, c, asked...)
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
			listing.AddRefs(view, selection, PeeledAttribute)
			require.Equal(t, string(want), text(&listing))
			require.Equal(t, string(want), gunzip(t, text(listing.Gzip())))
			name := names.Draw(t, "looked up")
			require.Equal(t, r.refs[name].GetId(), r.view(t, c, name).Lookup(name))
			head := &pb.Ref{Name: "refs/heads/main"}
			if len(r.refs) > 0 {
				head = r.sorted()[0]
			}
			require.Equal(t, []string{head.Name, hex.EncodeToString(head.Id)}, []string{view.Head().Name, view.Head().ID})
			require.Equal(t, string(wire.AppendID(nil, "", id(-int(r.position)), " .have\n")), view.Haves())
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

func TestAReaderThatHasWaitedAsksOnlyForWhatIsStillMissing(t *testing.T) {
	r := newReplica().fill(10)
	c := New(r, r, 1<<30)
	r.view(t, c)
	atOnce := c.Admit
	c.Admit = func(_ context.Context, _ string, first func() error) error {
		c.Admit = atOnce
		r.apply(&pb.Ref{Name: "refs/heads/main", Id: id(7)})
		r.view(t, c)
		return first()
	}
	r.view(t, c)
	require.Equal(t, c.Peek("r").have(), r.askedFrom.Load())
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
	_, _, err := c.Current(t.Context(), "r", Everything)
	require.ErrorIs(t, err, errDigest)
	require.Nil(t, c.Peek("r"))
}

func TestALongListingComesOnAStream(t *testing.T) {
	r := newReplica().fill(10)
	r.large = true
	require.Len(t, slices.Collect(r.view(t, New(r, r, 1<<30)).From("")), 10)
	require.EqualValues(t, 1, r.streamed.Load())
}

func TestANewLineageIsNotComparedWithTheOld(t *testing.T) {
	r := newReplica().fill(10).fill(20)
	c := New(r, r, 1<<30)
	r.view(t, c)
	r.refs, r.digest, r.changes, r.position, r.lineage = map[string]*pb.Ref{}, protocol.Digest{}, nil, 1, 1
	require.Empty(t, slices.Collect(r.view(t, c).From("")))
}

func TestPushesThatTheClusterHasLostAreNotListed(t *testing.T) {
	r := newReplica().fill(10).fill(20)
	c := New(r, r, 1<<30)
	r.view(t, c)
	r.refs, r.digest, r.changes, r.position = map[string]*pb.Ref{}, protocol.Digest{}, nil, 1
	require.Len(t, slices.Collect(r.fill(10).view(t, c).From("")), 10)
}

func TestConcurrentCallersShareOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica().fill(10)
		r.hold = make(chan struct{})
		c := New(r, r, 1<<30)
		var callers sync.WaitGroup
		for range 50 {
			callers.Go(func() { r.view(t, c) })
		}
		synctest.Wait()
		close(r.hold)
		callers.Wait()
		require.EqualValues(t, 1, r.reads.Load())
	})
}

// crowded is a replica whose spans are all too long for a message, which it takes a while to find.
type crowded struct {
	*replica
	scans atomic.Int32
}

func (c *crowded) ReadSpans(context.Context, string, *pb.ReadRefs) (router.Confirmed, error) {
	c.scans.Add(1)
	time.Sleep(time.Second)
	return router.Confirmed{Reading: &pb.Reading{State: c.state(), Large: true}}, nil
}

func TestACrowdThatWantsAllBranchesSharesItsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &crowded{replica: newReplica().fill(100)}
		r.large = true
		c := New(r, r, 1<<30)
		var crowd sync.WaitGroup
		for range 50 {
			crowd.Go(func() { assert.Len(t, slices.Collect(r.view(t, c, "refs/heads/").From("")), 100) })
		}
		crowd.Wait()
		require.EqualValues(t, 1, r.scans.Load())
		require.EqualValues(t, 1, r.streamed.Load())
	})
}

func TestAMissReadsOnlyItsRangeAndNothingAfterLocating(t *testing.T) {
	r := newReplica().fill(30_000)
	r.apply(&pb.Ref{Name: "refs/heads/main", Id: id(1)})
	c := New(r, r, 1<<30)
	for _, name := range []string{"refs/heads/team29/topic-29999", "refs/heads/team5/topic-29978", "refs/heads/team29/topic-29999"} {
		r.apply(&pb.Ref{Name: name, Id: id(int(r.position))}, &pb.Ref{Name: "refs/tags/other", Id: id(int(r.position))})
		require.Equal(t, r.refs[name].Id, r.view(t, c, name).Lookup(name))
	}
	require.EqualValues(t, 4, r.listed.Load(), "each branch and main, once")
	require.Zero(t, r.reads.Load())
	require.Less(t, c.entries.Bytes(), int64(4<<10))
}

func TestARangeJoinsAViewThatHasMovedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica()
		r.apply(&pb.Ref{Name: "refs/heads/main", Id: id(1)}, &pb.Ref{Name: "refs/tags/b1", Id: id(1)}, &pb.Ref{Name: "refs/tags/b2", Id: id(1)})
		c := New(r, r, 1<<30)
		r.view(t, c, "refs/tags/a")
		r.afterSpans = func() {
			r.apply(&pb.Ref{Name: "refs/tags/b1"}, &pb.Ref{Name: "refs/tags/b3", Id: id(2)})
			r.view(t, c, "refs/tags/a")
		}
		view := r.view(t, c, "refs/tags/b")
		require.Same(t, view, c.Peek("r"))
		require.True(t, view.Covers(Select([]string{"refs/tags/a", "refs/tags/b"})))
		require.Equal(t, []Ref{{Name: "refs/tags/b2", ID: hex.EncodeToString(id(1))}, {Name: "refs/tags/b3", ID: hex.EncodeToString(id(2))}},
			slices.Collect(view.From("refs/tags/")))
	})
}

func TestARangeThatNobodyConfirmsComesFromAFullListing(t *testing.T) {
	r := newReplica().fill(10)
	r.unconfirmed = true
	require.True(t, r.view(t, New(r, r, 1<<30), "refs/tags/").Covers(Everything))
}

func TestAFetchOfBranchesLeavesManyOtherReferencesUnread(t *testing.T) {
	r := newReplica().fill(10)
	r.large = true
	require.False(t, r.view(t, New(r, r, 1<<30), "refs/heads/", "refs/tags/").Covers(Everything))
	require.Zero(t, r.streamed.Load())
}

func TestTheLeastRecentlyUsedRepositoriesMakeRoom(t *testing.T) {
	r := newReplica().fill(1000)
	c := New(r, r, 1<<20)
	for i := range 50 {
		_, _, err := c.Current(t.Context(), fmt.Sprint(i), Everything)
		require.NoError(t, err)
		require.NotNil(t, c.Peek("0"))
	}
	require.Nil(t, c.Peek("1"))
	require.LessOrEqual(t, c.entries.Bytes(), int64(1<<20))
}

func TestManySmallRepositoriesNeitherFillTheCacheNorPushOutALargeOne(t *testing.T) {
	large, small := newReplica().fill(1000), newReplica().fill(3)
	c := New(large, large, 1<<20)
	kept := large.view(t, c)
	c.cluster = small
	for i := range 1000 {
		_, _, err := c.Current(t.Context(), fmt.Sprint("small", i), Everything)
		require.NoError(t, err)
	}
	require.Same(t, kept, c.Peek("r"))
	require.NotNil(t, c.Peek("small999"))
	require.LessOrEqual(t, c.entries.Bytes()-kept.bytes(), int64(1<<20/8))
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
	benchmarkSizes(b, func(_ *testing.B, view *View) { update(view.root, change) })
}

func BenchmarkNarrowListing(b *testing.B) {
	benchmarkSizes(b, func(_ *testing.B, view *View) {
		new(Listing).AddRefs(view, Select([]string{"refs/heads/team29/topic-999", "refs/heads/main"}), Unpeeled)
	})
}

func BenchmarkListing(b *testing.B) {
	benchmarkSizes(b, func(_ *testing.B, view *View) { new(Listing).AddRefs(view, Everything, Unpeeled) })
}

func BenchmarkGzipListing(b *testing.B) {
	benchmarkSizes(b, func(b *testing.B, view *View) {
		var listing Listing
		listing.AddRefs(view, Everything, Unpeeled)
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
			b.ReportMetric(float64(len(newSegment(string(plain)).data))/float64(len(plain)), "ratio")
		}
	})
}
