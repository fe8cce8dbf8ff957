# A follower purged a repository that its reopened primary had lost

State: fixed.

**Found by** the independent test of regions. The primary lost a repository in a reopening, and its owner made the name again before the follower had compared.

**Cause.** Any delta was taken as proof that the copy was in the primary's history. But a young repository's delta begins at its own creation.

**Fix.** The [proof by a repository's past](regions-ahead-follower-drops-pushes.md). A delta counts only for the same storage id.

**Cost.** None of its own.

**Tests.** `TestOnlyProofSparesAnUnsentFork`.
