package push

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/gateway"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/git/wire"
)

// question is the body of a pre-receive request.
type question struct {
	Repository string   `json:"repository"`
	Generation uint64   `json:"generation"`
	Pusher     string   `json:"pusher"`
	IssuedBy   []string `json:"issued_by,omitempty"`
	// Landing says that the one update is to be replayed on its branch, so it has no old value.
	Landing bool       `json:"landing"`
	Updates []proposal `json:"updates"`
	Options []string   `json:"options"`
}

type proposal struct {
	Ref string `json:"ref"`
	Old string `json:"old"`
	New string `json:"new"`
}

func preReceive(view *refs.View) *pb.Webhook {
	if hook := view.State.GetMeta().GetSettings().GetPreReceive(); hook.GetUrl() != "" {
		return hook
	}
	return nil
}

// approve asks the repository's pre-receive webhook, unless that has already agreed to w.
func (svc *Service) approve(ctx context.Context, w *write, view *refs.View) error {
	hook := preReceive(view)
	if hook == nil || hook.EqualVT(w.approved) {
		return nil
	}
	body, err := json.Marshal(w.question(view))
	if err != nil {
		return err
	}
	phase := request.From(ctx).Start(request.Webhook)
	reply, err := svc.webhooks.Post(ctx, hook, "pre-receive", body)
	phase.Stop()
	switch {
	case err == nil && reply.OK():
		w.approved, w.message = hook, reply.Text
		return nil
	case err == nil && reply.Status/100 == 4:
		w.message = reply.Text
		reason := "pre-receive hook declined"
		if line, _, _ := strings.Cut(strings.TrimSpace(wire.Printable(reply.Text)), "\n"); line != "" {
			reason = fmt.Sprintf("%s: %.200s", reason, line)
		}
		return &git.Rejection{Verdict: pb.Verdict_DENIED, Reason: reason}
	}
	svc.Log.Warn("pre-receive webhook did not answer", "repo", w.repo, "status", reply.Status, "error", err)
	return gateway.ErrWebhookFailed
}

func (w *write) question(view *refs.View) question {
	q := question{
		Repository: w.repo, Generation: view.State.Meta.Generation, Pusher: w.push.Pusher, IssuedBy: w.push.Issuers,
		Landing: w.push.Op == pb.Op_OP_LAND, Options: append([]string{}, w.options...),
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
