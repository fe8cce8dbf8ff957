package handlers

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/lfs"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

const (
	// maxBroughtRefs bounds the updates of a request with from, each of which costs a read of a log.
	maxBroughtRefs = 100
	// offeredCommits of each new value's log are offered to the target at a time, to learn which it has.
	offeredCommits = 256
	// maxBringAttempts bounds how often the pack is made.
	maxBringAttempts = 3
)

// writeFrom is write for updates whose new values come from another repository. Their objects travel as
// an ordinary pack, so the target's rules, quota and webhooks apply, and the two need not be relatives.
func (s *Server) writeFrom(c *call, from string, push *pb.Push) (types.Written, error) {
	if len(push.Updates) > maxBroughtRefs {
		return types.Written{}, invalid("a request with from has at most %d updates", maxBroughtRefs)
	}
	push.ComputedFrom = hashOfBringing(from, push.Updates)
	source, err := s.asReaderOf(c, "from", from)
	if err != nil { // The source may have been transferred since the key's first use.
		answer, err := s.refuse(c, push, err)
		return written(push, answer, err)
	}
	// The source has shown every new value. So an object is missing only if one of the two has just lost it, and they can negotiate again.
	for range maxBringAttempts {
		answer, err := s.bring(source, c, push)
		if err != nil || answer.Outcome.Verdict != pb.Verdict_MISSING_OBJECT {
			return written(push, answer, err)
		}
	}
	return types.Written{}, problem(http.StatusServiceUnavailable, "commits keep being removed from %s or %s meanwhile: try again", from, c.route.Name)
}

// hashOfBringing tells a request with from that is sent again from another.
func hashOfBringing(from string, updates []*pb.Update) []byte {
	sum := sha256.New()
	_, _ = fmt.Fprintln(sum, from) // A hash takes every write.
	for _, u := range updates {
		_, _ = fmt.Fprintf(sum, "%s %x %x\n", u.Ref, u.Old, u.New)
	}
	return sum.Sum(nil)
}

// bring makes one attempt of writeFrom. It leaves the key unused if an object is missing.
func (s *Server) bring(source, target *call, push *pb.Push) (router.Answer, error) {
	defer target.held.ShrinkTo(target.held.Bytes())
	pack, err := s.packFrom(source, target, push.Updates)
	if err != nil {
		return s.refuse(target, push, err)
	}
	return s.submit(target, push, pack)
}

// packFrom returns what the updates' new values reach in the source, less most of what the target has.
func (s *Server) packFrom(source, target *call, updates []*pb.Update) ([]byte, error) {
	wanted := gateway.Transfer{From: source.repo, To: target.repo, ToRoute: target.route, SeeHidden: source.admin(), UseHidden: target.admin()}
	var replaced [][]byte
	for _, u := range updates {
		if len(u.New) > 0 {
			wanted.Wants = append(wanted.Wants, u.New)
		}
		if len(u.Old) > 0 {
			replaced = append(replaced, u.Old)
		}
	}
	if len(wanted.Wants) == 0 {
		return nil, nil
	}
	wanted.Offer = func(tips [][]byte) (offer gateway.Offer, err error) {
		offer, wanted.Generation, err = s.offerFrom(source, target, tips)
		return offer, err
	}
	first, err := wanted.Offer(wanted.Wants)
	if err != nil {
		return nil, err
	}
	first.Commits = append(first.Commits, replaced...)
	wanted.Offered = first
	pack, err := s.Repos.Transfer(source.Context(), wanted, target.held)
	if refusal, ofLFS := errors.AsType[*lfs.Refusal](err); ofLFS && refusal.Status != http.StatusUnprocessableEntity {
		return nil, problem(http.StatusForbidden, "%v", err) // As for any push that is over the quota.
	} else if ofLFS || errors.Is(err, gateway.ErrTransferTooLarge) {
		return nil, problem(http.StatusUnprocessableEntity, "%v", err)
	} else if errors.Is(err, gateway.ErrBlocked) || errors.Is(err, auth.ErrForbidden) { // A setting forbids the rows of its files.
		return nil, problem(http.StatusForbidden, "%v", err)
	}
	return pack, err
}

// offerFrom returns the newest commits of each tip's log, and the source's generation.
func (s *Server) offerFrom(source, target *call, tips [][]byte) (offer gateway.Offer, generation uint64, _ error) {
	for _, tip := range tips {
		// The read API resolves only what the caller may see.
		q := &pb.Browse{
			Revs: [][]byte{hex.AppendEncode(nil, tip)}, Limit: offeredCommits, SeeHidden: source.admin(),
			What: &pb.Browse_Log_{Log: &pb.Browse_Log{}},
		}
		before := target.held.Bytes()
		reading, body, err := s.Repos.Browse(source.Context(), source.repo, q, target.held, source.readable)
		if err != nil {
			return offer, 0, err
		}
		answer{body: body}.close()
		target.held.ShrinkTo(before) // Only the ids are kept.
		log := reading.Browsed
		if log.Failure != pb.Browsed_NONE {
			return offer, 0, problem(failureOf(log).Status, "%s: %s", source.route.Address, log.Reason)
		}
		generation = reading.State.Meta.Generation
		for _, commit := range log.Objects {
			offer.Commits = append(offer.Commits, commit.Id)
		}
		if n := len(log.Objects); n > 0 && log.MoreAfter > 0 {
			offer.Ends = append(offer.Ends, log.Objects[n-1].Id)
			offer.Sides = append(offer.Sides, parentsBeyond(git.Format(reading.State.Meta.Format), log.Objects)...)
		}
	}
	return offer, generation, nil
}

// parentsBeyond returns at most offeredCommits parents of a page's commits that are not on it.
func parentsBeyond(format git.Format, page []*pb.Browsed_Object) (parents [][]byte) {
	known := git.IDSet{}
	for _, commit := range page {
		known.Add(commit.Id)
	}
	for _, commit := range page {
		header, _ := format.ParseCommit(commit.Data) // One that was cut short among its parents gives none.
		for parent := range header.Parents() {
			if id := parent.Bytes(); !known.Has(id) && len(parents) < offeredCommits {
				known.Add(id)
				parents = append(parents, id)
			}
		}
	}
	return parents
}
