# A sweep deleted a file that `repo restore` could still lead to

State: fixed.

**Found by** an outside tester, with `tenants-sweep-deletes-file-within-history`. A prune came between an upload and its push, and the commit was later forced away.

**Cause.** Only present references kept a dropped row.

**Fix.** A census also asks for the pointers of every value in the repository's history, and a sweep takes back each dropped row that one names.

**Cost.** That write starts the repository's time to expiry again, once. Sweeps delete nothing below level 14.

**Test.** `TestASweepKeepsAndCountsAFileWhosePointerCameAfterAPruneAndWasForcedAway`.
