package push

// Git shows a pusher what its post-receive script prints. Here that script runs when the post-receive webhook is called,
// in order and at least once, whatever becomes of this gateway. So the gateway starts nothing, and only asks for the output.

import (
	"encoding/json"

	"quorate/internal/api/types"
	"quorate/internal/auth/webhook"
	"quorate/internal/gateway/offloop"
	"quorate/internal/gateway/request"
	"quorate/internal/protocol/pb"
)

// applied is the body of a call with webhook.AppliedEvent. Pushes that share a position share no reference.
type applied struct {
	Repository string   `json:"repository"`
	Generation uint64   `json:"generation"`
	Position   uint64   `json:"position"`
	Refs       []string `json:"refs"`
}

// awaitOutput returns what w.callAfter has to say of a push that has been answered.
func (w *write) awaitOutput() (text string) {
	meta := w.view.State.GetMeta()
	isTold := meta.GetSettings().GetPostReceive().GetUrl() != "" || w.PostReceive != nil && w.PostReceive() != nil
	if !isTold || w.transfer || w.answer.Outcome.GetVerdict() != pb.Verdict_ACCEPTED || w.answer.Outcome.LandedBefore != nil {
		return ""
	}
	call := applied{Repository: w.presentName(), Generation: meta.GetGeneration(), Position: uint64(w.answer.Shown)}
	for _, u := range w.push.Updates {
		if len(u.Old)+len(u.New) > 0 {
			call.Refs = append(call.Refs, types.EscapeRef(u.Ref))
		}
	}
	if call.Refs == nil { // It has only deleted what was absent, which makes no event.
		return ""
	}
	body, _ := json.Marshal(call) // It has only strings and numbers.
	offloop.Run(func() {
		defer request.From(w.ctx).Start(request.Webhook).Stop()
		reply, err := w.webhooks.Post(w.ctx, w.callAfter, webhook.AppliedEvent, body)
		if text = reply.Text; err != nil || !reply.OK() {
			text = "The push has applied, but the hook server has not said what its post-receive scripts printed."
		}
	})
	return text
}
