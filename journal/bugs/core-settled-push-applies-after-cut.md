# A push and a delete that had been settled applied again when a cut healed

State: fixed.

**Found by** an outside tester, with `core-settled-push-applies-after-cut`.

**How it showed.** A gateway was cut off as it submitted a push and a delete. Both were sent again through another gateway, and later undone. When the cut healed, the branch was back and the repository was gone.

**Cause.** The kernel sends a submission again for up to 15 minutes. The coordinator took it, as the epoch was the same, and the replicas compared only values.

**Fix.** Rule 26: a submission names the position that its gateway saw, and the replicas refuse it if a later entry has overtaken it. [The design](../late-writes.md) has the options and the cost.

**Tests.** `TestAnUpdateThatWasSettledDoesNotApplyLate`, `TestAChangeToARepositoryThatWasSettledDoesNotApplyLate` and `TestScenariosOfLateWrites`. The simulator's seeds check that what was settled stays so.
