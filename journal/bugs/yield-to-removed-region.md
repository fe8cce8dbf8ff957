# A primary yielded to a region that it had just removed

State: fixed. Found by reading the code.

**How it showed.** `regions remove` succeeded while `promote` waited for a slow gateway of the primary. The primary then yielded to the removed region, which could not take over.

**Cause.** `yield` looked at its successor before that wait, and not in its write.

**Fix.** The write is conditional on the successor's row. A removal was already conditional on the region being the primary, so only one of the two applies.

**Wrong guess.** The first test passed without the fix. It failed only once the link kept the call alive after the follower had heard of its removal and given up.

**Cost.** None.

**Test.** `TestARegionIsNeverBothRemovedAndPromoted`.
