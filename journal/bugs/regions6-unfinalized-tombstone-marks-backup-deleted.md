# A failback made a backup take a lost repository for a deleted one

State: fixed.

**Found by** the independent test of the fixes to regions. A forced switch lost a repository whole before `control finalize`. After a failback, a restore of everything left it out. No release had this.

**Cause.** The tombstone that [tells webhooks of such a loss](copy3-forced-switch-hides-lost-repository-from-webhook.md) has no mark at level 9, and is known by naming no entry of a primary. Its copy named one.

**Fix.** The copy of such a tombstone names none either.

**Cost.** None.

**Test.** `TestAnUnmarkedTombstoneStaysUncrossedThroughSwitches`.
