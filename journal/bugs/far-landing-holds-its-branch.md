# A landing from far behind held up its branch

State: fixed.

**Found by** [the measurements of landing](../landing.md#a-base-that-is-thousands-of-merges-behind).

**How it showed.** The first landing from 40,000 commits behind ran for 16 s, and other pushes to the branch were [told `busy`](push-waits-out-a-long-run.md).
If every merged topic began before the base, the work grew with the square of their number: 8,000 took nearly three minutes on a very busy machine.

**Cause.** The replicas read all that the branch had gained while the landing had the branch's turn.

**Fix.** Each replica [stores that work ahead](../landing-index.md). A replica whose index is not ready says so, and the landing then waits outside the branch's queue.

**An earlier attempt.** In `5eef2a8` and `575a9ef`, a landing that had run for half a second gave up its turn, was run only to warm the caches, and joined again. It was undone for two regressions:
- Of twelve large landings at once, six were told `busy` after 130 s. All had landed in 13 s. A chain gave way to its own members, and its abandoned runs went on.
- With budgets of 128 MiB, the kept results of such runs filled the memory for votes, and pushes to other repositories were told `busy`.

This fix counts the commits that the index lacks, and not time, so a large landing never gives way. Its warm-up is no run, and keeps no result.

**What is left.** To find its base with no index, a landing still reads the commits' headers once in its turn, which took 0.47 s for 40,000. A push that contains merges [walks them a few times](far-merge-holds-its-branch.md), index or not.

**Cost.** About 40 bytes a commit in each replica's database, and a comparison of each commit's trees in the background.

**Tests.** `TestScenariosOfFarLandings`, `TestALandingThatAMajorityHasNotIndexedLetsItsChainGoAhead` and `TestWithTheIndexALandingDoesNotReadTheCommitsSinceItsBase`.
The first used to script replicas that ran on without saying why. It now runs whole simulated nodes whose index is not ready.
