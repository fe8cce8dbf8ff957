# A primary that was paused across a forced promotion served its old state

State: fixed.

**Found by** the independent test of regions. After a pause of two seconds it answered a read without an acknowledged push, and took a second write from the same old value.

**Cause.** A primary trusted its last look for 4.5 s, and a forced promotion took a fraction of that.

**Fix.** A look counts for 7 s from the start of its greeting, by the monotonic and the wall clock alike, and is checked again between a commit and its acknowledgement, and before any answer to a follower. A region that is being forced names itself in every answer, and takes writes only 7.5 s after all its gateways do so.
Of two that are forced at once, only the earlier gives way. This rests on the rates of two clocks. If it fails, the write is kept in an unsent fork, as when the link is cut.

**Wrong guess.** The first test passed without the fix: a new cluster's first change of its tables waits out a lease, which hid the bug.

**Cost.** A forced promotion takes 7.5 s longer, during which that region's requests wait. A planned one does not wait, unless the gateway that ends it restarts at that moment.

**Test.** `TestAPrimaryThatWasPausedAcrossAPromotionServesNothingOld`, `TestAPrimaryThatWasStoppedAsksBeforeItServes`, `TestAPrimaryWithoutALookTellsNoFollowerThatItsStateIsCurrent`, `TestAPrimaryNeverWaitsForAFollowerThatDies`.
