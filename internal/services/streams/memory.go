package streams

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"quorate/internal/base/admission"
	"quorate/internal/services/streams/streamspb"
)

const (
	// openBytes is what an open stream takes while nothing moves: the stack of its handler, its job, and gRPC's records.
	openBytes = 16 << 10
	// requestCopies is how much more a request takes once it is decoded.
	requestCopies = 2
	// A request counts for at most one part in largestPart of the budget. A push of 250,000 references has several streams, and must fit.
	largestPart = 8
	// SendingBytes is what a stream takes while it sends chunks: one being made, one encoded, and as much again in gRPC's queue.
	SendingBytes = 3 * framedChunkBytes
)

var (
	heldBytes = promauto.NewGaugeVec(prometheus.GaugeOpts(Metric("held_bytes", "Memory that streams hold.")), []string{"kind"})
	refusals  = promauto.NewCounter(Metric("busy_total", "Streams that were refused for want of memory."))
)

// NewBudget returns a budget of limit bytes, whose use is reported under kind.
func NewBudget(kind string, limit int64) *admission.Budget {
	return admission.NewBudget(limit, heldBytes.WithLabelValues(kind), refusals)
}

// Reader is a Service that changes nothing, and that no push or repair waits for.
// Its streams leave room for the others', and a panic in one of them fails only that stream.
type Reader interface {
	Service
	OnlyReads()
}

// chargedStream takes its reservation as its first message arrives, which says whose it is. A handler does nothing before that.
type chargedStream struct {
	grpc.ServerStream
	budget *admission.Budget
	isRead bool
	// held is nil until the first message.
	held *admission.Reservation
}

func (s *chargedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil || s.held != nil {
		return err
	}
	var repo, subject string
	switch named := request.(type) {
	case interface{ GetAt() *streamspb.At }:
		repo = named.GetAt().GetRepo()
	case interface{ GetRepo() string }:
		repo = named.GetRepo()
	}
	if named, ok := request.(interface{ GetSubject() string }); ok {
		subject = named.GetSubject()
	}
	if !s.isRead {
		repo += " (writes)" // A repository's reads must not use up the share of its own pushes.
	}
	s.held = new(s.budget.ForHolder(repo, subject).AsRead(s.isRead))
	return s.held.Take(min(openBytes+requestCopies*int64(request.(message).SizeVT()), s.budget.Limit()/largestPart))
}

func (s *chargedStream) release() {
	if s.held != nil {
		s.held.Release()
	}
}
