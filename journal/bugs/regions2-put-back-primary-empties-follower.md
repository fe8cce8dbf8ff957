# A follower followed its primary back to a snapshot, and kept nothing

State: fixed.

**Found by** the second independent test of regions. All of the primary's machines were put back. The follower moved branches back and purged a newer repository, with no unsent fork.

**Cause.** Within one term, only a reopening counted as a loss.

**Fix.** The [proof by a repository's past](regions-ahead-follower-drops-pushes.md). Such a primary uses positions again, so it also says if it has another entry at the copy's. It makes a reset if the follower is past it.
The follower still learns of the snapshot only at a repository's next read or write, or at its sweep. Until then it keeps the later state.

**Cost.** One more read at the primary for a copy that is compared whole.

**Tests.** `TestOnlyProofSparesAnUnsentFork`, `TestAPrimaryDisownsAnotherEntryAtItsOwnPosition`.
