# Commits from the future can outnumber a branch's names

State: open.

**Found by** the work on [future dates that stopped landings](forge-future-dates-stop-all-landings.md).

**How it shows.** One push forces off more commits from the future than the branch's share of names, at most 1,024. If the first of their run is then pushed back, the unnamed ones above it can land. Version 8 of the rules refused them, with every other landing.
And once a branch has over 16,384 such names, every landing on it is too old to tell until their date, as under version 8.

**Why it stays.** A record has a limit. Beyond it only a date can cover those commits, and that date stops every landing.

**Tests.** `TestACommitFromTheFutureStaysOffWhenTheFirstOfItsRunIsPushedBack` and `TestMoreCommitsFromTheFutureThanABranchNamesStopNoLanding` are expected to fail.
