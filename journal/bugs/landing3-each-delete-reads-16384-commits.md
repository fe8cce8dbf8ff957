# With landing on, each delete of a branch read 16,384 commits

State: fixed. No release had it.

**Found by** the independent test of landing. Forty deletes of merged branches took over 5 s of each node's CPU, against 0.13 s before.

**Cause.** A delete read that far to find commits with wrong dates.

**Fix.** It reads 256, and [a date covers the rest](landing3-delete-refuses-newer-commits.md).

**What failed.** The first attempt walked to the merge base with the default branch. A delete does not queue on that branch, so sound replicas could have seen different values of it, and voted differently.
Nor may a delete forget what the default branch reaches: that may be forced off it later.

**Cost.** The whole history is read, and held in memory, for a delete of the default branch, `main` or `master`, or of a branch whose last commits are all from the future.

**Test.** `TestADeleteInALongHistoryReadsLittleAndRefusesNothingNewer`.
