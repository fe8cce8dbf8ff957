# A forced switch undid the removal of a region for good

State: fixed.

**Found by** reading how rights are merged. A `regions remove` had not crossed before a forced switch. The removed region kept its access even after the old primary returned.

**Cause.** A removal changes a row, and where two rows differed the primary's won.

**Fix.** A follower keeps a removal that its primary lacks, and the primary repeats it.

**Cost.** None. As for any revocation, the region has access until the old primary returns or the command is repeated.

**Tests.** `TestARemovalThatNeverCrossedReachesTheNextPrimary`.
