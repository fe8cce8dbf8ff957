package push

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/race"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/streams"
)

// An inline pack is checked in its turn, where one that expanded to more would hold up others.
const maxInlineExpandedBytes = 32 << 20

var noSettings = &pb.Settings{}

// administer submits a write that is no update of references, such as a creation or a change of settings.
func (w *write) administer() progress {
	w.push.Rules, w.push.TimeMs = w.rules(nil), w.nowMs()
	op := w.push.Op
	if op == pb.Op_OP_PUSH || op == pb.Op_OP_UPDATE {
		return nextStep
	}
	answer := w.send(w.push, nil)
	for w.mayRenew(answer) {
		if err := w.look(); err != nil {
			return w.fail(err)
		}
		answer = w.send(w.push, nil)
	}
	if outcomeOf(answer) != request.OK {
		return w.end(answer)
	}
	endsLease := gateway.EndsLease(w.push) && !protocol.IsStage(w.repo)
	if endsLease || op == pb.Op_OP_CONFIGURE {
		_, _, _ = w.Repos.Refs.Current(w.ctx, w.repo, refs.Names()) // So that this gateway's stale reads heed it. The write holds either way.
	}
	if endsLease {
		time.Sleep(gateway.ReadLease) // Only the API makes such writes, and it runs off the loop.
	}
	return w.end(answer)
}

// stagePack hands a spooled pack to the replicas, once for each configuration of their group.
func (w *write) stagePack() progress {
	if !w.pack.about.GetStaged() || w.pack.stagedFor != nil && !w.stranded() {
		return nextStep
	}
	defer request.From(w.ctx).Start(request.Stage).Stop()
	err := offloop.Do(func() error { return w.stage(w.ctx, w.repo, w.place.Position, w.submission(), &w.pack) })
	switch {
	case err == nil:
		return w.checkQuota() // Only now is the pack's stored size known.
	case errors.Is(err, streams.ErrUnavailable) && w.stranded():
		return nextAttempt
	}
	return w.fail(err)
}

// stranded reports whether the group has moved since w's pack was sent to it.
func (w *write) stranded() bool {
	return w.pack.stagedFor != nil && w.pack.stagedFor != w.Map.Config(w.pack.stagedFor.Group)
}

// submit has the replicas vote. It asks for another attempt if the view no longer holds, or if the pack may fare better staged, or staged anew.
func (w *write) submit() progress {
	w.cached = false // From here on no answer rests on the view.
	w.sender.Saw(w.repo, w.view.State.Position)
	push, meta := w.submission(), w.view.State.Meta
	push.Generation, push.OldSettings, push.Allowance = meta.Generation, cmp.Or(meta.Settings, noSettings), w.allowance
	if push.Op == pb.Op_OP_LAND {
		var err error
		if push.SigningKey, err = w.signingKey(w.ctx, meta.Settings); err != nil {
			return w.fail(err)
		}
		if from := w.WatchedFrom(meta); from != 0 {
			push.Rewinds = []*pb.Rewinds{{Ref: push.Updates[0].Ref, WholeFrom: from}}
		}
	}
	var answer router.Answer
	if start, contested := w.start(); contested {
		switch w.rivals.Enter(start) {
		case race.First:
			defer func() { w.rivals.Finish(start, answer.Outcome.GetVerdict()) }()
		case race.Beaten:
			return nextAttempt
		case race.Open:
		}
	}
	// Unless its answer has begun, Git may send the push again, and the pusher would be told only what became of the copy.
	w.keepAlive.Begin()
	answer = w.send(push, w.pack.inline)
	switch o := answer.Outcome; {
	case o.GetVerdict() == pb.Verdict_OVER_QUOTA:
		return w.rejectForRoom(w.overQuota(), &pb.State{Meta: meta, Position: answer.Position})
	case o.GetVerdict() == pb.Verdict_INVALID && o.Ref == "" && protocol.IsInline(push.Pack):
		w.pack.demote()
		return nextAttempt
	case needsNewView(push, o), w.mayRenew(answer), answer.Status == router.Refused && w.stranded():
		return nextAttempt
	}
	return w.end(answer)
}

// start returns where a push begins that others may be racing. Rivals may list their references in any order, so it is the least that changes.
// The replicas must see a keyed push lose. And one that has waited before does not use up its attempts by waiting again.
func (w *write) start() (_ race.Start, contested bool) {
	var least *pb.Update
	for _, u := range w.push.Updates {
		if !bytes.Equal(u.Old, u.New) && (least == nil || u.Ref < least.Ref) {
			least = u
		}
	}
	contested = least != nil && w.push.Op == pb.Op_OP_PUSH && w.push.Key == "" && w.attempts < 2
	return race.Start{Repo: w.repo, Ref: least.GetRef(), Old: git.IDOf(least.GetOld())}, contested
}

// needsNewView reports whether an outcome is not yet the pusher's answer.
func needsNewView(push *pb.Push, o *pb.Outcome) bool {
	if o.GetVerdict() != pb.Verdict_STALE {
		return o.GetVerdict() == pb.Verdict_WRONG_GENERATION
	}
	settingsChanged := o.Ref == "" && len(o.Seen) == 0
	// A coordinator may name only one stale reference. A current view shows them all.
	return settingsChanged || push.Key == "" && len(atOwnValue(push.Updates, o)) > 0 && !mayBeResent(push.Updates, o)
}

// signingKey returns the id of the key that a landing names, or nil if the cluster has none and these settings need none.
func (svc *Service) signingKey(ctx context.Context, settings *pb.Settings) (_ []byte, err error) {
	key, found := svc.Signing.Current()
	switch {
	case found:
	case !protocol.Signs(settings):
		return nil, nil
	default:
		err = offloop.Do(func() (err error) {
			key, err = svc.Signing.Ensure(ctx)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("the key that signs commits could not be made: %w", err)
		}
	}
	return key.ID(), nil
}

func (w *write) submission() *pb.Push {
	p := w.push
	rules := w.rules(w.pack.about)
	// History that is imported or restored cannot be put right afterwards.
	rules.Lenient = w.transfer && w.pack.about != nil
	return &pb.Push{
		Op: p.Op, Pusher: p.Pusher, Issuers: p.Issuers, TimeMs: w.nowMs(), Updates: p.Updates, Key: p.Key, ComputedFrom: p.ComputedFrom,
		OnBehalfOf: p.OnBehalfOf, Options: w.options, Pack: w.pack.about, Rules: rules, Staging: p.Staging, Name: p.Name, Credentials: p.Credentials,
		Restores: w.restores,
	}
}

// nowMs dates a write. Its key and its place in history expire by that, so it is several machines' time, as for credentials.
func (svc *Service) nowMs() int64 { return svc.Access.Now().UnixMilli() }

// rules returns how a push with that pack is checked. The replicas inflate
// the pack anyway, so a tight limit finds a costly one at no cost to the rest.
func (svc *Service) rules(pack *pb.Pack) *pb.Rules {
	l := svc.limits
	rules := &pb.Rules{
		Version: svc.Rules(), MaxObjectBytes: uint64(l.MaxObjectBytes), MaxObjects: l.MaxObjects,
		MaxDeltaDepth: l.MaxDeltaDepth, MaxExpandedBytes: uint64(l.MaxExpandedBytes), MaxTreeDepth: l.MaxTreeDepth,
	}
	if protocol.IsInline(pack) && (l.MaxExpandedBytes == 0 || l.MaxExpandedBytes > maxInlineExpandedBytes) {
		rules.MaxExpandedBytes = maxInlineExpandedBytes
	}
	return rules
}
