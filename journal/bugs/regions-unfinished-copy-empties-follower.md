# A promoted region's unfinished copy emptied another's whole one

State: fixed.

**Found by** the independent test of regions. A region was forced to take over while its first copy of a repository had no references yet. A third region deleted all of its own.

**Cause.** The unfinished copy named no position, so the third region did not count as ahead.

**Fix.** The [proof by a repository's past](regions-ahead-follower-drops-pushes.md). An unfinished copy proves nothing as a primary's, and as a follower's is judged by the state that it was on its way to. That also covers a copy between the two entries of a prune.

**Cost.** None of its own.

**Tests.** `TestOnlyProofSparesAnUnsentFork`.
