# A long fast-forward had every replica hold the history in between

State: fixed.

**Found by** the second independent test of storage. A protected branch moved forward by 599,000 commits, and nodes with a budget of 128 MiB grew to 350 MiB and more.

**Cause.** `graph.Reaches` kept the header of every commit that it passed.

**Fix.** It keeps only the ids of merges, and of one in 33 other commits. Keeping none would let wrong dates make the walk exponential. Its answers are exact as before, so votes do not change.

**Cost.** Where dates are wrong, up to 32 commits are read again for each path that joins another.

**What remains.** A merge's id is not charged to the budget. Nor are [the commits that a forced push takes off](forced-push-holds-history.md) a watched branch, which are all held while it is checked.
On an overloaded machine this push was refused with `no quorum` in one run before the fix and in one after it. That was [another bug](overload-long-push-told-no-quorum.md).

**Tests.** `TestReachesHoldsLittleOfTheHistoryInBetween` and `TestReachesIsExactOverLongRunsWithAnyDates`.
