# A forced failback replayed history to the cluster's webhook

State: fixed.

**Found by** the independent test of the fixes to copying. It was set just after a planned switch, and the new primary was lost within ten minutes.

**Cause.** A region that had lately yielded kept its checkpoint, in case its successor had never begun. It had none.

**Fix.** It keeps the checkpoint only if it has never stopped calling.

**Cost.** None of its own.

**Tests.** `TestAFollowerCallsNoWebhookAndAForcedFailbackResets`.
