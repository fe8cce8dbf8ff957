package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/sender"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// Every change to a repository takes these steps, until one of them answers it.
var (
	// firstSteps need nothing of the repository.
	firstSteps = []step{
		(*write).checkLimits,
		(*write).administer,
		(*write).checkNames,
		(*write).checkRights,
		(*write).findInStage,
	}
	// attemptSteps rest on one view of the repository. They begin again if its settings, size or members change meanwhile.
	attemptSteps = []step{
		(*write).readView,
		(*write).checkPolicy,
		(*write).lookUpKey,
		(*write).checkQuota,
		(*write).claimRoom,
		(*write).stagePack, // Before the webhooks, as they may read it.
		(*write).checkPointers,
		(*write).askWebhooks,
		(*write).submit,
	}
)

const maxAttempts = 5

var errUnsettled = fmt.Errorf("%w: the repository's settings, size or members keep changing, try again shortly", admission.ErrBusy)

type step func(*write) progress

// progress is what follows a step.
type progress int

const (
	nextStep progress = iota
	nextAttempt
	answered
)

// write is a push on its way to the cluster.
type write struct {
	*Service
	ctx context.Context
	// repo is the stored name. Name is the present one, if the push does not have it.
	repo, name string
	// push is what the client asked for. Each submission is made from it.
	push     *pb.Push
	pack     pack
	prefixes []string
	writable auth.Writable
	options  []string
	// transfer says that an admin is importing or restoring. Restores and staged are the session's.
	transfer, restores, staged bool
	// table says that this gateway is writing one, which no webhook is asked about.
	table bool
	// session, unless nil, is asked for another route if the repository turns out to have been renamed.
	session *gateway.Session
	// sender is the request's, or else own.
	sender *sender.Sender
	own    sender.Sender
	// keepAlive, unless nil, begins the client's answer before the push can apply.
	keepAlive *gateway.KeepAlive

	// claim is nil unless the pack has been given room under a tenant's limit.
	claim *tenancy.Claim

	attempts int
	attempt
	// approved has the pre-receive webhooks that have said yes, and approvedIn is the generation that they were asked about.
	approved   []*pb.Webhook
	approvedIn uint64
	// callAfter, unless nil, is one of those, which has more to tell the pusher once the push has applied.
	callAfter *pb.Webhook
	// declined says that one has said no, and message is their word to the pusher.
	declined bool
	message  string
	answer   router.Answer
	// unfenced says that the gateway has refused it for a reason that may pass, and that the repository has no record of that.
	unfenced bool
}

// attempt is what one pass over attemptSteps has found.
type attempt struct {
	view *refs.View
	// cached says that the view may be old, and that there is no place. Such a view may let a push go on, as the replicas
	// check that its generation and settings still hold. It may not refuse one, or cause a webhook to be asked or a pack to be staged.
	cached bool
	place  router.Place
	// rejectedAtPlace says that the push has lost to what the repository was at place, so no later entry bears on its answer.
	rejectedAtPlace bool
	// allowance is nil if no quota applies.
	allowance *pb.Allowance
	usage     usage
}

// Write implements handlers.Repos.
func (svc *Service) Write(ctx context.Context, repo string, push *pb.Push, pack []byte) router.Answer {
	return (&write{Service: svc, ctx: ctx, repo: repo, push: push}).runWith(pack)
}

// WriteTable implements tables.Repos.
func (svc *Service) WriteTable(ctx context.Context, repo string, push *pb.Push, pack []byte) router.Answer {
	return (&write{Service: svc, ctx: ctx, repo: repo, push: push, table: true}).runWith(pack)
}

// presentName returns the name by which tenants and webhooks know the repository.
func (w *write) presentName() string {
	if w.name != "" || w.push.Name == protocol.AnyName {
		return cmp.Or(w.name, w.repo)
	}
	return cmp.Or(w.push.Name, w.repo)
}

// runWith is run for a write that the gateway has made itself, as a part of another request.
func (w *write) runWith(pack []byte) router.Answer {
	var r *request.Request
	w.ctx, r = w.Requests.BeginPart(w.ctx, request.Write, w.presentName())
	defer r.Finish()
	defer w.pack.discard()
	if w.sender = r.Sender; w.sender == nil || w.table { // A table's write is for many clients, each of which has been checked.
		w.sender = &w.own
	}
	if int64(len(pack)) > int64(w.limits.MaxPackBytes) {
		return failed(w.packTooLarge())
	}
	if len(pack) > 0 {
		w.pack.about, w.pack.inline = protocol.InlinePack(pack), pack
	}
	if len(pack) > protocol.MaxInlinePackBytes {
		w.pack.demote()
	}
	return w.run()
}

// run takes the steps, and records the answer.
func (w *write) run() router.Answer {
	for progress := w.take(firstSteps); progress != answered; w.attempts++ {
		if w.attempts < maxAttempts {
			progress = w.take(attemptSteps)
		} else {
			progress = w.fail(errUnsettled)
		}
		if progress == answered && w.session != nil && w.answer.Outcome.GetVerdict() == pb.Verdict_RENAMED {
			progress = w.reroute()
		}
	}
	w.fence()
	w.record()
	w.chargeTenants()
	return w.answer
}

// follow has w go where its session's route leads, with the rights that the client has there.
func (w *write) follow() {
	s := w.session
	w.repo, w.name, w.push.Name, w.writable = s.Repo, s.Name(), s.Route.PushName(), s.Writable
}

// reroute begins again under the repository's present name, if the client may push to that. Nothing that was done under another counts.
func (w *write) reroute() progress {
	if err := w.session.Reroute(w.session.Route.Refused()); err != nil {
		return w.end(failed(err))
	}
	if w.follow(); w.claim != nil {
		w.claim.End(false)
	}
	w.pack.abandonUpload()
	w.attempt, w.claim, w.approved, w.callAfter, w.pack.stagedFor = attempt{}, nil, nil, nil, nil
	return w.take([]step{(*write).checkRights, (*write).findInStage})
}

func (w *write) take(steps []step) progress {
	for _, step := range steps {
		if progress := step(w); progress != nextStep {
			return progress
		}
	}
	return nextStep
}

func (w *write) end(answer router.Answer) progress {
	w.answer = answer
	return answered
}

// fail ends a push that err has stopped before it could apply.
func (w *write) fail(err error) progress {
	if w.cached {
		return nextAttempt
	}
	return w.end(failed(err))
}

// reject ends a push that the gateway has turned down, at state unless that is nil. One with
// a key goes to the replicas all the same: they give the key's first answer, or remember this one.
func (w *write) reject(rejection *pb.Outcome, state *pb.State) progress {
	switch {
	case w.cached:
		return nextAttempt
	case w.push.Key == "", rejection.Verdict == pb.Verdict_RENAMED:
		return w.end(decided(rejection, state.GetPosition()))
	}
	push := w.submission()
	push.Generation, push.Pack, push.Rejected = state.GetMeta().GetGeneration(), nil, rejection
	return w.end(w.send(push, nil))
}

// refuse is reject for a reason that may pass while the repository stays as it is. A key's stored answer is a fence too.
func (w *write) refuse(rejection *pb.Outcome, state *pb.State) progress {
	w.unfenced = !w.cached && w.push.Key == ""
	return w.reject(rejection, state)
}

func decided(outcome *pb.Outcome, position uint64) router.Answer {
	return router.Answer{Status: router.Decided, Outcome: outcome, Position: position}
}

// failed returns the answer to a push that err stopped before it could apply.
func failed(err error) router.Answer {
	if rejection, ok := errors.AsType[*git.Rejection](err); ok {
		return decided(&pb.Outcome{Verdict: rejection.Verdict, Reason: rejection.Reason}, 0)
	}
	if gateway.ClientsFault(err) && !errors.Is(err, gateway.ErrNeverFits) { // An earlier send may have applied through a larger one.
		return decided(&pb.Outcome{Verdict: pb.Verdict_INVALID, Reason: err.Error()}, 0)
	}
	return router.Answer{Status: router.Refused, Err: err}
}
