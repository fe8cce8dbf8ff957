# A secret that was forced off beside many tags could land again

State: fixed.

**Found by** the independent test of a forge's work. One push rewrote `main` and 3,000 tags. The commit with the secret was dated an hour ahead, and a landing brought it back.

**Cause.** All of a push's references shared 4,096 names, so `main` got two. The commits that were not read were taken to be older than those that were.

**Fix.** From version 9 of the rules, `graph.Losses` reads all that a forced push takes off, so the date that covers the unnamed commits is their true greatest. Only watched branches share the names, now 65,536, and the default branch, `main` and `master` always get 1,024.
A commit whose replay has no name is refused by its landing's time, which is the server's. The stored form is the same, so earlier records hold.

**Cost.** A delete of a watched branch reads up to 16,384 commits, where it read 33. If its history is longer, every commit from before the delete is too old to tell on a new branch of that name.

**Limits.** A commit from the future is not refused if it lay deeper than that in a deleted branch and builds on nothing that is refused. Nor is one beyond a branch's share of names, once the first of its run has been pushed back on purpose.
**Until level 9 is finalized** forced pushes are recorded as before.

**Tests.** `TestNeitherDatesNorOtherReferencesDecideWhatWasForcedOff`, `TestACommitFromTheFutureStaysOffWhenItsReplayIsForgotten` and `TestWhatADeleteDoesNotReadIsRefusedByItsDate`.
