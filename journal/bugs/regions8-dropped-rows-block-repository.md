# A copy that dropped its rows of landings stayed blocked if its primary was lost

State: fixed. No release had it.

**Found by** the independent test of regions, under load with forced switches. A repository that was whole all along could not be cloned or backed up in any region.

**Cause.** A former primary with rows of lost landings dropped them all. It was marked unfinished until the primary's rows and pack had crossed.

**Fix.** That change was reverted. Dropping the rows without the block could let a landing apply twice.
A copy now [drops them only once the primary's have crossed](backup7-failback-revives-lost-landing-rows.md).

**Cost.** The rows of lost landings stood again until level 12.

**Tests.** `TestACopyKeepsItsRowsAndStaysWholeIfThePrimaryIsLostMeanwhile`.
