# A commit deep in a deleted branch could land again if dates were wrong

State: fixed from level 11. What earlier deletes recorded stays as it is, since their commits may be pruned.

**Found by** the work on [the cost of deletes](landing3-each-delete-reads-16384-commits.md).

**How it showed.** A branch other than the default one, `main` and `master` was deleted, and made anew without a commit that lay beyond its nearest 256. That commit landed if it was dated after the last commits that built on it.

**Cause.** The delete took the commits that it did not read to be older than those that it did.

**Fix.** Its record now follows from the whole history: the greatest date up to the push, and every commit from the future.
The landing index has a ceiling for each merge and for one other commit in 64, which gives both without reading the rest. Ceilings change what is read, and never the record.
A delete gives up its turn until a majority has them, and a replica that missed the vote takes the majority's record.

**An attempt that was undone.** In `e1a5894f` a delete took eight ranges of dates from a cache in memory.
With 700,000 commits a restarted replica replayed one for over a minute, and [a range could cover the present](store6-widened-dates-stop-landings-now.md).

**Cost.** With 700,000 commits, a delete sent just after landing was turned on waited 8 s for the index, while other pushes took 30 ms. Later ones took 30 to 40 ms, after a restart too.
Each delete reads all the commits of its history that are dated in the future. On a full disk, or after two minutes, it reads what the index lacks. A replica that missed the vote does not check the record.

**Tests.** `TestADeleteOfAnotherBranchTrustsNoDates`, `TestACommitFromTheFutureDeepInADeletedBranchStaysOff`, `TestNoCeilingChangesALoss`, `TestADeleteWaitsForCeilingsAndThenReadsLittle`,
`TestADeleteThatAMajorityHasNotIndexedWaitsForTheIndex` and `TestAReplicaThatMissedTheVoteOnADeleteReadsNoHistory`.
