package handlers

import (
	"cmp"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol/pb"
)

// pushOp says how the caller changes references. Hidden ones are the forge's: whoever may only push gets no further here than with Git.
func (c *call) pushOp() pb.Op {
	if c.admin() {
		return pb.Op_OP_UPDATE
	}
	return pb.Op_OP_PUSH
}

// onBehalfOf returns the user that the caller names, if any. It takes an admin, who could as well make a token in that name.
func (c *call) onBehalfOf() (string, error) {
	users := c.Header.Values(types.OnBehalfOfHeader)
	switch {
	case len(users) == 0:
		return "", nil
	case !c.admin():
		return "", problem(http.StatusForbidden, "%s needs a token with admin scope over %s", types.OnBehalfOfHeader, c.route.Name)
	case len(users) > 1:
		return "", invalid("%s may be given only once", types.OnBehalfOfHeader)
	}
	if err := auth.CheckSubject(users[0]); err != nil {
		return "", invalid("%s %v", types.OnBehalfOfHeader, err)
	}
	return users[0], nil
}

// submit sends a write on the caller's behalf, and returns what the replicas decided.
func (s *Server) submit(c *call, push *pb.Push, pack []byte) (router.Answer, error) {
	writable := c.token.Writable(c.route.Name)
	for _, u := range push.Updates {
		if landing := policy.AsLanding(&pb.Push{Updates: []*pb.Update{u}}); landing != nil { // It writes its branch.
			u = landing
		}
		if err := writable.Check(u.Ref); err != nil {
			return router.Answer{}, err
		}
	}
	push.Pusher, push.Issuers = c.token.Subject, c.token.Issuers
	if c.transfer() {
		push.Pusher += types.ImportSuffix
	}
	var err error
	push.OnBehalfOf, err = c.onBehalfOf()
	if err != nil {
		return router.Answer{}, err
	}
	if push.Generation == 0 {
		push.Generation, err = c.generation()
		if err != nil {
			return router.Answer{}, err
		}
	}
	claim, err := s.claimRoom(c, push)
	if err != nil {
		return router.Answer{}, s.fence(c, push.Op, err)
	}
	if err := s.claimNames(c, push); err != nil {
		claim.End(false)
		return router.Answer{}, err
	}
	if push.Op != pb.Op_OP_NAME {
		push.Name = c.route.PushName()
	}
	request.From(c.Context()).ByAdmin = c.admin()
	answer := s.Repos.Write(c.Context(), c.repo, push, pack)
	claim.End(answer.Status == router.Unknown || answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED)
	switch answer.Status {
	case router.Decided:
		if answer.Outcome.Verdict != pb.Verdict_RENAMED {
			return answer, nil
		} else if push.Op == pb.Op_OP_CREATE || push.Op == pb.Op_OP_NAME {
			return answer, gateway.ErrRenamed
		}
		return answer, c.route.Refused()
	case router.Refused:
		return answer, answer.Err
	default:
		return answer, problem(http.StatusGatewayTimeout, "unknown outcome: it applies whole or not at all, perhaps later; send it again to settle it (%v)", answer.Err)
	}
}

// write is submit for a write whose every rejection is an error.
func (s *Server) write(c *call, push *pb.Push) (types.Written, error) {
	answer, err := s.decide(c, push, nil)
	return written(push, answer, err)
}

// written turns how a write ended into its reply.
func written(push *pb.Push, answer router.Answer, err error) (types.Written, error) {
	if err != nil {
		return types.Written{}, err
	}
	return types.Written{Position: uint64(answer.Shown)}, rejection(push, answer.Outcome)
}

// rejection returns nil for an outcome that is a success.
func rejection(push *pb.Push, o *pb.Outcome) error {
	reason := func(usual string) string {
		if o.Ref != "" {
			return types.EscapeRef(o.Ref + ": " + cmp.Or(o.Reason, usual))
		}
		return cmp.Or(o.Reason, usual)
	}
	switch o.Verdict {
	case pb.Verdict_ACCEPTED:
		return nil
	case pb.Verdict_ANSWERED:
		return keptRefusal(o)
	case pb.Verdict_NO_REPOSITORY:
		return errNoRepo
	case pb.Verdict_WRONG_GENERATION:
		return errGeneration
	case pb.Verdict_STALE:
		e := problem(http.StatusConflict, "stale info: a reference did not hold the expected value")
		for _, ref := range o.Seen {
			e.Refs = append(e.Refs, types.Ref{Ref: types.EscapeRef(ref.Name), ID: types.HexID(ref.Id, idBytes(push.Updates))})
		}
		return e
	case pb.Verdict_EXISTS:
		return problem(http.StatusConflict, "%s", reason("the repository exists"))
	case pb.Verdict_NAME_CLASH, pb.Verdict_CONFLICT, pb.Verdict_OVERTAKEN:
		return problem(http.StatusConflict, "%s", reason("it conflicts with what is there"))
	case pb.Verdict_DENIED:
		return problem(http.StatusForbidden, "%s", reason("a setting forbids it"))
	case pb.Verdict_MISSING_OBJECT:
		return problem(http.StatusUnprocessableEntity, "%s", reason("the repository lacks that object"))
	default:
		return invalid("%s", reason("invalid request"))
	}
}
