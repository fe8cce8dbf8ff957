# A new follower removed a running one with the same URLs

State: fixed.

**Found by** the independent test of regions. Two caches on two machines both gave the default URL.

**Cause.** Enrolling took equal URLs for a replacement.

**Fix.** Only `regions remove` removes. A greeting names its receiver, so a replacement's answers are not taken for those of the region that it replaced.

**Cost.** A follower that was replaced stays listed, with an unknown lag, until it is removed.

**Test.** `TestFollowersFindAPrimaryThatHasMovedAndOutliveAnotherAtTheirURL`.
