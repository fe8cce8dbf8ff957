# One commit from the future, deep in a deleted branch, stopped landings there

State: fixed. It was never released.

**Found by** the independent test of storage.

**How it showed.** A new branch of that name refused every landing until that date.

**Cause.** An attempt to fix [another bug](delete-trusts-dates-of-deep-commits.md). Ranges of dates were widened around each commit's own date. A few commits dated 2000 so made one cover the present.

**Fix.** That attempt was undone.

**Cost.** This is reasoned from the code, and was not measured. Without the attempt a delete again took the commits that it did not read to be older than those that it did, so the other bug was open again.
Its fix at level 11 widens no range around old dates, and has costs of its own: a delete waits for the landing index, and reads each commit of its history that is dated in the future.

**Test.** `TestOldDatesAboveACommitFromTheFutureStopNoLandingAfterADelete`.
