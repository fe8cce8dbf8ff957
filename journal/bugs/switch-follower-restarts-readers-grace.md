# A follower gave readers commits that had been deleted long ago

State: fixed.

**Found by** the independent test of switches. Ten minutes after a branch was deleted, the primary refused its commit to a read token. A follower that copied the deletion late, or copied a fork that had begun with the branch, served it for ten more.

**Cause.** The grace ran from the follower's own entry. Deleting the temporary references of a fork's first copy began one too.

**Fix.** Each update of a copy has the time at which the primary replaced the value. One for which the primary gives no recent time has no grace.

**Cost.** Seven bytes for each copied update. A delta from a primary of an earlier release has no times, and is treated as before.

**Tests.** `TestACopyCountsTheGraceFromItsPrimarysWrite`, `TestACopyDatesEachValueThatItReplaces`.
