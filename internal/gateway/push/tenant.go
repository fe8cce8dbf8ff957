package push

import (
	"errors"

	"quorate/internal/base/tenant"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/tenancy"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// claimRoom holds a pack to the limits of its repository's tenants. One claim lasts for all attempts.
func (w *write) claimRoom() progress {
	if w.claim != nil || w.table || w.pack.addedBytes() == 0 || !w.Tenancy.Applies(w.presentName()) { // A table's feature claims room itself.
		return nextStep
	}
	claim, err := w.Tenancy.Take(w.ctx, w.presentName(), tenancy.Amount{Bytes: w.pack.addedBytes()})
	if full, is := errors.AsType[*tenancy.Full](err); is {
		return w.rejectForRoom(full.Error(), w.view.State)
	} else if err != nil {
		return w.fail(err)
	}
	w.claim = &claim
	return nextStep
}

// chargeTenants follows the write's answer.
func (w *write) chargeTenants() {
	accepted := w.answer.Outcome.GetVerdict() == pb.Verdict_ACCEPTED
	if w.claim != nil {
		w.claim.End(accepted || w.answer.Status == router.Unknown)
	}
	if accepted && protocol.ChangesRefs(w.push) && !w.table && !request.From(w.ctx).Unbilled() {
		tenant.Pushed(w.presentName())
	}
}
