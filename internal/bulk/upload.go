package bulk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/bulk/bulkpb"
	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/git/stock"
	"quorate/internal/git/wire"
	"quorate/internal/store"
)

const (
	// uploadWait is how long a request may wait for its turn.
	uploadWait = 5 * time.Second
	// holdFor is how long the start of an answer is held back, in case Git fails.
	holdFor = time.Second
	// A clone gets only the stored deltas if more than this awaits a repack. Git
	// would search it for each clone, at several times the cost of all the rest.
	maxSearchedBytes = 16 << 20
)

var uploadConfig = []string{
	"uploadpack.allowFilter=true",
	// This one has Git read a blob of the client's choice as patterns, at any cost.
	"uploadpackfilter.sparse:oid.allow=false",
	// For lazy fetches, and for a tip that a forced push replaced after it was advertised.
	"uploadpack.allowAnySHA1InWant=true",
	"uploadpack.keepAlive=2",
}

// clientsFault matches how upload-pack words its refusal of a request. Any other failure may be this replica's.
var clientsFault = regexp.MustCompile(`fatal: ((?:git upload-pack: (not our ref|protocol error|expected|ambiguous|deepen)|` +
	`protocol error|unexpected line|expected |[Ii]nvalid (deepen|shallow|command)|unknown (capability|ref)|` +
	`[^/\n]*filter|.*object:type=|` + // After a slash the word is part of a path or a reference.
	`no commits selected|mismatched object format|the remote end hung up).*)`)

// UploadPack writes stock Git's answer to w, which may be Git's refusal. If it
// fails before the first byte, no other node would do.
func (c *Client) UploadPack(ctx context.Context, from Source, upload Upload, w io.Writer) error {
	return read[bulkpb.Chunk]{
		open: func(ctx context.Context, stub bulkpb.BulkClient, again bool) (grpc.ServerStreamingClient[bulkpb.Chunk], error) {
			return stub.UploadPack(ctx, &bulkpb.UploadRequest{
				At: from.request(), Generation: upload.Generation, Version: uint32(upload.Version), Body: upload.Request, Impatient: !again,
			})
		},
		consume: func(next func() (*bulkpb.Chunk, error)) (retry bool, err error) {
			retry = true
			err = each(next, func(chunk *bulkpb.Chunk) error {
				retry = false
				_, err := w.Write(chunk.Data)
				return err
			})
			return retry, err
		},
	}.fromAny(ctx, c, from.Nodes)
}

// upload is one request to upload-pack.
type upload struct {
	*bulkpb.UploadRequest
	parsed *wire.Request
}

func (s *service) UploadPack(request *bulkpb.UploadRequest, stream grpc.ServerStreamingServer[bulkpb.Chunk]) error {
	u := parseUpload(request)
	var key cacheKey
	if err := s.takeUp(stream, u.At, func(view *store.View) (err error) {
		key, err = s.keyOf(u, view)
		return err
	}); err != nil {
		return err
	}
	if u.Impatient && !s.cache.has(key) && !s.uploads.hasRoom(u.At.Repo) {
		return ErrBusy
	}
	r, fresh := s.cache.open(u.At.Repo, key)
	defer r.close()
	if fresh {
		s.background.Go(func() { s.answer(u, r.answer) })
	} else {
		cacheHits.Inc()
	}
	return r.sendTo(stream.Context(), func(data []byte) error { return stream.Send(&bulkpb.Chunk{Data: data}) })
}

// parseUpload makes nothing of a malformed request, which Git will refuse in its own words.
func parseUpload(request *bulkpb.UploadRequest) upload {
	read, in := wire.ReadWants, wire.NewReader(bytes.NewReader(request.Body))
	if request.Version == 2 {
		read = wire.ReadCommand
	}
	parsed, err := read(in)
	if err != nil {
		parsed = &wire.Request{General: true}
	} else if !parsed.V2 && parsed.ReadHaves(in) != nil {
		parsed.General = true
	}
	return upload{request, parsed}
}

func (u upload) suits(state *pb.State) error {
	if !protocol.Exists(state) || state.Meta.Generation != u.Generation {
		return ErrGeneration
	}
	return nil
}

// keyOf hashes all that the answer depends on. That is seldom the position, so
// a pack is still shared while pushes land on other branches.
func (s *service) keyOf(u upload, view *store.View) (cacheKey, error) {
	state := view.Row().GetState()
	if err := u.suits(state); err != nil {
		return cacheKey{}, err
	}
	meta := state.Meta
	// Some time after a purge is published, its objects go.
	lacking, err := s.Store.Lacks(u.At.Repo, meta.StorageId, meta.Format, u.parsed.Fetch.Wants)
	if err != nil {
		return cacheKey{}, err
	}
	h := sha256.New()
	fmt.Fprintln(h, u.At.Repo, meta.Generation, meta.StorageId, meta.PurgedMs, len(lacking), u.Version, len(u.Body))
	h.Write(u.Body)
	switch {
	case len(u.parsed.Fetch.Wants) == 0 || u.parsed.ByRefs:
		h.Write(state.Id)
	case u.parsed.Fetch.IncludeTag:
		err = view.Refs("refs/tags/", func(ref *pb.Ref) bool {
			if len(ref.Peeled) > 0 {
				h.Write(ref.Id)
			}
			return true
		})
	}
	return cacheKey(h.Sum(nil)), err
}

// answer writes and ends a, in its turn.
func (s *service) answer(u upload, a *answer) {
	err := s.uploads.do(a.ctx, u.At.Repo, func() error {
		if done, err := s.inProcess(u, a); done {
			return err
		}
		return s.runGit(u, a)
	})
	refused, ok := errors.AsType[refusal](err)
	if ok {
		// Git does not always tell the client. If it did, the client reads no further.
		_, err = a.Write(wire.AppendError(nil, string(refused)))
	}
	a.end(err, !ok)
}

// inProcess answers an incremental fetch that was only too many bytes for a message.
// Laying a busy repository out for Git would cost far more than the pack.
func (s *service) inProcess(u upload, a *answer) (done bool, _ error) {
	if u.parsed.General || len(u.parsed.Fetch.Haves) == 0 {
		return false, nil
	}
	var fetched *pb.Fetched
	err := s.with(u.At, func(view *store.View) (err error) {
		if err = u.suits(view.Row().GetState()); err == nil {
			fetched, err = view.FetchLarger(&u.parsed.Fetch)
		}
		return err
	})
	if err != nil || len(fetched.Pack) == 0 {
		return false, nil //nolint:nilerr // Git tries, and its failures are judged in one place.
	}
	last, err := u.parsed.StreamFetched(make([]byte, 0, 1<<16), fetched, a)
	if err == nil {
		_, err = a.Write(last)
	}
	return true, err
}

// refusal is what Git found wrong with a request.
type refusal string

func (r refusal) Error() string { return string(r) }

func (s *service) runGit(u upload, a *answer) error {
	// A view of its own, since the one for the key may be old by now.
	var dir *store.GitDir
	if err := s.with(u.At, func(view *store.View) (err error) {
		if err = u.suits(view.Row().GetState()); err == nil {
			dir, err = view.GitDir()
		}
		return err
	}); err != nil {
		return err
	}
	defer s.background.Go(func() { _ = dir.Close() }) // A stalled disk must not hold up the end of the answer.

	packings.Inc()
	defer time.AfterFunc(holdFor, a.release).Stop()
	git := stock.Git{Dir: dir.Path, Config: uploadConfig, Env: []string{fmt.Sprintf("GIT_PROTOCOL=version=%d", u.Version)}}
	if len(u.parsed.Fetch.Haves) == 0 && dir.ScatteredBytes > maxSearchedBytes {
		git.Config = append(slices.Clip(git.Config), "pack.window=0")
	}
	cmd := git.Command(a.ctx, "upload-pack", "--stateless-rpc", dir.Path)
	cmd.Stdin, cmd.Stdout = bytes.NewReader(u.Body), a
	cmd.WaitDelay = 4 * stallFor // Git may end while its last bytes wait for a slow reader.
	err := stock.RunNice(cmd)
	if err == nil || a.ctx.Err() != nil {
		return err
	}
	reason := clientsFault.FindStringSubmatch(err.Error())
	if reason == nil {
		s.suspect(u.At.Repo, err)
		return err
	}
	if err := s.with(u.At, func(view *store.View) error { return s.holdsTips(u.At.Repo, view, u.parsed.Fetch.Wants) }); err != nil {
		return err
	}
	return refusal(reason[1])
}
