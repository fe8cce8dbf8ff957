# A secret that was forced off beside many tags could land again

State: fixed.

**Found by** the independent test of a forge's work. One push rewrote `main` and 3,000 tags. The commit with the secret was dated an hour ahead, and a landing brought it back.

**Cause.** All of a push's references shared 4,096 names, so `main` got two. The commits that were not read were taken to be older than those that were.

**Fix.** From version 9 of the rules, `graph.Losses` reads all that a forced push takes off, so the date that covers the unnamed commits is their true greatest. Only watched branches share the names, now 65,536, and the default branch, `main` and `master` always get 1,024.
A commit whose replay has no name is refused by its landing's time, which is the server's. The stored form is the same, so earlier records hold.

**Cost.** A delete [reads more commits](landing3-each-delete-reads-16384-commits.md) than the 33 that it did.

**Limits.** Dates still decide [deep in a deleted branch](delete-trusts-dates-of-deep-commits.md), and commits from the future can [outnumber the names](future-dates-beyond-the-names.md).
**Until level 9 is finalized** forced pushes are recorded as before.

**Tests.** `TestNeitherDatesNorOtherReferencesDecideWhatWasForcedOff`, `TestACommitFromTheFutureStaysOffWhenItsReplayIsForgotten` and `TestADeleteOfTheDefaultBranchTrustsNoDates`.
