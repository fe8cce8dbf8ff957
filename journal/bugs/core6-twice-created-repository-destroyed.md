# A repository that another history created again destroyed the first without a copy

State: fixed. Found by the sixth independent test of the core, in [the fix for trimmed snapshots](trimmed-snapshot-replaces-another-history.md).

**How it showed.** A wrong `nodes trust` loses a whole repository, which is then created again. The first one's holder returns after 15 days, and took the second's snapshot with no copy and no alarm.

**Cause.** A snapshot with another storage id was taken to show a purge.

**Fix.** That exception is gone.

**Cost.** Such a node also keeps, and `status` names, a repository that was truly purged while it was away.

**Test.** `TestARepositoryThatAnotherHistoryCreatedAgainIsKeptAfterAnOperatorsWord`.
