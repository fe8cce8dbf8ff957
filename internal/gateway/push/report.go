package push

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
)

// report tells a pusher how its push ended.
func report(s *gateway.Session, p *wire.Push, answer router.Answer, message string) error {
	r := wire.Report{Message: message}
	switch {
	case answer.Status == router.Unknown:
		return reportUnknown(s, p, "", gateway.ErrUnknown)
	case answer.Status == router.Refused && s.MayBeCopy: // The first send may even be in flight still.
		return reportUnknown(s, p, message, refusedCopy(reasonOf(answer)))
	case answer.Outcome.GetVerdict() != pb.Verdict_ACCEPTED:
		if !p.Report {
			return unreported(p, answer)
		}
		if answer.Status == router.Refused {
			answer.Err = errors.New(gateway.Explain(request.From(s.Ctx), answer.Err))
		}
		r.Reason = reasons(p.Updates, answer)
	case answer.Outcome.Landed != nil:
		r.Landed = cmp.Or(answer.Outcome.LandedBefore, answer.Outcome.Landed)
		r.Message = joinLines(message, answer.Outcome.Reason, fmt.Sprintf("landed on %s as %x", r.Landed.Ref, r.Landed.New))
	}
	return s.Answer(p.AppendReport(make([]byte, 0, 256), r))
}

// unreported returns the error for a failed push that asked for no report. Its kind says whose fault that is, and so gives the HTTP status.
func unreported(p *wire.Push, answer router.Answer) error {
	if answer.Status == router.Refused {
		return fmt.Errorf("push failed: %w", answer.Err)
	}
	return wire.Error("push failed: " + reasons(p.Updates, answer)(culprit(p.Updates, answer.Outcome)))
}

// reportUnknown sends no report, as either would claim too much.
func reportUnknown(s *gateway.Session, p *wire.Push, message string, why error) error {
	if !p.SideBand {
		return why
	}
	out := p.AppendMessage(nil, wire.BandProgress, message)
	return s.Answer(p.AppendMessage(out, wire.BandError, gateway.Explain(request.From(s.Ctx), why)))
}

// joinLines puts those texts that are not empty one below another.
func joinLines(texts ...string) (joined string) {
	for _, text := range texts {
		joined = strings.TrimSpace(joined + "\n" + text)
	}
	return joined
}

var plainName = regexp.MustCompile(`^[\w./+@-]+$`)

// landingHint tells a pusher who has lost the race for a branch how to land instead. It is empty for any other end.
func landingHint(updates []*pb.Update, o *pb.Outcome) string {
	if len(updates) != 1 || len(o.GetSeen()) != 1 || len(o.Seen[0].Id) == 0 || len(atOwnValue(updates, o)) > 0 {
		return ""
	}
	branch, isBranch := strings.CutPrefix(updates[0].Ref, policy.Branches)
	if !isBranch || len(updates[0].New) == 0 {
		return ""
	}
	refspec := "HEAD:" + policy.Landings + branch
	if !plainName.MatchString(branch) {
		refspec = "'" + strings.ReplaceAll(refspec, "'", `'\''`) + "'"
	}
	return "hint: another push came first. To have the server rebase your commits, run:\nhint:   git push origin " + refspec
}

const (
	alreadyThere = "already at your value: an earlier send of this push may have applied; fetch to see"
	movedOn      = "already at your value: or moved on from it, as an earlier send of this push may have applied; fetch to see"
)

// isPlainLoss reports whether a push has lost a race, and its references' values give no sign of an earlier send.
func isPlainLoss(push *pb.Push, o *pb.Outcome) bool {
	return o.GetVerdict() == pb.Verdict_STALE && push.Op != pb.Op_OP_LAND && (len(atOwnValue(push.Updates, o)) == 0 || !mayBeResent(push.Updates, o))
}

// seenValues returns the present values of the references that a push lost.
func seenValues(o *pb.Outcome) map[string][]byte {
	seen := map[string][]byte{}
	for _, ref := range o.GetSeen() {
		seen[ref.Name] = ref.Id
	}
	return seen
}

// atOwnValue returns the references that a lost push found at the values that it would give them.
func atOwnValue(updates []*pb.Update, o *pb.Outcome) map[string]bool {
	if o.GetVerdict() != pb.Verdict_STALE || len(o.Seen) == 0 {
		return nil
	}
	seen, own := seenValues(o), map[string]bool{}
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
	if answer.Outcome.GetReason() == movedOn {
		return func(string) string { return movedOn }
	}
	culprits, seen := map[string]string{}, seenValues(answer.Outcome)
	for _, u := range updates {
		if present, stale := seen[u.Ref]; stale {
			culprits[u.Ref] = wire.LostRace(u.Ref, present, u.Old)
		}
	}
	if mayBeResent(updates, answer.Outcome) {
		for ref := range atOwnValue(updates, answer.Outcome) {
			culprits[ref] = alreadyThere
		}
	}
	if !slices.ContainsFunc(updates, func(u *pb.Update) bool { return culprits[u.Ref] != "" }) {
		culprits[culprit(updates, answer.Outcome)] = reasonOf(answer)
	}
	return func(ref string) string { return cmp.Or(culprits[ref], "atomic push failed") }
}

// culprit returns the reference that a failure names, or else the push's first.
func culprit(updates []*pb.Update, o *pb.Outcome) string {
	named := slices.IndexFunc(updates, func(u *pb.Update) bool { return u.Ref == o.GetRef() })
	return updates[max(named, 0)].Ref
}

func reasonOf(answer router.Answer) string {
	if answer.Status != router.Decided {
		return answer.Err.Error()
	}
	if answer.Outcome.Verdict == pb.Verdict_STALE {
		return cmp.Or(answer.Outcome.Reason, "stale info: a reference did not hold the expected value")
	}
	return cmp.Or(answer.Outcome.Reason, verdictName(answer.Outcome.Verdict))
}
