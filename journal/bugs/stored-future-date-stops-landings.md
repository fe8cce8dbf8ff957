# A date in the future that an earlier release stored still stops a branch's landings

State: open.

**Found by** the work on [the same bug in new data](forge-future-dates-stop-all-landings.md).

**How it shows.** On a branch from which a release before level 9 forced more commits from the future than it named, every landing is too old to tell until their date. Plain pushes work.

**Why it stays.** The record has neither the names of those commits nor the time of the push. Any lower date could let one of them back.

**Test.** `TestADateInTheFutureThatEarlierRulesStoredStopsNoLanding` is expected to fail.
