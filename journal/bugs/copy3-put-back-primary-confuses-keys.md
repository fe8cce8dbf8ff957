# A primary that was put back confused a follower's keys

State: fixed.

**Found by** the independent test of the fixes to copying. It used a position again for another keyed write. After a switch, the lost write's retry got 200, and the other's 409. No release had this.

**Cause.** Carried entries are known by timeline and position alone.

**Fix.** When the primary disowns a copy's entry, the follower voids all that it has carried so far, and is sent it again.

**Cost.** None of its own.

**Tests.** `TestACarriedKeyCountsOnlyWhileTheHistoryHasItsWrite`.
