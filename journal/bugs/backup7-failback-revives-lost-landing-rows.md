# After a failback, landing went by landings that a forced switch had lost

State: fixed from level 12.

**Found by** the independent test of backups and regions. A lost landing that was sent again was refused as forced off, or acknowledged without its commit.

**Cause.** A copy only added rows. The row of a commit that was left out names a tip that did cross, so it still stood.

**Fix.** A copy whose rows do not add up to the primary's fetches all of those into the gateway's `spool`. The entry that moves the references then drops the copy's rows and brings the primary's.
Rows beyond 8 MiB follow in more entries, which need nothing from the primary.

**Wrong guesses.** To drop the rows first and then fetch the primary's [could leave the copy blocked](regions8-dropped-rows-block-repository.md).
A second trial bounded the entry by its count of rows, though a branch's name can be long. It also took rows that another gateway had brought early for lost ones.

**Cost.** All rows of such a repository cross once more, at about 100 bytes each. With over 8 MiB of them it is unfinished between those entries, as with too many references for one.
If that region is forced to lead just then, the repository stays blocked until it is restored.
With 155,000 rows and steady pushes, 2 of 400 listings at two gateways got a 503 during the swap, in five runs.
A copy that kept lost rows at an earlier level drops them with the repository's next change. A region that took over with such rows keeps them, as nothing tells them from the others.

**Tests.** `TestAFormerPrimaryForgetsTheLandingsThatNeverCrossed`, `TestRowsOfLostLandingsAreReplacedByMoreThanOneEntryHolds` and `TestDroppedRowsLeaveNoTrace`.
