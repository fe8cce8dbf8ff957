# Restrictions that had been put back were lifted again

State: fixed.

**Found by** an outside tester, with `late-unblock-and-undelete-apply-again`.

**How it showed.** An unblock, an unprotect, an undelete and a fork each got 504, were sent again, and were later undone. When the cut healed, all four applied again.

**Cause, fix and cost** are those of [the late push](core-settled-push-applies-after-cut.md). Settings were compared by value, and an undelete or a create named no state at all.

**Test.** `TestAChangeToARepositoryThatWasSettledDoesNotApplyLate`.
