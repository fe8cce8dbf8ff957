package push

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/git/wire"
)

// updateBytes is the memory that an update takes on its way to the replicas, apart from its name.
const updateBytes = 256

// Receive takes a whole push, and only then has it applied, so a slow client holds no turn.
func (svc *Service) Receive(s *gateway.Session) error {
	in := wire.NewReader(s)
	var unpaid int64
	p, err := wire.ReadPush(in, func(p *wire.Push, u *pb.Update) error {
		if len(p.Updates) > svc.limits.MaxUpdates {
			return svc.tooManyUpdates()
		}
		// A short list is read whole even under overload, so that each update gets its answer.
		if unpaid += updateBytes + 2*int64(len(u.Ref)); unpaid < gateway.SessionBytes {
			return nil
		}
		owed := unpaid
		unpaid = 0
		return s.Memory.Take(owed)
	})
	if len(p.Updates) == 0 {
		return err
	}
	w := &write{
		repo: s.Repo, prefixes: s.Prefixes, options: p.Options,
		push: &pb.Push{Pusher: s.Subject, Updates: p.Updates},
	}
	if s.Transfer {
		w.push.Op, w.push.Pusher = pb.Op_OP_UPDATE, s.Subject+types.ImportSuffix
	}
	if err == nil {
		err = s.Memory.Take(gateway.SessionBytes + unpaid + int64(p.OptionBytes))
	}
	if err == nil && p.HasPack() {
		defer w.pack.discard()
		err = svc.receivePack(s, p.IDBytes, &w.pack)
	}
	if err != nil {
		answer := failed(err)
		svc.record(w, answer, 0)
		s.Interrupt(p.AppendMessage(nil, wire.BandProgress, "error: "+err.Error()))
		return report(s, p, answer, "")
	}
	keepAlive := startKeepAlive(s, p)
	w.submitting = keepAlive.begin
	answer := svc.write(s.Ctx, w)
	keepAlive.stop()
	if answer.Outcome.GetVerdict() == pb.Verdict_STALE {
		svc.Advertiser.Lost(s)
	}
	return report(s, p, answer, w.message)
}

// report tells a pusher how its push ended.
func report(s *gateway.Session, p *wire.Push, answer router.Answer, message string) error {
	r := wire.Report{Message: message}
	switch {
	case answer.Status == router.Unknown && p.SideBand:
		return s.Answer(p.AppendMessage(nil, wire.BandError, gateway.ErrUnknown.Error()))
	case answer.Status == router.Unknown:
		return gateway.ErrUnknown
	case answer.Outcome.GetVerdict() != pb.Verdict_ACCEPTED:
		if r.Reason = reasons(p.Updates, answer); !p.Report {
			return errors.New("push failed: " + reasonOf(answer))
		}
	case answer.Outcome.Landed != nil:
		r.Landed = answer.Outcome.Landed
		r.Message = strings.TrimLeft(fmt.Sprintf("%s\nlanded on %s as %x", strings.TrimSpace(message), r.Landed.Ref, r.Landed.New), "\n")
	}
	return s.Answer(p.AppendReport(make([]byte, 0, 256), r))
}

// reasons returns what each reference of a failed push is told.
func reasons(updates []*pb.Update, answer router.Answer) func(ref string) string {
	culprits := map[string]string{}
	for _, seen := range answer.Outcome.GetSeen() {
		if culprits[seen.Name] = "stale info: now at " + hex.EncodeToString(seen.Id); len(seen.Id) == 0 {
			culprits[seen.Name] = "stale info: it does not exist"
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
		return answer.Reason
	}
	reason := cmp.Or(answer.Outcome.Reason, verdictName(answer.Outcome.Verdict))
	if answer.Outcome.Verdict == pb.Verdict_STALE && !strings.HasPrefix(reason, "stale info") {
		return "stale info: " + reason
	}
	return reason
}
