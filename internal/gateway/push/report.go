package push

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
)

// report tells a pusher how its push ended.
func report(s *gateway.Session, p *wire.Push, answer router.Answer, message string) error {
	r := wire.Report{Message: message}
	switch {
	case answer.Status == router.Unknown && p.SideBand:
		return s.Answer(p.AppendMessage(nil, wire.BandError, gateway.Explain(request.From(s.Ctx), gateway.ErrUnknown)))
	case answer.Status == router.Unknown:
		return gateway.ErrUnknown
	case answer.Outcome.GetVerdict() != pb.Verdict_ACCEPTED:
		if answer.Status == router.Refused {
			answer.Err = errors.New(gateway.Explain(request.From(s.Ctx), answer.Err))
		}
		r.Reason = reasons(p.Updates, answer)
		if !p.Report {
			return errors.New("push failed: " + reasonOf(answer))
		}
	case answer.Outcome.Landed != nil:
		r.Landed = answer.Outcome.Landed
		r.Message = strings.TrimLeft(fmt.Sprintf("%s\nlanded on %s as %x", strings.TrimSpace(message), r.Landed.Ref, r.Landed.New), "\n")
	}
	return s.Answer(p.AppendReport(make([]byte, 0, 256), r))
}

const alreadyThere = "already at your value: an earlier send of this push may have applied; fetch to see"

// atOwnValue returns the references that a lost push found at the values that it would give them.
func atOwnValue(updates []*pb.Update, o *pb.Outcome) map[string]bool {
	if o.GetVerdict() != pb.Verdict_STALE || len(o.Seen) == 0 {
		return nil
	}
	seen, own := map[string][]byte{}, map[string]bool{}
	for _, ref := range o.Seen {
		seen[ref.Name] = ref.Id
	}
	for _, u := range updates {
		if id, stale := seen[u.Ref]; stale && bytes.Equal(id, u.New) {
			own[u.Ref] = true
		}
	}
	return own
}

// mayBeResent reports whether every reference that a lost push would change has left its old value, as after an earlier send.
func mayBeResent(updates []*pb.Update, o *pb.Outcome) bool {
	changes := 0
	for _, u := range updates {
		if !bytes.Equal(u.Old, u.New) {
			changes++
		}
	}
	return len(o.GetSeen()) >= changes
}

// reasons returns what each reference of a failed push is told.
func reasons(updates []*pb.Update, answer router.Answer) func(ref string) string {
	culprits := map[string]string{}
	for _, seen := range answer.Outcome.GetSeen() {
		culprits[seen.Name] = "stale info: it does not exist"
		if len(seen.Id) > 0 {
			culprits[seen.Name] = "stale info: now at " + hex.EncodeToString(seen.Id)
		}
	}
	if mayBeResent(updates, answer.Outcome) {
		for ref := range atOwnValue(updates, answer.Outcome) {
			culprits[ref] = alreadyThere
		}
	}
	if !slices.ContainsFunc(updates, func(u *pb.Update) bool { return culprits[u.Ref] != "" }) {
		named := slices.IndexFunc(updates, func(u *pb.Update) bool { return u.Ref == answer.Outcome.GetRef() })
		culprits[updates[max(named, 0)].Ref] = reasonOf(answer)
	}
	return func(ref string) string { return cmp.Or(culprits[ref], "atomic push failed") }
}

func reasonOf(answer router.Answer) string {
	if answer.Status != router.Decided {
		return answer.Err.Error()
	}
	reason := cmp.Or(answer.Outcome.Reason, verdictName(answer.Outcome.Verdict))
	if answer.Outcome.Verdict == pb.Verdict_STALE && !strings.HasPrefix(reason, "stale info") {
		return "stale info: " + reason
	}
	return reason
}
