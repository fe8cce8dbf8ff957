# A landing on a pulled base undid a revert, or split the replicas' votes

State: fixed. No release had it.

**Found by** the independent test of landing, in the fix of [pull-makes-landings-too-old](pull-makes-landings-too-old.md).

**How it showed.** A commit was picked to the branch and reverted. Somebody over 1,000 commits behind then pulled and pushed. A landing of that commit replayed it, where `git pull --rebase` leaves it out. If a landing of the same file had been forced off meanwhile, only a restarted or refilled replica replayed it, and was marked diverged.

**Cause.** A landing skips its search for copies if the cached line has none of its hashes after the fork. Here the fork is the merge, and the commits between the base and it are not in that cache. The cache keeps the hashes of forced-off commits, so some replicas searched anyway.

**Fix.** A landing whose fork is such a merge always searches.

**Wrong guesses.** `Line.HasMerges` and `upstream.direct` also depend on how much of the line is cached, but change only the cost. The first covers at least the 50,000 commits that `FindMerged` can pass. The second spares a walk that gives the same answer.

**Cost.** One pass over summaries that are in memory already.

**Test.** `TestARevertBelowAPullStaysWhateverIsCached`.
