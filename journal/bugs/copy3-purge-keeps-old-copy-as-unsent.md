# A purge left an earlier release's copy in an unsent fork

State: fixed.

**Found by** the independent test of the fixes to copying. After a switch, a failback and an upgrade, a follower kept a quiet repository that the primary had purged. No release had this.

**Cause.** Such a copy has no past, and its term was no longer the primary's.

**Fix.** The primary looks for the copy's very entry even when it sends no delta. A primary of an earlier release does not, so a tombstone of the same generation in its own timeline counts too.

**Cost.** None of its own.

**Tests.** `TestAPrimaryDisownsAnotherEntryAtItsOwnPosition`, `TestOnlyProofSparesAnUnsentFork`.
