package handlers

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"net/http"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/git"
)

// parseBranch returns an update that lacks only its new value.
func parseBranch(branch string, old *string) (*pb.Update, error) {
	update := &pb.Update{Ref: types.UnescapeRef(branch)}
	if !strings.HasPrefix(update.Ref, "refs/") {
		update.Ref = "refs/heads/" + update.Ref
	}
	switch {
	case !git.ValidRefName(update.Ref) || branch == "HEAD":
		return nil, invalid("branch must be a branch's name, such as main, or a reference's full name")
	case old == nil:
		return nil, invalid("old is missing: give the branch's expected value, or all zeros for a new branch")
	}
	var ok bool
	update.Old, ok = parseID(*old)
	if !ok {
		return nil, invalid("old must be a full object id in hexadecimal")
	}
	return update, nil
}

// advanced is a branch's move, and the position that shows it.
type advanced struct {
	update   *pb.Update
	position uint64
}

// advance has one replica compute a commit, and then pushes that to a branch like any other client.
// The replicas check and vote on the pack, so nothing rests on the one that computed it.
func (s *Server) advance(c *call, update *pb.Update, q *pb.Browse) (advanced, error) {
	key, keyErr := c.idempotencyKey()
	generation, generationErr := c.generation()
	if err := cmp.Or(keyErr, generationErr, c.token.Writable(c.repo).Check(update.Ref)); err != nil {
		return advanced{}, err
	}
	state, present, err := s.valueOf(c, update.Ref)
	if err != nil {
		return advanced{}, err
	}
	// Until it is computed, the new value is one that stands for any commit.
	update.New = bytes.Repeat([]byte{0xff}, git.Format(state.Meta.Format).Size())
	push := &pb.Push{Op: c.pushOp(), Pusher: c.token.Subject, Generation: cmp.Or(generation, state.Meta.Generation), Updates: []*pb.Update{update}, Key: key}
	if key != "" {
		push.ComputedFrom = c.bodyHash()
	}
	if policy.AsLanding(push) != nil {
		return advanced{}, invalid("name the branch itself: only git push can land")
	}
	refused := policy.Permit(state, push)
	if refused == nil && !bytes.Equal(present, update.Old) {
		refused = stale(update, present)
	}
	if refused != nil {
		return s.refuse(c, push, refused, rejection(push, refused))
	}
	held := s.Memory.For(c.repo)
	defer held.Release()
	a, err := s.browse(c, q, &held)
	a.close()
	c.w.Header().Del(types.PositionHeader) // It is from before the write.
	switch {
	case err != nil:
		return advanced{}, err
	case a.Failure == pb.Browsed_CONFLICT:
		return s.refuse(c, push, &pb.Outcome{Verdict: pb.Verdict_CONFLICT, Reason: a.Reason}, failureOf(a.Browsed))
	case a.Failure != pb.Browsed_NONE:
		return s.refuse(c, push, &pb.Outcome{Verdict: pb.Verdict_INVALID, Reason: a.Reason}, failureOf(a.Browsed))
	}
	update.New = a.Made
	if bytes.Equal(update.New, update.Old) {
		return advanced{update, s.position(c.repo, state.Position)}, nil
	}
	answer, err := s.submit(c, push, a.Pack)
	if err != nil {
		return advanced{}, err
	}
	return s.conclude(c, push, answer)
}

// bodyHash tells a request that is sent again from another.
func (c *call) bodyHash() []byte {
	sum := sha256.Sum256(c.body)
	return sum[:]
}

// valueOf returns a current state, and a reference's value in it or nil.
func (s *Server) valueOf(c *call, ref string) (state *pb.State, id []byte, err error) {
	state, refs, err := s.Repos.Refs(c.Context(), c.repo, ref, "", 1, c.admin())
	if err == nil {
		err = c.readable(state)
	}
	if err == nil && len(refs) > 0 && refs[0].Name == ref {
		id = refs[0].Id
	}
	return state, id, err
}

func stale(update *pb.Update, present []byte) *pb.Outcome {
	return &pb.Outcome{Verdict: pb.Verdict_STALE, Ref: update.Ref, Seen: []*pb.Ref{{Name: update.Ref, Id: present}}}
}

// refuse ends a write that cannot be made, unless an earlier one had its key. That may be the very reason why it cannot.
func (s *Server) refuse(c *call, push *pb.Push, outcome *pb.Outcome, why error) (advanced, error) {
	if push.Key == "" {
		return advanced{}, why
	}
	push.Rejected = outcome
	answer, err := s.submit(c, push, nil)
	if err != nil {
		return advanced{}, err
	}
	if answer.Outcome.Verdict == outcome.Verdict {
		return advanced{}, why
	}
	return s.conclude(c, push, answer)
}

// conclude returns what a push did. With a key, that may be what an earlier one did, whose commit has another date.
func (s *Server) conclude(c *call, push *pb.Push, answer router.Answer) (advanced, error) {
	done := advanced{push.Updates[0], s.position(c.repo, answer.Position)}
	if err := rejection(push, answer.Outcome); err != nil || push.Key == "" {
		return done, err
	}
	first, err := s.keyed(c, push.Key, answer.Position)
	if err != nil {
		return done, problem(http.StatusGatewayTimeout, "it has applied, but its commit cannot be looked up now: send it again with the same key (%v)", err)
	}
	done.update = first.Updates[0]
	return done, nil
}

// keyed returns the push with that key in the entry at a position.
func (s *Server) keyed(c *call, key string, position uint64) (*pb.Push, error) {
	place, err := s.Cluster.Locate(c.Context(), c.repo, nil)
	if err != nil {
		return nil, err
	}
	entries, err := router.Entries(c.Context(), s.Cluster, place, position-1, 1)
	if err != nil {
		return nil, err
	}
	for _, voted := range entries[0].Pushes {
		if voted.Push.Key == key {
			return voted.Push, nil
		}
	}
	return nil, errors.New("its entry does not have its key")
}
