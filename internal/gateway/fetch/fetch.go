// Package fetch answers the requests of a fetch or a clone.
package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/jobs"
	"quorate/internal/config"
	"quorate/internal/gateway"
	"quorate/internal/gateway/advertise"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	gitfetch "quorate/internal/git/fetch"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
	"quorate/internal/services/reads/spool"
)

const (
	// maxMessageIDs is the most wants, haves, shallow commits and excluded references that travel in a message.
	maxMessageIDs = 8192
	// pieceBytes of a pack fit one packet, and that one write.
	pieceBytes = wire.MaxPayloadBytes - 1
	// packetHeadBytes is a packet's length and its band.
	packetHeadBytes = 5
	// maxHeldBytes is the largest pack that stays in memory while its client reads, if there is memory to spare.
	maxHeldBytes = 256 << 10
)

var (
	fetches = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_gateway_fetches_total", Help: "Rounds of fetches, by whether the answer came in a message (in_process) or on a stream (stock).",
	}, []string{"path"})
	fetchesInMessages, fetchesOnStreams = fetches.WithLabelValues("in_process"), fetches.WithLabelValues("stock")
)

var errNoPack = errors.New("a replica ended the negotiation without a pack")

// Service answers fetches. It is safe for concurrent use.
type Service struct {
	Repos      *gateway.Repos
	Advertiser *advertise.Service
	Streams    gateway.PackStreams
	Erasures   gateway.Erasures
	// Packs holds those that clients are reading.
	Packs  *spool.Spool
	Limits *config.Limits
}

// Upload answers one request of a reader.
func (svc *Service) Upload(s *gateway.Session) error {
	if err := svc.Repos.Admit(s); err != nil {
		return err
	}
	body := inputs.Get().(*input)
	defer body.release()
	read, in := wire.ReadWants, wire.NewReader(body.open(s, int64(svc.Limits.MaxFetchRequestBytes)))
	defer in.Release()
	if s.V2 {
		read = wire.ReadCommand
	}
	q, err := read(in)
	switch {
	case err != nil:
		return err
	case q.Command == wire.CommandList:
		record := request.From(s.Ctx)
		record.Operation = request.List
		if err := record.AdmitAlso(request.ListRefs); err != nil {
			return err
		}
		return svc.Advertiser.ListRefs(s, q)
	case s.V2 && len(q.Fetch.Wants) == 0 && !q.Fetch.WaitForDone:
		return nil
	case s.V2:
	case s.Stateful:
		return svc.negotiate(s, q, in)
	default:
		// A request may end with its wants, to learn the shallow commits.
		if err := q.ReadHaves(in); errors.Is(err, io.EOF) {
			_, err = svc.sendShallows(s, q)
			return err
		} else if err != nil {
			return err
		}
	}
	fetched, rest, err := svc.round(s, q, &q.Fetch)
	if err != nil {
		return err
	}
	return svc.answer(s, q, fetched, rest)
}

// round has a current replica answer one round, and checks that the repository may answer q.
// It also returns where to get the answer's Rest.
func (svc *Service) round(s *gateway.Session, q *wire.Request, fetch *pb.Fetch) (*pb.Fetched, reads.Fetch, error) {
	// With no wants, a pusher asks what it may leave out. What no reference reaches may be on this one replica alone.
	fetch.SeeHidden, fetch.Confined = s.Transfer, (!s.MayWrite || len(q.Fetch.Wants) == 0) && !svc.namesOnlyTips(s.Repo, fetch)
	read := &pb.Read{}
	if len(fetch.Wants)+len(fetch.Haves)+len(fetch.Shallows)+len(fetch.Deepen.GetExcluded()) <= maxMessageIDs {
		sent := fetch
		if !s.V2 { // The request may be sent after this returns, and its owner changes it between rounds.
			sent = fetch.CloneVT()
		}
		read.What = &pb.Read_Fetch{Fetch: sent}
	}
	place, reading, err := svc.Repos.Read(s, read)
	if err == nil {
		err = q.Check(git.Format(reading.State.Meta.Format).Size())
	}
	if err != nil {
		return nil, reads.Fetch{}, err
	}
	fetched := reading.Fetched
	stream := reads.Fetch{From: refs.Source(place), Generation: reading.State.Meta.Generation, Subject: s.Subject, Request: fetch}
	// On a stream, a replica that lacks a want looks whether it has lost it.
	if reading.Large || fetched == nil || len(fetched.Unknown) > 0 {
		fetched, err = svc.roundOnStream(s.Ctx, stream)
	}
	if err == nil && fetch.Done && !wire.HasPack(fetched) && wire.Refusal(fetched) == "" {
		err = errNoPack
	}
	stream.Request = fetched.GetRest()
	if stream.Request == nil {
		fetchesInMessages.Inc()
	} else {
		fetchesOnStreams.Inc()
	}
	return fetched, stream, err
}

func (svc *Service) roundOnStream(ctx context.Context, fetch reads.Fetch) (fetched *pb.Fetched, err error) {
	offloop.Run(func() { fetched, err = svc.Streams.Round(ctx, fetch) })
	return fetched, err
}

// namesOnlyTips reports whether a fetch names, as wanted or had, only what this gateway has lately seen references hold. No replica need then check that.
func (svc *Service) namesOnlyTips(repo string, fetch *pb.Fetch) bool {
	_, view := svc.Repos.Refs.Recent(repo, protocol.ReadersGrace)
	return view != nil && len(gitfetch.Unshallowed(fetch)) == 0 && view.PlainlyHasValues(slices.Concat(fetch.Wants, fetch.Haves))
}

// refuse tells the client and the log if the answer to a round is a refusal.
func refuse(s *gateway.Session, fetched *pb.Fetched) (refused bool, _ error) {
	reason := wire.Refusal(fetched)
	if reason == "" {
		return false, nil
	}
	request.From(s.Ctx).End(request.Rejected, reason)
	return true, s.Answer(wire.AppendError(nil, "upload-pack: "+reason))
}

// answer sends the answer to a round, with its pack if one is due.
func (svc *Service) answer(s *gateway.Session, q *wire.Request, fetched *pb.Fetched, rest reads.Fetch) error {
	if refused, err := refuse(s, fetched); refused {
		return err
	}
	if sent, err := sendStart(s, q, fetched); sent || err != nil {
		return err
	}
	return offloop.Do(func() error { return svc.sendLong(s, q, fetched.Pack, rest) })
}

// sendStart sends the whole answer, or else what comes before a long pack.
func sendStart(s *gateway.Session, q *wire.Request, fetched *pb.Fetched) (whole bool, _ error) {
	buffer := gateway.WriteBuffers.Get().(*[gateway.WriteBytes]byte)
	defer gateway.WriteBuffers.Put(buffer)
	opening, packFollows := q.AppendOpening(buffer[:0], fetched)
	if record := request.From(s.Ctx); packFollows {
		if err := record.AdmitAlso(request.SendPack); err != nil {
			return false, err
		}
		record.SendsPack = true
	}
	if packFollows && s.Stale != nil && s.Stale.Served > 0 && !s.Stateful { // Git prints no header.
		opening = q.AppendWarning(opening, gateway.StaleWarning(s.Stale.Served))
	}
	switch {
	case !packFollows:
		return true, s.Answer(opening)
	case fetched.Rest == nil && mayHold(s, len(fetched.Pack)):
		return true, sendHeld(s, q, opening, fetched.Pack)
	}
	_, err := s.Write(opening)
	return false, err
}

// mayHold reserves memory for a pack and its buffer, unless the session's own covers them. The spool would cost a file and two threads.
func mayHold(s *gateway.Session, packBytes int) bool {
	return packBytes <= gateway.SessionBytes || packBytes <= maxHeldBytes && s.Memory.TakeSpare(int64(packBytes+min(packBytes, gateway.WriteBytes)))
}

// sendHeld sends opening and a pack from memory, and ends the answer. It makes its packets in the buffer of opening.
func sendHeld(s *gateway.Session, q *wire.Request, opening, pack []byte) error {
	const partBytes = gateway.WriteBytes - 2<<10 // The rest is for the opening and the packets' lengths.
	for ; len(pack) > partBytes; opening, pack = opening[:0], pack[partBytes:] {
		if _, err := s.Write(q.AppendPack(opening, pack[:partBytes])); err != nil {
			return err
		}
	}
	return s.Answer(q.AppendEnd(q.AppendPack(opening, pack)))
}

// sendLong sends a pack that is too long to hold while its client reads, and ends the answer.
func (svc *Service) sendLong(s *gateway.Session, q *wire.Request, made []byte, rest reads.Fetch) error {
	pack, err := svc.spool(s, q, made, rest)
	if err == nil {
		defer pack.Close()
		sending, sent := context.WithCancel(s.Ctx)
		defer sent()
		contents := gateway.Contents{Repo: s.Repo, Generation: rest.Generation, Roots: slices.Concat(q.Fetch.Wants, rest.Request.GetWants())}
		if q.Fetch.IncludeTag { // No want reaches the tags that this adds, and a shared pack is older than this fetch.
			contents.TagsFrom = min(rest.From.Min, cmp.Or(pack.Since(), rest.From.Min))
		}
		svc.Erasures.Watch(sending, contents, pack.Close)
		piece, releasePiece := gateway.LongBuffer()
		defer releasePiece()
		buffer, releaseBuffer := gateway.LongBuffer()
		defer releaseBuffer()
		transfer := jobs.SharedTransfers().Begin(s.Repo, s.Subject)
		defer transfer.End()
		err = pack.Each(s.Ctx, piece[:min(len(piece), len(buffer)-packetHeadBytes, pieceBytes)], func(data []byte) error {
			if _, err := s.Write(q.AppendPack(buffer[:0], data)); err != nil {
				return err
			}
			return transfer.Sent(s.Ctx, len(data))
		})
	}
	if err == nil {
		return s.Answer(q.AppendEnd(nil))
	}
	record := request.From(s.Ctx)
	failure, told := q.AppendFailure(nil, gateway.Explain(record, err))
	if !told {
		return err
	}
	gateway.End(record, err)
	return s.Answer(failure)
}

// spool moves a pack out of memory or, if there is none, brings rest from a replica.
func (svc *Service) spool(s *gateway.Session, q *wire.Request, pack []byte, rest reads.Fetch) (*spool.Reader, error) {
	if rest.Request == nil {
		r, w := svc.Packs.Open(s.Repo, spool.Key{})
		go func() {
			_, err := w.Write(pack)
			w.End(err)
		}()
		return r, nil
	}
	defer s.KeepAlive(func(waited time.Duration) []byte {
		return q.AppendNotice(nil, fmt.Sprintf("Preparing the pack (request %s): %v\r", request.From(s.Ctx).ID, waited))
	}).Stop()
	defer request.From(s.Ctx).Start(request.Read).Stop()
	return svc.Streams.Pack(s.Ctx, rest, svc.Packs)
}
