package reads

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"

	"google.golang.org/grpc"

	"quorate/internal/git"
	"quorate/internal/git/fetch"
	"quorate/internal/git/stock"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads/readspb"
	"quorate/internal/services/reads/spool"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
	"quorate/internal/store/gitdir"
)

// This file is a node's side of a fetch that is too large for a message.

// A clone gets only the stored deltas if more than this awaits a repack. Git
// would search it for each clone, at several times the cost of all the rest.
const maxSearchedBytes = 16 << 20

var (
	// These find the shallow commits, and make no pack. The first fits the memory of any job, and the second goes however far it must.
	usualNegotiation, anyNegotiation = fetch.Budget{Commits: 100_000}, fetch.Budget{Commits: 1 << 24}
	// moderate is the largest pack that is made without a look at the whole repository: the tip of a large tree, or a thousand commits.
	moderate = fetch.Budget{Objects: 250_000, Commits: 1000, Bytes: 16 << 20}
)

// Round answers a round whose request, or whose way to the shallow commits, is too long for a message.
func (s *Service) Round(request *readspb.FetchRequest, stream grpc.ServerStreamingServer[pb.Fetched]) error {
	var fetched *pb.Fetched
	err := s.takeUp(stream, request.At, func(view *store.View) error {
		if err := suits(request, view); err != nil {
			return err
		}
		spec := jobFor(request)
		round := func(budget fetch.Budget) error {
			return s.Jobs.Run(stream.Context(), spec, func(ctx context.Context) (err error) {
				fetched, err = view.Round(ctx, request.Fetch, budget)
				return err
			})
		}
		if err := round(usualNegotiation); !errors.Is(err, git.ErrLarge) {
			return err
		}
		spec.MemoryBytes += fetch.BytesPerCommit * min(int64(view.ObjectCount()), int64(anyNegotiation.Commits))
		return round(anyNegotiation)
	})
	if err != nil {
		return err
	}
	return stream.Send(fetched)
}

// Pack names the pack's content and then, if the gateway asks a second time, sends it.
func (s *Service) Pack(stream grpc.BidiStreamingServer[readspb.FetchRequest, streamspb.Chunk]) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	var key spool.Key
	var position uint64
	spec := jobFor(request)
	if err := s.takeUp(stream, request.At, func(view *store.View) (err error) {
		if view.WantsFiles(request.Fetch) { // That is the second step of a checkout, which must not wait out clones.
			spec.Kind = fetchKind
		} else if len(request.Fetch.GetHaves()) == 0 {
			spec.MemoryBytes += view.CopyBytes(!fetch.KnowsFilter(request.Fetch.GetFilter()))
		}
		key, err = s.keyOf(request, view)
		position = view.Row().State.GetPosition()
		return err
	}); err != nil {
		return err
	}
	// A pack is made after its key, so it may have a tag that has come and gone since, of which the key shows nothing.
	if err := stream.Send(&streamspb.Chunk{Data: key[:], Since: cmp.Or(s.packs.Since(key), position)}); err != nil {
		return err
	}
	if _, err := stream.Recv(); err != nil {
		cacheHits.Inc()
		return nil //nolint:nilerr // The gateway has hung up, as it has that pack already.
	}
	serve := func(key spool.Key) error {
		r, w := s.packs.OpenSince(request.At.Repo, key, position)
		defer r.Close()
		if w != nil {
			s.produce(spec, w, func(ctx context.Context) error { return s.makePack(ctx, request, w) })
			return s.send(stream.Context(), request, r, stream.Send)
		}
		// Another's pack is sent only once it is whole. One that overflows goes at that other's speed, and no second pack could go on from its bytes.
		if err := r.AwaitWhole(stream.Context()); err != nil {
			return err
		}
		cacheHits.Inc()
		return s.send(stream.Context(), request, r, stream.Send)
	}
	if err := serve(key); !errors.Is(err, spool.ErrTaken) {
		return err
	}
	return serve(spool.Key{})
}

// keyOf hashes all that a pack depends on. That is not the position, so it is still shared while pushes land.
func (s *Service) keyOf(request *readspb.FetchRequest, view *store.View) (spool.Key, error) {
	if err := suits(request, view); err != nil {
		return spool.Key{}, err
	}
	// A want may be gone here though the replica that negotiated had it, as after a purge.
	repo, meta := request.At.Repo, view.Row().State.Meta
	lacking, err := s.Views.Store.Lacks(repo, meta.StorageId, meta.Format, request.Fetch.Wants)
	if err == nil && len(lacking) > 0 {
		err = errors.Join(fmt.Errorf("object %x is not here", lacking[0]), s.Views.HoldsTips(repo, view, lacking))
	}
	if err != nil {
		return spool.Key{}, err
	}
	h := sha256.New()
	fmt.Fprintf(h, "%q %d %d %d %x", repo, meta.Generation, meta.StorageId, meta.PurgedMs, digestOf(request.Fetch))
	if fetch.IncludesTags(request.Fetch) {
		err = view.AllTags(request.Fetch, func(tag, _ git.ID) { h.Write(tag.Bytes()) })
	}
	return spool.Key(h.Sum(nil)), err
}

func digestOf(request *pb.Fetch) [sha256.Size]byte {
	data, _ := request.MarshalVT() // Generated code fails only for foreign message types.
	return sha256.Sum256(data)
}

// writeCheckout returns errUnpooled, and has written nothing, unless the pack is a checkout that its family's pool can hold.
func (s *Service) writeCheckout(ctx context.Context, request *readspb.FetchRequest, w *spool.Writer) error {
	pool := s.pools.open(request.At.Repo)
	defer s.pools.release(pool, request.At.Repo)
	return s.Views.With(request.At, func(view *store.View) error {
		if err := suits(request, view); err != nil {
			return err
		}
		checkout, err := view.Checkout(ctx, request.Fetch)
		if checkout == nil {
			return cmp.Or(err, errUnpooled)
		}
		return s.pools.write(ctx, w, pool, request.At.Repo, checkout)
	})
}

func (s *Service) makePack(ctx context.Context, request *readspb.FetchRequest, w *spool.Writer) error {
	packings.Inc()
	err := s.writeCheckout(ctx, request, w)
	if errors.Is(err, errPoolFull) { // To begin the next pool costs no more than the ordinary way.
		err = s.writeCheckout(ctx, request, w)
	}
	if !errors.Is(err, errUnpooled) {
		return err
	}
	rest := request.Fetch.CloneVT()
	var dir *gitdir.Dir
	err = s.Views.With(request.At, func(view *store.View) (err error) { // A view of its own, as the wait may have been long.
		if err := suits(request, view); err != nil {
			return err
		}
		if err := writeInProcess(ctx, w, view, rest); !errors.Is(err, git.ErrLarge) {
			return err
		}
		// Replicas prune at different times, and Git stops at a commit that it cannot find.
		meta := view.Row().State.Meta
		for _, ids := range []*[][]byte{&rest.Haves, &rest.Shallows} {
			*ids, err = s.Views.Store.Holds(request.At.Repo, meta.StorageId, meta.Format, *ids)
			if err != nil {
				return err
			}
		}
		if err := view.VerifyPacks(); err != nil {
			return err
		}
		dir, err = view.GitDirOfTags(rest)
		if errors.Is(err, store.ErrFull) {
			return view.WriteHuge(ctx, w, rest)
		}
		return err
	})
	if dir == nil {
		return err
	}
	defer s.background.Go(func() { _ = dir.Close() }) // A stalled disk must not hold up the end of the answer.
	out := &begunWriter{Writer: w}
	stopped := dir.SendPack(ctx, out, func(w io.Writer) error { return packWithGit(ctx, w, dir, rest) })
	switch {
	case stopped == nil || ctx.Err() != nil:
		return stopped
	case errors.Is(stopped, git.ErrDamaged):
		s.Views.Report(request.At.Repo, stopped)
		return stopped
	case errors.Is(stopped, ErrTooCostly):
		s.Views.Log.Warn("Git passed a limit while it made a pack", "repo", request.At.Repo, "error", stopped)
	default:
		s.Views.Suspect(request.At.Repo, stopped)
	}
	if out.begun {
		return stopped
	}
	// What Git refuses or cannot afford is on every replica. It walks all the contents before it writes anything.
	return s.Views.With(request.At, func(view *store.View) error {
		if err := suits(request, view); err != nil {
			return err
		}
		return view.WriteHuge(ctx, w, rest)
	})
}

// begunWriter notes whether anything has been written.
type begunWriter struct {
	io.Writer
	begun bool
}

func (w *begunWriter) Write(p []byte) (int, error) {
	w.begun = true
	return w.Writer.Write(p)
}

func isWholeHistory(rest *pb.Fetch) bool { return len(rest.GetHaves())+len(rest.GetShallows()) == 0 }

// budgetFor has a shallow clone give up looking for its objects one by one once that has cost about as much as a look at them all.
func budgetFor(view *store.View, rest *pb.Fetch) fetch.Budget {
	const numberedPerLookup, leastObjects = 64, 20_000
	budget := moderate
	if len(rest.Haves) == 0 && len(rest.Shallows) > 0 {
		budget.Objects = min(budget.Objects, max(leastObjects, int(view.ObjectCount()/numberedPerLookup)))
	}
	return budget
}

// writeInProcess returns git.ErrLarge, and has written nothing, if the pack needs a filter that only stock Git knows.
func writeInProcess(ctx context.Context, w io.Writer, view *store.View, rest *pb.Fetch) error {
	if !isWholeHistory(rest) || rest.Filter != "" { // With a filter it may be a few files.
		buffered := bufio.NewWriterSize(w, streams.ChunkBytes)
		if err := view.WriteRest(ctx, buffered, rest, budgetFor(view, rest)); err == nil {
			return buffered.Flush()
		} else if !errors.Is(err, git.ErrLarge) || !fetch.KnowsFilter(rest.Filter) {
			return err
		}
	}
	return view.WriteHuge(ctx, w, rest)
}

// packWithGit runs pack-objects as Git's own upload-pack would.
func packWithGit(ctx context.Context, w io.Writer, dir *gitdir.Dir, rest *pb.Fetch) error {
	args := []string{"--shallow-file", "", "pack-objects", "--revs", "--stdout", "--quiet"}
	for flag, wanted := range map[string]bool{
		"--thin": rest.Thin, "--shallow": rest.Thin && len(rest.Shallows) > 0, "--delta-base-offset": rest.Offsets,
		"--include-tag": fetch.IncludesTags(rest), "--filter=" + rest.Filter: rest.Filter != "",
		"--window=0": len(rest.Haves) == 0 && dir.ScatteredBytes > maxSearchedBytes,
	} {
		if wanted {
			args = append(args, flag)
		}
	}
	var shallows strings.Builder
	for _, id := range rest.Shallows {
		fmt.Fprintf(&shallows, "--shallow %x\n", id)
	}
	cmd := stock.Git{Dir: dir.Path}.Command(ctx, args...)
	cmd.Stdin, cmd.Stdout = io.MultiReader(strings.NewReader(shallows.String()), stock.Revisions(rest.Wants, rest.Haves)), w
	return stock.RunNice(cmd)
}
