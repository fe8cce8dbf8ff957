package handlers

import (
	"encoding/hex"
	"errors"
	"net/http"

	"quorate/internal/admission"
	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
)

const (
	// maxBroughtRefs bounds the updates of a request with from, each of which costs a read of a log.
	maxBroughtRefs = 100
	// offeredCommits of each new value's log are offered to the target, to learn which it has.
	offeredCommits = 256
)

// writeFrom is write for updates whose new values come from another repository. Their objects travel as
// an ordinary pack, so the target's rules, quota and webhooks apply, and the two need not be relatives.
func (s *Server) writeFrom(c *call, from string, push *pb.Push) (types.Written, error) {
	source, err := c.asReaderOf("from", from)
	if err != nil {
		return types.Written{}, err
	}
	if len(push.Updates) > maxBroughtRefs {
		return types.Written{}, invalid("a request with from has at most %d updates", maxBroughtRefs)
	}
	held := s.Memory.For(c.repo)
	defer held.Release()
	pack, err := s.packFrom(source, c, push.Updates, &held)
	var answer router.Answer
	if err == nil {
		answer, err = s.decide(c, push, pack)
	} else {
		answer, err = s.refuse(c, push, err)
	}
	return s.written(c, push, answer, err)
}

// packFrom returns what the updates' new values reach in the source, less most of what the target has.
func (s *Server) packFrom(source, target *call, updates []*pb.Update, held *admission.Reservation) ([]byte, error) {
	wanted := gateway.Transfer{From: source.repo, To: target.repo, SeeHidden: source.admin(), UseHidden: target.admin()}
	for _, u := range updates {
		if len(u.New) == 0 {
			continue
		}
		// The read API resolves only what the caller may see.
		q := &pb.Browse{
			Revs: [][]byte{hex.AppendEncode(nil, u.New)}, Limit: offeredCommits, SeeHidden: wanted.SeeHidden,
			What: &pb.Browse_Log_{Log: &pb.Browse_Log{}},
		}
		reading, _, err := s.Repos.Browse(source.Context(), source.repo, q, held, source.readable)
		if err != nil {
			return nil, err
		}
		if b := reading.Browsed; b.Failure != pb.Browsed_NONE {
			return nil, problem(failureOf(b).Status, "%s: %s", source.repo, b.Reason)
		}
		wanted.Generation, wanted.Wants = reading.State.Meta.Generation, append(wanted.Wants, u.New)
		for _, commit := range reading.Browsed.Objects {
			wanted.Offered = append(wanted.Offered, commit.Id)
		}
	}
	if len(wanted.Wants) == 0 {
		return nil, nil
	}
	pack, err := s.Repos.Transfer(source.Context(), wanted, held)
	if errors.Is(err, gateway.ErrTransferTooLarge) {
		return nil, problem(http.StatusUnprocessableEntity, "%v", err)
	}
	return pack, err
}
