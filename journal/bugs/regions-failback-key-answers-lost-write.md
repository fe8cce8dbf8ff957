# After a failback, a key answered for a write that had been taken back

State: fixed.

**Found by** the independent test of regions. A keyed commit never crossed, and went into an unsent fork. Once its region was the primary again, a retry got 200 and wrote nothing.

**Cause.** Replicas found a key in any kept entry of the generation.

**Fix.** From level 9, an entry answers for its key only while the repository's [past](regions-ahead-follower-drops-pushes.md) includes it.

**Cost.** None of its own.

**Tests.** `TestAFormerPrimaryKeepsWhatNeverCrossedAndForgetsItsKeys`.
