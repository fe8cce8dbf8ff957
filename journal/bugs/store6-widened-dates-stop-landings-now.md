# One commit from the future, deep in a deleted branch, stopped landings there

State: fixed. It was never released.

**Found by** the independent test of storage.

**How it showed.** A new branch of that name refused every landing until that date.

**Cause.** An attempt to fix [another bug](delete-trusts-dates-of-deep-commits.md). Ranges of dates were widened around each commit's own date. A few commits dated 2000 so made one cover the present.

**Fix.** That attempt was undone.

**Test.** `TestOldDatesAboveACommitFromTheFutureStopNoLandingAfterADelete`.
