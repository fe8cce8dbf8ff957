package push

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/auth/webhook"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// question is the body of a pre-receive request.
type question struct {
	Repository string   `json:"repository"`
	Generation uint64   `json:"generation"`
	Pusher     string   `json:"pusher"`
	IssuedBy   []string `json:"issued_by,omitempty"`
	OnBehalfOf string   `json:"on_behalf_of,omitempty"`
	// Landing says that the one update is to be replayed on its branch, so it has no old value.
	Landing bool       `json:"landing"`
	Updates []proposal `json:"updates"`
	Options []string   `json:"options"`
	// RawOptions is set if JSON cannot carry Options.
	RawOptions [][]byte `json:"options_base64,omitempty"`
	// Token reads the repository and the push's objects through the API, until the webhook has answered.
	Token string `json:"token"`
}

type proposal struct {
	Ref string `json:"ref"`
	Old string `json:"old"`
	New string `json:"new"`
}

// preReceive returns the webhooks that must agree to a push: the cluster's, and then the repository's.
func (svc *Service) preReceive(view *refs.View) (hooks []*pb.Webhook) {
	if svc.PreReceive != nil {
		if hook := svc.PreReceive(); hook != nil {
			hooks = append(hooks, hook)
		}
	}
	if hook := view.State.GetMeta().GetSettings().GetPreReceive(); hook.GetUrl() != "" {
		hooks = append(hooks, hook)
	}
	return hooks
}

// lookUpKey spares the webhooks a push whose key has an answer already. With no webhook, the submission finds that.
func (w *write) lookUpKey() progress {
	if w.push.Key == "" || w.preReceive(w.view) == nil {
		return nextStep
	}
	switch answer, found, err := router.LookUpKey(w.ctx, w.Repos.Cluster, w.place, w.submission()); {
	case err != nil:
		return w.fail(err)
	case found:
		return w.end(answer)
	}
	return nextStep
}

// askWebhooks asks each pre-receive webhook that has not already agreed to w.
func (w *write) askWebhooks() progress {
	if w.table {
		return nextStep
	}
	if generation := w.view.State.Meta.Generation; generation != w.approvedIn { // It is another repository, with another history.
		w.approved, w.approvedIn = nil, generation
	}
	for _, hook := range w.preReceive(w.view) {
		if w.restores || slices.ContainsFunc(w.approved, hook.EqualVT) { // A backup's history has passed its webhooks before.
			continue
		}
		err := offloop.Do(func() error { return w.ask(hook) })
		if no, ok := errors.AsType[*git.Rejection](err); ok && no.Verdict == pb.Verdict_DENIED {
			return w.refuse(reject(no.Verdict, "", no.Reason), w.view.State)
		} else if err != nil {
			return w.fail(err)
		}
	}
	return nextStep
}

func (w *write) ask(hook *pb.Webhook) error {
	defer request.From(w.ctx).Start(request.Webhook).Stop()
	ctx, release := context.WithCancel(w.ctx)
	defer release()
	token, err := w.hold(ctx, w.PreReceive != nil && hook.EqualVT(w.PreReceive()))
	if err != nil {
		return err
	}
	body, err := json.Marshal(w.question(w.view, token))
	if err != nil {
		return err
	}
	reply, err := w.webhooks.Post(ctx, hook, "pre-receive", body)
	if w.message != "" && !strings.HasSuffix(w.message, "\n") {
		w.message += "\n"
	}
	switch {
	case err == nil && reply.OK():
		w.approved, w.message = append(w.approved, hook), w.message+reply.Text
		if reply.CallAfter {
			w.callAfter = hook
		}
		return nil
	case err == nil && reply.Status/100 == 4:
		w.declined, w.message = true, w.message+reply.Text
		reason := "pre-receive hook declined"
		if line, _, _ := strings.Cut(strings.TrimSpace(wire.Printable(reply.Text)), "\n"); line != "" {
			reason = fmt.Sprintf("%s: %.200s", reason, line)
		}
		return &git.Rejection{Verdict: pb.Verdict_DENIED, Reason: reason}
	case err == nil && reply.Explains:
		w.message += reply.Text
		said := strings.TrimSpace(wire.Printable(reply.Text))
		return explainedFailure(said[strings.LastIndex(said, "\n")+1:])
	}
	w.Log.Warn("pre-receive webhook did not answer", "repo", w.repo, "status", reply.Status, "error", err)
	return gateway.ErrWebhookFailed
}

// explainedFailure is gateway.ErrWebhookFailed with the last line of the webhook's reply, which is all that a caller of the API is shown.
type explainedFailure string

func (e explainedFailure) Error() string {
	return fmt.Sprintf("pre-receive webhook could not decide, so the push is refused: %.200s", string(e))
}

func (explainedFailure) Unwrap() error { return gateway.ErrWebhookFailed }

// hold has the replicas show w's objects, until ctx ends, to whoever has the token that it returns.
func (w *write) hold(ctx context.Context, forCluster bool) (token string, _ error) {
	var only *auth.RepoID
	if !w.staged { // A stage is its importer's own, and the view is not of it.
		only = auth.RepoIDOf(w.repo, w.view.State.Meta)
	}
	issued, err := w.Access.IssueForPush(w.presentName()+strings.TrimPrefix(w.holder(), w.repo), only, w.Config.Webhooks.Timeout.Duration, forCluster)
	if err != nil {
		return "", err
	}
	return issued.Secret, w.holdUnder(ctx, issued.ID)
}

// holdUnder has the replicas show w's objects, until ctx ends, to the questions that name an id.
func (w *write) holdUnder(ctx context.Context, id string) error {
	push := w.submission()
	// A pack that expands past the tight limit of an inline one will be staged, not refused.
	push.Id, push.Rules.MaxExpandedBytes = []byte(id), uint64(w.limits.MaxExpandedBytes)
	return w.Stager.Hold(ctx, w.Map.Config(w.Map.Group(w.repo)), w.holder(), push, w.pack.inline)
}

func (w *write) question(view *refs.View, token string) question {
	target, _ := protocol.CutStage(w.presentName())
	q := question{
		Repository: target, Generation: view.State.Meta.Generation, Pusher: w.push.Pusher, IssuedBy: w.push.Issuers,
		OnBehalfOf: w.push.OnBehalfOf, Landing: w.push.Op == pb.Op_OP_LAND, Options: append([]string{}, w.options...), Token: token,
		RawOptions: webhook.RawOptions(w.options),
	}
	text := func(id []byte) string {
		if len(id) == 0 {
			id = wire.ZeroID(view.IDBytes())
		}
		return hex.EncodeToString(id)
	}
	for _, u := range w.push.Updates {
		q.Updates = append(q.Updates, proposal{types.EscapeRef(u.Ref), text(u.Old), text(u.New)})
	}
	return q
}
