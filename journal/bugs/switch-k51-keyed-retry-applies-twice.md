# A keyed retry applied twice across a planned switch

State: fixed.

**Found by** the independent test of switches. A retry made a deleted branch again, and another got 409 for a commit that had applied.

**Cause.** Keys did not cross.

**Fix.** From level 9 a copy's entry carries the primary's entries that have keys, and replicas index those as their own. They count only while the repository's past includes them, so many can be sent ahead of the references. A retry gets the first answer, with its position.

**Cost.** A follower that can be promoted stores each keyed write's answer. A first copy reads the last 25 hours of the repository's entries, which is one more read for an idle one. Keys that were used before the follower was finalized do not cross.

**Tests.** `TestKeysPositionsAndOwedCallsOutlastAPlannedSwitch`.
