# Commits from the future could outnumber a branch's names

State: fixed, from level 10.

**Found by** the work on [future dates that stopped landings](forge-future-dates-stop-all-landings.md).

**How it showed.** One push forced off more commits from the future than the branch's share of names. Once the first of their run was pushed back, the unnamed ones above it could land. Version 8 of the rules refused them, with every other landing.
And once a branch had over 16,384 such names, every landing on it was too old to tell until their date.

**Cause.** A record had one date for all that it did not name. Version 9 left future commits out of that date, and relied on the first of their run staying off.

**Fix.** A record accounts for every commit that is taken off, but for [those that a delete does not read](delete-trusts-dates-of-deep-commits.md): by its name, or by the date that was read from it. Dates in the future go into ranges, which say nothing of the present.
A landing of a commit with such a date follows its parents through those ranges, and is refused if it meets one that was forced off, or has read 10,000. The refusal says that the branch cannot tell.

**Not taken.** A rule with no dates at all needs every name, or the commits themselves. A delete takes off a whole history, so the names have no bound.
A prune destroys the commits, which is just when the record matters, and replicas differ in which unreachable ones they hold, so no vote can walk from a former tip.
A date is a part of its commit, so "none of them has this date" is a proof, however wrong the clock. A date that has been read can therefore still get an innocent commit refused, but never lets one back.

**A wrong guess.** The first version took every commit that a landing had traced for clear. A doubt about a commit that the branch reaches does not end the landing, so that let some back. The random test found it.

**What is left.** Records of level 9 have no ranges. Their unnamed commits are refused while their dates are in the future, if the branch names 1,024 such commits. With a smaller share, or later, they can land as before.

**Cost.** Up to 64 ranges a branch. A backup that has ranges is restored only into a cluster at level 10.

**Tests.** `TestWhateverTheClocksSayNoCommitThatWasForcedOffLands`, `TestACommitFromTheFutureStaysOffWhenTheFirstOfItsRunIsPushedBack`, `TestMoreCommitsFromTheFutureThanABranchNamesStopNoLanding`,
`TestLandingsGoOnWhenTheDatesOfUnnamedCommitsCome` and `TestALandingThatCannotTraceItsBaseIsRefused`.
