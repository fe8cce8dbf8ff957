# A prune that never crossed made sound replicas look damaged

State: fixed.

**Found by** the independent test of regions. After a forced switch, `verify` at the former primary found a gap in every replica's history.

**Cause.** The copy took the new primary's earlier time of pruning, so the replicas forgot what they had destroyed.

**Fix.** That time never falls. The origin records the primary's own, to tell when a prune is owed.

**Not taken.** Only having `verify` look for prunes in the entries would have left repairs and the quarantine comparing a time that falls.

**Cost.** After a failback, the other regions make that prune too.

**Tests.** `TestAFormerPrimaryKeepsWhatNeverCrossedAndForgetsItsKeys`, `TestACopyThatOwesAPruneShowsItsPositionAndIsStillDue`.
