# A commit deep in a deleted branch could land again if dates were wrong

State: fixed for deletes from level 10. An earlier delete's record has nothing from which to tell.

**Found by** the work on [the cost of deletes](landing3-each-delete-reads-16384-commits.md).

**How it showed.** A branch other than the default one, `main` and `master` was deleted, and made anew without a commit that lay beyond its nearest 256. That commit landed if it was dated after the last commits that built on it.

**Cause.** The delete took the commits that it did not read to be no newer than those that it did.

**What failed before.** To read the whole history made every delete slow, and to assume the present refused new work.

**Fix.** `graph.Dating` gives eight ranges that cover the dates of a commit's whole history. They follow from its id, so a replica caches them, at every 64th generation, and all vote alike.

**Cost.** With landing on, the first delete after a node starts reads the whole history: twice, beyond 32,768 commits. Other deletes in that repository wait for it.
A replica never does that while an entry of one round is in flight. It refuses the entry, which costs an epoch, and the push takes two rounds. The cache takes an eighth of the memory for branches' histories.

**Tests.** `TestADeleteOfAnotherBranchTrustsNoDates`, `TestACommitFromTheFutureDeepInADeletedBranchStaysOff` and `TestADeleteThatMayBeDeferredReadsNoLongHistory`.
