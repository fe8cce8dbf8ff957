# One bad bit of an index made a merge drop a change

State: fixed.

**Found by** the second independent test of storage. On one replica, an offset in an index led to another version of a file. The merge that all three committed lacked the branch's change to it.

**Cause.** Git does not hash the files that it merges, and prints no error. No other replica repeated its work.

**Fix, cost and tests.** Those of [the sibling](storage2-damaged-replica-commits-wrong-merge.md): two replicas must compute the same commit.
