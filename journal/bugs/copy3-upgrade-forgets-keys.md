# A key that was used before finalizing does not outlast a switch

State: open.

**Found by** the independent test of the fixes to copying. Under the previous release, a keyed commit was followed by a switch and a failback, and a retry still got the first answer. After `control finalize`, the same retry applied again.

**Cause.** A key now answers only if the repository's past includes its write. The previous release recorded no past, and carried no keys.

**Not fixed.** Honouring such keys would bring back [a success for a write that was lost](regions-failback-key-answers-lost-write.md), as a replica cannot tell the two cases apart. It ends 24 hours after finalizing.

**Test.** `TestAKeyOutlastsAFailbackByAnEarlierRelease`, which is expected to fail.
