# A date in the future that an earlier release stored still stops a branch's landings

State: open.

**Found by** the work on [the same bug in new data](forge-future-dates-stop-all-landings.md).

**How it shows.** On a branch from which a release before level 9 forced more commits from the future than it named, every landing is too old to tell until their date. Plain pushes work.

**Why it stays.** The record has neither the names of those commits nor the time of the push. No rule can both keep them off and let others land.
Take any commit dated before the stored date. Had it lain among the unnamed ones, the record would differ only in the first bytes of the ids above it, from which nothing can be read.
The commits themselves may be pruned, and replicas differ in which unreachable ones they hold.

A second look found no way round that:
- The push came before level 9 was finalized. But a commit dated since then is just what a fast clock made before it, so that time cannot replace the stored date.
- A commit is safe if it builds on one that the branch provably never had. Only a commit that the server made since is such a proof, and no landing has made one.
  A plain push is none, as it may put back what was forced off.
- That a push is the first to bring a commit proves nothing after a prune or a refill.

**What was done.** From level 10 the refusal gives the date and advises a plain push. It used to advise a rebase, which could not help.

**Cost.** None, as nothing was changed.

**Test.** `TestADateInTheFutureThatEarlierRulesStoredStopsNoLanding` is expected to fail.
