# Files whose pointers came after a prune were never counted

State: fixed.

**Found by** an outside tester, with `tenants-own-admin-passes-bytes`. A tenant of 1 MiB kept 4.5 MB.

**Cause.** Only another prune took a dropped row back.

**Fix.** The daily sweep does so too.

**Cost.** Such files are uncounted until that sweep.

**Test.** `TestASweepKeepsAndCountsAFileWhosePointerCameAfterAPruneAndWasForcedAway`.
