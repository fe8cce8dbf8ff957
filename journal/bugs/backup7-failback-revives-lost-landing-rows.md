# After a failback, landing went by landings that a forced switch had lost

State: fixed.

**Found by** the independent test of backups and regions. A lost landing that was sent again was refused as forced off, or acknowledged without its commit.

**Cause.** A copy only added rows. The row of a commit that was left out names a tip that did cross, so it still stood.

**Fix.** From level 11, a copy whose tally differs from the primary's drops its rows and takes the primary's. One that kept such rows from before does so at the repository's next copy.

**Cost.** The copy is unfinished until all rows have crossed again, so a forced promotion meanwhile leaves it blocked. A region that failed back before level 11 keeps the rows.

**Tests.** `TestAFormerPrimaryForgetsTheLandingsThatNeverCrossed`.
