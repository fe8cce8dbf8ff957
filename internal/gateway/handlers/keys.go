package handlers

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/consensus/router"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// A request with an Idempotency-Key gets the first answer that the key got. The replicas keep
// most verdicts under the key themselves. Any other definite answer is stored there before it is given,
// unless it says that the request is malformed or names no repository. The client may mend that, and use the key again.

const (
	maxKeyBytes = 255
	// maxKeptAnswerBytes bounds an answer that is stored. Only a list of conflicts can be longer.
	maxKeptAnswerBytes = 1 << 20
)

// keptAnswer is the reason of an ANSWERED outcome, as JSON. Status 200 says that there was nothing to do.
type keptAnswer struct {
	Status int             `json:"status"`
	Body   types.ErrorBody `json:"body"`
}

// idempotencyKey returns the caller's key, kept apart from other pushers', or nothing.
func (c *call) idempotencyKey() (string, error) {
	key := c.Header.Get("Idempotency-Key")
	if len(key) > maxKeyBytes {
		return "", invalid("Idempotency-Key is longer than %d bytes", maxKeyBytes)
	}
	if key == "" {
		return "", nil
	}
	sum := sha256.Sum256([]byte(c.token.Subject + "\x00" + key))
	return hex.EncodeToString(sum[:16]), nil
}

// bodyHash tells a request that is sent again from another.
func (c *call) bodyHash() []byte {
	sum := sha256.Sum256(c.body)
	return sum[:]
}

// requestHash is bodyHash for a request whose path and query say what it does, too.
func (c *call) requestHash() []byte {
	sum := sha256.Sum256(fmt.Append(c.bodyHash(), c.Method, " ", c.URL.RequestURI()))
	return sum[:]
}

// decide is submit for a push that may have a key.
func (s *Server) decide(c *call, push *pb.Push, pack []byte) (router.Answer, error) {
	answer, err := s.submit(c, push, pack)
	// Replicas do not keep this, as a vote on it may depend on what a replica has pruned.
	if answer.Outcome.GetVerdict() == pb.Verdict_MISSING_OBJECT {
		return s.refuse(c, push, rejection(push, answer.Outcome))
	}
	return answer, err
}

// refuse ends a write that cannot be made, unless an earlier one had its key. That may be the very reason why it cannot.
func (s *Server) refuse(c *call, push *pb.Push, why error) (router.Answer, error) {
	refusal, ok := errors.AsType[*types.Error](why)
	if push.Key == "" || !ok || refusal.Status >= http.StatusInternalServerError {
		return router.Answer{}, why
	}
	if refusal.Status != http.StatusBadRequest && refusal != errNoRepo {
		return s.keep(c, push, keptAnswer{refusal.Status, refusal.ErrorBody})
	}
	push.Generation = math.MaxUint64 // Meant for no generation, it can only learn the key's first answer.
	answer, err := s.keep(c, push, keptAnswer{refusal.Status, refusal.ErrorBody})
	if answer.Outcome.GetVerdict() == pb.Verdict_WRONG_GENERATION {
		return router.Answer{}, why
	}
	return answer, err
}

// keep stores an answer under the push's key, unless the key has one. It returns whichever is first.
func (s *Server) keep(c *call, push *pb.Push, answer keptAnswer) (router.Answer, error) {
	text, err := json.Marshal(answer)
	for err == nil && len(text) > maxKeptAnswerBytes && len(answer.Body.Conflicts) > 0 {
		answer.Body.Conflicts = answer.Body.Conflicts[:len(answer.Body.Conflicts)/2]
		text, err = json.Marshal(answer)
	}
	if err != nil {
		return router.Answer{}, err
	}
	if asked, bad := c.generation(); push.Generation == 0 && asked == 0 && bad == nil { // Only an answer that has one outlives an undelete.
		state, _, err := s.stateOf(c)
		if err != nil {
			return router.Answer{}, err
		}
		push.Generation = state.GetMeta().GetGeneration()
	}
	push.Rejected = &pb.Outcome{Verdict: pb.Verdict_ANSWERED, Reason: string(text)}
	return s.submit(c, push, nil)
}

// keptRefusal returns the answer in an ANSWERED outcome, or nil if that is a success.
func keptRefusal(o *pb.Outcome) error {
	var kept keptAnswer
	if err := json.Unmarshal([]byte(o.Reason), &kept); err != nil || kept.Status == http.StatusOK {
		return err
	}
	return &types.Error{Status: kept.Status, ErrorBody: kept.Body}
}

// keyed returns the push with that key in the entry at a position.
func (s *Server) keyed(c *call, key string, position uint64) (*pb.Push, error) {
	place, err := s.Cluster.Locate(c.Context(), c.repo, nil)
	if err != nil {
		return nil, err
	}
	entry, err := router.Entry(c.Context(), s.Cluster, place, position)
	if err != nil {
		return nil, err
	}
	if voted := protocol.KeyedIn(entry, key); voted != nil {
		return voted.Push, nil
	}
	return nil, errors.New("its entry does not have its key")
}
