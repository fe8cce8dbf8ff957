# A lost rollback made no unsent fork

State: fixed.

**Found by** the fifth independent test of regions. After a planned switch, a bad push crossed, and the push that undid it did not. After a forced switch the bad commit was back, and `regions unsent` was empty.

**Cause.** References with the digest of any of the last switches counted as untouched by what never crossed. But they may have left that digest and come back.
Likewise a repository with no references never got a fork, even if a lost push had deleted the last.

**Fix.** Only a switch that the follower's own history lacks is proof. That is one of a later term, or one more with that digest than the follower knows of. A fork may be empty.
The same reading showed that a copy by 5331d214 counted as crossed if the successor had a higher position of its term, even one after a reopening. It now takes the same timeline.

**Not taken.** Comparing with the digest of the last entry that the primary's past includes would trust the positions of a primary that was put back.

**Cost.** A follower may make a needless fork if it has missed two switches of a repository that has had four, and an entry of its own that changed no reference is lost. So may one whose copy by 5331d214 has missed a reset and a switch.

**Tests.** `TestEachRegionListsJustThePushesThatASwitchLost`, `TestOnlyProofSparesAnUnsentFork`.
