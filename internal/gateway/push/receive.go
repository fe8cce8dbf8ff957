package push

import (
	"quorate/internal/api/types"
	"quorate/internal/gateway"
	"quorate/internal/gateway/advertise"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/request"
	"quorate/internal/git/wire"
	"quorate/internal/protocol/pb"
)

const (
	// updateBytes is the memory that an update takes on its way to the replicas, apart from its name.
	updateBytes = 256
	// maxLoopUpdates is the most updates that are checked and reported on the event loop.
	maxLoopUpdates = 256
)

// Receive takes a whole push, and only then has it applied, so a slow client holds no turn.
func (svc *Service) Receive(s *gateway.Session) error {
	receiving := request.From(s.Ctx).Start(request.Receive)
	in := wire.NewReader(s)
	defer in.Release()
	var unpaid int64
	p, err := wire.ReadPush(in, func(p *wire.Push, u *pb.Update) error {
		if len(p.Updates) > svc.limits.MaxUpdates {
			return svc.tooManyUpdates()
		}
		// A short list is read whole even under overload, so that each update gets its answer.
		unpaid += updateBytes + 2*int64(len(u.Ref))
		if unpaid < gateway.SessionBytes {
			return nil
		}
		owed := unpaid
		unpaid = 0
		return s.Memory.Take(owed)
	})
	if len(p.Updates) == 0 {
		receiving.Stop()
		return err
	}
	s.NoteAgent(p.Agent)
	svc.Advertiser.Pushing(s)
	w := &write{
		Service: svc, ctx: s.Ctx, session: s, prefixes: s.Prefixes, options: p.Options,
		transfer: s.Transfer, restores: s.Restores, staged: s.Staged,
		push: &pb.Push{Pusher: s.Subject, Issuers: s.Issuers, Updates: p.Updates},
	}
	w.own.Conn, w.own.Recheck, w.own.ChoseOldValues, w.sender = s.Ctx, w.recheck, true, &w.own
	w.own.Sent = request.From(s.Ctx).PassedOnAt
	if w.follow(); s.Transfer {
		w.push.Op, w.push.Generation = pb.Op_OP_UPDATE, s.Generation
	}
	if s.Imports {
		w.push.Pusher += types.ImportSuffix
	}
	if err == nil {
		err = s.Memory.Take(gateway.SessionBytes + unpaid + int64(p.OptionBytes))
	}
	if err == nil && p.HasPack() {
		defer w.pack.discard()
		err = svc.receivePack(s, p.IDBytes, &w.pack, func() { w.beginUpload(s.Writable) })
	}
	receiving.Stop()
	if err != nil {
		w.answer = failed(err)
		w.record()
		s.Interrupt(p.AppendMessage(nil, wire.BandProgress, "error: "+gateway.Explain(request.From(s.Ctx), err)))
		return report(s, p, w.answer, "")
	}
	if err := s.CheckRights(); err != nil {
		w.answer = failed(err)
		w.record()
		return report(s, p, w.answer, "")
	}
	if len(p.Updates) > maxLoopUpdates {
		return offloop.Do(func() error { return svc.apply(s, p, w) })
	}
	return svc.apply(s, p, w)
}

// recheck is the Recheck of a Git client.
func (w *write) recheck() (*pb.Credential, error) {
	if err := w.session.CheckRights(); err != nil {
		return nil, err
	}
	for _, u := range w.push.Updates {
		if err := w.session.Writable.Check(u.Ref); err != nil {
			return nil, err
		}
	}
	return w.session.Credential(), nil
}

// apply submits a push that has been read, and reports what became of it.
func (svc *Service) apply(s *gateway.Session, p *wire.Push, w *write) error {
	w.follow()
	w.keepAlive = startKeepAlive(s, p)
	defer w.keepAlive.Stop() // After a panic, a write would end the process.
	answer := w.run()
	if !s.Stateful && isPlainLoss(w.push, answer.Outcome) && w.mayHaveApplied(s.MayBeCopy) {
		answer.Outcome = &pb.Outcome{Verdict: pb.Verdict_STALE, Reason: movedOn}
	}
	// A webhook may yet agree to a first send that is waiting for it. Every other rule would stop that too.
	inDoubt := s.MayBeCopy && isRejection(answer) && (w.declined || !svc.leftNoTrace(s.Ctx, w))
	w.keepAlive.Stop()
	svc.Advertiser.Pushed(s, p.Updates, answer.Outcome.GetVerdict())
	if inDoubt {
		return reportUnknown(s, p, w.message, refusedCopy(reasonOf(answer)))
	}
	if w.callAfter != nil && p.SideBand {
		w.message = joinLines(w.message, w.awaitOutput())
	}
	if w.view != nil && w.view.State.GetMeta().GetSettings().GetLanding() {
		w.message = joinLines(w.message, landingHint(p.Updates, answer.Outcome))
	}
	if p.SideBand && !p.Quiet && answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED { // Git is quiet unless a person is watching.
		w.message = joinLines(w.message, advertise.SlowPushHint(s, w.view))
	}
	return report(s, p, answer, w.message)
}
