package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"quorate/internal/client"
	"quorate/internal/gateway/refs"
	"quorate/internal/git"
	"quorate/internal/protocol"
)

// maxAttempts bounds how often a push is submitted again because the repository's settings changed under it.
const maxAttempts = 4

// write is a push on its way to the cluster.
type write struct {
	repo string
	// push is never sent itself: each submission is a copy.
	push     *protocol.Push
	pack     pack
	prefixes []string
	options  []string
	// approved is the pre-receive webhook that has said yes.
	approved *protocol.Webhook
	// message is that webhook's word to the pusher.
	message string
}

// Write implements api.Repos.
func (g *Gateway) Write(ctx context.Context, repo string, push *protocol.Push) client.Answer {
	return g.write(ctx, &write{repo: repo, push: push})
}

// write is the one way to change a repository.
func (g *Gateway) write(ctx context.Context, w *write) (answer client.Answer) {
	defer func(start time.Time) { g.record(w, answer, time.Since(start)) }(time.Now())
	w.push.Pack = w.pack.about
	w.push.Rules = &protocol.Rules{
		Version:        g.Rules(),
		MaxObjectBytes: g.limits.MaxObjectBytes, MaxObjects: g.limits.MaxObjects, MaxDeltaDepth: g.limits.MaxDeltaDepth,
		MaxExpandedBytes: g.limits.MaxExpandedBytes, MaxTreeDepth: g.limits.MaxTreeDepth,
	}
	if op := w.push.Op; op != protocol.Op_OP_PUSH && op != protocol.Op_OP_UPDATE {
		return g.Cluster.Push(w.repo, w.push, nil)
	}
	if rejection := g.validate(w.push); rejection != nil {
		return decided(rejection, 0)
	}
	return g.update(ctx, w)
}

// update applies a valid change of references. A cached view may say "go on",
// as the replicas check that its generation and settings still hold. Only a
// current view may say "no", or cause a webhook to be asked or a pack to be staged.
func (g *Gateway) update(ctx context.Context, w *write) client.Answer {
	if view := g.refs.Peek(w.repo); view != nil && preReceive(view) == nil && w.judge(view) == nil && !w.pack.staged(view) {
		if answer, final := g.submit(w, view.State.Meta); final {
			return answer
		}
	}
	for range maxAttempts {
		place, view, err := g.current(ctx, w.repo)
		if err != nil {
			return failed(err)
		}
		rejection := w.judge(view)
		if w.push.Key != "" && view.State.Exists() && (rejection != nil || preReceive(view) != nil) {
			// An earlier push with this key has the last word. Meant for no generation, w can only learn its answer.
			if answer, final := g.submit(w, &protocol.Meta{Generation: math.MaxUint64}); final {
				return answer
			}
		}
		if rejection != nil {
			return decided(rejection, view.State.Position)
		}
		if err := g.approve(ctx, w, view); err != nil {
			return failed(err)
		}
		if err := g.stage(ctx, w, place, view); err != nil {
			return failed(err)
		}
		if answer, final := g.submit(w, view.State.Meta); final {
			return answer
		}
	}
	return failed(errors.New("busy: the repository's settings keep changing, try again shortly"))
}

// submit has the replicas vote on w. The answer is not final if meta, by which w was let through, no longer holds.
func (g *Gateway) submit(w *write, meta *protocol.Meta) (answer client.Answer, final bool) {
	p := w.push
	answer = g.Cluster.Push(w.repo, &protocol.Push{
		Op: p.Op, Pusher: p.Pusher, TimeMs: p.TimeMs, Updates: p.Updates, Pack: p.Pack, Rules: p.Rules, Key: p.Key,
		Generation: meta.Generation, OldSettings: cmp.Or(meta.Settings, noSettings),
	}, w.pack.inline)
	o := answer.Outcome
	outdated := o.GetVerdict() == protocol.Verdict_WRONG_GENERATION ||
		(o.GetVerdict() == protocol.Verdict_STALE && o.Ref == "" && len(o.Seen) == 0)
	return answer, !outdated
}

var noSettings = &protocol.Settings{}

// stage hands a spooled pack to the replicas, once.
func (g *Gateway) stage(ctx context.Context, w *write, place client.Place, view *refs.View) error {
	if !w.pack.staged(view) || w.pack.spool == nil {
		return nil
	}
	spool := w.pack.spool
	w.pack.spool = nil // Stage closes it.
	return g.Bulk.Stage(ctx, g.Map.Config(g.Map.Group(w.repo)), w.repo, place.Position, w.push, spool)
}

func decided(outcome *protocol.Outcome, position uint64) client.Answer {
	return client.Answer{Status: client.Decided, Outcome: outcome, Position: position}
}

// failed returns the answer to a push that err stopped before it could apply.
func failed(err error) client.Answer {
	if rejection, ok := errors.AsType[*git.Rejection](err); ok {
		return decided(&protocol.Outcome{Verdict: rejection.Verdict, Reason: rejection.Reason}, 0)
	}
	if clientsFault(err) {
		return decided(&protocol.Outcome{Verdict: protocol.Verdict_INVALID, Reason: err.Error()}, 0)
	}
	return client.Answer{Status: client.Refused, Reason: err.Error()}
}
