# A push that deleted many long branches waited a second for each

State: fixed. No release had it.

**Found by** the independent test of landing, in the fix of [delete-trusts-dates-of-deep-commits](delete-trusts-dates-of-deep-commits.md).

**How it showed.** With landing on, deleting 40 unrelated branches of 2,600 commits took 45 s.

**Cause.** Each attempt ended at the first branch that the index lacked, so the index learned of one at a time. Its runs are a second apart.

**Fix.** An attempt names up to 64 such branches before it waits. It does not name every deleted branch, as most need no index.

**Cost.** An attempt that waits reads 2,048 commits for each branch that it names.

**Test.** `TestDeletesOfLongBranchesWaitForTheirCeilingsTogether`.
