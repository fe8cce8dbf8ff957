# The delete of a branch stalled a replica that had restarted

State: fixed. It was never released.

**Found by** the independent test of storage.

**How it showed.** With 700,000 commits, the loss of another node then stopped all pushes for half a minute.

**Cause.** An attempt to fix [another bug](delete-trusts-dates-of-deep-commits.md). It read the whole history for its dates, with every later entry waiting.

**Fix.** That attempt was undone.

**Cost.** Its bug stayed open until level 11.

**Test.** `TestADeleteInALongHistoryReadsLittleAndRefusesNothingNewer` requires that even the first delete reads little.
