package fetch

import (
	"errors"
	"io"

	"quorate/internal/gateway"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
)

// sendShallows answers protocol 0's request to deepen, and reports whether the fetch may go on.
func (svc *Service) sendShallows(s *gateway.Session, q *wire.Request) (bool, error) {
	fetched, _, err := svc.round(s, q, &pb.Fetch{Wants: q.Fetch.Wants, Shallows: q.Fetch.Shallows, Deepen: q.Fetch.Deepen})
	if err != nil {
		return false, err
	}
	if refused, err := refuse(s, fetched); refused {
		return false, err
	}
	if q.Fetch.Deepen != nil { // The pack must end where the client is now told, even if an excluded reference moves.
		q.Fetch.Deepen.ExcludedIds = fetched.ExcludedIds
	}
	return true, s.Answer(q.AppendShallows(nil, fetched))
}

// negotiate serves a fetch in protocol 0 on one stream. Replicas keep no state
// between rounds, so the gateway gathers the common commits and then makes the
// one request that ends the fetch.
func (svc *Service) negotiate(s *gateway.Session, q *wire.Request, in *wire.Reader) error {
	if q.Fetch.Deepen != nil {
		if goesOn, err := svc.sendShallows(s, q); !goesOn || err != nil {
			return err
		}
	}
	var haves [][]byte
	for {
		q.Fetch.Haves = nil
		if err := q.ReadHaves(in); errors.Is(err, io.EOF) {
			return gateway.ErrClientGone
		} else if err != nil {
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
	fetched, rest, err := svc.round(s, q, &q.Fetch)
	if err != nil {
		return err
	}
	q.Fetch.Deepen = nil // The client has its shallow commits.
	return svc.answer(s, q, fetched, rest)
}

// acknowledge answers a round of haves, and returns those worth keeping.
func (svc *Service) acknowledge(s *gateway.Session, q *wire.Request) (kept [][]byte, _ error) {
	var common [][]byte
	kept = q.Fetch.Haves
	// A client that takes a single acknowledgement is told of nothing in common until it is done.
	if q.Acks != wire.SingleAck {
		fetched, _, err := svc.round(s, q, &pb.Fetch{Haves: q.Fetch.Haves, WaitForDone: true})
		if err != nil {
			return nil, err
		}
		common, kept = fetched.Common, fetched.Common
	}
	acks, _ := q.AppendAcks(nil, common, false)
	return kept, s.Answer(acks)
}
