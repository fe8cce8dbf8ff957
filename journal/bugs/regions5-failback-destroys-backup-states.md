# A failback made the backup destroy the states that followed a lost prune

State: fixed.

**Found by** a later independent test of regions. A primary pruned a repository while its link was cut, and was replaced by force. After a failback, the next backup deleted every earlier state, and exited 0.

**Cause.** A region's own time of the last prune never falls, as its replicas go by it. The failback made that time the history's, so the backup and every follower saw a new prune.

**Fix.** An adoption records that the time is only the region's own. Descriptions and followers go by `protocol.PrunedMs`, which leaves it out.

**Cost.** None.

**Test.** `TestAPruneThatNeverCrossedIsNoneOfTheHistorysAfterAFailback`.
