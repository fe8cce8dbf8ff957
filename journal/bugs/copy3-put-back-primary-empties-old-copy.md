# A primary that was put back still overwrote an earlier release's copy

State: fixed.

**Found by** the independent test of the fixes to copying. The follower had the last copy of a push, and made no unsent fork.

**Cause.** The primary first reset past the follower. A position between two timelines counted as lost only before a reopening.

**Fix.** Such a position is never proof.

**Cost.** None of its own.

**Tests.** `TestOnlyProofSparesAnUnsentFork`.
