package gateway

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"quorate/internal/bulk"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/refs"
	"quorate/internal/git"
	"quorate/internal/git/wire"
)

// recorder keeps a reader's request as it is parsed, in case stock Git has to answer it.
type recorder struct {
	*session
	limit int64
	raw   []byte
}

func (r *recorder) Read(p []byte) (int, error) {
	n, err := r.session.Read(p)
	if int64(len(r.raw)+n) > r.limit {
		return 0, overLimit("the size of this request is", "max_fetch_request_bytes", r.limit)
	}
	if had := cap(r.raw); len(r.raw)+n > had {
		r.raw = slices.Grow(r.raw, n)
		if err := r.memory.take(int64(cap(r.raw) - had)); err != nil {
			return 0, err
		}
	}
	r.raw = append(r.raw, p[:n]...)
	return n, err
}

// upload answers one request of a reader.
func (g *Gateway) upload(s *session) error {
	if err := g.begin(s); err != nil {
		return err
	}
	request := &recorder{session: s, limit: g.limits.MaxFetchRequestBytes, raw: make([]byte, 0, 512)}
	read, in := wire.ReadWants, wire.NewReader(request)
	if s.v2 {
		read = wire.ReadCommand
	}
	q, err := read(in)
	switch {
	case err != nil:
		return err
	case q.Command == wire.CommandList:
		return g.listRefs(s, q)
	case !s.v2 && s.stateful:
		return g.negotiate(s, q, request)
	case !s.v2:
		// A request may end with its wants, to learn the shallow commits.
		if err = q.ReadHaves(in); errors.Is(err, io.EOF) {
			q.General = true
		} else if err != nil {
			return err
		}
	}
	return g.fetch(s, q, request.raw, s)
}

// fetch answers one stateless round. What stock Git says goes to relay.
func (g *Gateway) fetch(s *session, q *wire.Request, raw []byte, relay io.Writer) error {
	small := &q.Fetch
	if q.General {
		small = nil
	}
	place, reading, err := g.read(s, q, small)
	if err != nil {
		return err
	}
	if !q.General && !reading.Large {
		fetchesInProcess.Inc()
		buffer := writeBuffers.Get().(*[writeBytes]byte)
		defer writeBuffers.Put(buffer)
		last, err := q.StreamFetched(buffer[:0], reading.Fetched, s)
		if err != nil {
			return err
		}
		return s.answer(last)
	}
	upload := bulk.Upload{Generation: reading.State.Meta.Generation, Request: raw}
	if s.v2 {
		upload.Version = 2
	}
	fetchesRelayed.Inc()
	return g.Bulk.UploadPack(s.ctx, refs.Source(place), upload, relay)
}

// read gets the repository's state and the answer to fetch, unless that is nil,
// and checks that the repository may answer q.
func (g *Gateway) read(s *session, q *wire.Request, fetch *pb.Fetch) (place router.Place, reading *pb.Reading, err error) {
	read := &pb.Read{}
	if fetch != nil {
		// A copy, as the request may be sent after this returns and its owner changes it between rounds.
		read.What = &pb.Read_Fetch{Fetch: fetch.CloneVT()}
	}
	switch place, err = g.locate(s.ctx, s.repo, read); {
	case err != nil:
	case place.Position == 0:
		err = errNoRepository
	case fetch == nil:
		reading, err = g.Cluster.Read(s.ctx, place, read)
	default:
		reading, err = g.fetchSmall(s, place, read)
	}
	if err == nil {
		err = s.served(reading.State)
	}
	if err == nil {
		err = q.Check(git.Format(reading.State.Meta.Format).Size())
	}
	return place, reading, err
}

// negotiate serves a fetch in protocol 0 on one stream. Replicas keep no state
// between rounds, so the gateway gathers the common commits and then makes the
// one stateless request that ends the fetch.
func (g *Gateway) negotiate(s *session, q *wire.Request, request *recorder) error {
	wants := slices.Clip(request.raw)
	if q.Deepens {
		if err := g.fetch(s, q, wants, s); err != nil {
			return err
		}
	}
	var haves [][]byte
	for in := wire.NewReader(request); ; {
		q.Fetch.Haves = nil
		if err := q.ReadHaves(in); err != nil {
			return err
		}
		if q.Fetch.Done {
			break
		}
		kept, err := g.acknowledge(s, q)
		if err != nil {
			return err
		}
		haves = append(haves, kept...)
	}
	q.Fetch.Haves = append(haves, q.Fetch.Haves...)
	return g.fetch(s, q, q.AppendHaves(wants), &afterFlush{to: s, passed: !q.Deepens})
}

// acknowledge answers a round of haves, and returns those worth keeping.
func (g *Gateway) acknowledge(s *session, q *wire.Request) ([][]byte, error) {
	if !q.Detailed {
		// An older client is told of nothing in common until it is done.
		return q.Fetch.Haves, s.answer(q.AppendFetched(nil, &pb.Fetched{}))
	}
	_, reading, err := g.read(s, q, &pb.Fetch{Haves: q.Fetch.Haves})
	if err != nil {
		return nil, err
	}
	common := reading.Fetched.GetCommon()
	return common, s.answer(q.AppendFetched(nil, &pb.Fetched{Common: common}))
}

// afterFlush drops a list of shallow commits that the client already has.
type afterFlush struct {
	to     io.Writer
	passed bool
	held   []byte
}

func (a *afterFlush) Write(p []byte) (int, error) {
	if a.passed {
		return a.to.Write(p)
	}
	a.held = append(a.held, p...)
	for !a.passed {
		rest := bytes.NewReader(a.held)
		kind, _, err := wire.NewReader(rest).Next()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return len(p), nil
		} else if err != nil {
			return 0, err
		}
		a.held, a.passed = a.held[len(a.held)-rest.Len():], kind == wire.Flush
	}
	_, err := a.to.Write(a.held)
	return len(p), err
}
