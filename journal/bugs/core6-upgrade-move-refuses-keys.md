# In an upgrade, a group that moved beside a dead node refused keyed writes

State: fixed.

**Found by** the independent test of [the fix for short histories](short-history-forgets-keys.md). An idle repository was copied from a node of the earlier release while its third replica was dead. No release had this.

**Cause.** That source does not say whether it trimmed its entries or skipped them, so the copy waited for every other replica's answer.

**Fix.** At level 9, the snapshot itself mostly tells. Only a purge or a prune lets a replica skip entries, and it keeps the last. So a history with neither, or with no entry, was only trimmed.

**Cost.** Any other such copy still waits, as the dead replica may be the only one with a key. So does one at level 8, where one wrong clock trims a history.
Its keyed writes get 503 until the source is upgraded, the third replica is back or replaced, or what the copy lacks is 30 hours old.

**Test.** `TestAnEarlierReleasesSnapshotIsDoubtedOnlyIfItMayLackYoungEntries`.
