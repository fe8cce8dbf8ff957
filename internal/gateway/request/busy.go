package request

import "quorate/internal/base/admission"

var refusedPushes = pushSeconds.WithLabelValues("refused")

// CameWith notes the ticket, if any, that a request has had since before its record began. The wait for that is part of its time.
func (r *Request) CameWith(t *admission.Ticket) {
	if t == nil {
		return
	}
	r.Ticket, r.TurnedAway = t, t.State() == admission.Refused
	r.Add(Queue, t.Waited())
	r.early = t.Waited()
}

// CountTurnedAway counts a request that was told busy before it had a record.
func CountTurnedAway(operation Operation) {
	secondsOf[operation][Busy]().Observe(0)
	if operation.Writes() {
		refusedPushes.Observe(0)
	}
}
