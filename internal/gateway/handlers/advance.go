package handlers

import (
	"bytes"
	"cmp"
	"net/http"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/git"
	"quorate/internal/protocol/pb"
)

// parseBranch returns an update that lacks only its new value.
func parseBranch(branch string, old *string) (*pb.Update, error) {
	update := &pb.Update{Ref: types.UnescapeRef(branch)}
	if !strings.HasPrefix(update.Ref, "refs/") {
		update.Ref = "refs/heads/" + update.Ref
	}
	switch id, _ := parseID(branch); {
	case !git.ValidRefName(update.Ref) || branch == "HEAD":
		return nil, invalid("branch must be a branch's name, such as main, or a reference's full name")
	case !git.IDOf(id).IsZero(): // As a revision that would be an object, so a comparison and a merge would differ.
		return nil, invalid("branch looks like an object's id: if a branch has that name, write refs/heads/ before it")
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

// advance has two replicas agree on a commit, and then pushes that to a branch like any other client.
func (s *Server) advance(c *call, update *pb.Update, q *pb.Browse) (advanced, error) {
	key, keyErr := c.idempotencyKey()
	generation, generationErr := c.generation()
	err := cmp.Or(keyErr, generationErr, c.token.Writable(c.route.Name).Check(update.Ref))
	if err != nil {
		return advanced{}, err
	}
	push := &pb.Push{Op: c.pushOp(), Pusher: c.token.Subject, Generation: generation, Updates: []*pb.Update{update}, Key: key}
	if key != "" {
		push.ComputedFrom = c.bodyHash()
	}
	if policy.AsLanding(push) != nil {
		return advanced{}, invalid("name the branch itself: only git push can land")
	}
	var answer router.Answer
	switch pack, position, why := s.compute(c, push, q); {
	case why != nil:
		answer, err = s.refuse(c, push, why)
	case !bytes.Equal(update.New, update.Old):
		answer, err = s.decide(c, push, pack)
	case key == "":
		return advanced{update, position}, nil
	default:
		answer, err = s.keep(c, push, keptAnswer{Status: http.StatusOK})
	}
	if err != nil {
		return advanced{}, err
	}
	return s.conclude(c, push, answer)
}

// compute fills in the new value of a push's one update. It returns the pack, and a position at which the branch had its old value.
func (s *Server) compute(c *call, push *pb.Push, q *pb.Browse) (pack []byte, position uint64, _ error) {
	update := push.Updates[0]
	state, err := s.checkBranch(c, push)
	if err == nil {
		err = s.sign(c, state.Meta.Settings, q)
	}
	if err != nil {
		return nil, 0, err
	}
	a, err := s.browse(c, q)
	a.close()
	c.w.Header().Del(types.PositionHeader) // It is from before the write.
	switch {
	case err != nil:
		return nil, 0, err
	case a.Failure == pb.Browsed_NOT_FOUND && update.Old != nil && len(a.Resolved) == 0:
		// The first revision is the old value. Nothing reaches it now, so the branch has moved since it was checked.
		_, err = s.checkBranch(c, push)
		return nil, 0, cmp.Or[error](err, errBranchUnsteady)
	case a.Failure != pb.Browsed_NONE:
		return nil, 0, failureOf(a.Browsed)
	case update.Old != nil && !bytes.Equal(a.Resolved[0], update.Old):
		return nil, 0, errAnnotatedTag
	}
	update.New = a.Made
	return a.Pack, shown(state), nil
}

var (
	errBranchUnsteady = problem(http.StatusServiceUnavailable, "the branch was moved away from old and back again meanwhile: try again")
	errAnnotatedTag   = invalid("branch names an annotated tag, whose message and signature a commit in its place would destroy")
)

// checkBranch returns a current state in which a push's one update is allowed, and its branch has the old value.
func (s *Server) checkBranch(c *call, push *pb.Push) (*pb.State, error) {
	update := push.Updates[0]
	state, present, err := s.valueOf(c, update.Ref)
	if err != nil {
		return nil, err
	}
	// Until it is computed, the new value is one that stands for any commit.
	update.New = bytes.Repeat([]byte{0xff}, git.Format(state.Meta.Format).Size())
	push.Generation = cmp.Or(push.Generation, state.Meta.Generation)
	push.Name = c.route.PushName()
	refused := policy.Permit(state, push)
	if refused == nil && !bytes.Equal(present, update.Old) {
		refused = stale(update, present)
	}
	if refused != nil {
		return nil, rejection(push, refused)
	}
	return state, nil
}

// valueOf returns a current state, and a reference's value in it or nil.
func (s *Server) valueOf(c *call, ref string) (state *pb.State, id []byte, err error) {
	state, refs, err := s.refsOf(c, ref, "", 1, c.sight())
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

// conclude returns what a push did. With a key, that may be what an earlier one did, whose commit has another date.
func (s *Server) conclude(c *call, push *pb.Push, answer router.Answer) (advanced, error) {
	done := advanced{push.Updates[0], uint64(answer.Shown)}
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
