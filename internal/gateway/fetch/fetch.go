// Package fetch answers the requests of a fetch or a clone.
package fetch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/bulk"
	"quorate/internal/config"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/advertise"
	"quorate/internal/gateway/refs"
	requests "quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/git/wire"
)

var (
	fetches = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_fetches_total", Help: "Rounds of fetches, answered in process or by stock Git.",
	}, []string{"path"})
	fetchesInProcess, fetchesRelayed = fetches.WithLabelValues("in_process"), fetches.WithLabelValues("stock")
)

// Uploader has stock Git answer a fetch on a replica. A *bulk.Client is one.
type Uploader interface {
	UploadPack(context.Context, bulk.Source, bulk.Upload, io.Writer) error
}

// Service answers fetches. It is safe for concurrent use.
type Service struct {
	Repos      *gateway.Repos
	Advertiser *advertise.Service
	Bulk       Uploader
	Limits     *config.Limits
}

// recorder keeps a reader's request as it is parsed, in case stock Git has to answer it.
type recorder struct {
	session *gateway.Session
	limit   int64
	raw     []byte
}

func (r *recorder) Read(p []byte) (int, error) {
	n, err := r.session.Read(p)
	if int64(len(r.raw)+n) > r.limit {
		return 0, gateway.OverLimit("the size of this request is", "max_fetch_request_bytes", r.limit)
	}
	if had := cap(r.raw); len(r.raw)+n > had {
		r.raw = slices.Grow(r.raw, n)
		if err := r.session.Memory.Take(int64(cap(r.raw) - had)); err != nil {
			return 0, err
		}
	}
	r.raw = append(r.raw, p[:n]...)
	return n, err
}

// Upload answers one request of a reader.
func (svc *Service) Upload(s *gateway.Session) error {
	if err := svc.Repos.Admit(s); err != nil {
		return err
	}
	request := &recorder{session: s, limit: svc.Limits.MaxFetchRequestBytes, raw: make([]byte, 0, 512)}
	read, in := wire.ReadWants, wire.NewReader(request)
	if s.V2 {
		read = wire.ReadCommand
	}
	q, err := read(in)
	switch {
	case err != nil:
		return err
	case q.Command == wire.CommandList:
		requests.From(s.Ctx).Operation = requests.List
		return svc.Advertiser.ListRefs(s, q)
	case !s.V2 && s.Stateful:
		return svc.negotiate(s, q, request)
	case !s.V2:
		// A request may end with its wants, to learn the shallow commits.
		if err = q.ReadHaves(in); errors.Is(err, io.EOF) {
			q.General = true
		} else if err != nil {
			return err
		}
	}
	return svc.fetch(s, q, request.raw, s)
}

// fetch answers one stateless round. What stock Git says goes to relay.
func (svc *Service) fetch(s *gateway.Session, q *wire.Request, raw []byte, relay io.Writer) error {
	small := &q.Fetch
	if q.General {
		small = nil
	}
	place, reading, err := svc.read(s, q, small)
	if err != nil {
		return err
	}
	if !q.General && !reading.Large {
		fetchesInProcess.Inc()
		buffer := gateway.WriteBuffers.Get().(*[gateway.WriteBytes]byte)
		defer gateway.WriteBuffers.Put(buffer)
		last, err := q.StreamFetched(buffer[:0], reading.Fetched, s)
		if err != nil {
			return err
		}
		return s.Answer(last)
	}
	upload := bulk.Upload{Generation: reading.State.Meta.Generation, Request: raw}
	if s.V2 {
		upload.Version = 2
	}
	fetchesRelayed.Inc()
	return svc.Bulk.UploadPack(s.Ctx, refs.Source(place), upload, relay)
}

// read gets the repository's state and the answer to fetch, unless that is nil,
// and checks that the repository may answer q.
func (svc *Service) read(s *gateway.Session, q *wire.Request, fetch *pb.Fetch) (place router.Place, reading *pb.Reading, err error) {
	read := &pb.Read{}
	if fetch != nil {
		// A copy, as the request may be sent after this returns and its owner changes it between rounds.
		read.What = &pb.Read_Fetch{Fetch: fetch.CloneVT()}
	}
	switch place, err = svc.Repos.Locate(s.Ctx, s.Repo, read); {
	case err != nil:
	case place.Position == 0:
		err = gateway.ErrNoRepository
	default:
		reading, err = svc.Repos.Cluster.Read(s.Ctx, place, read)
	}
	if err == nil {
		err = s.Memory.Take(int64(len(reading.Fetched.GetPack())))
	}
	if err == nil {
		err = s.CheckServed(reading.State)
	}
	if err == nil {
		err = q.Check(git.Format(reading.State.Meta.Format).Size())
	}
	return place, reading, err
}

// negotiate serves a fetch in protocol 0 on one stream. Replicas keep no state
// between rounds, so the gateway gathers the common commits and then makes the
// one stateless request that ends the fetch.
func (svc *Service) negotiate(s *gateway.Session, q *wire.Request, request *recorder) error {
	wants := slices.Clip(request.raw)
	if q.Deepens {
		if err := svc.fetch(s, q, wants, s); err != nil {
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
		kept, err := svc.acknowledge(s, q)
		if err != nil {
			return err
		}
		haves = append(haves, kept...)
	}
	q.Fetch.Haves = append(haves, q.Fetch.Haves...)
	return svc.fetch(s, q, q.AppendHaves(wants), &afterFlush{to: s, passed: !q.Deepens})
}

// acknowledge answers a round of haves, and returns those worth keeping.
func (svc *Service) acknowledge(s *gateway.Session, q *wire.Request) ([][]byte, error) {
	if !q.Detailed {
		// An older client is told of nothing in common until it is done.
		return q.Fetch.Haves, s.Answer(q.AppendFetched(nil, &pb.Fetched{}))
	}
	_, reading, err := svc.read(s, q, &pb.Fetch{Haves: q.Fetch.Haves})
	if err != nil {
		return nil, err
	}
	common := reading.Fetched.GetCommon()
	return common, s.Answer(q.AppendFetched(nil, &pb.Fetched{Common: common}))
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
