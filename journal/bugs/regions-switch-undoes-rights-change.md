# A planned switch undid a change of the cluster's webhooks

State: fixed.

**Found by** the independent test of regions. A request whose body arrived after the switch got 200 from the former primary, which then overwrote it with its successor's older row.

**Cause.** Only writes to repositories were fenced. For the shared tables the role was looked at once, before the body was read.

**Fix.** Every write to a shared table is conditional, in control's transaction, on the record that says that the region leads. So it comes before the yield and is copied, or is refused.
A copied row is conditional too, on the row that was there before the primary was asked, so a late answer undoes nothing.

**Cost.** Such a request gets 503, and must be sent again.

**Test.** `TestAChangeOfTheWebhooksThatArrivesAcrossASwitchIsNotLost`, `TestAFencedWriteDoesNotApplyOnceItsConditionHasEnded`.
