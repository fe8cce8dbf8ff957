package push

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/policy"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// This file is the gateway's half of rule 26. It gives each submission the position that its request saw, and stores a fence for each
// refusal that would otherwise leave an earlier send of the same write free to apply.

// backdateAfter is how long a request may have been on this machine, other than at the gate, before its first look no longer stands for its arrival.
const backdateAfter = time.Second

// errEarly ends a write that fits the repository only by what has happened since its request arrived.
var errEarly = errors.New("the write could not have applied when it arrived")

// send submits a push that names the position which w's request has seen.
func (w *write) send(push *pb.Push, pack []byte) router.Answer {
	if push.Rules.Version >= protocol.Level14 && push.Rejected == nil {
		seen, err := w.seen()
		if errors.Is(err, errEarly) {
			return decided(policy.Overtaken(), seen)
		} else if err != nil {
			return failed(err)
		}
		push.Seen = &seen
	}
	answer := w.Repos.Cluster.Submit(w.ctx, w.sender, w.repo, push, pack)
	if answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED {
		w.sender.Wrote(w.repo, answer.Position)
	}
	return answer
}

// seen returns the position that w's request has seen, and looks if it has not.
func (w *write) seen() (uint64, error) {
	seen, found := w.sender.Seen(w.repo)
	if !found {
		if err := w.look(); err != nil {
			return 0, err
		}
		seen, _ = w.sender.Seen(w.repo)
	}
	if seen.Waited-request.From(w.ctx).Queued() < backdateAfter {
		return seen.Position, nil
	}
	arrivedMs := w.nowMs() - time.Since(seen.Arrived).Milliseconds()
	earlier, err := w.positionAt(arrivedMs, seen.Position)
	if err != nil {
		return seen.Position, nil //nolint:nilerr // A repository that is too damaged to show its history must still take a purge.
	}
	w.sender.Fix(w.repo, earlier)
	if earlier < seen.Position && w.cameEarly(earlier, arrivedMs) {
		return earlier, errEarly
	}
	return earlier, nil
}

// positionAt is for a request that has waited unread, as it does for a paused gateway. A proxy may hide that its client has
// long since sent it again, so it names the last entry from before it came. A wrong clock at worst has it refused, or gains nothing.
func (w *write) positionAt(arrivedMs int64, seen uint64) (uint64, error) {
	place, err := w.Repos.Cluster.Locate(w.ctx, w.repo, nil)
	if err != nil {
		return 0, err
	}
	return router.SearchEntries(w.ctx, w.Repos.Cluster, place, min(seen, place.Position), func(e *pb.Entry) bool {
		return e.TimeMs <= arrivedMs
	})
}

// cameEarly reports whether the repository has got w's name, or a value that its client expects, only since the request arrived.
// The replicas take both to have held at the position that it names, but the gateway has checked them only at a later one.
// So a purge would hit a repository that was renamed to its name meanwhile, and a push that had lost would apply once its rival was undone.
//
// An entry has the date of the latest clock, so this goes by each push's own. Or one wrong clock would refuse every slow push after another.
func (w *write) cameEarly(position uint64, arrivedMs int64) (early bool) {
	movesToExpected := policy.MovesToExpected(w.push)
	choseValues := w.sender.ChoseOldValues && w.push.Key == "" && w.push.Op != pb.Op_OP_LAND
	byFormerName := w.session != nil && w.session.Route.Moved()
	makesFit := func(later *pb.Voted) bool {
		if later.Outcome.Verdict != pb.Verdict_ACCEPTED || later.Push.TimeMs <= arrivedMs {
			return false
		}
		return later.Push.Op == pb.Op_OP_NAME && !byFormerName && w.push.Key == "" || choseValues && movesToExpected(later)
	}
	// If the search fails, the replicas still judge by the position.
	_ = w.searchBack(func(e *pb.Entry) bool {
		early = early || e.Position > position && slices.ContainsFunc(e.Pushes, makesFit)
		return early || e.Position <= position+1
	})
	return early
}

func (w *write) look() error {
	place, err := w.Repos.Cluster.Locate(w.ctx, w.repo, nil)
	if err == nil {
		w.sender.Saw(w.repo, place.Position)
	}
	return err
}

// mayRenew reports whether a write that has been overtaken may look again. What overtook it may have come before its request did.
func (w *write) mayRenew(answer router.Answer) bool {
	if answer.Outcome.GetVerdict() != pb.Verdict_OVERTAKEN {
		return false
	}
	seen, _ := w.sender.Seen(w.repo)
	return seen.Renewable
}

// fence follows an answer that has refused w for a reason that may pass, such as a webhook's no. The client takes that to settle
// its earlier send, so it is given only once an entry has overtaken that.
func (w *write) fence() {
	webhookFailed := errors.Is(w.answer.Err, gateway.ErrWebhookFailed)
	// If the API has made the pack, it makes another, which a fence would overtake. If there is a key, it stores the answer under that.
	lacksObject := w.answer.Outcome.GetVerdict() == pb.Verdict_MISSING_OBJECT && w.push.Key == "" && w.push.ComputedFrom == nil
	if !webhookFailed && !lacksObject && !w.unfenced || w.table || w.Rules() < protocol.Level14 {
		return
	}
	refused := w.submission()
	if answer := w.send(policy.FenceFor(refused, reasonOf(w.answer)), nil); answer.Status != router.Decided {
		w.answer = router.Answer{Status: router.Refused, Err: answer.Err}
	}
}
