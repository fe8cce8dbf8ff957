# Commits from the future stopped every landing once they were forced off

State: fixed.

**Found by** the independent test of a forge's work. Three commits dated ten years ahead were forced off beside 3,000 tags. Every landing was then too old to tell.

**Cause.** Commits that had no name were covered by their date, whatever it was.

**Fix.** From version 9 of the rules, commits dated after the push keep their names beside the 1,024 others. Of a longer run the first is named too, as the rest cannot come without it.
Merely capping the date at the present would have let them back. A walk by dates can go on below that first commit, so the new history is then read whole.

**Cost.** A branch's record may have 16,384 names. Beyond that many from the future, it refuses by date as before. [A date that an earlier release stored](stored-future-date-stops-landings.md) stays.

**Tests.** `TestCommitsFromTheFutureStopNoLandingWhenManyPushesForceThemOff`, `TestCommitsFromTheFutureThatStayHideNoneThatGo` and `TestNeitherDatesNorOtherReferencesDecideWhatWasForcedOff`.
