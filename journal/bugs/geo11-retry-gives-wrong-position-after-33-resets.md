# After 33 resets, a keyed retry gave a position that was never shown

State: fixed from level 12.

**Found by** the eleventh independent test of regions. After 34 restores in a day, a retry got its first commit, with the position 5 in place of 1799523723147852. Nothing was written twice.

**Cause.** The position came from the state's timelines, of which it keeps 33.

**Fix.** For an earlier timeline, the replicas read it from the write's entry.

**Cost.** One more read for such a retry.

**Tests.** `TestKeysOutlastMoreResetsThanAStateRemembers`.
